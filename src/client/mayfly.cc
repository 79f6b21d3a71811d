#include "client/mayfly.h"

#include <charconv>
#include <cstdio>
#include <cstdlib>

#include "client/call_scope.h"
#include "client/file.h"
#include "client/file_size_limit.h"

using mayfly::FileDescriptor;
using mayfly::client::CallScope;
using mayfly::client::File;
using mayfly::client::kUseMount;
namespace client = mayfly::client;

struct mayfly_file {
  const pid_t process = ::getpid();
  std::optional<File> shared;  ///< Empty if the kernel has opened the file.
  client::Mutex mutex;         ///< Guards `descriptor`.
  FileDescriptor descriptor;   ///< For `shared`, it is opened when a call first needs the mount.
};

namespace {

/// Returns `operation()`, or the result of `system_call()` if that is `kUseMount`.
template <typename Operation>
std::invoke_result_t<Operation> run_with_fallback(Operation operation, auto system_call) {
  std::invoke_result_t<Operation> result = kUseMount;
  if (CallScope::is_available()) {
    const CallScope scope;
    result = operation();
  }
  if (result != kUseMount) return result;
  const int saved_errno = errno;
  result = system_call();
  const int error = std::exchange(errno, saved_errno);
  return result < 0 ? -error : result;
}

/// As above, for `operation(File&)` and `system_call(int descriptor)`.
template <typename Operation, typename Value = std::invoke_result_t<Operation, File&>>
Value run_on_file(mayfly_file* file, Operation operation, auto system_call) {
  if (file == nullptr || file->process != ::getpid()) return -EBADF;
  return run_with_fallback(
      [&]() -> Value {
        const Value result = file->shared ? operation(*file->shared) : kUseMount;
        if (result != kUseMount) return result;
        const std::lock_guard lock(file->mutex);
        if (file->descriptor) return kUseMount;
        const int descriptor = file->shared->reopen_on_mount();
        if (descriptor < 0) return descriptor;
        file->descriptor.reset(descriptor);
        return kUseMount;
      },
      [&] { return system_call(file->descriptor.get()); });
}

/// umask(2) cannot read the mask without changing it under other threads.
std::optional<mode_t> apply_umask(mode_t mode) {
  std::array<char, 256> text = {};
  const FileDescriptor status(::open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC));
  if (::read(status.get(), text.data(), text.size() - 1) < 0) return std::nullopt;
  constexpr std::string_view kLabel = "\nUmask:\t";
  const size_t offset = std::string_view(text.data()).find(kLabel);
  if (offset == std::string_view::npos) return std::nullopt;
  mode_t mask = 0;
  std::from_chars(&text[offset + kLabel.size()], &text.back(), mask, 8);
  return mode & ~mask;
}

int open_shared_file(mayfly_file& file, const char* path, int flags, mode_t mode) {
  const std::optional<client::Location> location = client::locate_path(AT_FDCWD, path);
  if (!location) return kUseMount;
  const std::optional<mode_t> masked_mode = (flags & O_CREAT) != 0 ? apply_umask(mode) : 0;
  if (!masked_mode) return kUseMount;
  const int result = file.shared.emplace().open(*location, flags, *masked_mode);
  if (result != 0) file.shared.reset();
  return result;
}

void free_file(mayfly_file* file) {
  std::destroy_at(file);
  std::free(file);
}

}  // namespace

int mayfly_open(const char* path, int flags, mode_t mode, mayfly_file** file) {
  if (file == nullptr) return -EFAULT;
  void* const memory = std::malloc(sizeof(mayfly_file));
  if (memory == nullptr) return -ENOMEM;
  mayfly_file& opened = *new (memory) mayfly_file;
  const int result =
      run_with_fallback([&] { return open_shared_file(opened, path, flags, mode); },
                        [&] {
                          opened.descriptor.reset(::open(path, flags | O_CLOEXEC, mode));
                          return opened.descriptor ? 0 : -1;
                        });
  *file = result == 0 ? &opened : nullptr;
  if (result != 0) free_file(&opened);
  return result;
}

