#pragma once

// How the daemons learn that the job's owner, `mayfly run`, will not end the job itself.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/units.h"

namespace mayfly {

inline constexpr Duration kDefaultGracePeriod = 10s;
inline constexpr Duration kDefaultOwnerTimeout = 300s;

/// Identifies the owner to Slurm. Both fields are empty outside a Slurm job.
struct SlurmJob {
  std::string id;          ///< Never names a whole job array.
  std::string owner_node;  ///< Empty if the owner runs outside the allocation.
};

/// What the daemons need to end a job in place of its owner.
struct EndingPolicy {
  int64_t grace_period_ns = kDefaultGracePeriod.count();
  int64_t owner_timeout_ns = kDefaultOwnerTimeout.count();
  int64_t kill_wait_ns = 0;  ///< From the scheduler's SIGTERM to its SIGKILL; 0 if unknown.
  SlurmJob slurm_job;
  std::string output_path;  ///< The regular file that is the owner's standard error, or empty.
  std::vector<std::string> staged_paths;  ///< The store paths of all transfers.
  bool has_checkpoint = false;
  std::string owner_host_name;
};

/// What processes outside the data process observe.
enum class JobEvent : uint8_t {
  kTerminationSignal,  ///< This node's supervisor has received one.
  kOwnerExited,        ///< The launch monitor has seen the exit.
  kOwnerNodeRemoved,   ///< The scheduler has removed the owner's node from the job.
  kWorkersRunning,     ///< A member on another host than the owner's may have a worker.
  kWorkersEnded,       ///< All of those members have answered that they have none.
};

enum class EndingCause : uint8_t { kTerminated, kOwnerExited, kOwnerNodeRemoved, kOwnerTimeout };

/// Asks the supervisor whether the scheduler has removed the owner's node from `job`, and
/// whether workers are running on other hosts than `owner_host_name`.
struct OwnerNodeQuery {
  SlurmJob job;
  std::string owner_host_name;
};

/// Tells the supervisor to write to the job's output, and then to end the job if one is named. It
/// answers the scheduler's acceptance with `JobEvent::kTerminationSignal`.
struct EndingNotice {
  std::string message;  ///< Lines for the job's output.
  std::string output_path;
  std::string job_to_end;     ///< A `SlurmJob::id`, or empty.
  bool is_resumable = false;  ///< The job is unfinished, and has a checkpoint directory.
};

using SupervisorNotice = std::variant<OwnerNodeQuery, EndingNotice>;

/// Returns a phrase such as "`mayfly run` was killed".
std::string describe_ending_cause(EndingCause cause, const EndingPolicy& policy);

/// Decides when the daemons end the job. Silence alone is never a cause, because a paused or
/// partitioned owner is silent too, and workers on other nodes may still be running.
///
/// Silence is counted in ticks, so suspending the whole batch job does not count. The grace period
/// is measured in time, as the scheduler measures it.
class OwnerFailureDetector {
 public:
  static constexpr Duration kTickInterval = 1s;
  /// After this many ticks, a silent owner is not merely looking for another daemon.
  static constexpr size_t kSuspicionTickCount = 6;

  void record_heartbeat();
  void record_tick();
  void record_client_io() { idle_tick_count_ = 0; }
  void record_event(JobEvent event, TimePoint now, const EndingPolicy& policy);

  size_t get_silent_tick_count() const { return silent_tick_count_; }
  bool is_owner_suspected() const;

  /// Returns the time of the termination signal, unless the job has long outlived that signal.
  std::optional<TimePoint> get_signal_time(TimePoint now, const EndingPolicy& policy) const;

  std::optional<EndingCause> find_ending_cause(TimePoint now, const EndingPolicy& policy) const;

 private:
  size_t silent_tick_count_ = 0;
  size_t idle_tick_count_ = 0;  ///< Since the last heartbeat or client I/O.
  std::optional<TimePoint> exit_time_;
  std::optional<TimePoint> signal_time_;
  bool is_owner_node_removed_ = false;
  bool have_workers_ended_ = false;
};

}  // namespace mayfly
