#include "preload/placeholders.h"

#include <bitset>
#include <cstdio>
#include <cstdlib>

#include "fuse/client_interface.h"
#include "preload/interpose.h"
#include "preload/watches.h"

namespace mayfly::preload {
namespace {

using client::kUseMount;

struct PlaceholderState {
  client::Mutex mutex;  ///< Guards the members, and orders their changes with new placeholders.
  client::PrivateDescriptor* prototype = nullptr;  ///< Every placeholder is a duplicate of it.
  uint32_t fork_count = 0;                         ///< Of the forks in progress.
  std::bitset<16384> locked_files;  ///< By hash: a collision only costs a placeholder.

  size_t get_lock_index(FileId file) const { return ipc::hash_file_id(file) % locked_files.size(); }
};

constinit PlaceholderState state;
std::atomic<bool> are_placeholders_disabled = false;

client::PrivateDescriptor* get_prototype(const client::ConnectedMount& mount) {
  const std::lock_guard lock(state.mutex);
  if (state.prototype == nullptr) {
    state.prototype = client::PrivateDescriptor::create(
        FileDescriptor(mount.open_by_id(make_placeholder_id(::getpid()), O_PATH | O_CLOEXEC)));
  }
  return state.prototype;
}

bool install_placeholder(int descriptor, Description& description) {
  DescriptionRef stale_description;  // Closes its file after the mutex is released.
  const std::lock_guard lock(state.mutex);
  if (are_placeholders_disabled || state.fork_count > 0 ||
      state.locked_files[state.get_lock_index(description.file.get_id())]) {
    return false;
  }
  stale_description = exchange_description(descriptor, &description);
  return true;
}

client::InodeIdentity get_identity(const client::File& file) {
  return {file.get_mount().device, file.get_id().value, S_IFREG};
}

/// Returns a descriptor with O_CLOEXEC. Prefers the original path, which /proc/PID/fd then shows.
int open_on_mount(const Description& description) {
  const client::InodeIdentity identity = get_identity(description.file);
  const char* const path = description.path.data();
  struct stat status = {};
  if (client::get_path_status(description.directory, path, /*follows_symlink=*/true, status) == 0 &&
      status.st_dev == identity.device && status.st_ino == identity.inode) {
    FileDescriptor descriptor(
        ::openat(description.directory, path, description.file.get_flags() | O_CLOEXEC));
    if (client::identify_descriptor(descriptor.get()) == identity) return descriptor.release();
  }
  return description.file.reopen_on_mount();
}

void make_real(Description& description, client::ConnectedMount mount, FileId file, int flags) {
  description.file.attach(mount, file, flags);
  description.identity = get_identity(description.file);
  description.is_placeholder = false;
}

void report_failure(const Description& description, int error) {
  materialization_error = error;
  std::array<char, 2 * sizeof(description.path)> text;
  const int length = std::snprintf(text.data(), text.size(),
                                   "mayfly: cannot reopen '%s' on the mount (errno %d)\n",
                                   description.path.data(), error);
  std::ignore = ::write(STDERR_FILENO, text.data(), length);
}

/// Materializes the placeholders from `begin` to `end`; with `file`, only those of that file.
void materialize_range(int begin, int end, std::optional<FileId> file = {}) {
  for (int descriptor = begin; descriptor < end; ++descriptor) {
    const DescriptionRef description = find_description(descriptor);
    if (!description || !description->is_placeholder) continue;
    const std::lock_guard lock(description->mutex);
    if (!file || file == description->file.get_id()) materialize_description(*description);
  }
}

void prepare_fork() {
  keep_watches();
  run_in_scope(true, [] {
    {
      const std::lock_guard lock(state.mutex);
      ++state.fork_count;
    }
    materialize_range(0, get_descriptor_limit());
  });
}

void finish_fork_in_parent() {
  run_in_scope(true, [] {
    const std::lock_guard lock(state.mutex);
    --state.fork_count;
  });
}

/// The child uses the descriptors that it inherits through the mount.
void finish_fork_in_child() {
  reset_descriptor_table();
  std::construct_at(&state);
}

/// Real descriptors make direct system calls work, but an open costs what it does without the
/// library. Turn them on for a program that fails with EBADF. See journal/preload-descriptors.md.
bool needs_real_descriptors() {
  const char* const value = std::getenv("MAYFLY_REAL_DESCRIPTORS");
  // liburing makes its system calls directly.
  const bool has_liburing = get_libc_dlsym()(RTLD_DEFAULT, "io_uring_queue_init") != nullptr;
  ::dlerror();  // The program must not see the message.
  return has_liburing || (value != nullptr && std::string_view(value) == "1");
}

[[gnu::constructor]] void initialize_placeholders() {
  if (needs_real_descriptors()) are_placeholders_disabled = true;
  ::pthread_atfork(prepare_fork, finish_fork_in_parent, finish_fork_in_child);
}

}  // namespace

int open_placeholder(int directory, const char* path, int flags, mode_t mode) {
  if (are_placeholders_disabled) return kUseMount;
  const std::optional<client::Location> location = client::locate_path(directory, path);
  if (!location) return kUseMount;
  client::PrivateDescriptor* const prototype = get_prototype(location->mount);
  const DescriptionRef description = create_description();
  if (prototype == nullptr || !description) return kUseMount;
  // The number comes first: an open that fails with EMFILE must not have created the file.
  FileDescriptor placeholder(prototype->use_number([flags](int number) {
    return ::fcntl(number, (flags & O_CLOEXEC) != 0 ? F_DUPFD_CLOEXEC : F_DUPFD, 0);
  }));
  // stdio uses the standard descriptors through calls inside libc.
  if (placeholder.get() <= STDERR_FILENO || placeholder.get() >= kMaxDescriptorCount) {
    return kUseMount;
  }
  if (const int error = description->file.open(*location, flags, mode)) return error;
  description->is_placeholder = true;
  description->identity = prototype->get_identity();
  description->directory = directory;
  if (const std::string_view text = path; text.size() < description->path.size()) {
    std::ranges::copy(text, description->path.begin());
  }
  if (install_placeholder(placeholder.get(), *description)) return placeholder.release();

  placeholder.reset();
  const int descriptor = open_on_mount(*description);
  if (descriptor < 0) return descriptor;
  if ((flags & O_CLOEXEC) == 0) ::fcntl(descriptor, F_SETFD, 0);
  track_real_descriptor(descriptor, directory, path, flags);
  return descriptor;
}

void track_real_descriptor(int descriptor, int directory, const char* path, int flags) {
  if (descriptor >= kMaxDescriptorCount || (flags & O_ACCMODE) == O_ACCMODE) return;
  const std::optional<client::Location> location = client::locate_path(directory, path);
  if (!location) return;
  const std::optional<client::InodeIdentity> identity = client::identify_descriptor(descriptor);
  if (!identity || identity->device != location->mount.device || identity->type != S_IFREG) return;
  if (const DescriptionRef description = create_description()) {
    make_real(*description, location->mount, {identity->inode}, flags);
    exchange_description(descriptor, description.get());
  }
}

void replace_descriptor(int source, int target) {
  ::dup3(source, target, ::fcntl(target, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0);
}

void materialize_description(Description& description) {
  if (!description.is_placeholder || !has_descriptors(description)) return;
  FileDescriptor real(open_on_mount(description));
  if (!real) return report_failure(description, -real.get());
  if (const int error = description.file.copy_shared_lock(real.get())) {
    return report_failure(description, -error);
  }
  ::lseek(real.get(), description.offset, SEEK_SET);
  int replaced_descriptor = -1;
  for (int descriptor = 0; descriptor < get_descriptor_limit(); ++descriptor) {
    if (!is_descriptor_of(descriptor, description)) continue;
    replace_descriptor(real.get(), descriptor);
    replaced_descriptor = descriptor;
  }
  client::File& file = description.file;
  file.close();  // If it cannot publish, closing the real descriptor tries again.
  make_real(description, file.get_mount(), file.get_id(), file.get_flags());
  real.reset();  // This close counts as a sync, so it comes first.
  file.transfer_modifications(replaced_descriptor);
}

void materialize_descriptor(int descriptor) {
  run_in_scope(is_tracked(descriptor), [&] { materialize_range(descriptor, descriptor + 1); });
}

void materialize_all_descriptors() {
  run_in_scope(get_descriptor_limit() > 0, [] { materialize_range(0, get_descriptor_limit()); });
}

void prepare_inheritance() {
  keep_watches();
  materialize_all_descriptors();
}

void materialize_for_path(const char* path) {
  if (get_descriptor_limit() == 0 || path == nullptr) return;
  const std::string_view text = path;
  if ((text.starts_with("/proc/") || text.starts_with("/dev/")) &&
      text.find("/fd") != std::string_view::npos) {
    materialize_all_descriptors();
  }
}

void prepare_record_lock(int descriptor) {
  materialize_descriptor(descriptor);
  run_in_scope(true, [descriptor] {
    const std::optional<client::InodeIdentity> identity = client::identify_descriptor(descriptor);
    if (!identity) return;
    const FileId file{identity->inode};
    {
      const std::lock_guard lock(state.mutex);
      state.locked_files[state.get_lock_index(file)] = true;
    }
    materialize_range(0, get_descriptor_limit(), file);
  });
}

void disable_placeholders() {
  // Also before the library is initialized. The lock waits for `install_placeholder`.
  are_placeholders_disabled = true;
  run_in_scope(true, [] { const std::lock_guard lock(state.mutex); });
  materialize_all_descriptors();
}

}  // namespace mayfly::preload
