#include "daemon/cleanup_list.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "daemon/spawned_process.h"
#include "daemon/system.h"
#include "frontend/fuse/mount/mount.h"
#include "frontend/fuse/mount/mount_watchdog.h"

namespace mayfly {
namespace {

constexpr Duration kUnmountTimeout = 5s;
/// A data process dies just after its supervisor.
constexpr Duration kDaemonExitTimeout = 1s;
/// The sticky bit has no effect on a private directory, so it can mark those that a store created.
constexpr uint32_t kTemporaryMode = S_ISVTX | S_IRWXU;

/// Sends no request if `path` is a FUSE mount.
Result<uint32_t> get_mode(const std::filesystem::path& path) {
  struct statx status = {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MODE, &status) != 0) {
    return make_system_error(errno, "cannot access " + path.string());
  }
  return status.stx_mode & ALLPERMS;
}

bool has_mode_zero(const std::filesystem::path& path) {
  const Result<uint32_t> mode = get_mode(path);
  return mode && *mode == 0;
}

/// Returns the path that keeps what a link to `target` has replaced.
std::string get_backup_path(const std::string& target) { return target + ".replaced"; }

bool exchange_paths(const std::string& first, const std::string& second) {
  return ::renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE) == 0;
}

void undo_redirection(const std::string& path, const std::filesystem::path& target) {
  std::error_code error;
  if (std::filesystem::read_symlink(path, error) != target.filename()) return;
  exchange_paths(path, get_backup_path(target));
}

Status make_inaccessible(const std::filesystem::path& directory) {
  if (::geteuid() == 0) {  // No mode keeps root out.
    ASSIGN_OR_RETURN(const std::unique_ptr<Mount> mount, Mount::create(directory));
    mount->abandon();
    return {};
  }
  const std::string context = "cannot block the unmounted directory " + directory.string();
  std::error_code error;
  if (!std::filesystem::is_empty(directory, error)) return make_system_error(ENOTEMPTY, context);
  return ::chmod(directory.c_str(), 0) == 0 ? Status() : make_system_error(errno, context);
}

