#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

namespace mayfly {

/// Keeps this node's cache of a network file system from resolving paths as they once were.
///
/// An NFS client trusts a cached name, or its absence, until it learns that the directory has
/// changed, which by default takes up to a minute. Fetching the directory's attributes from the
/// server tells it at once. On a local file system that is a cheap `statx`. Thread-safe; blocks.
class PathRevalidator {
 public:
  using Clock = std::chrono::steady_clock;

  /// Makes `path` resolve as it did on the server at some time from `min_time` on. Ignores errors,
  /// which the caller's use of `path` meets too.
  void revalidate_path(std::string_view path, Clock::time_point min_time);

 private:
  /// Returns the time as of which all names up to and in `directory` are known to be current.
  Clock::time_point revalidate_directory(std::string_view directory, Clock::time_point min_time);

  std::mutex mutex_;
  std::map<std::string, Clock::time_point, std::less<>> validation_times_;  ///< By directory.
};

}  // namespace mayfly
