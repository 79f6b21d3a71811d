#include "client/mayfly.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/queue.h>

#include <cstdio>
#include <cstdlib>

#include "client/library/append.h"
#include "client/library/call_scope.h"
#include "client/library/file_writer.h"
#include "client/library/kernel_reads.h"
#include "client/library/path_resolver.h"
#include "client/library/rename.h"
#include "frontend/fuse/mount/client_interface.h"
#include "frontend/fuse/mount/read_names.h"
#include "frontend/fuse/mount/reopen_interface.h"

using mayfly::FileDescriptor;
using mayfly::client::CallScope;
using mayfly::client::kUseMount;
namespace client = mayfly::client;

struct mayfly_file {
  const pid_t process = ::getpid();
  FileDescriptor descriptor;
  std::optional<client::File> shared;        ///< Set for a regular file of a store.
  std::optional<client::FileWriter> writer;  ///< Likewise, except on the read mount.
  LIST_ENTRY(mayfly_file) hook = {};
};

namespace {

pthread_mutex_t open_files_mutex = PTHREAD_MUTEX_INITIALIZER;
LIST_HEAD(FileList, mayfly_file) open_files = {};

void lock_open_files() { ::pthread_mutex_lock(&open_files_mutex); }
void unlock_open_files() { ::pthread_mutex_unlock(&open_files_mutex); }

/// The child cannot use its parent's files, and must not keep them open after `mayfly_close`.
void close_inherited_files() {
  mayfly_file* file = nullptr;
  LIST_FOREACH(file, &open_files, hook) { file->descriptor.reset(); }
  unlock_open_files();
}

[[gnu::constructor]] void register_fork_handlers() {
  ::pthread_atfork(lock_open_files, unlock_open_files, close_inherited_files);
}

/// Returns the result of `system_call()`, or its negated error. Keeps errno.
auto call_kernel(auto system_call) {
  const int saved_errno = errno;
  const auto result = system_call();
  const int error = std::exchange(errno, saved_errno);
  return result < 0 ? -error : result;
}

/// Returns -1, which gives EBADF, unless the calling process has opened `file`.
int get_descriptor(const mayfly_file* file) {
  return file != nullptr && file->process == ::getpid() ? file->descriptor.get() : -1;
}

void free_file(mayfly_file* file) {
  const int saved_errno = errno;
  std::destroy_at(file);
  std::free(file);
  errno = saved_errno;
}

/// Sets the descriptor of `opened`, and `shared` if that is on the read mount.
int open_descriptor(const char* path, int flags, mode_t mode, mayfly_file& opened) {
  int descriptor = -1;
  const auto file = client::is_plain_read(flags)
                        ? client::resolve_path(AT_FDCWD, client::read_path_argument(path),
                                               mayfly::ipc::ResolvePurpose::kReading)
                        : std::nullopt;
  if (file && file->error != 0) return -file->error;
  if (const auto mounted = file ? open_on_read_mount(*file, flags, descriptor) : std::nullopt) {
    opened.shared.emplace(*mounted);
  } else {
    // The descriptor is never mapped.
    if (mayfly::accepts_direct_open_flag(flags)) flags |= mayfly::kDirectOpenFlag;
    descriptor = call_kernel(
        [&] { return static_cast<int>(TEMP_FAILURE_RETRY(::open(path, flags, mode))); });
    if (descriptor < 0) return descriptor;
  }
  opened.descriptor.reset(descriptor);
  return 0;
}

void attach_shared_memory(mayfly_file& file) {
  if (file.shared) return;
  if (const auto mounted = client::find_mounted_file(file.descriptor.get())) {
    file.shared.emplace(*mounted);
    file.writer.emplace(*mounted);
  }
}

/// Returns the mount of `file` if its descriptor is on that mount's read mount.
const client::MountEntry* find_redirected_mount(const mayfly_file* file) {
  return get_descriptor(file) >= 0 && file->shared &&
                 file->shared->get_description().is_on_read_mount
             ? client::find_mount_of_device(file->shared->get_identity().device)
             : nullptr;
}

/// Returns the device of the Mayfly mount that has `path` or its nearest existing ancestor.
std::optional<dev_t> find_store_device(std::string_view path) {
  std::array<char, PATH_MAX> prefix = {};
  if (path.empty() || path.size() >= prefix.size()) return std::nullopt;
  std::ranges::copy(path, prefix.begin());
  while (!path.empty() && call_kernel([&] { return ::access(prefix.data(), F_OK); }) == -ENOENT) {
    const size_t separator_index = path.rfind('/');
    path.remove_suffix(path.size() -
                       (separator_index == std::string_view::npos ? 0 : separator_index));
    if (separator_index == std::string_view::npos) prefix[0] = '.';
    prefix[std::max<size_t>(path.size(), 1)] = '\0';
  }
  const auto identity = client::identify_store_path(AT_FDCWD, prefix.data());
  return identity ? std::optional(identity->device) : std::nullopt;
}

}  // namespace

int mayfly_open(const char* path, int flags, mode_t mode, mayfly_file** file) {
  if (file == nullptr) return -EFAULT;
  *file = nullptr;
  void* const memory = std::malloc(sizeof(mayfly_file));
  if (memory == nullptr) return -ENOMEM;
  mayfly_file& opened = *new (memory) mayfly_file;
  if (const int error = open_descriptor(path, flags | O_CLOEXEC, mode, opened); error < 0) {
    free_file(&opened);
    return error;
  }
  lock_open_files();
  LIST_INSERT_HEAD(&open_files, &opened, hook);
  unlock_open_files();
  attach_shared_memory(opened);
  *file = &opened;
  return 0;
}