FileDescriptor open_parent(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

/// A blocked directory cannot be opened, so a lock on one byte of its parent stands for it.
struct flock make_name_lock(const std::filesystem::path& path, short type) {
  const auto offset = static_cast<uint32_t>(std::filesystem::hash_value(path.filename()));
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

bool is_block_claimed(const std::filesystem::path& path) {
  struct flock lock = make_name_lock(path, F_WRLCK);
  return ::fcntl(open_parent(path).get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

std::vector<std::filesystem::path> find_temporary_directories(std::filesystem::path directory) {
  std::vector<std::filesystem::path> directories;
  for (; directory.has_relative_path(); directory = directory.parent_path()) {
    const Result<uint32_t> mode = get_mode(directory);
    // The umask may have cleared permissions of the owner.
    if (mode ? ((*mode | S_IRWXU) & ~S_ISGID) != kTemporaryMode : mode.get_code() != ENOENT) break;
    directories.insert(directories.begin(), directory);
  }
  return directories;
}

Status create_temporary_directory(const std::filesystem::path& directory) {
  if (::mkdir(directory.c_str(), kTemporaryMode) == 0 || errno == EEXIST) return {};
  return make_system_error(errno, "cannot create the directory " + directory.string());
}

bool is_dead_mount(const std::filesystem::path& directory) {
  struct statfs status = {};
  return ::statfs(directory.c_str(), &status) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

bool is_abandoned_mount(const std::filesystem::path& directory) {
  return is_dead_mount(directory) || (!is_mount_point(directory) && has_mode_zero(directory));
}

void detach_dead_mounts(const std::filesystem::path& directory) {
  while (is_dead_mount(directory)) {
    if (::umount2(directory.c_str(), MNT_DETACH) == 0) continue;
    // Only root has several mounts at one directory.
    auto helper = SpawnedProcess::start(
        {"fusermount3", "-u", "-z", "-q", "--", resolve_mount_path(directory)});
    if (helper) poll_until([&] { return helper->has_exited(); }, kUnmountTimeout);
    return;
  }
}

Status CleanupList::add_path(const std::filesystem::path& path) const {
  return append_entry({path});
}

Status CleanupList::create_directories(const std::filesystem::path& directory) const {
  for (const std::filesystem::path& path : find_temporary_directories(directory)) {
    RETURN_IF_ERROR(add_path(path));
    RETURN_IF_ERROR(create_temporary_directory(path));
  }
  return {};
}

Status CleanupList::prepare_mount(const std::filesystem::path& directory) const {
  RETURN_IF_ERROR(create_directories(directory));
  if (is_mount_point(directory)) return {};
  ASSIGN_OR_RETURN(const uint32_t mode, get_mode(directory));
  return append_entry({directory, mode == 0 ? S_IRWXU : mode});
}

Result<FileDescriptor> CleanupList::block_directory(const std::filesystem::path& directory) const {
  if (Status status = create_directories(directory); !status) {
    if (status.get_code() == ENOSPC || status.get_code() == EDQUOT) return status.get_error();
    return FileDescriptor();  // The user's applications cannot create it either.
  }
  FileDescriptor claim = open_parent(directory);
  struct flock lock = make_name_lock(directory, F_RDLCK);
  ::fcntl(claim.get(), F_OFD_SETLK, &lock);
  RETURN_IF_ERROR(is_dead_mount(directory) ? adopt_mount(directory) : prepare_mount(directory));
  if (!is_mount_point(directory) && ::access(directory.c_str(), W_OK) == 0) {
    RETURN_IF_ERROR(make_inaccessible(directory));
  }
  return claim;
}

Status CleanupList::adopt_mount(const std::filesystem::path& directory) const {
  return append_entry({directory, S_IRWXU});
}

Status CleanupList::redirect_path(const std::filesystem::path& path,
                                  const std::filesystem::path& target) const {
  const std::string backup = get_backup_path(target);
  RETURN_IF_ERROR(add_path(backup));
  RETURN_IF_ERROR(append_entry({.path = path, .link_target = target}));
  if (::symlink(target.filename().c_str(), backup.c_str()) == 0 && exchange_paths(path, backup)) {
    return {};
  }
  return make_system_error(
      errno, fmt::format("cannot replace {} with a link to {}", path.string(), target.string()));
}

bool CleanupList::has_remaining_mount() const {
  return std::ranges::any_of(read_entries(), [](const Entry& entry) {
    return entry.mode_before_mount && (is_mount_point(entry.path) || has_mode_zero(entry.path));
  });
}

void CleanupList::remove_all() const {
  std::vector<Entry> entries = read_entries();
  std::erase_if(entries, [](const Entry& entry) { return is_block_claimed(entry.path); });
  const auto detach_mounts = [&] {
    bool is_complete = true;
    for (const Entry& entry : entries) {
      if (!entry.mode_before_mount || !is_mount_point(entry.path)) continue;
      detach_dead_mounts(entry.path);
      is_complete = is_complete && !is_mount_point(entry.path);
    }
    return is_complete;
  };
  poll_until(detach_mounts, kDaemonExitTimeout);
  for (const auto& [path, mode, link_target] : entries | std::views::reverse) {
    if (!link_target.empty()) undo_redirection(path, link_target);
  }
  for (const auto& [path, mode, link_target] : entries) {
    if (mode && has_mode_zero(path)) ::chmod(path.c_str(), *mode);
  }
  std::ranges::sort(entries, std::greater(), &Entry::path);  // Children precede their parents.
  for (const auto& [path, mode, link_target] : entries) {
    if (!mode && link_target.empty()) std::remove(path.c_str());
  }
  ::unlink(path_.c_str());
}

Status CleanupList::append_entry(const Entry& entry) const {
  const std::string bytes = encode(entry).bytes;
  const FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  return write_whole_text(file, bytes, path_);
}

std::vector<CleanupList::Entry> CleanupList::read_entries() const {
  std::vector<Entry> entries;
  const Result<std::string> contents = read_whole_file(path_);
  if (!contents) return entries;
  for (Decoder decoder(*contents); decoder.get_remaining_size() > 0;) {
    auto entry = decoder.read_value<Entry>();
    if (decoder.has_failed()) break;
    entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace mayfly
