#include "checker/linearizability.h"

#include <algorithm>

#include "checker/namespace_model.h"

namespace mayfly::checker {
namespace {

constexpr size_t kMaxPrefixCount = 1'000'000;

using Effect = NamespaceModel::Effect;
using IndexSet = boost::container::flat_set<size_t>;

/// The outcome of one order of all ended operations and some pending ones.
struct Prefix {
  NamespaceModel model;
  IndexSet applied;  ///< The pending determinate operations in the order.
  IndexSet applied_indeterminate;
};

/// Filters out prefixes that allow no continuation that an earlier prefix does not allow too.
class PrefixFilter {
 public:
  bool admit_prefix(const Prefix& prefix) {
    std::vector<IndexSet>& earlier_sets = seen_[{prefix.applied, prefix.model}];
    for (const IndexSet& earlier : earlier_sets) {
      if (std::ranges::includes(prefix.applied_indeterminate, earlier)) return false;
    }
    earlier_sets.push_back(prefix.applied_indeterminate);
    return true;
  }

 private:
  std::map<std::pair<IndexSet, NamespaceModel>, std::vector<IndexSet>> seen_;
};

/// Returns the tick and the operation's index for every start and every determinate end, in order.
std::vector<std::pair<Tick, size_t>> list_events(std::span<const Operation> operations) {
  std::vector<std::pair<Tick, size_t>> events;
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    events.emplace_back(operation.start.tick, index);
    if (!operation.is_indeterminate()) events.emplace_back(operation.end.tick, index);
  }
  std::ranges::sort(events);
  return events;
}

/// Follows all possible orders at once. Two rules keep their number small: an operation that
/// changes nothing is applied as soon as its result is possible, and any other is applied only when
/// it ends, or when an operation that depends on it ends.
class OrderSearch {
 public:
  /// Considers only orders with at most `indeterminate_limit` indeterminate operations.
  OrderSearch(std::span<const Operation> operations, size_t indeterminate_limit)
      : operations_(operations), indeterminate_limit_(indeterminate_limit) {}

  Status find_order() {
    for (const auto& [tick, index] : list_events(operations_)) {
      if (tick == operations_[index].start.tick) {
        start_operation(index);
      } else {
        RETURN_IF_ERROR(end_operation(index));
      }
    }
    return {};
  }

  /// Returns whether `indeterminate_limit` has excluded no order so far.
  bool is_exhaustive() const { return is_exhaustive_; }

 private:
  void start_operation(size_t index) {
    pending_.push_back(index);
    for (Prefix& prefix : prefixes_) apply_if_read_only(prefix, index);
  }

  Status end_operation(size_t index) {
    std::deque<Prefix> queue = std::exchange(prefixes_, {});
    PrefixFilter filter;
    for (size_t count = 0; !queue.empty(); queue.pop_front()) {
      Prefix& prefix = queue.front();
      if (!filter.admit_prefix(prefix)) continue;
      if (++count > kMaxPrefixCount) {
        return make_error(E2BIG, "namespace: the search exceeded {} prefixes at {}",
                          kMaxPrefixCount, operations_[index].to_string());
      }
      if (prefix.applied.erase(index) > 0) {
        prefixes_.push_back(std::move(prefix));
        continue;
      }
      for (const size_t next : find_dependent_operations(prefix, index)) {
        if (auto extended = extend_prefix(prefix, next)) queue.push_back(std::move(*extended));
      }
    }
    std::erase(pending_, index);
    if (!prefixes_.empty()) return {};
    return make_error(EINVAL, "namespace: no order of the operations explains {}",
                      operations_[index].to_string());
  }

  void apply_if_read_only(Prefix& prefix, size_t index) {
    if (operations_[index].is_indeterminate() || prefix.applied.contains(index)) return;
    scratch_model_ = prefix.model;
    if (scratch_model_.apply_operation(operations_[index]) == Effect::kNone) {
      prefix.applied.insert(index);
    }
  }

  std::optional<Prefix> extend_prefix(Prefix prefix, size_t index) {
    const Operation& operation = operations_[index];
    if (prefix.model.apply_operation(operation) != Effect::kChanged) return std::nullopt;
    (operation.is_indeterminate() ? prefix.applied_indeterminate : prefix.applied).insert(index);
    if (prefix.applied_indeterminate.size() > indeterminate_limit_) {
      is_exhaustive_ = false;
      return std::nullopt;
    }
    for (const size_t other : pending_) apply_if_read_only(prefix, other);
    return prefix;
  }

  /// Returns `index` and the unapplied pending operations that depend on it, transitively.
  std::vector<size_t> find_dependent_operations(const Prefix& prefix, size_t index) const {
    std::vector<size_t> found = {index};
    for (size_t position = 0; position < found.size(); ++position) {
      for (const size_t other : pending_) {
        if (!prefix.applied.contains(other) && !prefix.applied_indeterminate.contains(other) &&
            std::ranges::count(found, other) == 0 &&
            prefix.model.are_dependent(operations_[found[position]], operations_[other])) {
          found.push_back(other);
        }
      }
    }
    return found;
  }

  std::span<const Operation> operations_;
  size_t indeterminate_limit_;
  bool is_exhaustive_ = true;
  std::vector<size_t> pending_;
  std::deque<Prefix> prefixes_ = {Prefix{}};
  NamespaceModel scratch_model_;
};

}  // namespace

Status check_linearizability(std::span<const Operation> operations) {
  // Indeterminate operations stay pending for good, so their possible orders multiply, although few
  // of them take effect. Iterative deepening finds an order with few of them first.
  for (size_t indeterminate_limit = 0;; ++indeterminate_limit) {
    OrderSearch search(operations, indeterminate_limit);
    Status status = search.find_order();
    if (status.get_code() != EINVAL || search.is_exhaustive()) return status;
  }
}

}  // namespace mayfly::checker
