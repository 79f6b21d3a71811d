#include "metadata/writers/writers.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/append_tails.h"
#include "metadata/files/chunks.h"
#include "metadata/files/inodes.h"
#include "metadata/files/mount_updates.h"
#include "metadata/files/users.h"
#include "metadata/writers/writer_syncs.h"

namespace mayfly {
namespace {

/// With fewer, the flushes do not load the primary, and a sole survivor would miss a new version.
constexpr size_t kMinWritersForDeferral = 3;

bool contains_node(std::span<const LeasedNode> nodes, LeasedNode node) {
  return std::ranges::count(nodes, node) > 0;
}

/// See `apply_write_progress`.
bool apply_progress_of(LeasedNode writer, Inode& inode, const WriteProgress& progress) {
  if (!contains_node(inode.writers, writer)) return false;
  if (progress.generation != inode.generation && !is_bug_planted("old_generation_published")) {
    return false;
  }
  const bool is_new = record_progress(inode, writer, progress.serial);
  const bool is_delayed = progress.serial != 0;  // Otherwise it arrives with its write.
  if (is_delayed && !is_new && !progress.is_deferred) return true;  // A poll has applied it.
  // It has been collected, and the mtime may have been set since.
  if (progress.is_deferred && !contains_node(inode.deferring_writers, writer)) return true;
  inode.size = std::max(inode.size, progress.end);
  // Delayed progress can arrive after the later writes of other nodes.
  const bool is_overtaken =
      progress.is_deferred ||
      (is_delayed && progress.mtime_ns < std::min(inode.mtime_ns, inode.ctime_ns));
  inode.mtime_ns = inode.ctime_ns =
      is_overtaken ? std::max(progress.mtime_ns, inode.ctime_ns + 1) : progress.mtime_ns;
  return true;
}

/// Adds the sender to the deferring writers, unless a collection is likely.
bool grant_deferral(MetadataOperation operation, FileId file, Inode& inode) {
  // The latch's owner may be collecting, and each append would have to.
  if (inode.writers.size() < kMinWritersForDeferral || inode.append_end > 0 ||
      !operation.shard.try_latch_file(file)) {
    return false;
  }
  if (!contains_node(inode.deferring_writers, operation.get_sender())) {
    inode.deferring_writers.push_back(operation.get_sender());
  }
  return true;
}

/// Returns whether `inode` has changed.
bool update_placement(Inode& inode, const std::optional<LocalRange>& requested,
                      uint64_t chunk_size) {
  if (inode.is_placement_final && !is_bug_planted("final_placement_changes")) return false;
  if (requested) {
    if (requested->end > inode.local_range.value_or(LocalRange()).end)
      inode.local_range = requested;
    inode.chunk_limit = std::max(inode.chunk_limit, requested->end / chunk_size);
  } else {
    inode.is_placement_final = true;
  }
  return true;
}

/// Reloads `inode`, and raises its size to the end of the stored data.
Task<Status> extend_over_chunks(MetadataShard& shard, FileId file, Inode& inode, uint64_t offset) {
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(shard, file, inode, offset));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  if (size <= inode.size || is_bug_planted("size_not_rebuilt")) co_return {};
  inode.size = size;
  inode.mtime_ns = inode.ctime_ns = shard.get_context().executor.get_wall_time_ns();
  co_return {};
}

/// Keeps only the writers in `kept`, and stores the result of a `poll`. The requests that measure
/// the size carry this node's epoch, so they also make the chunks' shards commit the pending writes
/// of evicted nodes and reject later ones. Overwrites need that too: without a writer, the file's
/// data is cached by version. The writers in `published` have synced and reported all their writes.
Task<Status> rebuild_size(MetadataShard& shard, FileId file, Inode& inode,
                          std::span<const LeasedNode> kept, std::optional<SyncReport> poll = {},
                          std::span<const LeasedNode> published = {}) {
  const auto is_removed = [&](LeasedNode writer) { return !contains_node(kept, writer); };
  if (const std::optional<LeasedNode> owner = find_tail_owner(shard, file);
      owner && is_removed(*owner))
    CO_RETURN_IF_ERROR(co_await complete_append(shard, file));
  const bool asks_all_shards =
      std::ranges::any_of(inode.writers, is_removed) && !is_bug_planted("overwrites_not_fenced");
  CO_RETURN_IF_ERROR(
      co_await extend_over_chunks(shard, file, inode, asks_all_shards ? 0 : inode.size));
  Users silent_writers;
  for (const LeasedNode writer : std::vector(inode.writers)) {
    if (!is_removed(writer)) continue;
    if (is_evicted(shard, writer) && !shard.get_evictions().is_dead(writer) &&
        !is_bug_planted("evicted_writer_not_listed")) {
      silent_writers.push_back(writer);
    }
    // It may have overwritten data without publishing it.
    const bool is_deferring = contains_node(inode.deferring_writers, writer);
    if (is_deferring || !contains_node(published, writer)) {
      inode.ctime_ns = shard.get_context().executor.get_wall_time_ns();
    }
    if (is_deferring || may_have_later_mtime(inode, writer)) inode.mtime_ns = inode.ctime_ns;
    remove_writer(inode, writer,
                  is_evicted(shard, writer) ? WriterExit::kEvicted : WriterExit::kClosed);
  }
  if (poll) {
    inode.is_synced = !poll->has_unsynced_writes;
    inode.is_closed = !poll->has_unclosed_writes;
    inode.closed_size = poll->closed_size;
  }
  Mutation mutation;
  add_users(shard, mutation, file, inode, silent_writers);
  put_inode(mutation, file, inode);
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

/// Removes the evicted writers first, so that a close counts as later than their eviction.
Task<> recover_before_close(MetadataShard& shard, FileId file) {
  const Result<Inode> inode = shard.load_inode(file);
  if (!inode || !has_evicted_writer(shard, *inode)) co_return;
  // A close succeeds without it, and the owner of the latch does the same.
  if (const auto latch = shard.try_latch_file(file))
    std::ignore = co_await recover_inode(shard, file);
}

Task<Result<PublishWrites::Reply>> publish_without_registration(MetadataOperation operation,
                                                                const PublishWrites& request) {
  // The sender wrote under an earlier lease id, so the size comes from the chunks.
  const FileLatch latch = co_await operation.shard.latch_file(request.file);
  CO_ASSIGN_OR_RETURN(Inode inode, co_await recover_inode(operation.shard, request.file));
  if (!apply_former_writer_report(inode, operation.get_sender().node, request.sync)) {
    co_return PublishWrites::Reply{make_inode_state(request.file, inode)};
  }
  CO_RETURN_IF_ERROR(
      co_await operation.shard.get_holders().recall_file(request.file, RecallScope::kAttributes));
  CO_ASSIGN_OR_RETURN(inode, operation.shard.load_inode(request.file));
  apply_former_writer_report(inode, operation.get_sender().node, request.sync);
  Mutation mutation;
  put_inode(mutation, request.file, inode);
  co_return operation.attempt.submit_with_reply(
      std::move(mutation), PublishWrites::Reply{make_inode_state(request.file, inode)});
}

}  // namespace

bool is_evicted(const MetadataShard& shard, LeasedNode writer) {
  return !shard.get_context().is_lease_current(writer.node, writer.lease);
}

bool has_evicted_writer(const MetadataShard& shard, const Inode& inode) {
  return std::ranges::any_of(inode.writers, std::bind_front(is_evicted, std::cref(shard)));
}

bool raise_chunk_limit(Inode& inode, uint64_t chunk_count) {
  const bool is_first_write = chunk_count > 0 && std::exchange(inode.is_unwritten, false);
  if (chunk_count <= inode.chunk_limit) return is_first_write;
  inode.chunk_limit = 2 * chunk_count;
  return true;
}

void add_creator(MetadataOperation operation, Inode& inode, const CreateEntry& request) {
  inode.writers.push_back(operation.get_sender());
  inode.writer_syncs.push_back({.writer = operation.get_sender(),
                                .announced_serial = kCreationSerial,
                                .is_write_only = request.is_write_only});
  inode.sync_count = 0;
  if (!request.local_range) return;
  update_placement(inode, request.local_range, operation.shard.get_context().layout.chunk_size);
  if (!is_bug_planted("creator_not_polled")) require_polling(inode, operation.get_sender());
}

bool apply_registration(MetadataOperation operation, Inode& inode, const AddWriter& request) {
  const LeasedNode sender = operation.get_sender();
  const bool is_new = !contains_node(inode.writers, sender);
  if (is_new) {
    inode.writers.push_back(sender);
    ++inode.registration_count;
  }
  const bool has_new_placement =
      update_placement(inode, is_new ? std::nullopt : request.local_range,
                       operation.shard.get_context().layout.chunk_size);
  const bool has_new_report = apply_sync_report(inode, sender, request.sync);
  const bool starts_polling = request.needs_polling && require_polling(inode, sender);
  const bool has_new_access =
      (is_new || !request.is_write_only) && set_write_only(inode, sender, request.is_write_only);
  const bool was_synced = std::exchange(inode.is_synced, false);
  return raise_chunk_limit(inode, request.chunk_count) || has_new_placement || is_new ||
         has_new_report || starts_polling || has_new_access || was_synced;
}

Task<Result<InodeGrant>> serve_request(MetadataOperation operation, const AddWriter& request) {
  const FileLatch latch = co_await operation.shard.latch_file(request.file);
  co_return co_await add_latched_writer(operation, request);
}

Task<Result<InodeGrant>> add_latched_writer(MetadataOperation operation, const AddWriter& request) {
  MetadataShard& shard = operation.shard;
  const FileId file = request.file;
  const LeasedNode sender = operation.get_sender();
  CO_RETURN_IF_ERROR(
      co_await shard.get_holders().recall_file(file, RecallScope::kAttributes, sender.node));
  CO_ASSIGN_OR_RETURN(Inode inode, co_await recover_inode(shard, file));
  CO_RETURN_IF_ERROR(check_regular_file(inode.type));
  if (inode.is_unwritten && request.chunk_count > 0 &&
      !is_bug_planted("first_write_keeps_shared_holds")) {
    CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(file, RecallScope::kSharedHold));
    CO_ASSIGN_OR_RETURN(inode, co_await recover_inode(shard, file));
  }

