#pragma once

#include <gmock/gmock.h>

#include "checker/checks.h"
#include "cluster/placement/layout.h"

namespace mayfly::checker {

/// Builds histories by hand for the tests of the checks.
class HistoryFixture : public testing::Test {
 protected:
  using enum OperationKind;

  static constexpr FileId kFile{100};
  static constexpr EntryKey kA{kRootDirectory, 'a'};
  static constexpr EntryKey kB{kRootDirectory, 'b'};

  /// `operation` already has its results. It stays indeterminate until `end_operation`.
  Operation& start_operation(Operation operation) {
    if (operation.opener) {
      operation.file = operation.opener->file;
      operation.node = operation.opener->node;
    }
    operation.start = {history.next_tick++, time, epoch, epoch};
    return history.operations.emplace_back(std::move(operation));
  }

  void end_operation(Operation& operation) {
    operation.end = {history.next_tick++, time, epoch, epoch};
  }

  const Operation* add_operation(Operation operation) {
    end_operation(start_operation(std::move(operation)));
    return &history.operations.back();
  }

  /// Returns an operation on `entry` that yields `file`.
  static Operation make_success(OperationKind kind, EntryKey entry, FileId file = kFile,
                                FileType type = FileType::kRegular) {
    return {.kind = kind,
            .entry = entry,
            .file = file,
            .attributes = {{.id = file, .type = type, .mode = kInitialMode}}};
  }

  /// Returns the description of the first violation, or an empty string.
  std::string find_violation() const {
    const Status status = check_history(history);
    return status ? "" : status.get_error().to_string();
  }

  /// As above, for the history extended by `operation`.
  std::string find_violation_with(Operation operation) {
    add_operation(std::move(operation));
    std::string violation = find_violation();
    history.operations.pop_back();
    return violation;
  }

  History history{.chunk_size = 64, .io_timeout = 10s};
  TimePoint time;
  Epoch epoch{1};
};

}  // namespace mayfly::checker
