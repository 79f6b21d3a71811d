#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"

namespace mayfly {

class FileSystem;

inline constexpr size_t kMaxDiscardedPathCount = 10;

/// The topmost entries of the store that no transfer covers, without empty directories.
struct DiscardedPaths {
  std::vector<std::string> paths;  ///< From the store's root. Directories end with a slash.
  bool is_truncated = false;       ///< The listing has stopped at its limit.
};

/// Lists only the ancestors of `staged_paths`, and a bounded number of entries of each.
Task<Result<DiscardedPaths>> find_discarded_paths(FileSystem& file_system,
                                                  std::vector<std::string> staged_paths);

/// Returns a phrase such as `"/log", "/scratch/" and more`, without control characters.
std::string describe_discarded_paths(const Result<DiscardedPaths>& discarded);

/// Returns whether the user has to be told: something is discarded, or the listing has failed.
inline bool may_discard_data(const Result<DiscardedPaths>& discarded) {
  return !discarded || !discarded->paths.empty() || discarded->is_truncated;
}

}  // namespace mayfly