  if (apply_registration(operation, inode, request)) {
    Mutation mutation;
    put_inode(mutation, file, inode);
    CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  }
  co_return InodeGrant{make_inode_state(file, inode), grant_hold(operation, file, inode)};
}

Task<Result<PublishWrites::Reply>> serve_request(MetadataOperation operation,
                                                 const PublishWrites& request) {
  operation.shard.get_holders().remove_holder(request.released, operation.get_request_id());
  if (request.removes_writer) co_await recover_before_close(operation.shard, request.file);
  CO_ASSIGN_OR_RETURN(Inode inode, operation.shard.load_inode(request.file));
  if (!contains_node(inode.writers, operation.get_sender())) {
    co_return co_await publish_without_registration(operation, request);
  }
  apply_sync_report(inode, operation.get_sender(), request.sync);
  if (request.progress) apply_write_progress(operation, inode, *request.progress);
  const bool may_defer =
      request.requests_deferral && grant_deferral(operation, request.file, inode);
  if (request.removes_writer) remove_writer(inode, operation.get_sender(), WriterExit::kClosed);
  if (request.closer_serial != 0) {
    operation.shard.get_released_handles().add_closer(
        inode, {operation.get_sender(), request.closer_serial});
  }
  Mutation mutation;
  put_inode(mutation, request.file, inode);
  co_return operation.attempt.submit_with_reply(
      std::move(mutation), PublishWrites::Reply{make_inode_state(request.file, inode), may_defer,
                                                is_open_elsewhere(operation, request.file, inode)});
}

