#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mayfly {

/// Identifies the file system that holds an archive directory. It has no device number, because
/// those differ between nodes and can change at a remount.
struct ArchiveMount {
  std::string existing_directory;  ///< The archive directory, or its nearest existing ancestor.
  uint64_t inode = 0;              ///< Of `existing_directory`.
  std::string mount_point;
  uint64_t file_system_type = 0;  ///< The `f_type` of `statfs`.
  std::string boot_id;            ///< Identifies the kernel.
  uint32_t layer_count = 1;       ///< How many mounts `mount_point` has on top of each other.
  std::vector<std::string> inner_mount_points;  ///< Below the archive directory, in order.

  friend bool operator==(const ArchiveMount&, const ArchiveMount&) = default;
};

/// Returns whether waiting may fix the errno value `code` of a call that writes to the archive.
bool is_archive_fault(int code);

/// Returns whether two kernels can never share a file system of this type.
bool is_node_local(uint64_t file_system_type);

/// Returns how this node sees the absolute `archive_directory`, which need not exist. It blocks.
Result<ArchiveMount> describe_archive_mount(const std::string& archive_directory);

/// Returns the mount points that this node has below the absolute `archive_directory`, in order,
/// without those of stores. They start with that path. It blocks.
std::vector<std::string> list_inner_mount_points(const std::string& archive_directory);

/// Fails with ENOMEDIUM unless `actual` is the file system of `expected`. Both describe the same
/// `existing_directory`, possibly on different nodes.
Status compare_archive_mounts(const ArchiveMount& expected, const ArchiveMount& actual);

/// Detects a missing mount, which looks like an empty local directory. Thread-safe.
class MountChecker {
 public:
  /// As `compare_archive_mounts`, for this node now. It blocks. While the directory has the device
  /// and inode numbers of the last success, it costs one `statx` that the kernel's cache answers.
  Status check_mount(const ArchiveMount& expected);

  /// Makes the checks of `expected` ask its file system again, until one succeeds.
  void invalidate_mount(const ArchiveMount& expected);

 private:
  struct CheckedDirectory {
    ArchiveMount expected;
    std::string path;
    std::pair<uint64_t, uint64_t> device_and_inode;
  };

  std::optional<CheckedDirectory> find_directory(const ArchiveMount& expected);

  std::mutex mutex_;
  std::map<std::string, CheckedDirectory> directories_;  ///< By `expected.existing_directory`.
};

}  // namespace mayfly
