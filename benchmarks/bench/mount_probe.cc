#include "bench/mount_probe.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <filesystem>

namespace mayfly::bench {
namespace {

bool is_dead_mount_code(int code) {
  return code == ENOTCONN || code == ECONNABORTED || code == EIO;
}

bool is_missing_mount_code(int code) { return code == ENOENT || code == EACCES; }

/// Returns the device of `path`, or of its nearest ancestor if it does not exist.
Result<dev_t> get_device(const std::filesystem::path& path) {
  struct stat attributes = {};
  if (::stat(path.c_str(), &attributes) == 0) return attributes.st_dev;
  const int code = errno;
  if (is_missing_mount_code(code) && path.has_relative_path())
    return get_device(path.parent_path());
  return Error{code};
}

}  // namespace

MountProbe::MountProbe(std::string directory)
    : directory_(std::move(directory)), initial_device_(get_device(directory_)) {}

bool MountProbe::is_mount_failure(const Error& error) const {
  if (is_dead_mount_code(error.code)) return is_dead() || is_unmounted();
  return is_missing_mount_code(error.code) && is_unmounted();
}

bool MountProbe::is_dead() const {
  // The kernel can answer stat(2) from its cache, but always forwards statfs(2).
  struct statvfs usage = {};
  return ::statvfs(directory_.c_str(), &usage) != 0 && is_dead_mount_code(errno);
}

bool MountProbe::is_unmounted() const {
  const Result<dev_t> device = get_device(directory_);
  return initial_device_ && device && *device != *initial_device_;
}

}  // namespace mayfly::bench
