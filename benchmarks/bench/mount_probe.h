#pragma once

#include <sys/types.h>

#include <string>

#include "base/result.h"

namespace mayfly::bench {

/// Distinguishes the death of a directory's mount from an error on a live mount. Thread-safe.
class MountProbe {
 public:
  /// Records which file system holds `directory` now.
  explicit MountProbe(std::string directory);

  /// Returns whether the mount is dead or gone, and `error` is one that results from that.
  bool is_mount_failure(const Error& error) const;

 private:
  bool is_dead() const;
  bool is_unmounted() const;

  std::string directory_;
  Result<dev_t> initial_device_;
};

}  // namespace mayfly::bench