int mayfly_close(mayfly_file* file) {
  if (file == nullptr) return -EBADF;
  lock_open_files();
  LIST_REMOVE(file, hook);
  unlock_open_files();
  const int result = get_descriptor(file) < 0
                         ? -EBADF
                         : call_kernel([file] { return ::close(file->descriptor.release()); });
  free_file(file);
  return result;
}

int64_t mayfly_pread(mayfly_file* file, void* buffer, size_t length, int64_t offset) {
  const int descriptor = get_descriptor(file);
  const iovec segment = {buffer, length};
  if (descriptor >= 0 && file->shared && CallScope::is_available()) {
    const CallScope scope;
    const int64_t result = file->shared->read({&segment, 1}, offset);
    if (result != kUseMount) return result;
  }
  const auto read_bytes = [&] { return ::pread(descriptor, buffer, length, offset); };
  return call_kernel(
      [&] { return client::read_through_kernel(descriptor, &segment, 1, offset, read_bytes); });
}

int64_t mayfly_pwrite(mayfly_file* file, const void* buffer, size_t length, int64_t offset) {
  const int descriptor = get_descriptor(file);
  if (descriptor >= 0 && file->writer && CallScope::is_available()) {
    const CallScope scope;
    const iovec segment = {const_cast<void*>(buffer), length};
    const int64_t result = file->writer->write(descriptor, {&segment, 1}, offset);
    if (result != kUseMount) return result;
  }
  const auto write_bytes = [&](const void* bytes, size_t size) {
    return ::pwrite(descriptor, bytes, size, offset);
  };
  return call_kernel([&] { return client::write_buffer(descriptor, buffer, length, write_bytes); });
}

int mayfly_fsync(mayfly_file* file) {
  const client::MountEntry* const mount = find_redirected_mount(file);
  if (mount == nullptr) return call_kernel([&] { return ::fsync(get_descriptor(file)); });
  // Only the main mount syncs the node's later writers.
  const client::Connection* const connection = client::connect_to_mount(*mount);
  if (connection == nullptr) return -ENOTCONN;
  const FileDescriptor descriptor(connection->get_read_mount().open_on_main_mount(
      mayfly::decode_inode_number(file->shared->get_identity().inode),
      mayfly::ipc::kMappingOpenFlags | O_CLOEXEC));
  return descriptor ? call_kernel([&] { return ::fsync(descriptor.get()); }) : -EIO;
}

int mayfly_ftruncate(mayfly_file* file, int64_t size) {
  const int descriptor = get_descriptor(file);
  const auto truncate_file = [&] { return ::ftruncate(descriptor, size); };
  return call_kernel([&] { return client::retry_interrupted_call(descriptor, truncate_file); });
}

int mayfly_fstat(mayfly_file* file, struct stat* status) {
  if (status == nullptr) return -EFAULT;
  const int descriptor = get_descriptor(file);
  if (const auto resolved = client::resolve_open_file(descriptor)) {
    *status = resolved->get_status();
    return 0;
  }
  const int result = call_kernel([&] { return ::fstat(descriptor, status); });
  if (const auto* mount = find_redirected_mount(file); mount && result == 0)
    status->st_dev = mount->device;
  return result;
}

int mayfly_stat(const char* path, struct stat* status) {
  if (status == nullptr) return -EFAULT;
  const auto file = client::resolve_path(AT_FDCWD, client::read_path_argument(path),
                                         mayfly::ipc::ResolvePurpose::kStatus);
  if (!file || file->attributes.type == mayfly::FileType::kSymlink) {
    return call_kernel([&] { return ::stat(path, status); });
  }
  if (file->error == 0) *status = file->get_status();
  return -file->error;
}

int mayfly_unlink(const char* path) {
  return call_kernel([&] { return ::unlink(path); });
}

int mayfly_mkdir(const char* path, mode_t mode) {
  return call_kernel([&] { return ::mkdir(path, mode); });
}

int mayfly_rmdir(const char* path) {
  return call_kernel([&] { return ::rmdir(path); });
}

int mayfly_rename(const char* path, const char* new_path, unsigned flags) {
  const auto rename_path = [&] { return ::renameat2(AT_FDCWD, path, AT_FDCWD, new_path, flags); };
  return call_kernel([&] {
    return flags != 0 ? rename_path()
                      : client::rename_entry(AT_FDCWD, path, AT_FDCWD, new_path, rename_path);
  });
}

int mayfly_checkpoint() {
  const char* const root = std::getenv("MAYFLY_ROOT");
  const char* const path = root != nullptr && *root != '\0' ? root : ".";
  return call_kernel([&] {
    const int descriptor =
        static_cast<int>(TEMP_FAILURE_RETRY(::open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC)));
    if (descriptor < 0) return descriptor;
    const int result = static_cast<int>(
        TEMP_FAILURE_RETRY(::ioctl(descriptor, mayfly::kDeclareCheckpointCommand)));
    const int error = errno;
    ::close(descriptor);
    errno = error;
    return result;
  });
}

int mayfly_is_accelerated(const char* path) {
  const std::optional<dev_t> device = path != nullptr ? find_store_device(path) : std::nullopt;
  if (!device || !CallScope::is_available()) return 0;
  const CallScope scope;
  return client::connect_to_device(*device) != nullptr ? 1 : 0;
}
