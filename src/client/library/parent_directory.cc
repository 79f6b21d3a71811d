#include "client/library/parent_directory.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "client/library/mount_monitor.h"
#include "client/library/path_resolver.h"

namespace mayfly::client {
namespace {

constexpr size_t kMaxParentPathLength = 1023;

/// The last parent. The path is a part of the key, because the kernel learns that another node has
/// moved the directory only from a lookup of the new path.
struct CachedParent {
  SharedMutex mutex;
  std::atomic<bool> is_valid = false;
  PrivateDescriptor* descriptor = nullptr;
  InodeIdentity identity;
  size_t path_length = 0;
  std::array<char, kMaxParentPathLength + 1> path = {};

  bool matches(const ResolvedParent& parent) const {
    return is_valid && identity == parent.identity &&
           parent.path == std::string_view(path.data(), path_length);
  }
};

constinit CachedParent cached_parent;

[[gnu::constructor]] void register_parent_fork_handler() {
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&cached_parent); });
}

/// Needs the exclusive lock.
void open_cached_parent(const ResolvedParent& parent) {
  CachedParent& cached = cached_parent;
  cached.is_valid = false;
  cached.path_length = parent.path.size();
  *std::ranges::copy(parent.path, cached.path.begin()).out = '\0';
  FileDescriptor opened(static_cast<int>(::syscall(
      SYS_openat, parent.start_directory, cached.path.data(), O_PATH | O_DIRECTORY | O_CLOEXEC)));
  struct statx status = {};
  if (!opened ||
      ::syscall(SYS_statx, opened.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                STATX_INO | STATX_MNT_ID, &status) != 0 ||
      !is_plain_mount(*parent.mount, status)) {
    return;
  }
  cached.identity = {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino, S_IFDIR};
  if (cached.descriptor != nullptr) {
    cached.is_valid = cached.descriptor->replace_file(std::move(opened));
  } else {
    cached.descriptor = PrivateDescriptor::create(std::move(opened));
    cached.is_valid = cached.descriptor != nullptr;
  }
}

std::optional<int> use_cached_parent(const ResolvedParent& parent,
                                     absl::FunctionRef<int(int)> use) {
  const std::shared_lock lock(cached_parent.mutex);
  if (!cached_parent.matches(parent)) return std::nullopt;
  const std::optional<int> result = cached_parent.descriptor->use_number(
      [&](int number) { return number < 0 ? std::nullopt : std::optional(use(number)); });
  if (result.value_or(-1) < 0) cached_parent.is_valid = false;
  return result;
}

}  // namespace

std::optional<ResolvedParent> resolve_parent(int start_directory, std::string_view path) {
  if (path.size() > kMaxParentPathLength) return std::nullopt;
  const std::optional<ResolvedFile> file =
      resolve_path(start_directory, path, ipc::ResolvePurpose::kTraversal);
  if (file && file->error == EIO) return ResolvedParent{.is_unreachable = true};
  if (!file || file->error != 0) return std::nullopt;
  return ResolvedParent{start_directory,
                        path,
                        file->mount,
                        {file->mount->device, get_inode_number(file->attributes.file), S_IFDIR}};
}

std::optional<int> use_parent(const ResolvedParent& parent, absl::FunctionRef<int(int)> use) {
  if (parent.is_unreachable) return -EIO;
  if (const std::optional<int> result = use_cached_parent(parent, use)) return result;
  // The calls of other threads in the previous directory may wait for a failed node.
  if (!cached_parent.mutex.try_lock()) return std::nullopt;
  open_cached_parent(parent);
  cached_parent.mutex.unlock();
  return use_cached_parent(parent, use);
}

}  // namespace mayfly::client
