#include "client/library/announced_calls.h"

#include <alloca.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "client/library/mount_monitor.h"
#include "client/library/parent_directory.h"
#include "client/library/path_resolver.h"
#include "client/library/transfer.h"
#include "client/library/warm_up.h"
#include "frontend/fuse/mount/announced_call.h"

namespace mayfly::client {
namespace {

/// So many calls are not announced after an announcement that was of no use. The first calls are
/// announced, since each of a node's many processes may make only a few.
constexpr uint32_t kPlainCallCount = 16;

struct MountRoot {
  dev_t device = 0;
  PrivateDescriptor* descriptor = nullptr;
};

struct State {
  WarmUp creates{kPlainCallCount, /*starts_warm=*/true};
  /// It is never reset: a plain create of a lock file could overtake the event of its unlink.
  WarmUp exclusive_creates{kPlainCallCount, /*starts_warm=*/true};
  WarmUp optional_creates{kPlainCallCount};  ///< Without O_EXCL and O_TRUNC, most find a file.
  WarmUp unlinks{kPlainCallCount, /*starts_warm=*/true};
  Mutex mutex;
  std::array<MountRoot, 8> roots;
};

constinit State state;

/// The directory of the thread's last unlink or probe, if the kernel and its security modules
/// allowed that.
[[gnu::tls_model("initial-exec")]] constinit thread_local InodeIdentity allowed_directory;

[[gnu::constructor]] void register_fork_handler() {
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&state); });
}

/// Returns a negated errno value on failure. No replacement in the preload library sees the call.
int call_kernel(long number, auto... arguments) {
  const long result = ::syscall(number, arguments...);
  return result < 0 ? -errno : static_cast<int>(result);
}

/// Returns null if the root cannot be opened.
PrivateDescriptor* get_root_descriptor(const MountEntry& mount) {
  const std::lock_guard lock(state.mutex);
  for (MountRoot& root : state.roots) {
    if (root.device == mount.device) return root.descriptor;
    if (root.device != 0) continue;
    root.device = mount.device;
    FileDescriptor opened(std::max(call_kernel(SYS_openat, AT_FDCWD, get_mount_point(mount.device),
                                               kCommandDirectoryFlags | O_CLOEXEC),
                                   -1));
    const std::optional<InodeIdentity> identity = identify_descriptor(opened.get());
    if (identity && identity->device == mount.device)
      root.descriptor = PrivateDescriptor::create(std::move(opened));
    return root.descriptor;
  }
  return nullptr;
}

/// Returns a negated errno value on failure.
int send_command(const MountEntry& mount, unsigned command, const void* argument) {
  PrivateDescriptor* const root = get_root_descriptor(mount);
  if (root == nullptr) return -EBADF;
  return root->use_number(
      [&](int number) { return call_kernel(SYS_ioctl, number, command, argument); });
}

int announce_call(const MountEntry& mount, AnnouncedCall call, std::string_view name = {}) {
  std::ranges::copy(name, call.name.begin());
  return send_command(mount, kAnnounceCallCommand, &call);
}

struct SplitPath {
  const MountEntry* mount = nullptr;  ///< In which the path starts.
  std::string_view parent;            ///< Empty, or ends with a slash.
  const char* name = nullptr;
};

/// Returns nothing unless the path starts in a store and ends with a plain name.
std::optional<SplitPath> split_store_path(int directory, const char* argument) {
  const std::string_view path = read_path_argument(argument);
  const size_t name_index = path.rfind('/') + 1;
  const std::string_view name(path.begin() + name_index, path.end());
  if (name.empty() || name == "." || name == ".." || name.size() > NAME_MAX) return std::nullopt;
  SplitPath split = {.parent = {argument, name_index}, .name = argument + name_index};
  if (path.starts_with('/')) {
    split.mount = find_mount_of_path(path);
  } else if (const std::optional<InodeIdentity> start = identify_store_file(directory)) {
    split.mount = find_mount_of_device(start->device);
  }
  return split.mount != nullptr ? std::optional(split) : std::nullopt;
}

/// Runs `operation` in a scope, and converts its result to libc's convention.
std::optional<int> run_operation(auto operation) {
  if (!CallScope::is_available()) return std::nullopt;
  int result = 0;
  {
    const CallScope scope;
    result = operation();
  }
  if (result == kUseMount) return std::nullopt;
  if (result < 0) errno = -result;
  return std::max(result, -1);
}

/// Returns an O_PATH descriptor, or -1 with errno set.
FileDescriptor open_parent(int directory, std::string_view parent) {
  // A signal handler may have too little stack for PATH_MAX bytes.
  auto* const path = static_cast<char*>(alloca(parent.size() + 1));
  *std::ranges::copy(parent, path).out = '\0';
  return FileDescriptor(std::max(call_kernel(SYS_openat, directory, parent.empty() ? "." : path,
                                             O_PATH | O_DIRECTORY | O_CLOEXEC),
                                 -1));
}

