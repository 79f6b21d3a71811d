#pragma once

#include <deque>

#include "staging/job/drain_messages.h"
#include "staging/transfer/coordinator.h"

namespace mayfly::staging {

/// What the parts of the drain share while this node leads it.
class DrainContext {
 public:
  /// The references must outlive the context.
  DrainContext(const StagingEnvironment& environment, Worker& worker, Coordinator& coordinator,
               StageOutPlan plan, const DrainPhase& phase, std::function<bool()> is_leader)
      : environment(environment),
        worker(worker),
        plan(std::move(plan)),
        coordinator_(coordinator),
        phase_(phase),
        is_leader_(std::move(is_leader)) {}

  /// Once this returns false, it always does.
  bool is_active();

  DrainPhase get_phase() const { return phase_; }
  bool has_command_ended() const { return phase_ >= DrainPhase::kCommandFailed; }

  /// Sleeps for `duration`, or until the phase changes or the context is no longer active.
  Task<> sleep_within_phase(Duration duration);

  /// Runs the job of `request` on this node, until the context is no longer active or `on_progress`
  /// returns false. Its work on all nodes has ended when this returns.
  Task<Result<Totals>> run_job(OpenJob request, JobBody body,
                               std::function<bool(const Progress&)> on_progress);

  /// Logs `text` and keeps it for `mayfly run`, unless `topic` had a message within `interval`.
  void add_message(const std::string& topic, Duration interval, std::string text);
  std::vector<DrainMessage> get_messages(uint64_t last_message_id) const;

  const StagingEnvironment& environment;
  Worker& worker;
  StageOutPlan plan;  ///< Only its end time changes.
  Condition changed;  ///< The phase, or the state that `mayfly run` waits for.
  uint64_t progress_count = 0;

 private:
  Coordinator& coordinator_;
  const DrainPhase& phase_;
  const std::function<bool()> is_leader_;
  const LeaseId lease_ = environment.membership.get_lease_id();
  bool is_active_ = true;
  uint64_t last_message_id_ = environment.executor.get_random() << 32;
  std::deque<DrainMessage> messages_;
  std::map<std::string, TimePoint> message_times_;  ///< By topic.
};

/// How often a lasting problem of the drain is reported.
inline constexpr Duration kWarningInterval = 5min;

}  // namespace mayfly::staging
