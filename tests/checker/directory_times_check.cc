#include <algorithm>

#include "checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

constexpr Duration kMaxPropagationTime = 1s;

/// The operations that may change the times of one directory.
struct DirectoryUpdates {
  std::vector<const Operation*> entry_mutations;  ///< Including those that have failed.
  std::vector<const Operation*> mtime_changes;
};

std::map<FileId, DirectoryUpdates> split_by_directory(const History& history) {
  std::map<FileId, DirectoryUpdates> directories;
  for (const Operation& operation : history.operations) {
    if (operation.is_entry_mutation()) {
      directories[operation.entry.directory].entry_mutations.push_back(&operation);
    }
    if (operation.kind == kRename) {
      directories[operation.new_entry.directory].entry_mutations.push_back(&operation);
    }
    if (operation.kind == kSetMtime && operation.may_take_effect()) {
      directories[operation.file].mtime_changes.push_back(&operation);
    }
  }
  return directories;
}

/// A create may open an existing file, and a rename may have two names of one file.
bool has_certain_effect(const Operation& mutation) {
  return mutation.has_succeeded() &&
         (mutation.is_exclusive || (mutation.kind != kCreate && mutation.kind != kRename));
}

bool must_see_change(const History& history, const Operation& observer, const Operation& change) {
  if (!has_certain_effect(change) || !is_ordered_before(change, observer)) return false;
  return change.is_on_same_daemon(observer) ||
         (history.is_fault_free && observer.start.time >= change.end.time + kMaxPropagationTime) ||
         (change.end.tick < history.quiescent_tick &&
          observer.start.tick >= history.quiescent_tick);
}

/// The eviction of a node that has begun a mutation counts as a change, whatever its result was.
bool may_change_times(const History& history, const Operation& mutation) {
  return mutation.may_take_effect() ||
         history.has_lease_ended(mutation.node, mutation.start.epoch, history.latest_epoch);
}

/// Returns whether `update` cannot take effect after `earlier` and before `observer`.
bool is_outside(const Operation& update, const Operation& earlier, const Operation& observer) {
  return &update == &earlier || is_ordered_before(update, earlier) ||
         is_ordered_before(observer, update);
}

Status check_observer(const History& history, const DirectoryUpdates& updates,
                      const Operation& observer) {
  const Attributes& attributes = *observer.attributes;
  const auto is_last_mtime_change = [&](const Operation& earlier) {
    return std::ranges::all_of(updates.mtime_changes, [&](const Operation* update) {
      return is_outside(*update, earlier, observer);
    });
  };
  for (const Operation* change : updates.entry_mutations) {
    if (!must_see_change(history, observer, *change)) continue;
    const int64_t time_ns =
        is_last_mtime_change(*change) ? attributes.mtime_ns : attributes.ctime_ns;
    if (std::min(time_ns, attributes.ctime_ns) < change->start.wall_time_ns) {
      return make_error(EINVAL, "directory times: {} misses {}", observer.to_string(),
                        change->to_string());
    }
  }
  for (const Operation* set : updates.mtime_changes) {
    const bool is_kept =
        set->has_succeeded() && is_ordered_before(*set, observer) && is_last_mtime_change(*set) &&
        std::ranges::all_of(updates.entry_mutations, [&](const Operation* mutation) {
          return is_outside(*mutation, *set, observer) || !may_change_times(history, *mutation);
        });
    if (is_kept && !std::cmp_equal(attributes.mtime_ns, set->offset)) {
      return make_error(EINVAL, "directory times: {} has lost the mtime of {}",
                        observer.to_string(), set->to_string());
    }
  }
  return {};
}

}  // namespace

Status check_directory_times(const History& history) {
  std::map<FileId, DirectoryUpdates> directories = split_by_directory(history);
  for (const Operation& observer : history.operations) {
    const bool reads_times = (observer.kind == kStat || observer.kind == kLookUp) &&
                             observer.attributes && !observer.ignores_size &&
                             observer.attributes->type == FileType::kDirectory;
    // A sole survivor cannot know whether the other node had unpublished changes.
    if (!reads_times || observer.end.is_sole_survivor ||
        observer.end.tick >= history.data_loss_tick) {
      continue;
    }
    RETURN_IF_ERROR(check_observer(history, directories[observer.file], observer));
  }
  return {};
}

}  // namespace mayfly::checker
