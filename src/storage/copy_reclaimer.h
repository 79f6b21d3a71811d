#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "storage/extent_index.h"
#include "storage/record_set.h"

namespace mayfly {

/// Frees dropped shard copies in short steps. One view change can drop all of a node's copies, and
/// freeing them in one callback would block the executor for longer than a lease lasts. Methods run
/// on the executor.
class CopyReclaimer {
 public:
  struct DroppedCopy {
    std::unique_ptr<RecordSet> records;
    std::shared_ptr<ExtentIndex> index;
  };

  explicit CopyReclaimer(Executor& executor) : executor_(executor) {}
  ~CopyReclaimer();

  /// Runs the first step at once, which frees all of a small copy.
  void free_copy(DroppedCopy copy);

 private:
  void schedule_step();

  Executor& executor_;
  std::deque<DroppedCopy> copies_;
  std::optional<TimerId> timer_;
};

}  // namespace mayfly
