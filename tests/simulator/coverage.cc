#include "simulator/coverage.h"

#include <algorithm>

#include "checker/checks.h"

namespace mayfly {

std::string_view get_name(CoveragePoint point) {
  constexpr std::array kNames = {"intermittent disk errors",
                                 "failed disk",
                                 "hung disk",
                                 "full disk",
                                 "read-only disk",
                                 "slow disk",
                                 "corrupt reads",
                                 "corrupt stored block",
                                 "retirement",
                                 "MTU mismatch",
                                 "20% packet loss",
                                 "slow link",
                                 "slow node",
                                 "domain crash",
                                 "eviction with a lock",
                                 "eviction with an unnamed file",
                                 "fenced operation",
                                 "read-only store"};
  static_assert(kNames.size() == static_cast<size_t>(CoveragePoint::kCount));
  return kNames.at(static_cast<size_t>(point));
}

void Coverage::mark_history(const checker::History& history) {
  for (const checker::Operation& operation : history.operations) {
    if (operation.error == EROFS) mark_point(CoveragePoint::kReadOnlyStore);
    if (operation.error == EIO && checker::may_be_fenced(history, operation)) {
      mark_point(CoveragePoint::kFencedOperation);
    }
    if (operation.opener == nullptr || !operation.has_ended()) continue;
    if (operation.held_lock && history.was_evicted_during(*operation.held_lock, operation)) {
      mark_point(CoveragePoint::kEvictionWithLock);
    }
    const std::optional<Epoch> eviction = history.find_eviction(*operation.opener, operation);
    if (eviction && operation.transfers_data() &&
        checker::was_unnamed_before(history, *operation.opener, *eviction)) {
      mark_point(CoveragePoint::kEvictionWithUnnamedFile);
    }
  }
}

Coverage& Coverage::operator+=(const Coverage& other) {
  std::ranges::transform(seed_counts_, other.seed_counts_, seed_counts_.begin(), std::plus());
  return *this;
}

}  // namespace mayfly