int mayfly_close(mayfly_file* file) {
  if (file == nullptr) return -EBADF;
  const auto close_shared_file = [file] {
    const int result = file->shared ? file->shared->close() : 0;
    return result == 0 && file->descriptor ? kUseMount : result;
  };
  const auto close_descriptor = [file] { return ::close(file->descriptor.release()); };
  const int result =
      file->process == ::getpid() ? run_with_fallback(close_shared_file, close_descriptor) : -EBADF;
  free_file(file);
  return result;
}

int64_t mayfly_pread(mayfly_file* file, void* buffer, size_t length, int64_t offset) {
  const iovec segment = {buffer, length};
  return run_on_file(
      file, [&](File& shared) { return shared.read({&segment, 1}, offset); },
      [&](int descriptor) { return ::pread(descriptor, buffer, length, offset); });
}

int64_t mayfly_pwrite(mayfly_file* file, const void* buffer, size_t length, int64_t offset) {
  const iovec segment = {const_cast<void*>(buffer), length};
  return run_on_file(
      file,
      [&](File& shared) -> int64_t {
        const bool appends = (shared.get_flags() & O_APPEND) != 0;
        client::invalidate_file_size_limit();  // This library does not see `setrlimit`.
        if (shared.must_write_on_mount(appends ? std::nullopt : std::optional(offset + length)))
          return kUseMount;
        return appends ? shared.append({&segment, 1}, offset) : shared.write({&segment, 1}, offset);
      },
      [&](int descriptor) { return ::pwrite(descriptor, buffer, length, offset); });
}

int mayfly_fsync(mayfly_file* file) {
  return run_on_file(file, [](File& shared) { return shared.sync(); }, ::fsync);
}

int mayfly_ftruncate(mayfly_file* file, int64_t size) {
  client::invalidate_file_size_limit();
  return run_on_file(
      file, [&](File& shared) { return shared.truncate(size); },
      [&](int descriptor) { return ::ftruncate(descriptor, size); });
}

int mayfly_fstat(mayfly_file* file, struct stat* status) {
  if (status == nullptr) return -EFAULT;
  return run_on_file(
      file, [&](File& shared) { return shared.get_status(*status); },
      [&](int descriptor) { return ::fstat(descriptor, status); });
}

int mayfly_stat(const char* path, struct stat* status) {
  if (status == nullptr) return -EFAULT;
  return run_with_fallback(
      [&] { return client::get_path_status(AT_FDCWD, path, /*follows_symlink=*/true, *status); },
      [&] { return ::stat(path, status); });
}

int mayfly_unlink(const char* path) {
  return run_with_fallback([&] { return client::unlink_file(AT_FDCWD, path); },
                           [&] { return ::unlink(path); });
}

int mayfly_mkdir(const char* path, mode_t mode) {
  return run_with_fallback(
      [&] {
        const std::optional<mode_t> masked_mode = apply_umask(mode);
        return masked_mode ? client::make_directory(AT_FDCWD, path, *masked_mode) : kUseMount;
      },
      [&] { return ::mkdir(path, mode); });
}

int mayfly_rmdir(const char* path) {
  return run_with_fallback([&] { return client::remove_directory(AT_FDCWD, path); },
                           [&] { return ::rmdir(path); });
}

int mayfly_rename(const char* path, const char* new_path, unsigned flags) {
  return run_with_fallback(
      [&] { return client::rename_entry(AT_FDCWD, path, AT_FDCWD, new_path, flags); },
      [&] { return ::renameat2(AT_FDCWD, path, AT_FDCWD, new_path, flags); });
}

int mayfly_is_accelerated(const char* path) {
  return run_with_fallback([&] { return client::locate_path(AT_FDCWD, path) ? 1 : 0; },
                           [] { return 0; });
}
