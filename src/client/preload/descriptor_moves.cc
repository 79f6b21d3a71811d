#include "client/preload/descriptor_moves.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <charconv>

#include "client/preload/descriptor_entry.h"
#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"
#include "frontend/fuse/mount/read_names.h"
#include "frontend/fuse/mount/reopen_interface.h"

namespace mayfly::preload {
namespace {

/// The arguments of the `openat` that a movable descriptor came from. Guarded by its entry's mutex.
struct Origin {
  int directory = 0;
  std::array<char, kMaxMovablePathLength + 1> path = {};
};

constinit std::array<Origin, kMaxDescriptorCount> origins;
constinit std::atomic<uint64_t> last_description_id = 0;

/// Guards the set of a description's numbers. Only its holder may lock several entries.
constinit client::Mutex move_mutex;
/// Of the `LockedDescription`. A signal handler may have no stack for it.
constinit std::array<bool, kMaxDescriptorCount> is_member = {};

[[gnu::constructor]] void register_move_mutex_reset() {
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&move_mutex); });
}

/// Locks the entries of one movable description. Needs `move_mutex`.
class LockedDescription {
 public:
  explicit LockedDescription(int descriptor) : first_(descriptor), end_(descriptor + 1) {
    DescriptorEntry& entry = get_entry(descriptor);
    entry.mutex.lock();
    const uint64_t id = entry.description_id;
    if (id != 0 && entry.has_duplicate) {
      first_ = 0;
      end_ = get_descriptor_limit();
    }
    entry.mutex.unlock();
    for (int number = first_; number < end_; ++number)
      is_member[number] = id != 0 && try_lock_member(number, id);
  }

  ~LockedDescription() {
    visit_members([](int number) {
      get_entry(number).file_mutex.unlock();
      get_entry(number).mutex.unlock();
    });
  }

  LockedDescription(const LockedDescription&) = delete;
  LockedDescription& operator=(const LockedDescription&) = delete;

  void visit_members(auto visit) const {
    for (int number = first_; number < end_; ++number) {
      if (is_member[number]) visit(number);
    }
  }

 private:
  static bool try_lock_member(int number, uint64_t id) {
    DescriptorEntry& entry = get_entry(number);
    if (entry.description_id != id) return false;
    entry.mutex.lock();
    if (entry.description_id == id && !is_entry_current(number)) entry.description_id = 0;
    if (entry.description_id != id) {
      entry.mutex.unlock();
      return false;
    }
    entry.file_mutex.lock();
    return true;
  }

  int first_;
  int end_;
};

/// A direct system call may have taken a lock, which would end with the description.
bool may_hold_lock(int descriptor) {
  struct flock probe = {.l_type = F_RDLCK, .l_start = ipc::kLockProbeOffset, .l_len = 1};
  return call_kernel(SYS_fcntl, descriptor, F_OFD_GETLK, &probe) != 0 || probe.l_type != F_UNLCK;
}

/// Returns whether the daemon can open the file of `descriptor` without another node. Needs a mutex
/// of its entry.
bool is_mirrored(int descriptor) {
  const client::InodeIdentity file = get_entry(descriptor).file.get_identity();
  const client::Connection* const connection = client::connect_to_device(file.device);
  return connection != nullptr &&
         connection->get_mirror().find_attributes(decode_inode_number(file.inode));
}

/// Opens the file of the movable `descriptor` by its path if that still names it, and else by id.
/// Returns a descriptor or a negated errno value.
int open_replacement(int descriptor, int flags) {
  client::InodeIdentity file = get_entry(descriptor).file.get_identity();
  const client::Connection* const connection = client::connect_to_device(file.device);
  if (connection == nullptr) return -ENOTCONN;
  file.device = client::find_mount_of_device(file.device)->device;
  const Origin& origin = origins[descriptor];
  errno = 0;
  // The close of another file would release the process's record locks on that.
  if (client::identify_path(origin.directory, origin.path.data(),
                            AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT) == file) {
    FileDescriptor opened(::openat(origin.directory, origin.path.data(), flags));
    if (opened && client::identify_descriptor(opened.get()) == file) return opened.release();
  }
  if (errno == EIO && !is_mirrored(descriptor)) return -EIO;
  return connection->get_read_mount().open_on_main_mount(decode_inode_number(file.inode), flags);
}

