#include "metadata/files/inodes.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/append_tails.h"
#include "metadata/files/chunks.h"
#include "metadata/files/damaged_files.h"
#include "metadata/files/growth.h"
#include "metadata/locks/locks.h"
#include "metadata/namespace/directory_times.h"
#include "metadata/writers/writer_syncs.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

constexpr size_t kMinHotHolderCount = 4;

Task<Status> finish_truncate(MetadataShard& shard, FileId file, Inode& inode) {
  CO_RETURN_IF_ERROR(co_await shard.get_primary().wait_for_commit());
  CO_RETURN_IF_ERROR(
      co_await trim_chunks(shard, {file, inode.chunk_limit, inode.local_range}, inode.size));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  inode.needs_trim = false;
  // `chunk_limit` stays: a write that timed out may still arrive, and must be freed with the file.
  Mutation mutation;
  put_inode(mutation, file, inode);
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

/// Sets the size at once. Data in other shards is erased afterwards, under `needs_trim`.
void begin_truncate(Mutation& mutation, FileId file, Inode& inode, uint64_t size) {
  inode.size = size;
  inode.append_end = 0;
  inode.annotation.clear();
  inode.needs_trim = has_remote_chunks(inode);
  inode.is_placement_final = true;
  // The flag costs each writer a request, which pays only if another truncate would be expensive.
  inode.is_unwritten = size == 0 && (inode.needs_trim || inode.writers.size() > 1);
  ++inode.generation;
  if (size == 0) inode.emptied_generation = inode.generation;
  if (size == 0) inode.origin = FileOrigin::kTruncated;
  add_trim(mutation, file, size);
}

bool only_empties_file(const AttributeChange& change) {
  return change.size == 0 && !change.mode && !change.mtime_ns && !change.atime_ns &&
         !change.marks_damaged;
}

/// Returns whether `change` only empties the file, and another request did so while it waited. Both
/// then take effect at that moment, so concurrent `O_TRUNC` opens drain the holders once.
bool can_share_truncate(const AttributeChange& change, const Inode& on_arrival,
                        const Inode& inode) {
  return only_empties_file(change) && inode.generation > on_arrival.generation && inode.size == 0 &&
         !inode.is_damaged && !has_dead_writer(inode);
}

/// Returns whether `change` has no data to erase and no write to wait for, like the `O_TRUNC` opens
/// that follow the first one before a job's barrier. It then changes only the times.
bool is_redundant_truncate(const AttributeChange& change, const Inode& inode) {
  return only_empties_file(change) && inode.size == 0 && !inode.is_damaged &&
         (inode.is_unwritten || is_bug_planted("empty_file_not_truncated")) &&
         !is_bug_planted("truncates_not_coalesced");
}

/// Returns a count that no other contents of the file will have if the other node returns. The
/// highest bit separates it from stored counts, and the lease's expiry from later sole survivals.
uint32_t make_unstored_sync_count(const MetadataShard& shard, uint32_t sync_count) {
  constexpr uint32_t kUnstoredSyncBit = 1U << 31;
  const TimePoint expiry = shard.get_context().membership.get_lease_expiry();
  if (!is_bug_planted("survivor_repeats_sync_count")) {
    sync_count += static_cast<uint32_t>(expiry.time_since_epoch().count());
  }
  return sync_count | kUnstoredSyncBit;
}

/// A sole survivor cannot record that the other node's registrations have ended.
Task<Result<InodeGrant>> read_inode_as_survivor(MetadataShard& shard, FileId file) {
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(file));
  if (!inode.writers.empty() && !inode.needs_trim) {
    CO_ASSIGN_OR_RETURN(inode.size, co_await measure_size(shard, file, inode, inode.size));
  }
  const bool has_writers = !inode.writers.empty();
  const uint32_t stored_sync_count = inode.sync_count;
  while (!inode.writers.empty()) {
    const LeasedNode writer = inode.writers.back();
    // The survivor's own writes have ended too, but it may still close the file.
    if (writer.node == shard.get_context().endpoint.get_self() && !is_evicted(shard, writer)) {
      apply_sync_report(inode, writer,
                        {.synced_serial = UINT64_MAX,
                         .open_serial = UINT64_MAX,
                         .open_state = OpenState::kClosed});
    }
    remove_writer(inode, writer, WriterExit::kEvicted);
  }
  if (has_writers) ++inode.ctime_ns;  // They may have overwritten data without publishing it.
  // The mark of a killed writer freezes the count.
  if (inode.sync_count > 0 &&
      (inode.sync_count != stored_sync_count || (has_writers && inode.has_killed_writer)))
    inode.sync_count = make_unstored_sync_count(shard, inode.sync_count);
  if (!inode.entry_writers.empty()) {  // They cannot publish their changes any more.
    inode.mtime_ns = inode.ctime_ns += kDirectoryTimeStepNs;
  }
  inode.is_importing = is_imported_id(file);  // The end of its import may be uncommitted.
  co_return InodeGrant{make_inode_state(file, inode)};
}

}  // namespace

