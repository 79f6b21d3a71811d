#include "staging/archive/archive_mount.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>
#include <fstream>

#include <absl/hash/hash.h>

#include "base/file_descriptor.h"
#include "staging/archive/path_aliases.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr size_t kMaxCheckedDirectoryCount = 256;
constexpr uint64_t kZfsMagic = 0x2fc12fc1;

/// Returns the first line of `path` that starts with `prefix`, or an empty string.
std::string find_line(const std::string& path, std::string_view prefix) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) return line;
  }
  return "";
}

/// O_DIRECTORY also triggers an automount.
FileDescriptor open_directory(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

/// Unlike a device number, it also tells a bind mount from its parent.
std::string get_mount_id(const FileDescriptor& directory) {
  return find_line(fmt::format("/proc/self/fdinfo/{}", directory.get()), "mnt_id:");
}

Result<std::string> find_mount_point(const std::string& path, const FileDescriptor& directory) {
  std::error_code error;
  std::filesystem::path mount_point = std::filesystem::canonical(path, error);
  if (error) return make_system_error(error.value(), fmt::format("{:?}", path));
  const std::string mount_id = get_mount_id(directory);
  while (mount_point.has_relative_path() &&
         get_mount_id(open_directory(mount_point.parent_path())) == mount_id) {
    mount_point = mount_point.parent_path();
  }
  return mount_point.native();
}

/// Returns the number of mounts at each mount point, without those of stores.
std::map<std::string, uint32_t> count_mount_layers() {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> table(
      ::setmntent("/proc/self/mounts", "re"), ::endmntent);
  std::map<std::string, uint32_t> counts;
  std::array<char, size_t{4} * PATH_MAX> buffer{};
  for (mntent entry{};
       table && ::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr;) {
    if (std::string_view(entry.mnt_type) != "fuse.mayfly") ++counts[entry.mnt_dir];
  }
  return counts;
}

Result<std::pair<uint64_t, uint64_t>> get_device_and_inode(const std::string& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
    return Error{errno};
  }
  return std::pair<uint64_t, uint64_t>(makedev(status.stx_dev_major, status.stx_dev_minor),
                                       status.stx_ino);
}

bool is_mount_point(const std::string& path, const FileDescriptor& directory) {
  return directory &&
         get_mount_id(directory) != get_mount_id(open_directory(get_parent_path(path)));
}

/// Returns the device and inode numbers of `path`, mixed with those of `inner_paths`.
Result<std::pair<uint64_t, uint64_t>> identify_mounts(const std::string& path,
                                                      const std::vector<std::string>& inner_paths) {
  ASSIGN_OR_RETURN(auto numbers, get_device_and_inode(path));
  for (const std::string& inner_path : inner_paths) {
    if (const auto inner = get_device_and_inode(inner_path))
      numbers.first = absl::HashOf(numbers.first, *inner);
  }
  return numbers;
}

Status compare_with_this_node(const ArchiveMount& expected, const Result<ArchiveMount>& actual) {
  RETURN_IF_ERROR(actual);
  RETURN_IF_ERROR(compare_archive_mounts(expected, *actual));
  for (const std::string& path : expected.inner_mount_points) {
    const FileDescriptor directory = open_directory(path);
    if (!directory && errno != ENOENT) continue;  // A copy that uses it fails in the same way.
    if (!is_mount_point(path, directory)) {
      return make_error(ENOMEDIUM, "{:?} is a mount point only on other nodes", path);
    }
  }
  return {};
}

}  // namespace

bool is_node_local(uint64_t file_system_type) {
  constexpr auto kTypes = std::to_array<uint64_t>(
      {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, kZfsMagic,
       TMPFS_MAGIC, RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC});
  return std::ranges::count(kTypes, file_system_type) != 0;
}

bool is_archive_fault(int code) {
  // Lustre gives ESHUTDOWN after an eviction, FUSE gives ENOTCONN, and soft NFS mounts time out.
  constexpr std::array kCodes = {ENOSPC,    EDQUOT,       EIO,       ESTALE,      EROFS,
                                 ENOMEDIUM, ENODEV,       ENOTCONN,  ESHUTDOWN,   ETIMEDOUT,
                                 EHOSTDOWN, EHOSTUNREACH, EREMOTEIO, ECONNABORTED};
  return std::ranges::count(kCodes, code) != 0;
}

