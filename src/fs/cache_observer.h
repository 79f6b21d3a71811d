#pragma once

#include <string_view>
#include <vector>

#include "base/task.h"
#include "metadata/attributes.h"

namespace mayfly {

/// The shared `flock` lock of a reader of the `CacheObserver`.
struct ObservedLock {
  FileId file;
  CallingProcess process;
};

/// Keeps a copy of what `FileCache` exports, for readers that bypass the executor. The copy is
/// current while the node's lease lasts. Methods run on the executor.
class CacheObserver {
 public:
  virtual ~CacheObserver() = default;

  /// May be called repeatedly with the same value. The observer may forget a value at any time.
  virtual void publish_name(FileId directory, std::string_view name, FileId file) = 0;

  /// The mtime and the ctime of a directory may change, and are current until `times_expiry`.
  virtual void publish_attributes(const Attributes& attributes, TimePoint times_expiry) = 0;

  /// No reader may find the value after these return.
  virtual void withdraw_name(FileId directory, std::string_view name) = 0;
  virtual void withdraw_attributes(FileId file) = 0;

  /// Returns whether a reader has `file` open. It can open only a file with published attributes.
  virtual bool is_file_pinned(FileId file) const = 0;

  /// The same for a reader's shared `flock` lock.
  virtual bool is_file_locked(FileId file) const = 0;
  virtual std::vector<ObservedLock> list_locks() const = 0;
};

}  // namespace mayfly
