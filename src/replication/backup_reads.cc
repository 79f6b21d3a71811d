#include "replication/backup_reads.h"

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

Task<Result<BlockList>> read_settled_data(const NodeContext& context, ReplicaSet& replicas,
                                          CallContext& call, ReadSettledData request) {
  const FileRange& range = request.range;
  call.reply_credit = co_await replicas.get_reply_memory().acquire(range.end - range.begin);
  const bool has_current_view =
      context.membership.has_lease() && context.get_epoch() >= request.epoch;
  if (request.shard.value >= context.layout.shard_count ||
      (!has_current_view && !is_bug_planted("stale_backup_serves_reads"))) {
    co_return Error{kNotServing};
  }
  const std::shared_ptr<Replica> replica = find_in_sync_backup(context, replicas, request.shard);
  if (!replica || !(request.may_read_disk || replica->get_store().is_resident(range))) {
    co_return Error{kNotServing};
  }
  replicas.record_application_request();
  Result<BlockList> blocks = co_await replica->get_store().read_blocks(range);
  if (blocks && blocks->size() > kMaxFrameBufferCount) co_return Error{EMSGSIZE};
  co_return blocks;
}

}  // namespace

void serve_backup_reads(const NodeContext& context, ReplicaSet& replicas) {
  context.endpoint.handle_calls<ReadSettledData>(
      std::bind_front(read_settled_data, std::cref(context), std::ref(replicas)));
}

}  // namespace mayfly