bool apply_write_progress(MetadataOperation operation, Inode& inode,
                          const WriteProgress& progress) {
  return apply_progress_of(operation.get_sender(), inode, progress);
}

Task<Result<Inode>> collect_flushes(MetadataShard& shard, FileId file) {
  CO_ASSIGN_OR_RETURN(Inode inode, co_await recover_inode(shard, file));
  if (inode.deferring_writers.empty() || is_bug_planted("flushes_not_collected")) co_return inode;
  const std::vector<LeasedNode> writers = inode.deferring_writers;
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await shard.get_holders().call_writers(EndDeferral{file}, writers));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  for (size_t index = 0; index < writers.size(); ++index) {
    if (!contains_node(inode.writers, writers[index])) continue;
    const auto& [unpublished, sync] = replies[index];
    if (unpublished) apply_progress_of(writers[index], inode, *unpublished);
    apply_sync_report(inode, writers[index], sync);
  }
  // An evicted writer may not have answered. It stays until its size is rebuilt from the chunks.
  std::erase_if(inode.deferring_writers,
                [&](LeasedNode writer) { return !is_evicted(shard, writer); });
  Mutation mutation;
  put_inode(mutation, file, inode);
  CO_RETURN_IF_ERROR(shard.get_primary().submit_mutation(std::move(mutation)));
  CO_RETURN_IF_ERROR(co_await remove_evicted_writers(shard, file, inode));
  co_return inode;
}

