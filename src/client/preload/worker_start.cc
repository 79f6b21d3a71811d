// What a worker needs before its first instruction, and no daemon can do for it in time.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "client/preload/next_function.h"
#include "client/preload/worker_variables.h"

namespace mayfly::preload {
namespace {

/// That of `mayfly run` for a failure of the store.
constexpr int kExitNoMount = 125;

/// See daemon/oom_priority.h. A failure is ignored: the worker runs as well without the adjustment.
void raise_own_oom_score() {
  constexpr std::string_view kMaxAdjustment = "1000";
  const int file =
      call_kernel(SYS_openat, AT_FDCWD, "/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC);
  if (file < 0) return;
  call_kernel(SYS_write, file, kMaxAdjustment.data(), kMaxAdjustment.size());
  call_kernel(SYS_close, file);
}

/// A job that COMMAND submits inherits the variables, but has nothing to do with this store.
bool is_in_other_job() {
  const char* const value = std::getenv(kCheckedJobVariable);
  if (value == nullptr) return true;
  const char* const separator = std::strchr(value, '=');
  if (separator == nullptr) {
    // `mayfly run` is outside a job. sbatch sets this variable, and srun does not.
    const char* const kind = std::getenv("ENVIRONMENT");
    return kind != nullptr && std::strcmp(kind, "BATCH") == 0;
  }
  for (char* const* entry = environ; *entry != nullptr; ++entry) {
    if (std::strncmp(*entry, value, separator + 1 - value) == 0) {
      return std::strcmp(*entry, value) != 0;
    }
  }
  return false;
}

/// Empties the checked root for this process and its descendants. Shells replace `unsetenv`.
void disable_check() {
  const size_t length = std::strlen(kCheckedRootVariable);
  for (char* const* entry = environ; *entry != nullptr; ++entry) {
    if (std::strncmp(*entry, kCheckedRootVariable, length) == 0 && (*entry)[length] == '=') {
      (*entry)[length + 1] = '\0';
    }
  }
}

/// Returns `path` without symlinks, or as it is after an error. Sends no request to a FUSE mount.
std::array<char, PATH_MAX> resolve_path(const char* path) {
  std::array<char, PATH_MAX> resolved{};
  const int file = call_kernel(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
  if (file >= 0) {
    std::array<char, 32> link{};
    std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", file);
    call_kernel(SYS_readlinkat, AT_FDCWD, link.data(), resolved.data(), resolved.size() - 1);
    call_kernel(SYS_close, file);
  }
  if (resolved[0] == '\0') std::strncpy(resolved.data(), path, resolved.size() - 1);
  return resolved;
}

/// Returns the device of `path`, or 0 after an error. Sends no request to a FUSE mount.
uint64_t get_device(const char* path) {
  struct statx status = {};
  if (call_kernel(SYS_statx, AT_FDCWD, path, AT_STATX_DONT_SYNC, 0, &status) != 0) return 0;
  return uint64_t{status.stx_dev_major} << 32 | status.stx_dev_minor;
}

/// Returns false if `path` has no parent.
bool remove_last_component(char* path) {
  char* const separator = std::strrchr(path, '/');
  if (separator == nullptr || path[1] == '\0') return false;
  separator[separator == path ? 1 : 0] = '\0';
  return true;
}

/// Returns whether `mkdir -p` below `root` would succeed although `root` is no mount point.
bool is_local_and_writable(const char* root) {
  std::array<char, PATH_MAX> path = resolve_path(root);
  if (!remove_last_component(path.data())) return false;
  if (const uint64_t device = get_device(root); device != 0) {
    return device == get_device(path.data()) && ::access(root, W_OK | X_OK) == 0;
  }
  if (errno != ENOENT) return false;
  while (::access(path.data(), W_OK | X_OK) != 0) {
    if (errno != ENOENT || !remove_last_component(path.data())) return false;
  }
  return true;
}

/// The host may have had no daemon, or have rebooted since.
void exit_without_mount(const char* root) {
  if (is_in_other_job()) return disable_check();
  // A container may have the store at another path, and none at `root`.
  const char* const own_root = std::getenv("MAYFLY_ROOT");
  if (own_root != nullptr && std::strcmp(own_root, root) != 0) return;
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), HOST_NAME_MAX);
  const char* const launching_host = std::getenv(kLaunchingHostVariable);
  if (launching_host == nullptr || std::strcmp(launching_host, host_name.data()) == 0 ||
      !is_local_and_writable(root)) {
    return;
  }
  ::dprintf(STDERR_FILENO,
            "mayfly: %s is not started on %s, where MAYFLY_ROOT %s leads to the local disk; unset "
            "%s if it does not use that path\n",
            program_invocation_short_name, host_name.data(), root, kCheckedRootVariable);
  ::_exit(kExitNoMount);
}

[[gnu::constructor]] void prepare_worker() {
  // A daemon may join the store from a host without a mount.
  if (std::string_view(program_invocation_short_name) == "mayfly") return;
  const int saved_errno = errno;
  if (std::getenv("MAYFLY_ROOT") != nullptr) raise_own_oom_score();
  const char* const root = std::getenv(kCheckedRootVariable);
  if (root != nullptr && *root != '\0') exit_without_mount(root);
  errno = saved_errno;
}

}  // namespace
}  // namespace mayfly::preload