int unlink_in_parent(const SplitPath& path, int parent) {
  struct statx status = {};
  if (::statx(parent, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID, &status) !=
      0)
    return kUseMount;
  const InodeIdentity identity = {makedev(status.stx_dev_major, status.stx_dev_minor),
                                  status.stx_ino};
  const bool is_announced =
      identity.device == path.mount->device && !path.mount->is_read_only &&
      is_plain_mount(*path.mount, status) &&
      (identity == allowed_directory ||
       call_kernel(SYS_unlinkat, parent, kUnlinkProbeName.data(), 0) == -kUnlinkAllowed);
  const int announced =
      is_announced
          ? announce_call(*path.mount, {AnnouncedCall::Kind::kUnlink, identity.inode}, path.name)
          : kUseMount;
  if (announced == -EIO) return announced;
  if (is_announced && announced != 0) state.unlinks.reset_count();
  const int result = call_kernel(SYS_unlinkat, parent, path.name, 0);
  allowed_directory = result == 0 ? identity : InodeIdentity();
  if (announced != 0) return result;
  if (result != 0) announce_call(*path.mount, {});
  return 0;
}

bool admit_create(int flags) {
  if ((flags & O_EXCL) != 0) return state.exclusive_creates.admit_call();
  return ((flags & O_TRUNC) != 0 || state.optional_creates.admit_call()) &&
         state.creates.admit_call();
}

/// An `open` that the thread has announced.
class AnnouncedCreate {
 public:
  AnnouncedCreate(const SplitPath& path, int flags, unsigned mode)
      : path_(path), flags_(flags), mode_(mode) {}

  /// Returns whether an error of the methods below has followed the creation of the file.
  bool has_created() const { return has_created_; }

  int create_in_parent(int parent) {
    const int result = open_exclusively(parent, path_.name);
    return result == -kCreateDeferred ? finish_deferred_create(parent) : result;
  }

  int create_by_path(int directory, const char* path) {
    const int result = open_exclusively(directory, path);
    if (result != -kCreateDeferred) return result;
    // The file must get the lowest free number.
    FileDescriptor parent = open_parent(directory, path_.parent);
    if (parent) parent.reset(::fcntl(parent.get(), F_DUPFD_CLOEXEC, parent.get() + 1));
    return parent ? finish_deferred_create(parent.get()) : result;
  }

 private:
  /// With O_EXCL the call opens no existing file, such as a FIFO, on which it could block.
  int open_exclusively(int directory, const char* path) const {
    return call_kernel(SYS_openat, directory, path, flags_ | O_EXCL, mode_);
  }

  int finish_deferred_create(int parent) {
    const std::optional<InodeIdentity> identity = identify_descriptor(parent);
    if (!identity || identity->device != path_.mount->device) return -kCreateDeferred;
    const uint64_t inode = identity->inode;
    if (const int result = send_command(*path_.mount, kCreateAheadCommand, &inode); result != 0)
      return result;
    has_created_ = true;
    return call_kernel(SYS_openat, parent, path_.name, flags_ & ~(O_EXCL | O_TRUNC), mode_);
  }

  const SplitPath& path_;
  const int flags_;
  const unsigned mode_;
  bool has_created_ = false;
};

}  // namespace

std::optional<int> try_announced_create(int directory, const char* path, int flags, unsigned mode) {
  if ((flags & (O_CREAT | O_PATH | O_DIRECTORY)) != O_CREAT) return std::nullopt;
  const std::optional<SplitPath> split = split_store_path(directory, path);
  if (!split || !admit_create(flags)) return std::nullopt;
  const std::optional<ResolvedParent> parent = resolve_parent(directory, split->parent);
  return run_operation([&] {
    using enum AnnouncedCall::Kind;
    const AnnouncedCall::Kind probe_kind = (flags & O_TRUNC) != 0 ? kTruncatingProbe : kProbe;
    const AnnouncedCall::Kind kind = (flags & O_EXCL) != 0 ? kCreate : probe_kind;
    const bool is_announced = announce_call(*split->mount, {kind}, split->name) == 0;
    AnnouncedCreate create(*split, flags, mode);
    std::optional<int> created;
    if (is_announced && parent)
      created = use_parent(*parent, [&](int start) { return create.create_in_parent(start); });
    if (is_announced && !created) created = create.create_by_path(directory, path);
    const int result = created.value_or(kUseMount);
    const std::optional<InodeIdentity> file =
        result >= 0 ? identify_descriptor(result) : std::nullopt;
    if (file && file->device == split->mount->device) return result;
    if (is_announced) announce_call(*split->mount, {});
    if (result == -EEXIST && (flags & O_EXCL) != 0) return result;
    state.creates.reset_count();
    // A repetition after EIO would wait for another timeout.
    return result >= 0 || result == -EIO || create.has_created() ? result : kUseMount;
  });
}

std::optional<int> try_announced_unlink(int directory, const char* path) {
  const std::optional<SplitPath> split = split_store_path(directory, path);
  if (!split || !state.unlinks.admit_call()) return std::nullopt;
  const std::optional<ResolvedParent> resolved = resolve_parent(directory, split->parent);
  return run_operation([&] {
    const auto unlink_name = [&](int start) { return unlink_in_parent(*split, start); };
    // After an error the path decides, since the kernel may take the cached directory for removed.
    if (const std::optional<int> result =
            resolved ? use_parent(*resolved, unlink_name) : std::nullopt)
      return *result == -ENOENT || *result == -ESTALE ? kUseMount : *result;
    // Both steps must use one directory, whatever happens to its path.
    const FileDescriptor parent = open_parent(directory, split->parent);
    if (parent) return unlink_in_parent(*split, parent.get());
    return errno == EIO ? -EIO : kUseMount;  // A repetition would wait for another timeout.
  });
}

}  // namespace mayfly::client
