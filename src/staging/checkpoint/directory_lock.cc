#include "staging/checkpoint/directory_lock.h"

#include <cmath>

#include "base/task_group.h"
#include "staging/job/mount_handover.h"

namespace mayfly::staging {
namespace {

constexpr Duration kCallTimeout = 3s;
constexpr size_t kMaxScanCount = 8;
constexpr size_t kMaxUnlockCallCount = 4;
constexpr int kRenewalsPerTimeout = 8;
constexpr size_t kInodesPerCall = 2048;
constexpr size_t kEntriesPerCall = 256;
constexpr size_t kPartConcurrency = 4;
/// With more nodes, the leader sends the inodes only to those that relay them.
constexpr size_t kMaxDirectNodeCount = 16;

CallOptions make_call_options(const StagingEnvironment& environment) {
  return {.deadline = environment.executor.get_time() + kCallTimeout};
}

/// Returns the part `index` of `items`, if those are divided into parts of `size`.
template <typename T>
std::span<const T> get_part(std::span<const T> items, size_t index, size_t size) {
  return items.subspan(index * size, std::min(size, items.size() - index * size));
}

/// Returns once each holder of the plan has handled `request`, or has been evicted.
template <typename Request>
Task<Status> call_plan_holders(const StagingEnvironment& environment, const Attempt& attempt,
                               Request request) {
  for (const NodeId holder : get_plan_holders(environment))
    CO_RETURN_IF_ERROR(co_await call_participant(environment, attempt, holder, request));
  co_return {};
}

}  // namespace

Task<Status> DirectoryLock::call_all_nodes(std::function<Task<Status>(NodeId)> call_node) {
  co_return check_calls(co_await run_concurrently(
      nodes_.size(), nodes_.size(), [&](size_t index) { return call_node(nodes_[index]); }));
}

Status DirectoryLock::check_calls(const Status& status) const {
  if (status && join_count_ == get_join_count(environment_.membership.get_view())) return {};
  return Error{kConflict, "it cannot be locked on all nodes"};
}

template <typename Request>
Task<Result<typename Request::Reply>> DirectoryLock::collect_replies(const Request& request) {
  typename Request::Reply items;
  CO_RETURN_IF_ERROR(co_await call_all_nodes([&](NodeId node) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await environment_.endpoint.call(
                                              node, request, make_call_options(environment_)));
    items.insert(items.end(), reply.begin(), reply.end());
    co_return {};
  }));
  co_return items;
}

Task<Result<std::vector<CutTrigger>>> DirectoryLock::acquire_lock(
    std::vector<std::string> result_paths, bool has_declarations) {
  const LockDirectory request{round_, environment_.membership.get_lease_id(), checkpoint_.marker,
                              std::move(result_paths), has_declarations};
  CO_ASSIGN_OR_RETURN(std::vector<CutTrigger> triggers, co_await collect_replies(request));
  if (std::ranges::count(triggers, CutTrigger::Kind::kStart, &CutTrigger::kind) == 0)
    co_return triggers;
  const CompleteMarkers completion{round_};
  const TimePoint start_time = environment_.executor.get_time();
  Result<std::vector<CutTrigger>> completed = co_await collect_replies(completion);
  marker_wait_duration_ = environment_.executor.get_time() - start_time;
  co_return completed;
}

void DirectoryLock::record_progress() {
  on_progress_();
  const TimePoint now = environment_.executor.get_time();
  if (now - renewal_time_ < environment_.io_timeout / kRenewalsPerTimeout) return;
  renewal_time_ = now;
  for (const NodeId node : nodes_) environment_.endpoint.send(node, RenewLock{round_});
}

