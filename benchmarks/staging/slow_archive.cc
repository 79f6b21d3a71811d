// A preload library that makes the directory $SLOW_ARCHIVE behave like a busy central file system:
// the reads and writes of all processes share one bandwidth, and each metadata operation takes a
// fixed time. It shares no code with the store's own throttle. slow_archive.py sets it up.

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdarg>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

/// The contents of the file $SLOW_ARCHIVE.state.
struct SharedState {
  int64_t bytes_per_second;
  int64_t operation_ns;
  std::atomic<int64_t> busy_until_ns;
  std::atomic<int64_t> byte_count;
};

std::array<std::atomic<bool>, 65536> is_archive_descriptor;

std::string_view get_directory() {
  static const std::string_view directory = std::getenv("SLOW_ARCHIVE");
  return directory;
}

SharedState& get_state() {
  static void* const address = [] {
    const std::string path = std::string(get_directory()) + ".state";
    const auto file = static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDWR));
    void* mapping =
        ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (mapping == MAP_FAILED) std::abort();
    ::syscall(SYS_close, file);
    return mapping;
  }();
  return *static_cast<SharedState*>(address);
}

bool is_in_archive(const char* path) { return std::string_view(path).starts_with(get_directory()); }

bool is_in_archive(int descriptor) {
  return static_cast<size_t>(descriptor) < is_archive_descriptor.size() &&
         is_archive_descriptor[descriptor];
}

void mark_descriptor(int descriptor, bool is_archive) {
  if (static_cast<size_t>(descriptor) < is_archive_descriptor.size()) {
    is_archive_descriptor[descriptor] = is_archive;
  }
}

void delay_operation(auto file) {
  if (is_in_archive(file)) std::this_thread::sleep_for(Clock::duration(get_state().operation_ns));
}

/// Waits until a link that serves transfers in order of arrival has moved `byte_count`.
ssize_t delay_transfer(int descriptor, ssize_t byte_count) {
  if (byte_count <= 0 || !is_in_archive(descriptor)) return byte_count;
  SharedState& state = get_state();
  state.byte_count += byte_count;
  const int64_t duration_ns = byte_count * std::nano::den / state.bytes_per_second;
  int64_t previous_ns = state.busy_until_ns;
  int64_t end_ns = 0;
  do {
    end_ns = std::max(previous_ns, Clock::now().time_since_epoch().count()) + duration_ns;
  } while (!state.busy_until_ns.compare_exchange_weak(previous_ns, end_ns));
  std::this_thread::sleep_until(Clock::time_point(Clock::duration(end_ns)));
  return byte_count;
}

}  // namespace

#define CALL_NEXT(name, ...)                                                                 \
  [&] {                                                                                      \
    static const auto next = reinterpret_cast<decltype(&(name))>(::dlsym(RTLD_NEXT, #name)); \
    return next(__VA_ARGS__);                                                                \
  }()

// In both, the parameter `file` decides whether the call is delayed.
#define DELAY_OPERATION(type, name, parameters, ...) \
  extern "C" type name parameters {                  \
    delay_operation(file);                           \
    return CALL_NEXT(name, __VA_ARGS__);             \
  }
#define DELAY_TRANSFER(name, parameters, ...) \
  extern "C" ssize_t name parameters { return delay_transfer(file, CALL_NEXT(name, __VA_ARGS__)); }

DELAY_OPERATION(int, lstat, (const char* file, struct stat* status), file, status)
DELAY_OPERATION(int, statx,
                (int directory, const char* file, int flags, unsigned mask, struct statx* status),
                directory, file, flags, mask, status)
DELAY_OPERATION(int, rename, (const char* file, const char* new_path), file, new_path)
DELAY_OPERATION(int, unlink, (const char* file), file)
DELAY_OPERATION(int, mkdir, (const char* file, mode_t mode), file, mode)
DELAY_OPERATION(int, rmdir, (const char* file), file)
DELAY_OPERATION(DIR*, opendir, (const char* file), file)
DELAY_OPERATION(int, fsync, (int file), file)
DELAY_OPERATION(int, fchmod, (int file, mode_t mode), file, mode)
DELAY_OPERATION(int, futimens, (int file, const timespec* times), file, times)
DELAY_OPERATION(int, ftruncate, (int file, off_t size), file, size)

DELAY_TRANSFER(read, (int file, void* bytes, size_t size), file, bytes, size)
DELAY_TRANSFER(write, (int file, const void* bytes, size_t size), file, bytes, size)
DELAY_TRANSFER(pread, (int file, void* bytes, size_t size, off_t offset), file, bytes, size, offset)
DELAY_TRANSFER(pwrite, (int file, const void* bytes, size_t size, off_t offset), file, bytes, size,
               offset)

extern "C" int open(const char* path, int flags, ...) {
  std::va_list arguments;
  va_start(arguments, flags);
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  delay_operation(path);
  const int descriptor = CALL_NEXT(open, path, flags, mode);
  mark_descriptor(descriptor, is_in_archive(path));
  return descriptor;
}

extern "C" [[gnu::alias("open")]] int open64(const char* path, int flags, ...);

extern "C" int close(int descriptor) {
  mark_descriptor(descriptor, false);
  return CALL_NEXT(close, descriptor);
}
