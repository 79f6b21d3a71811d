#include "replication/stream/backup_reads.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

std::shared_ptr<Replica> find_in_sync_backup(const NodeContext& context, const ReplicaSet& replicas,
                                             ShardId shard) {
  const ShardAssignment& assignment = context.get_view().get_assignment(shard);
  if (assignment.state != ShardState::kProtected || assignment.backup.node != context.get_self()) {
    return nullptr;
  }
  return replicas.find_replica(shard, assignment.backup.created);
}

/// Returns null if this node must refuse `request`.
std::shared_ptr<Replica> find_serving_backup(const NodeContext& context, const ReplicaSet& replicas,
                                             const ReadSettledData& request) {
  const bool has_current_view =
      context.membership.has_lease() && context.get_epoch() >= request.epoch;
  if (request.shard.value >= context.layout.shard_count ||
      (!has_current_view && !is_bug_planted("stale_backup_serves_reads"))) {
    return nullptr;
  }
  const std::shared_ptr<Replica> replica = find_in_sync_backup(context, replicas, request.shard);
  using DiskUse = ReadSettledData::DiskUse;
  const bool may_read_disk =
      request.disk_use == DiskUse::kAlways ||
      (request.disk_use == DiskUse::kWithoutBacklog && !context.store.has_read_backlog());
  return replica && (may_read_disk || replica->get_store().is_resident(request.range)) ? replica
                                                                                       : nullptr;
}

Task<Result<BlockList>> read_settled_data(const NodeContext& context, ReplicaSet& replicas,
                                          CallContext& call, ReadSettledData request) {
  // A refusal must not wait for the reply memory, which disk reads hold for milliseconds.
  if (!find_serving_backup(context, replicas, request)) co_return Error{kNotServing};
  const FileRange& range = request.range;
  CO_ASSIGN_OR_RETURN(call.reply_credit,
                      co_await replicas.acquire_reply_memory(call.sender, range.end - range.begin));
  const std::shared_ptr<Replica> replica = find_serving_backup(context, replicas, request);
  if (!replica) co_return Error{kNotServing};
  replicas.record_application_request();
  co_return co_await replica->get_store().read_blocks(range);
}

}  // namespace

void serve_backup_reads(const NodeContext& context, ReplicaSet& replicas) {
  context.endpoint.handle_calls<ReadSettledData>(
      std::bind_front(read_settled_data, std::cref(context), std::ref(replicas)));
}

}  // namespace mayfly