InodeState make_inode_state(FileId file, const Inode& inode) {
  const Attributes attributes{.id = file,
                              .type = inode.type,
                              .has_unclosed_writes = has_unclosed_writes(inode),
                              .has_atime = inode.atime_ns.has_value(),
                              .origin = inode.origin,
                              .mode = inode.mode,
                              .size = inode.size,
                              .mtime_ns = inode.mtime_ns,
                              .ctime_ns = inode.ctime_ns,
                              .atime_ns = inode.atime_ns.value_or(0),
                              .version = inode.version,
                              .truncate_count = static_cast<uint32_t>(inode.generation),
                              .registration_count = inode.registration_count,
                              .sync_count = inode.sync_count,
                              .link_count = inode.count_links(),
                              .is_linked = inode.count_links() > 0,
                              .has_writer = !inode.writers.empty(),
                              .has_several_writers = inode.writers.size() > 1,
                              .has_unsynced_writes = !inode.writers.empty() && !inode.is_synced,
                              .has_lost_writer = !inode.lost_writers.empty(),
                              .interruption = get_interruption(inode),
                              .is_damaged = inode.is_damaged,
                              .is_importing = inode.is_importing,
                              .closed_size = get_closed_size(inode)};
  // A limit of 0 makes a registered node ask again before its first write.
  const uint64_t chunk_limit = inode.is_unwritten ? 0 : inode.chunk_limit;
  return {attributes,
          inode.generation,
          inode.emptied_generation,
          chunk_limit,
          inode.local_range,
          inode.is_placement_final,
          inode.symlink_target,
          inode.annotation,
          inode.birth_time_ns,
          inode.kill_count,
          inode.is_unreadable,
          !inode.unreported_damage_nodes.empty() && !inode.was_damage_read,
          inode.entry_shards.is_all};
}

Task<Result<Inode>> recover_inode(MetadataShard& shard, FileId file) {
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(file));
  if (inode.needs_trim && !is_bug_planted("truncate_not_resumed")) {
    CO_RETURN_IF_ERROR(co_await finish_truncate(shard, file, inode));
  }
  CO_RETURN_IF_ERROR(remove_evicted_entry_writers(shard, file, inode));
  if (!inode.writers.empty())
    CO_RETURN_IF_ERROR(co_await remove_evicted_writers(shard, file, inode));
  co_return inode;
}

Hold grant_hold(MetadataOperation operation, FileId file, const Inode& inode) {
  const bool is_delegated =
      inode.deferring_writers.empty() &&
      std::ranges::all_of(inode.writers,
                          [&](LeasedNode writer) { return writer == operation.get_sender(); }) &&
      (inode.type != FileType::kRegular || !is_locked_by_other_node(operation, file));
  const Hold hold = is_delegated ? Hold::kDelegated : Hold::kShared;
  HolderTable& holders = operation.shard.get_holders();
  return holders.add_holder(file, operation.get_request_id(), false, hold) ? hold : Hold::kNone;
}

Task<Result<InodeGrant>> grant_inode(MetadataOperation operation, FileId file, bool is_for_reader) {
  if (operation.attempt.is_read_only()) {
    co_return co_await read_inode_as_survivor(operation.shard, file);
  }
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await collect_flushes(operation.shard, file));
  co_return make_inode_grant(
      operation.shard, file, inode, grant_hold(operation, file, inode),
      is_for_reader ? std::optional(operation.get_sender().node) : std::nullopt);
}

InodeGrant make_inode_grant(MetadataShard& shard, FileId file, const Inode& inode, Hold hold,
                            std::optional<NodeId> reader) {
  InodeGrant grant{make_inode_state(file, inode), hold};
  grant.is_reader_grant =
      reader && hold != Hold::kNone && shard.get_reader_grants().try_grant(file, inode, *reader);
  // An import writes in later epochs without recalling this grant.
  if (inode.is_importing && !is_bug_planted("importing_grant_reads_backups")) return grant;
  grant.backup_reads = {shard.get_context().get_epoch(),
                        shard.get_holders().has_holders(file, kMinHotHolderCount)};
  return grant;
}

bool is_inode_settled(const MetadataShard& shard, const Inode& inode) {
  return !inode.needs_trim && inode.writers.empty() && inode.deferring_writers.empty() &&
         std::ranges::all_of(inode.entry_writers, [&](const EntryWriter& writer) {
           return shard.get_context().is_lease_current(writer.node.node, writer.node.lease);
         });
}

