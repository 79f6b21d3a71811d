#include "staging/job/drain_ending.h"

namespace mayfly::staging {
namespace {

constexpr Duration kRetryDelay = 20ms;
/// Longer than the failover of the drain's leader.
constexpr Duration kUnavailableTimeout = 20s;

std::vector<UncommittedFiles> select_all_checkpoints(const StageOutPlan& plan) {
  std::vector<UncommittedFiles> files;
  for (const Transfer& transfer : plan.transfers) {
    if (transfer.is_checkpoint) files.push_back({static_cast<uint32_t>(files.size()), {""}});
  }
  return files;
}

/// Returns the state with all of its `uncommitted_files`.
Task<Result<DrainState>> read_whole_state(StageOutDriver& driver, DrainPhase phase) {
  CO_ASSIGN_OR_RETURN(DrainState state, co_await driver.advance_drain(phase, 0));
  std::vector<UncommittedFiles>& lists = state.uncommitted_files;
  while (true) {
    uint64_t path_count = 0;
    for (const UncommittedFiles& files : lists) path_count += files.paths.size();
    if (path_count >= state.uncommitted_path_count) co_return state;
    CO_ASSIGN_OR_RETURN(DrainState page, co_await driver.advance_drain(phase, path_count));
    if (page.uncommitted_path_count != state.uncommitted_path_count) co_return Error{kConflict};
    for (UncommittedFiles& files : page.uncommitted_files) {
      if (files.checkpoint_index != lists.back().checkpoint_index) {
        lists.push_back(std::move(files));
      } else {
        std::ranges::move(files.paths, std::back_inserter(lists.back().paths));
      }
    }
  }
}

}  // namespace

Task<std::vector<UncommittedFiles>> end_drain(const StageOutPlan& plan, StageOutDriver& driver,
                                              ArchiveWait& wait) {
  std::vector<UncommittedFiles> uncommitted_files = select_all_checkpoints(plan);
  if (plan.drain_id == 0) co_return uncommitted_files;
  const DrainPhase phase =
      plan.unfinished_cause.empty() ? DrainPhase::kCommandSucceeded : DrainPhase::kCommandFailed;
  const bool has_fallback = !plan.policy.fallback_directory.empty();
  wait.begin_operation(plan.transfers.front().archive_directory, has_fallback);
  uint64_t progress_count = 0;
  for (Duration reply_time = wait.get_running_time(); !wait.is_abandoned();) {
    const Result<DrainState> state = co_await read_whole_state(driver, phase);
    if (!state) {
      const bool has_no_daemon = state.get_code() == ENOTCONN;
      if (has_no_daemon || wait.get_running_time() - reply_time > kUnavailableTimeout) break;
      wait.record_progress();
      co_await driver.sleep_for(kRetryDelay);
      continue;
    }
    uncommitted_files = state->uncommitted_files;
    if (state->is_complete) co_return uncommitted_files;
    if (std::exchange(progress_count, state->progress_count) != progress_count) {
      wait.record_progress();
    }
    // The results need the other half of the remaining time.
    if (!state->error.empty() &&
        !co_await wait.wait_before_retry("cannot commit a checkpoint: " + state->error, true)) {
      break;
    }
    // Only the stage-out can tell whether the archive is too slow. A failed job needs its commit.
    const bool has_checkpoint = std::ranges::any_of(plan.transfers, &Transfer::is_checkpoint);
    if (has_checkpoint ? plan.unfinished_cause.empty() && wait.has_used_share(0.5)
                       : wait.has_used_share(0.25)) {
      break;
    }
    if (state->error.empty() && wait.check_stall()) {
      driver.show_message("stage-out: the archive does not respond; ending the drain");
      wait.mark_archive_hung();
      break;
    }
    reply_time = wait.get_running_time();
  }
  // A process that has lost its responsibility leaves the drain to its successor.
  if (driver.is_responsible())
    std::ignore = co_await driver.advance_drain(DrainPhase::kAbandoned, 0);
  co_return uncommitted_files;
}

}  // namespace mayfly::staging
