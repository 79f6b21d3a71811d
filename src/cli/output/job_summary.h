#pragma once

#include "cli/output/timeline.h"
#include "daemon/spawned_process.h"
#include "daemon/system.h"
#include "staging/job/discarded_paths.h"
#include "staging/job/final_stage_out.h"

namespace mayfly {

struct JobPhase {
  std::string_view name;  ///< A literal.
  Duration start{};
  Duration end{};
};

/// What happened during one `mayfly run`.
struct JobSummary {
  CommandLine command;
  TimePoint start_time = get_steady_time();
  std::chrono::system_clock::time_point wall_start_time = std::chrono::system_clock::now();
  NodeTable nodes;  ///< Empty if bring-up failed.
  std::vector<JobPhase> phases;
  Timeline timeline;
  std::optional<staging::StageOutOutcome> stage_out;  ///< Absent if none ran.
  std::optional<int> command_exit_code;               ///< Absent if COMMAND did not run.
  bool was_command_terminated = false;
  Result<DiscardedPaths> discarded = DiscardedPaths();  ///< By the teardown.
  int exit_code = 0;
  std::string error;  ///< The cause of `exit_code`, if that is not COMMAND's.

  Duration get_elapsed_time() const { return get_steady_time() - start_time; }
  Duration get_duration() const { return phases.empty() ? Duration() : phases.back().end; }

  /// Records a phase from the end of the previous one until now.
  void end_phase(std::string_view name) {
    phases.push_back({name, get_duration(), get_elapsed_time()});
  }

  uint64_t sum_memory_limits() const;

  /// The nodes count every byte that a stage-out reads. This counts as staged out only what the
  /// final stage-out has verified in the archive, if one ran.
  TrafficBytes sum_traffic() const;

  /// Returns the start as UTC, in the format of RFC 3339.
  std::string format_start_time() const;
};

/// Returns a phrase such as "rank 2 on node17 died", without control characters.
std::string describe_event(const TimelineEvent& event);

/// Returns a phrase such as "12 files verified".
std::string describe_stage_out(const staging::StageOutOutcome& result);

/// Returns the lines with which `mayfly run` ends.
std::string format_summary_text(const JobSummary& summary);

/// See docs/operation.md.
std::string format_summary_json(const JobSummary& summary);

}  // namespace mayfly
