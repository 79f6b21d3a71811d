#include "metadata/files/growth.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/append_tails.h"
#include "metadata/files/inodes.h"
#include "metadata/writers/writer_syncs.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

/// Returns whether `inode` has changed. A writer repeats its `progress` until it flushes. A mere
/// overwrite changes the version too, by which readers validate their cached pages.
bool apply_polled_progress(Inode& inode, LeasedNode writer, const WriteProgress& progress) {
  // `collect_flushes` applies a deferred flush.
  if (progress.generation != inode.generation || progress.is_deferred ||
      !record_progress(inode, writer, progress.serial) ||
      (progress.end <= inode.size && is_bug_planted("overwrite_keeps_version"))) {
    return false;
  }
  inode.size = std::max(inode.size, progress.end);
  inode.mtime_ns = inode.ctime_ns = std::max(progress.mtime_ns, inode.ctime_ns + 1);
  return true;
}

/// Sends `request` to `writers`, and stores the progress in their replies.
Task<Status> poll_progress(MetadataShard& shard, ReportProgress request,
                           std::vector<LeasedNode> writers) {
  const FileId file = request.file;
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await shard.get_holders().call_writers(request, writers));
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(file));
  bool has_changed = false;
  for (size_t index = 0; index < writers.size(); ++index) {
    if (replies[index] && std::ranges::count(inode.writers, writers[index]) > 0) {
      has_changed |= apply_polled_progress(inode, writers[index], *replies[index]);
    }
  }
  if (!has_changed) co_return {};
  Mutation mutation;
  put_inode(mutation, file, inode);
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

Task<Status> poll_all_writers(MetadataShard& shard, FileId file) {
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(file));
  co_return co_await poll_progress(shard, {file}, std::move(inode.writers));
}

Task<Status> wait_for_writers(MetadataShard& shard, FileId file) {
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(file));
  const ReportProgress request{.file = file, .awaits_writes = true};
  CO_RETURN_IF_ERROR(co_await shard.get_holders().call_writers(request, inode.writers));
  // The primary may be completing the append of an evicted writer.
  if (find_tail_owner(shard, file)) co_await shard.latch_file(file);
  co_return {};
}

}  // namespace

Task<Result<InodeState>> serve_request(MetadataOperation operation, const ExtendFile& request) {
  CO_ASSIGN_OR_RETURN(Inode inode, operation.shard.load_inode(request.file));
  if (!apply_write_progress(operation, inode, request.progress)) co_return Error{kLeaseEnded};
  if (is_bug_planted("allocation_shrinks_file")) inode.size = request.progress.end;
  Mutation mutation;
  put_inode(mutation, request.file, inode);
  co_return operation.attempt.submit_with_reply(std::move(mutation),
                                                make_inode_state(request.file, inode));
}

Task<Status> serve_request(MetadataOperation operation, const AwaitWrites& request) {
  if (operation.attempt.is_read_only()) co_return {};  // No write ends beside a sole survivor.
  MetadataShard& shard = operation.shard;
  co_return co_await shard.get_coalescer().share_request(
      RequestCoalescer::make_key<AwaitWrites>(request.file), {},
      [&] { return wait_for_writers(shard, request.file); });
}

Task<Status> collect_progress(MetadataOperation operation, FileId file) {
  MetadataShard& shard = operation.shard;
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(file));
  const auto is_sender = [&](LeasedNode writer) { return writer == operation.get_sender(); };
  if (std::ranges::all_of(inode.writers, is_sender) || is_bug_planted("progress_not_collected")) {
    co_return {};
  }
  co_return co_await shard.get_coalescer().share_request(
      RequestCoalescer::make_key<ReportProgress>(file), {},
      [&] { return poll_all_writers(shard, file); });
}

Task<Status> wait_for_append(MetadataShard& shard, FileId file, AppendId attempt) {
  return poll_progress(shard, {.file = file, .awaited_append_serial = attempt.serial},
                       {attempt.sender});
}

}  // namespace mayfly
