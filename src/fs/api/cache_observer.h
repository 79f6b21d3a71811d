#pragma once

#include "base/ids.h"

namespace mayfly {

struct EntryName;
struct FileState;

/// Keeps a copy of what `FileCache` exports, for readers that bypass the executor. The copy is
/// current while the node's lease lasts. Methods run on the executor.
class CacheObserver {
 public:
  virtual ~CacheObserver() = default;

  /// May be called repeatedly with the same value. The observer may forget a value at any time.
  virtual void publish_attributes(const FileState& file) = 0;
  virtual void publish_name(const EntryName& name, FileId file) = 0;

  /// No reader may find the value after this returns.
  virtual void withdraw_attributes(FileId file) = 0;
  virtual void withdraw_name(const EntryName& name) = 0;

  /// While the node has unconfirmed or revoked locks, readers must not use the copy: only the
  /// daemon knows whose session is fenced.
  virtual void set_stale_locks(bool has_stale_locks) = 0;
};

}  // namespace mayfly
