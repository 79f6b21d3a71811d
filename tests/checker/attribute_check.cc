#include <algorithm>

#include "checker/checks.h"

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

/// Returns whether `observer` must see the unflushed writes of other nodes.
bool is_following(const FileHistory& file, const Operation& observer) {
  if (observer.kind == kRead || observer.kind == kCollectAttributes) return true;
  if (observer.kind == kOpen) return !observer.is_writable;
  if (observer.kind != kStat && observer.kind != kLookUp) return false;
  const auto is_open_throughout = [&](const Operation& open) {
    return open.has_succeeded() && open.end.tick < observer.start.tick &&
           std::ranges::none_of(
               file.operations,
               [&](const Operation* close) {
                 return close->kind == kClose && close->opener == &open &&
                        close->start.tick < observer.end.tick;
               });
  };
  bool may_have_writable_handle = false;
  for (const Operation& open : file.history->operations) {
    if (open.start.tick > observer.end.tick || !open.is_on_same_daemon(observer) ||
        (open.file != observer.file && open.file != FileId{})) {
      continue;
    }
    if (open.kind == kOpen && !open.is_writable && is_open_throughout(open)) return true;
    may_have_writable_handle |= open.kind == kCreate || open.is_writable;
  }
  return !may_have_writable_handle;
}

/// Computes the sizes that one operation may observe.
class SizeBounds {
 public:
  SizeBounds(const FileHistory& file, const Operation& observer)
      : file_(file), observer_(observer), is_following_(is_following(file, observer)) {}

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
         file_.find_unlocated_appends(observer_.start.tick, observer_.end.tick)) {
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
    if (update.end.tick > observer_.start.tick) return false;
    if (update.kind != kWrite && update.kind != kAppend) return true;
    return observer_.kind == kAppend || is_following_ ||
           observer_.start.tick >= file_.history->quiescent_tick ||
           file_.history->has_lease_ended(update.node, update.end.epoch, observer_.start.epoch) ||
           is_flushed(update);
  }

  bool is_flushed(const Operation& write) const {
    return std::ranges::any_of(file_.operations, [&](const Operation* flush) {
      const bool publishes = flush->kind == kFlush || flush->kind == kClose ||
                             (flush->kind == kUnlock && flush->held_lock);
      return publishes && flush->has_succeeded() && flush->opener->is_writable &&
             flush->is_on_same_daemon(write) && is_ordered_before(write, *flush) &&
             flush->end.tick < observer_.start.tick;
    });
  }

  const FileHistory& file_;
  const Operation& observer_;
  const bool is_following_;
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

Status check_versions(const FileHistory& file) {
  std::vector<const Operation*> observers;
  for (const Operation* second : file.operations) {
    if (!second->attributes || second->ignores_size || !is_following(file, *second) ||
        file.history->was_alone_during(*second)) {
      continue;
    }
    for (const Operation* first : observers) {
      if (first->attributes->version != second->attributes->version) continue;
      for (const Operation* write : file.writes) {
        if (write->has_succeeded() && !write->data.empty() && write->node != second->node &&
            first->end.tick < write->start.tick && write->end.tick < second->start.tick) {
          return make_error(EINVAL, "version: {} has not changed it for {}", write->to_string(),
                            second->to_string());
        }
      }
    }
    observers.push_back(second);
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
