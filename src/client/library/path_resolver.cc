#include "client/library/path_resolver.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <cstring>

#include "client/library/mount_monitor.h"
#include "client/library/user_memory.h"
#include "client/library/warm_up.h"

namespace mayfly::client {
namespace {

using ipc::ResolvePurpose;

/// A process leaves this many paths of a store to the kernel. That takes about as long as
/// connecting, and keeps shells and small tools from occupying a session.
constinit WarmUp warm_up(32);
/// A process that has a session for its reads or writes leaves only this many.
constinit WarmUp connected_warm_up(4);

/// Where a walk stands.
struct Position {
  FileId file;
  std::string_view remaining_path;
  std::optional<ipc::AttributeEntry> result;
};

/// Stops before the first name for which the mirror lacks something.
Position walk_mirror(const MirrorReader& mirror, const ipc::MirrorLayout& layout, Position position,
                     ResolvePurpose purpose) {
  std::optional<ipc::AttributeEntry> file = layout.attributes.find({position.file});
  for (std::string_view path = position.remaining_path; file;) {
    const std::string_view remaining_path = path;
    const std::string_view name = ipc::take_path_name(path);
    if (name.empty()) {
      const bool has_current_times =
          file->times_expiry == TimePoint::max() || mirror.get_daemon_time() < file->times_expiry;
      if (purpose != ResolvePurpose::kStatus || has_current_times) position.result = file;
      break;
    }
    position = {file->file, remaining_path};
    if (!ipc::can_look_up(mirror.get_owner(), file->to_attributes(), name)) return {};
    if (name == ".") continue;
    const std::optional<ipc::NameEntry> entry =
        layout.names.find(ipc::NameEntry::make_key(file->file, name));
    file = entry ? layout.attributes.find({entry->file}) : std::nullopt;
  }
  return position;
}

/// Returns an error, which may be `ipc::kUseMount`.
int request_walk(Connection& connection, const Position& position, ResolvePurpose purpose,
                 ipc::AttributeEntry& result) {
  const CallScope scope;
  const std::string_view path = position.remaining_path;
  Call call = connection.begin_call(path.size());
  if (!call) return ipc::kUseMount;
  std::memcpy(call.get_buffer(), path.data(), path.size());
  call.submit_request({.operation = ipc::Operation::kResolvePath,
                       .flags = static_cast<uint32_t>(purpose),
                       .file = position.file,
                       .length = path.size()});
  const int error = call.wait_for_reply().error;
  if (error == 0) std::memcpy(&result, call.get_buffer(), sizeof(result));
  return error;
}

/// Sets the `error` or the `attributes` of `file`. Returns false if the kernel must do the walk.
bool walk_path(Position start, ResolvePurpose purpose, ResolvedFile& file) {
  const MirrorReader& mirror = file.connection->get_mirror();
  const Position position = mirror
                                .search_under_lease([&](const ipc::MirrorLayout& layout) {
                                  return std::optional(walk_mirror(mirror, layout, start, purpose));
                                })
                                .value_or(start);
  if (position.file == FileId()) return false;
  if (position.result) {
    file.attributes = *position.result;
  } else {
    file.error = request_walk(*file.connection, position, purpose, file.attributes);
  }
  return file.error != ipc::kUseMount;
}

/// Has the arguments of `fstatat`, and sends no request. The kernel thereby checks the caller's
/// root, its way to the mount and its right to use it.
bool get_cached_status(int directory, const char* path, struct statx& status) {
  return ::syscall(SYS_statx, directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
                   STATX_TYPE | STATX_INO | STATX_UID | STATX_GID | STATX_MNT_ID, &status) == 0;
}

std::optional<ResolvedFile> resolve_store_path(int directory, std::string_view path,
                                               ResolvePurpose purpose) {
  const char* start_path = "";
  if (path.starts_with('/')) {
    const MountEntry* const mount = find_mount_of_path(path);
    if (mount == nullptr) return std::nullopt;
    start_path = mount->directory.data();
    path.remove_prefix(mount->directory.size());
  }
  struct statx start = {};
  if (!get_cached_status(directory, start_path, start) || !S_ISDIR(start.stx_mode)) return {};
  ResolvedFile file = {
      .owner = {start.stx_uid, start.stx_gid},
      .mount = find_mount_of_device(makedev(start.stx_dev_major, start.stx_dev_minor))};
  if (file.mount == nullptr ||
      !warm_up.admit_call(is_connected(*file.mount) && connected_warm_up.admit_call()) ||
      !CallScope::is_available()) {
    return {};
  }
  file.connection = connect_to_mount(*file.mount);
  if (file.connection == nullptr || !is_plain_mount(*file.mount, start) ||
      !walk_path({decode_inode_number(start.stx_ino), path}, purpose, file) ||
      (file.error == 0 && path.ends_with('/') && file.attributes.type != FileType::kDirectory)) {
    return std::nullopt;
  }
  return file;
}

}  // namespace

struct stat ResolvedFile::get_status() const {
  struct stat status = make_stat(attributes.to_attributes(), owner);
  status.st_dev = mount->device;
  return status;
}

std::optional<ResolvedFile> resolve_open_file(int descriptor) {
  if (!has_read_mounts()) return std::nullopt;
  const int saved_errno = errno;
  struct statx status = {};
  const bool is_open = get_cached_status(descriptor, "", status);
  errno = saved_errno;
  const dev_t device = makedev(status.stx_dev_major, status.stx_dev_minor);
  if (!is_open || !is_read_mount_device(device) || !CallScope::is_available()) return std::nullopt;
  const MountEntry* const mount = find_mount_of_device(device);
  Connection* const connection = connect_to_mount(*mount);
  if (connection == nullptr) return std::nullopt;
  const auto file = connection->get_mirror().find_attributes(decode_inode_number(status.stx_ino));
  if (!file) return std::nullopt;
  return ResolvedFile{0, *file, {status.stx_uid, status.stx_gid}, mount, connection};
}

std::optional<MountedFile> open_on_read_mount(const ResolvedFile& file, int flags,
                                              int& descriptor) {
  // Programs lock empty files far more often than they read them.
  const ipc::AttributeEntry& attributes = file.attributes;
  if (attributes.type != FileType::kRegular || attributes.size == 0 ||
      attributes.has_record_locks || !file.is_access_granted(R_OK)) {
    return std::nullopt;
  }
  const ReadMountLink& read_mount = file.connection->get_read_mount();
  descriptor = read_mount.open_file(attributes.file, attributes.version, flags);
  if (descriptor < 0) return std::nullopt;
  return MountedFile{
      .identity = {read_mount.get_device(), get_inode_number(attributes.file), S_IFREG},
      .flags = flags,
      .is_on_read_mount = true};
}

void restart_path_count() {
  warm_up.reset_count();
  connected_warm_up.reset_count();
}

std::string_view read_path_argument(const char* path) {
  if (!has_mounts() || !is_memory_readable(path, 1)) return {};
  const size_t length = ::strnlen(path, PATH_MAX);
  return {path, length < PATH_MAX ? length : 0};
}

std::optional<ResolvedFile> resolve_path(int directory, std::string_view path,
                                         ResolvePurpose purpose) {
  if (path.empty()) return std::nullopt;
  const int saved_errno = errno;
  const std::optional<ResolvedFile> file = resolve_store_path(directory, path, purpose);
  errno = saved_errno;
  return file;
}

}  // namespace mayfly::client
