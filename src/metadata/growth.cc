#include "metadata/growth.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/inodes.h"
#include "metadata/orphans.h"
#include "metadata/writer_syncs.h"
#include "metadata/writers.h"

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

Task<Status> poll_progress(MetadataShard& shard, FileId file, bool is_for_append = false) {
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(file));
  const std::vector<LeasedNode> writers =
      is_for_append ? std::vector{inode.last_appender} : inode.writers;
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await shard.get_holders().call_writers(ReportProgress{file}, writers));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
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

Task<Status> wait_for_writers(MetadataShard& shard, FileId file) {
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(file));
  const View& view = shard.get_context().get_view();
  const auto list_possible_appenders = [&] {
    std::vector<LeasedNode> nodes;
    if (inode.append_end == 0 || is_bug_planted("paused_append_reads_as_hole")) return nodes;
    for (const NodeId node : shard.get_evictions().list_nodes_in_grace_period(view.get_epoch())) {
      if (std::ranges::count(inode.evicted_appenders, node) > 0 ||
          std::ranges::count(inode.writers, node, &LeasedNode::node) > 0) {
        nodes.push_back({node, view.get_lease_id(node)});
      }
    }
    return nodes;
  };
  const std::vector<LeasedNode> appenders = list_possible_appenders();
  std::vector<LeasedNode> writers = inode.writers;
  for (const LeasedNode appender : appenders) {
    if (!view.is_member(appender.node)) {
      co_return make_error(kConflict, "evicted node {} may resume an append to file {}",
                           appender.node, file);
    }
    // A node that has rejoined may not have registered yet.
    if (std::ranges::count(writers, appender) == 0) writers.push_back(appender);
  }
  const ReportProgress request{.file = file, .awaits_writes = true};
  CO_RETURN_IF_ERROR(co_await shard.get_holders().call_writers(request, writers));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  co_return appenders == list_possible_appenders() ? Status() : Error{kConflict};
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
      [&] { return poll_progress(shard, file); });
}

bool has_pending_append(MetadataOperation operation, const Inode& inode,
                        const ReserveAppend& request) {
  // A refusal takes at most 10 s. An append that has timed out is never reported.
  constexpr Duration kMaxAppendAge = 15s;
  const MetadataShard& shard = operation.shard;
  const Duration age(shard.get_context().executor.get_wall_time_ns() - inode.last_append_time_ns);
  return inode.append_end > std::max(inode.size, request.minimum_offset) &&
         inode.last_appender != operation.get_sender() && std::chrono::abs(age) < kMaxAppendAge &&
         std::ranges::count(inode.writers, inode.last_appender) > 0 &&
         !is_evicted(shard, inode.last_appender) &&
         (inode.has_refused_append || is_space_short(shard)) &&
         !is_bug_planted("appends_overlap_in_full_store");
}

Task<Status> wait_for_pending_append(MetadataOperation operation, const ReserveAppend& request) {
  constexpr Duration kTimeout = 500ms;
  MetadataShard& shard = operation.shard;
  const TimePoint start_time = shard.get_context().executor.get_time();
  for (bool has_polled = false;; has_polled = true) {
    CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(request.file));
    const Duration elapsed = shard.get_context().executor.get_time() - start_time;
    if (!has_pending_append(operation, inode, request) || elapsed > kTimeout) co_return {};
    if (has_polled) co_await sleep_for(std::clamp<Duration>(elapsed / 8, 50us, 2ms));
    CO_RETURN_IF_ERROR(co_await shard.get_coalescer().share_request(
        RequestCoalescer::make_key<ReserveAppend>(request.file), {},
        [&] { return poll_progress(shard, request.file, /*is_for_append=*/true); }));
  }
}

}  // namespace mayfly
