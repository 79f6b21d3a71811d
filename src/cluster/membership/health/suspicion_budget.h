#pragma once

#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace mayfly {

/// Limits the retirements for slow links in the whole store. Each starts a re-protection, whose
/// load could cause the next wrong verdict. A failed link is no suspicion, and calls wait for its
/// eviction.
///
/// An action is refunded once its suspect has stayed faulty for 30 s. One that recovers sooner was
/// probably only loaded, and counts for 10 minutes. Beyond two actions that count, a report must
/// last 10 s longer, and twice as long for each further one.
class SuspicionBudget {
 public:
  void record_action(NodeId suspect, TimePoint now);
  void record_recovery(NodeId node, TimePoint now);

  /// Returns for how much longer than usual a report must have lasted before the next action.
  Duration get_report_delay(TimePoint now) const;

 private:
  struct Action {
    NodeId suspect;
    TimePoint time;
    bool has_recovered = false;

    bool is_counted(TimePoint now) const;
  };

  std::vector<Action> actions_;
};

}  // namespace mayfly