MoveResult replace_description(int descriptor, const LockedDescription& description) {
  const int status_flags = ::fcntl(descriptor, F_GETFL);
  const int opened = open_replacement(
      descriptor, ipc::kMoveOpenFlags | kDirectOpenFlag | O_CLOEXEC | (status_flags & O_NOFOLLOW));
  if (opened < 0) return opened == -EIO ? MoveResult::kUnreachable : MoveResult::kRefused;
  const FileDescriptor replacement(opened);
  if (::fcntl(replacement.get(), F_SETFL, status_flags) != 0 ||
      ::lseek(replacement.get(), ::lseek(descriptor, 0, SEEK_CUR), SEEK_SET) < 0) {
    return MoveResult::kRefused;
  }
  const std::optional<client::MountedFile> file = client::find_mounted_file(replacement.get());
  if (!file) return MoveResult::kRefused;
  description.visit_members([&](int number) {
    DescriptorEntry& entry = get_entry(number);
    const bool has_duplicate = entry.has_duplicate;
    const int flags = (::fcntl(number, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
    if (::dup3(replacement.get(), number, flags) == number) entry.assign_file(*file);
    entry.description_id = 0;
    entry.offset_user_count = has_duplicate ? 1 : 0;
  });
  return MoveResult::kDone;
}

void pin_description(const LockedDescription& description) {
  description.visit_members([](int number) {
    get_entry(number).description_id = 0;
    ++get_entry(number).offset_user_count;
  });
}

/// With `has_timed_out`, an earlier move of the same call has ended with `kUnreachable`.
MoveResult move_description(int descriptor, bool pins_on_failure, bool has_timed_out = false) {
  MoveResult result = MoveResult::kDone;
  run_in_scope(is_movable(descriptor), [&] {
    const std::lock_guard lock(move_mutex);
    const LockedDescription description(descriptor);
    if (!is_member[descriptor]) return;
    errno = 0;
    if (may_hold_lock(descriptor)) {
      if (errno != ENOTCONN) return pin_description(description);
      result = MoveResult::kDisconnected;
    } else if (has_timed_out && !is_mirrored(descriptor)) {
      result = MoveResult::kUnreachable;
    } else {
      result = replace_description(descriptor, description);
    }
    if (result != MoveResult::kDone && pins_on_failure) pin_description(description);
  });
  return result;
}

/// Moves the descriptors for which `is_selected` holds, and waits for at most one I/O timeout.
MoveResult move_descriptions(bool pins_on_failure, auto is_selected) {
  bool has_timed_out = false;
  for (int descriptor = 0; descriptor < get_descriptor_limit(); ++descriptor) {
    if (!is_selected(descriptor)) continue;
    has_timed_out |=
        move_description(descriptor, pins_on_failure, has_timed_out) == MoveResult::kUnreachable;
  }
  return has_timed_out ? MoveResult::kUnreachable : MoveResult::kDone;
}

/// Needs both mutexes of the entry of `descriptor`.
void assign_movable_file(int descriptor, const client::MountedFile& file, uint64_t description_id,
                         int directory, std::string_view path) {
  get_entry(descriptor).assign_file(file);
  get_entry(descriptor).description_id = description_id;
  origins[descriptor].directory = directory;
  *std::ranges::copy(path, origins[descriptor].path.data()).out = '\0';
}

}  // namespace

bool report_mount_error(MoveResult result) {
  if (result == MoveResult::kDone || result == MoveResult::kRefused) return false;
  errno = result == MoveResult::kUnreachable ? EIO : ENOTCONN;
  return true;
}

bool is_movable(int descriptor) {
  return is_tracked(descriptor) && get_entry(descriptor).description_id != 0;
}

void track_movable_file(int descriptor, const client::MountedFile& file, int directory,
                        std::string_view path) {
  run_in_scope(true, [&] {
    DescriptorEntry& entry = add_entry(descriptor);
    const std::lock_guard lock(entry.mutex);
    const std::lock_guard file_lock(entry.file_mutex);
    assign_movable_file(descriptor, file, ++last_description_id, directory, path);
  });
}

MoveResult move_descriptor(int descriptor) {
  return move_description(descriptor, /*pins_on_failure=*/false);
}

void move_or_pin_descriptor(int descriptor) {
  move_description(descriptor, /*pins_on_failure=*/true);
}

MoveResult move_all_descriptors(bool pins_on_failure) {
  return move_descriptions(pins_on_failure, is_movable);
}

void move_linked_descriptor(const char* path) {
  if (last_description_id == 0) return;
  const std::string_view text = client::read_path_argument(path);
  const size_t name_offset = text.rfind('/') + 1;
  // A name alone may be relative to such a directory.
  if (name_offset != 0 && !text.substr(0, name_offset).ends_with("fd/")) return;
  int descriptor = -1;
  if (std::from_chars(text.begin() + name_offset, text.end(), descriptor).ptr == text.end())
    move_descriptor(descriptor);
}

void move_relative_descriptors() {
  move_descriptions(/*pins_on_failure=*/false, [](int descriptor) {
    bool is_relative = false;
    run_in_scope(is_movable(descriptor), [&] {
      const std::lock_guard lock(get_entry(descriptor).mutex);
      is_relative = origins[descriptor].directory == AT_FDCWD && origins[descriptor].path[0] != '/';
    });
    return is_relative;
  });
}

int duplicate_movable_descriptor(int source, absl::FunctionRef<int()> duplicate) {
  const std::lock_guard move_lock(move_mutex);
  DescriptorEntry& entry = get_entry(source);
  const std::lock_guard lock(entry.mutex);
  if (entry.description_id == 0 || !is_entry_current(source)) return client::kUseMount;
  const int target = duplicate();
  if (target < 0) return -errno;
  if (!is_trackable(target)) {
    ::close(target);
    return client::kUseMount;
  }
  DescriptorEntry& target_entry = add_entry(target);
  const std::lock_guard target_lock(target_entry.mutex);
  const std::lock_guard target_file_lock(target_entry.file_mutex);
  assign_movable_file(target, entry.file.get_description(), entry.description_id,
                      origins[source].directory, origins[source].path.data());
  entry.has_duplicate = target_entry.has_duplicate = true;
  return target;
}

}  // namespace mayfly::preload
