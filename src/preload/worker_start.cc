// What a worker needs before its first instruction, and no daemon can do for it in time.

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "preload/next_function.h"
#include "preload/worker_variables.h"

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
bool is_in_partial_store_job() {
  const char* const value = std::getenv(kPartialStoreVariable);
  if (value == nullptr) return false;
  const char* const separator = std::strchr(value, '=');
  if (separator == nullptr) return true;
  for (char* const* entry = environ; *entry != nullptr; ++entry) {
    if (std::strncmp(*entry, value, separator + 1 - value) == 0) {
      return std::strcmp(*entry, value) == 0;
    }
  }
  return true;
}

/// Spares such a host the call to its mount, which may wait.
bool is_host_of_store(std::string_view host_name) {
  for (const char* host = std::getenv("MAYFLY_HOSTS"); host != nullptr;) {
    const size_t length = std::strcspn(host, ",");
    if (std::string_view(host, length) == host_name) return true;
    host = host[length] == ',' ? host + length + 1 : nullptr;
  }
  return false;
}

/// Returns whether `mkdir -p` below `root` would create a directory outside a FUSE mount at `root`.
bool is_local_and_writable(const char* root) {
  struct statfs status = {};
  if (::statfs(root, &status) == 0 && status.f_type == FUSE_SUPER_MAGIC) return false;
  std::array<char, PATH_MAX> path{};
  std::strncpy(path.data(), root, path.size() - 1);
  while (::access(path.data(), W_OK | X_OK) != 0) {
    char* const separator = std::strrchr(path.data(), '/');
    if (errno != ENOENT || separator == nullptr) return false;
    separator[separator == path.data() ? 1 : 0] = '\0';
  }
  return true;
}

void exit_without_mount(const char* root) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), HOST_NAME_MAX);
  if (is_host_of_store(host_name.data()) || !is_local_and_writable(root)) return;
  ::dprintf(STDERR_FILENO,
            "mayfly: %s is not started on %s, where MAYFLY_ROOT %s leads to the local disk; start "
            "workers on MAYFLY_HOSTS, or unset %s\n",
            program_invocation_short_name, host_name.data(), root, kPartialStoreVariable);
  ::_exit(kExitNoMount);
}

[[gnu::constructor]] void prepare_worker() {
  const char* const root = std::getenv("MAYFLY_ROOT");
  // A daemon may join the store from such a host.
  if (root == nullptr || std::string_view(program_invocation_short_name) == "mayfly") return;
  const int saved_errno = errno;
  raise_own_oom_score();
  if (is_in_partial_store_job()) exit_without_mount(root);
  errno = saved_errno;
}

}  // namespace
}  // namespace mayfly::preload
