#pragma once

#include <vector>

#include "simulator/checker/history.h"

namespace mayfly::checker {

/// The part of a history that concerns one regular file.
struct FileHistory {
  const History* history = nullptr;
  std::vector<const Operation*> operations;

  /// All writes, since a failed one may have written a part, and the acknowledged appends.
  std::vector<const Operation*> writes;
  /// The appends that returned no offset.
  std::vector<const Operation*> failed_appends;
  /// The truncates and truncating opens that may have taken effect. `offset` is the new size.
  std::vector<const Operation*> truncates;
};

/// The results refer to `history`.
std::vector<FileHistory> split_by_file(const History& history);

/// Returns the offset after the last byte that `operation` wrote or read, or a truncate's size.
inline uint64_t get_end_offset(const Operation& operation) {
  return operation.offset + operation.data.size();
}

/// Returns whether `first` takes effect before `second` in every possible order.
inline bool is_ordered_before(const Operation& first, const Operation& second) {
  return first.get_effect_limit() < second.start.tick;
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
