#pragma once

// A checkpoint may have millions of entries. A callback that builds, compares or frees such a table
// at once would outlast the node's lease, so that work is divided into steps or leaves the
// executor.

#include "base/planted_bug.h"
#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// One callback processes at most this many entries of a table.
inline constexpr size_t kEntriesPerStep = 2048;

inline bool is_large_table(size_t entry_count) {
  return entry_count >= kEntriesPerStep && !is_bug_planted("tables_block_executor");
}

/// Yields `function()`, which processes `entry_count` entries. For a large table it runs on another
/// thread, so no other task may change what it reads, or use what it changes.
template <typename Function>
Task<std::invoke_result_t<Function>> process_table(const StagingEnvironment& environment,
                                                   size_t entry_count, Function function) {
  if (!is_large_table(entry_count)) co_return function();
  if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
    co_await environment.runner.run_callback(std::move(function));
  } else {
    co_return co_await environment.runner.run_function(std::move(function));
  }
}

void destroy_on_runner(const StagingEnvironment& environment, std::shared_ptr<void> object);

/// Empties the container `table`, a large one on another thread. A destructor may call it.
template <typename Table>
void clear_table(const StagingEnvironment& environment, Table& table) {
  if (!is_large_table(table.size())) return table.clear();
  destroy_on_runner(environment, std::make_shared<Table>(std::exchange(table, {})));
}

/// Calls `clear_table` for each table of `manifest`.
void clear_manifest(const StagingEnvironment& environment, Manifest& manifest);

using SharedSnapshot = std::shared_ptr<const Snapshot>;

/// The last owner of the result calls `clear_table`.
SharedSnapshot share_snapshot(const StagingEnvironment& environment, Snapshot entries);

/// Copies `entries` with `process_table`.
Task<SharedSnapshot> duplicate_snapshot(const StagingEnvironment& environment,
                                        const Snapshot& entries);

/// Divides a loop on the executor: `if (steps.count_entry()) co_await yield_executor();`.
class StepCounter {
 public:
  /// Returns whether a step has ended.
  bool count_entry() {
    ++entry_count_;
    return entry_count_ % kEntriesPerStep == 0 && is_large_table(entry_count_);
  }

 private:
  size_t entry_count_ = 0;
};

/// Lets the executor serve the network and its timers, which a posted callback would not.
Task<> yield_executor();

/// As `run_concurrently`, in steps, for a `function` that mostly completes without suspending.
Task<Status> run_in_steps(size_t count, size_t concurrency,
                          std::function<Task<Status>(size_t)> function);

}  // namespace mayfly::staging
