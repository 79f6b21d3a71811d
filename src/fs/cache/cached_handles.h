#pragma once

#include "base/ids.h"
#include "base/task.h"

namespace mayfly {

/// A front end that keeps read-only handles open beyond their last descriptor, and whose cache the
/// node's own writes bypass. Methods run on the executor.
class CachedHandles {
 public:
  virtual ~CachedHandles() = default;

  /// Starts to open `version` of `file`, which a client is predicted to open.
  virtual void prepare_open(FileId file, uint64_t version) = 0;

  /// Closes the unused handles of `file`, unless that takes more than a few milliseconds.
  virtual Task<> close_idle_handles(FileId file) = 0;

  /// Follows a sync, truncate or close of `file` on this node.
  virtual Task<> apply_local_changes(FileId file) = 0;
};

}  // namespace mayfly