Task<Result<InodeGrant>> serve_request(MetadataOperation operation, const GetInode& request) {
  FileLatch latch;
  if (!operation.attempt.is_read_only()) {
    if (request.size_source == SizeSource::kProgress) {
      CO_RETURN_IF_ERROR(co_await collect_progress(operation, request.file));
    }
    if (request.size_source == SizeSource::kWriters) {
      CO_RETURN_IF_ERROR(co_await collect_entry_changes(operation.shard, request.file));
    }
    latch = co_await operation.shard.latch_file(request.file);
    if (request.size_source == SizeSource::kWriters) {
      CO_RETURN_IF_ERROR(co_await poll_writers(operation.shard, request.file));
    }
  }
  co_return co_await grant_inode(operation, request.file, request.requests_reader_grant);
}

void apply_attribute_change(MetadataOperation operation, Mutation& mutation,
                            const SetAttributes& request, Inode& inode, bool truncates) {
  MetadataShard& shard = operation.shard;
  const auto& [file, change] = request;
  const int64_t now_ns = shard.get_context().executor.get_wall_time_ns();
  const bool is_directory = inode.type == FileType::kDirectory;
  if (change.damage_event == DamageEvent::kNone)
    inode.ctime_ns = is_directory ? get_next_directory_time(inode.ctime_ns, now_ns) : now_ns;
  if (is_directory && change.mtime_ns) begin_times_generation(inode);
  if (change.size) inode.mtime_ns = inode.ctime_ns;
  apply_writer_change(inode, change);
  if (truncates) {
    begin_truncate(mutation, file, inode, *change.size);
    truncate_import(shard, mutation, file, inode);
    erase_append_tail(shard, mutation, file);
  }
  inode.mode = change.mode.value_or(inode.mode) & kModeMask;
  inode.mtime_ns = change.mtime_ns.value_or(inode.mtime_ns);
  if (change.atime_ns) inode.atime_ns = change.atime_ns;
  apply_damage_change(mutation, file, inode, change, operation.get_sender().node,
                      /*is_emptied=*/truncates && change.size == 0);
  if (change.annotation) inode.annotation = *change.annotation;
}

Task<Result<InodeState>> serve_request(MetadataOperation operation, const SetAttributes& request) {
  MetadataShard& shard = operation.shard;
  const auto& [file, change] = request;
  CO_ASSIGN_OR_RETURN(const Inode on_arrival, shard.load_inode(file));
  // A later flush would replace the new mtime with that of another node's earlier write.
  if (change.mtime_ns) CO_RETURN_IF_ERROR(co_await collect_progress(operation, file));
  const FileLatch latch = co_await shard.latch_file(file);
  CO_ASSIGN_OR_RETURN(Inode inode, co_await collect_flushes(shard, file));
  if (change.size) CO_RETURN_IF_ERROR(check_regular_file(inode.type));
  if (change.size > kMaxFileSize) co_return Error{EFBIG};
  if (change.annotation && inode.type != FileType::kDirectory) co_return Error{ENOTDIR};
  if (change.annotation && change.annotation->size() > kMaxAnnotationLength) co_return Error{E2BIG};
  if (can_share_truncate(change, on_arrival, inode) && !is_bug_planted("truncates_not_coalesced")) {
    co_return make_inode_state(file, inode);
  }
  const bool truncates = change.size && !is_redundant_truncate(change, inode);
  // A drained writer registers again, so its eviction keeps the mtime unless it has written since.
  const bool resets_delayed_mtimes =
      change.mtime_ns && std::ranges::any_of(inode.writer_syncs, &WriterSync::may_delay_mtime);
  // A drain ends the holds, under which open handles read without asking for the inode.
  if ((truncates && !is_bug_planted("truncate_skips_drain")) || resets_delayed_mtimes ||
      (change.marks_damaged && !is_bug_planted("damage_keeps_holds"))) {
    CO_RETURN_IF_ERROR(co_await shard.get_holders().drain_file(file, inode.writers));
  } else {
    CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(file, RecallScope::kAttributes));
    if (change.mode && !is_bug_planted("chmod_keeps_shared_holds")) {
      CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(file, RecallScope::kSharedHold));
    }
  }
  if (change.size && inode.is_importing) co_await shard.get_imports().drain_steps(file);

  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  Mutation mutation;
  apply_attribute_change(operation, mutation, request, inode, truncates);
  if (resets_delayed_mtimes) {
    for (WriterSync& sync : inode.writer_syncs) sync.may_delay_mtime = false;
  }
  put_inode(mutation, file, inode);
  CO_ASSIGN_OR_RETURN(InodeState reply, operation.attempt.submit_with_reply(
                                            std::move(mutation), make_inode_state(file, inode)));
  if (inode.needs_trim) CO_RETURN_IF_ERROR(co_await finish_truncate(shard, file, inode));
  co_return reply;
}

}  // namespace mayfly
