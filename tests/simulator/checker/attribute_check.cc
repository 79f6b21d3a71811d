#include <algorithm>

#include "simulator/checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

struct SizeRange {
  uint64_t minimum = 0;
  uint64_t maximum = 0;
};

/// Returns the file sizes that are consistent with the result of `operation`.
std::optional<SizeRange> get_observed_size(const Operation& operation) {
  if (!operation.has_succeeded()) return std::nullopt;
  if (const auto& attributes = operation.attributes) {
    return {{attributes->size, operation.ignores_size ? kMaxFileSize : attributes->size}};
  }
  if (operation.kind == kAppend) return {{operation.offset, operation.offset}};
  if (operation.kind != kRead) return std::nullopt;
  const uint64_t end = get_end_offset(operation);
  return {{operation.data.empty() ? 0 : end,
           operation.data.size() < operation.length ? end : kMaxFileSize}};
}

bool is_read_through_writable_handle(const Operation& operation) {
  return operation.kind == kRead && operation.opener->is_writable;
}

Instant get_synchronization_point(const Operation& observer) {
  if (observer.kind != kRead || is_read_through_writable_handle(observer)) return observer.start;
  return observer.held_lock ? observer.held_lock->start : observer.opener->start;
}

/// Computes the sizes that one operation may observe.
class SizeBounds {
 public:
  SizeBounds(const FileHistory& file, const Operation& observer)
      : file_(file), observer_(observer), synchronized_(get_synchronization_point(observer)) {}

  uint64_t compute_minimum() const {
    uint64_t minimum = 0;
    for (const auto* updates : {&file_.writes, &file_.truncates}) {
      for (const Operation* update : *updates) {
        uint64_t size = get_end_offset(*update);
        if (size <= minimum || !is_visible(*update)) continue;
        for (const Operation* truncate : file_.truncates) {
          if (!is_ordered_before(*truncate, *update) && !is_ordered_before(observer_, *truncate)) {
            size = std::min(size, truncate->offset);
          }
        }
        minimum = std::max(minimum, size);
      }
    }
    return minimum;
  }

  uint64_t compute_maximum() const {
    uint64_t maximum = 0;
    for (const auto* updates : {&file_.writes, &file_.truncates}) {
      for (const Operation* update : *updates) {
        uint64_t size = get_end_offset(*update);
        if (size <= maximum || !may_precede_observer(*update)) continue;
        for (const Operation* truncate : file_.truncates) {
          if (is_ordered_before(*update, *truncate) && is_visible(*truncate)) {
            size = std::min(size, truncate->offset);
          }
        }
        maximum = std::max(maximum, size);
      }
    }
    for (const Operation* append :
         file_.find_unlocated_appends(synchronized_.tick, observer_.end.tick)) {
      maximum += append->data.size();
    }
    return maximum;
  }

 private:
  bool may_precede_observer(const Operation& update) const {
    // Otherwise two appends could explain each other's offsets, and hide a hole before both.
    if (observer_.kind == kAppend && update.kind == kAppend && update.offset >= observer_.offset) {
      return false;
    }
    return !is_ordered_before(observer_, update);
  }

  /// Returns whether the observer must see the effect of `update` on the size.
  bool is_visible(const Operation& update) const {
    if (!update.has_succeeded() || !is_ordered_before(update, observer_)) return false;
    if (update.is_on_same_daemon(observer_) || is_ordered_by_locks(update, observer_)) return true;
    if (update.end.tick > synchronized_.tick) return false;
    if (update.kind != kWrite && update.kind != kAppend) return true;
    return (update.kind == kAppend && observer_.kind == kAppend) ||
           observer_.kind == kCollectAttributes || is_read_through_writable_handle(observer_) ||
           synchronized_.tick >= file_.history->quiescent_tick ||
           file_.history->has_lease_ended(update.node, update.end.epoch, synchronized_.epoch) ||
           is_flushed(update);
  }

  bool is_flushed(const Operation& write) const {
    return std::ranges::any_of(file_.operations, [&](const Operation* flush) {
      const bool publishes = flush->kind == kFlush || flush->kind == kClose ||
                             (flush->kind == kUnlock && flush->held_lock);
      return publishes && flush->has_succeeded() && flush->opener->is_writable &&
             flush->is_on_same_daemon(write) && is_ordered_before(write, *flush) &&
             flush->end.tick < synchronized_.tick;
    });
  }

  const FileHistory& file_;
  const Operation& observer_;
  const Instant synchronized_;  ///< The observer sees what other nodes published before this.
};

}  // namespace

Status check_sizes(const FileHistory& file) {
  for (const Operation* operation : file.operations) {
    const std::optional<SizeRange> observed = get_observed_size(*operation);
    if (!observed) continue;
    const SizeBounds bounds(file, *operation);
    const SizeRange expected{bounds.compute_minimum(), bounds.compute_maximum()};
    if (observed->maximum < expected.minimum || observed->minimum > expected.maximum) {
      return make_error(EINVAL, "size: expected {} to {} in {}", expected.minimum, expected.maximum,
                        operation->to_string());
    }
  }
  return {};
}

Status check_appends(const FileHistory& file) {
  for (const Operation* first : file.writes) {
    for (const Operation* second : file.writes) {
      if (first == second || first->kind != kAppend || second->kind != kAppend) continue;
      if (second->offset < first->offset || second->offset >= get_end_offset(*first)) continue;
      const bool is_separated = std::ranges::any_of(file.truncates, [&](const Operation* truncate) {
        return truncate->start.tick < std::max(first->end.tick, second->end.tick) &&
               truncate->get_effect_limit() > std::min(first->start.tick, second->start.tick);
      });
      if (!is_separated) {
        return make_error(EINVAL, "append: {} overlaps {}", first->to_string(),
                          second->to_string());
      }
    }
  }
  return {};
}

Status check_modes(const FileHistory& file) {
  std::vector<const Operation*> chmods;
  for (const Operation* operation : file.operations) {
    if (operation->kind == kChmod && operation->may_take_effect()) chmods.push_back(operation);
  }
  for (const Operation* operation : file.operations) {
    if (!operation->attributes) continue;
    const uint32_t mode = operation->attributes->mode;
    const CurrentUpdates current = find_current_updates(chmods, *operation);
    if (current.includes_initial_value && mode == kInitialMode) continue;
    if (std::ranges::count(current.updates, mode, &Operation::mode) == 0) {
      return make_error(EINVAL, "mode: no current chmod explains {}", operation->to_string());
    }
  }
  return {};
}

}  // namespace mayfly::checker
