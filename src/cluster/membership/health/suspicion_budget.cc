#include "cluster/membership/health/suspicion_budget.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kConfirmationDelay = 30s;
constexpr Duration kWrongActionLifetime = 10min;
constexpr int64_t kUndelayedActionCount = 2;
constexpr Duration kMinReportDelay = 10s;
constexpr int64_t kMaxDoublingCount = 5;

}  // namespace

bool SuspicionBudget::Action::is_counted(TimePoint now) const {
  return now < time + (has_recovered ? kWrongActionLifetime : kConfirmationDelay);
}

void SuspicionBudget::record_action(NodeId suspect, TimePoint now) {
  std::erase_if(actions_, [&](const Action& action) { return !action.is_counted(now); });
  actions_.push_back({suspect, now});
}

void SuspicionBudget::record_recovery(NodeId node, TimePoint now) {
  for (Action& action : actions_) {
    if (action.suspect == node && action.is_counted(now)) action.has_recovered = true;
  }
}

Duration SuspicionBudget::get_report_delay(TimePoint now) const {
  const int64_t count =
      std::ranges::count_if(actions_, [&](const Action& action) { return action.is_counted(now); });
  if (count < kUndelayedActionCount || is_bug_planted("suspicions_unlimited")) return 0s;
  return kMinReportDelay * (1 << std::min(count - kUndelayedActionCount, kMaxDoublingCount));
}

}  // namespace mayfly
