#pragma once

#include "metadata/protocol/attributes.h"

namespace mayfly {

/// Keeps a copy of what `FileCache` exports, for readers that bypass the executor. The copy is
/// current while the node's lease lasts. Methods run on the executor.
class CacheObserver {
 public:
  virtual ~CacheObserver() = default;

  /// May be called repeatedly with the same value. The observer may forget a value at any time.
  virtual void publish_attributes(const Attributes& attributes) = 0;

  /// No reader may find the value after this returns.
  virtual void withdraw_attributes(FileId file) = 0;
};

}  // namespace mayfly