Result<ArchiveMount> describe_archive_mount(const std::string& archive_directory) {
  std::filesystem::path path = archive_directory;
  FileDescriptor directory = open_directory(path);
  while (!directory && errno == ENOENT && path.has_relative_path()) {
    path = path.parent_path();
    directory = open_directory(path);
  }
  struct stat status{};
  struct statfs file_system{};
  if (!directory || ::fstat(directory.get(), &status) != 0 ||
      ::fstatfs(directory.get(), &file_system) != 0) {
    const int code = errno;
    return make_system_error(code, fmt::format("{:?}", path.native()));
  }
  ASSIGN_OR_RETURN(std::string mount_point, find_mount_point(path, directory));
  const uint32_t layer_count = count_mount_layers()[mount_point];
  return ArchiveMount{path,
                      status.st_ino,
                      std::move(mount_point),
                      static_cast<uint64_t>(file_system.f_type),
                      find_line("/proc/sys/kernel/random/boot_id", ""),
                      layer_count};
}

std::vector<std::string> list_inner_mount_points(const std::string& archive_directory) {
  const std::string resolved_directory = resolve_path(archive_directory);
  std::vector<std::string> paths;
  for (const auto& [path, layer_count] : count_mount_layers()) {
    if (path != resolved_directory && is_path_within(path, resolved_directory) &&
        is_mount_point(path, open_directory(path))) {
      paths.push_back(join_path(archive_directory, strip_directory(path, resolved_directory)));
    }
  }
  return paths;
}

Status compare_archive_mounts(const ArchiveMount& expected, const ArchiveMount& actual) {
  if (expected.boot_id != actual.boot_id && is_node_local(expected.file_system_type) &&
      is_node_local(actual.file_system_type)) {
    return make_error(ENOMEDIUM, "{:?} is on a local file system, which the nodes do not share",
                      expected.existing_directory);
  }
  // The job may have removed or replaced the directory.
  if (expected.mount_point == actual.mount_point &&
      expected.file_system_type == actual.file_system_type) {
    return {};
  }
  // One node may export the file system to the others, or reach it through a gateway.
  if (expected.existing_directory == actual.existing_directory && expected.inode == actual.inode) {
    return {};
  }
  return make_error(ENOMEDIUM,
                    "{:?} is on the mount {:?} of type {:#x}, expected {:?} of type {:#x}",
                    expected.existing_directory, actual.mount_point, actual.file_system_type,
                    expected.mount_point, expected.file_system_type);
}

auto MountChecker::find_directory(const ArchiveMount& expected) -> std::optional<CheckedDirectory> {
  const std::lock_guard lock(mutex_);
  const auto found = directories_.find(expected.existing_directory);
  if (found == directories_.end() || found->second.expected != expected) return std::nullopt;
  return found->second;
}

void MountChecker::invalidate_mount(const ArchiveMount& expected) {
  const std::lock_guard lock(mutex_);
  directories_.erase(expected.existing_directory);
}

Status MountChecker::check_mount(const ArchiveMount& expected) {
  if (const std::optional<CheckedDirectory> checked = find_directory(expected)) {
    const auto numbers = identify_mounts(checked->path, expected.inner_mount_points);
    if (numbers && *numbers == checked->device_and_inode) return {};
  }
  const Result<ArchiveMount> actual = describe_archive_mount(expected.existing_directory);
  if (const Status status = compare_with_this_node(expected, actual); !status) {
    return make_error(ENOMEDIUM, "the archive is not mounted on {}: {}", get_local_host_name(),
                      status.get_error().to_string());
  }
  // Another inode number means that the mount has changed since it was described.
  const auto numbers = identify_mounts(actual->existing_directory, expected.inner_mount_points);
  if (!numbers || numbers->second != actual->inode) return {};
  const std::lock_guard lock(mutex_);
  if (directories_.size() == kMaxCheckedDirectoryCount) directories_.clear();
  directories_[expected.existing_directory] = {expected, actual->existing_directory, *numbers};
  return {};
}

}  // namespace mayfly
