#pragma once

#include <list>
#include <vector>

#include "checker/history.h"

namespace mayfly::checker {

/// The part of a history that concerns one regular file.
struct FileHistory {
  const History* history = nullptr;
  std::vector<const Operation*> operations;

  /// All writes, since a failed one may have written a part, and the acknowledged appends.
  std::vector<const Operation*> writes;
  /// The truncates and truncating opens that may have taken effect. `offset` is the new size.
  std::vector<const Operation*> truncates;
  /// Owns the indeterminate `truncates` that stand for creates which did not return this file.
  std::list<Operation> possible_truncates;

  /// Returns whether a concurrent truncate may have made `append` start again at another offset.
  bool may_restart(const Operation& append) const;

  /// Returns the appends that may occupy, between the two ticks, a range that the history does not
  /// record.
  std::vector<const Operation*> find_unlocated_appends(Tick begin, Tick end) const;
};

/// Returns a superset of the names that `file` had after it was first observed.
std::set<EntryKey> find_possible_names(const History& history, FileId file);

/// The results refer to `history`.
std::vector<FileHistory> split_by_file(const History& history);

/// Returns the offset after the last byte that `operation` wrote or read, or a truncate's size.
inline uint64_t get_end_offset(const Operation& operation) {
  return operation.offset + operation.data.size();
}

bool are_conflicting_locks(const Operation& first, const Operation& second);

/// Returns whether conflicting locks put `first` before `second`, even if the two overlap in time
/// because the node of `first` lost its lock.
bool is_ordered_by_locks(const Operation& first, const Operation& second);

/// Returns whether `first` takes effect before `second` in every possible order.
inline bool is_ordered_before(const Operation& first, const Operation& second) {
  return first.get_effect_limit() < second.start.tick || is_ordered_by_locks(first, second);
}

/// The values that a read of a regular register may return.
struct CurrentUpdates {
  std::vector<const Operation*> updates;
  bool includes_initial_value = true;
};

/// Returns those of `updates` that started before `reader` ended, and that no acknowledged update
/// had replaced when it started.
CurrentUpdates find_current_updates(std::vector<const Operation*> updates, const Operation& reader);

}  // namespace mayfly::checker