Task<Status> DirectoryLock::watch_inodes(std::span<const WatchedInode> inodes) {
  const size_t group_size =
      nodes_.size() <= kMaxDirectNodeCount ? 1 : static_cast<size_t>(std::sqrt(nodes_.size()));
  const size_t group_count = divide_rounding_up(nodes_.size(), group_size);
  const auto send_part = [&](size_t index) -> Task<Status> {
    record_progress();
    if (is_large_table(inodes.size())) co_await yield_executor();  // This node answers at once.
    const auto part = get_part(inodes, index / group_count, kInodesPerCall);
    const auto group = get_part(std::span(nodes_), index % group_count, group_size);
    const WatchInodes request{round_, {part.begin(), part.end()}, {group.begin() + 1, group.end()}};
    co_return co_await environment_.endpoint.call(group.front(), request,
                                                  make_call_options(environment_));
  };
  const size_t part_count = divide_rounding_up(inodes.size(), kInodesPerCall);
  co_return check_calls(co_await run_concurrently(part_count * group_count,
                                                  kPartConcurrency * group_count, send_part));
}

Task<Result<CheckpointScan>> DirectoryLock::scan_directory(InodeLister list_inodes) {
  std::vector<WatchedInode> watched_inodes;
  for (size_t scan_count = 0; scan_count < kMaxScanCount; ++scan_count) {
    Result<CheckpointScan> scan =
        co_await scan_checkpoint(environment_, checkpoint_, [this] { record_progress(); });
    if (scan.get_code() == kConflict) continue;
    CO_RETURN_IF_ERROR(scan);
    std::vector<WatchedInode> inodes = co_await list_inodes(*scan);
    if (inodes == watched_inodes) co_return scan;
    clear_table(environment_, scan->entries);
    watched_inodes = std::move(inodes);
    CO_RETURN_IF_ERROR(co_await watch_inodes(watched_inodes));
  }
  co_return Error{kConflict, "it keeps changing"};
}

Task<Result<std::vector<FileId>>> DirectoryLock::confirm_lock(
    const std::vector<CutTrigger>& triggers) {
  ConfirmLock request{round_};
  for (const CutTrigger& trigger : triggers) {
    if (trigger.kind == CutTrigger::Kind::kMarker) request.marker_files.push_back(trigger.file);
  }
  co_return co_await collect_replies(request);
}

Task<> DirectoryLock::release_lock(UnlockDirectory::Outcome outcome) {
  const UnlockDirectory request{round_, outcome};
  // A lock also ends with the next round, with either node's lease, and after the I/O timeout
  // without progress.
  std::ignore = co_await call_all_nodes([&](NodeId node) -> Task<Status> {
    for (size_t call_count = 0;
         call_count < kMaxUnlockCallCount && environment_.membership.get_view().is_member(node);
         ++call_count) {
      if (co_await environment_.endpoint.call(node, request, make_call_options(environment_)))
        break;
    }
    co_return {};
  });
}

Task<> replicate_cut(const StagingEnvironment& environment, std::string store_path, CutReplica cut,
                     ProgressHandler on_progress) {
  const std::vector<NodeId> holders = get_plan_holders(environment);
  std::vector<ReplicateCut> parts;
  const size_t entry_count = cut.entries->size();
  co_await process_table(environment, entry_count, [&] {
    for (const auto& [path, entry] : *cut.entries) {
      if (parts.empty() || parts.back().entries.size() == kEntriesPerCall)
        parts.push_back(
            {{store_path, cut.serial}, cut.directory_mode, entry_count, cut.first_passes});
      parts.back().entries.push_back({path, entry});
    }
  });
  std::ignore =
      co_await run_concurrently(holders.size(), holders.size(), [&](size_t index) -> Task<Status> {
        const auto send_part = [&](size_t part_index) -> Task<Status> {
          on_progress();
          if (is_large_table(entry_count)) co_await yield_executor();  // This node answers at once.
          co_return co_await environment.endpoint.call(holders[index], parts[part_index],
                                                       make_call_options(environment));
        };
        std::ignore = co_await run_concurrently(parts.size(), 2 * kPartConcurrency, send_part);
        co_return {};
      });
  co_await process_table(environment, entry_count, [&] { parts.clear(); });
}

Task<Status> replicate_saved_results(const StagingEnvironment& environment, const Attempt& attempt,
                                     ReplicateSavedResults request) {
  return call_plan_holders(environment, attempt, std::move(request));
}

Task<Status> revoke_cuts(const StagingEnvironment& environment, const Attempt& attempt,
                         RoundId round) {
  return call_plan_holders(environment, attempt, RevokeCuts{std::move(round)});
}

}  // namespace mayfly::staging