Task<Status> remove_evicted_writers(MetadataShard& shard, FileId file, Inode& inode) {
  while (true) {
    std::vector<LeasedNode> members = inode.writers;
    std::erase_if(members, std::bind_front(is_evicted, std::cref(shard)));
    if (members.size() == inode.writers.size()) co_return {};
    CO_RETURN_IF_ERROR(co_await rebuild_size(shard, file, inode, members));
  }
}

Task<Status> poll_writers(MetadataShard& shard, FileId file) {
  CO_ASSIGN_OR_RETURN(Inode inode, co_await recover_inode(shard, file));
  if (inode.writers.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const HolderTable::RecallReplies replies,
                      co_await shard.get_holders().drain_file(file, inode.writers));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  std::vector<LeasedNode> active_writers;
  std::vector<LeasedNode> published_writers;
  bool has_new_report = false;
  SyncReport poll;
  for (const auto& [node, reply] : replies) {
    if (!contains_node(inode.writers, node)) continue;
    has_new_report |= apply_sync_report(inode, node, reply.sync);
    if (reply.may_be_writing) active_writers.push_back(node);
    if (reply.sync.synced_serial == 0 && !reply.sync.has_unsynced_writes &&
        !is_evicted(shard, node)) {
      published_writers.push_back(node);
    }
    poll.has_unsynced_writes |=
        reply.sync.has_unsynced_writes && !is_bug_planted("unsynced_writes_not_polled");
    if (!reply.sync.has_unclosed_writes) continue;
    poll.has_open_writes |= reply.sync.has_open_writes;
    const uint64_t closed_size =
        reply.sync.generation == inode.generation ? reply.sync.closed_size : 0;
    const bool is_first = !std::exchange(poll.has_unclosed_writes, true);
    poll.closed_size = is_first ? closed_size : std::min(poll.closed_size, closed_size);
  }
  if (has_new_report) {
    Mutation mutation;
    put_inode(mutation, file, inode);
    CO_RETURN_IF_ERROR(shard.get_primary().submit_mutation(std::move(mutation)));
  }
  // The creator cannot report a create whose reply is on its way.
  poll.has_unsynced_writes |= inode.sync_count == 0 && inode.lost_writers.empty();
  if (poll.has_unclosed_writes && !poll.has_open_writes && !poll.has_unsynced_writes)
    poll.closed_size = kUnconfirmedClosedSize;
  co_return co_await rebuild_size(shard, file, inode, active_writers, poll, published_writers);
}

}  // namespace mayfly
