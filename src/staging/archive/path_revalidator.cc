#include "staging/archive/path_revalidator.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace mayfly {
namespace {

constexpr size_t kMaxDirectoryCount = 1024;

/// The result is empty for the root and for the working directory.
std::string_view remove_last_component(std::string_view path) {
  const size_t slash_index = path.rfind('/');
  return path.substr(0, slash_index == std::string_view::npos ? 0 : slash_index);
}

}  // namespace

void PathRevalidator::revalidate_path(std::string_view path, Clock::time_point min_time) {
  revalidate_directory(remove_last_component(path), min_time);
}

auto PathRevalidator::revalidate_directory(std::string_view directory, Clock::time_point min_time)
    -> Clock::time_point {
  if (directory.empty()) return Clock::now();
  {
    const std::lock_guard lock(mutex_);
    const auto found = validation_times_.find(directory);
    if (found != validation_times_.end() && found->second >= min_time) return found->second;
  }
  // The parent comes first, because `directory` itself may be an outdated name.
  const Clock::time_point time = revalidate_directory(remove_last_component(directory), min_time);
  std::string path(directory);
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_MODE, &status);
  const std::lock_guard lock(mutex_);
  if (validation_times_.size() >= kMaxDirectoryCount) validation_times_.clear();
  validation_times_[std::move(path)] = time;
  return time;
}

}  // namespace mayfly
