// With Yama's `ptrace_scope` 1, /proc shows a process's system calls only to its ancestors and to
// one tracer that it has named. The library names the daemon, unless the program has named another,
// as MPI libraries do for `process_vm_readv`.

#include <fcntl.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstdlib>

#include "base/file_descriptor.h"
#include "client/library/mount_table.h"
#include "client/preload/interpose.h"
#include "client/protocol/protocol.h"

namespace mayfly::preload {
namespace {

std::atomic<pid_t> daemon_id = 0;
/// The process whose program has named a tracer. A child of `fork` has none.
std::atomic<pid_t> opted_in_process = 0;

bool needs_tracer_permission() {
  const int file =
      call_kernel(SYS_openat, AT_FDCWD, "/proc/sys/kernel/yama/ptrace_scope", O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  char scope = 0;
  call_kernel(SYS_read, file, &scope, 1);
  call_kernel(SYS_close, file);
  return scope == '1';
}

/// Returns 0 if the daemon is unreachable or outside the PID namespace.
pid_t find_daemon_id(std::string_view socket_name) {
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_un address = ipc::make_socket_address(socket_name);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    return 0;
  const std::optional<ucred> peer = ipc::get_peer_credentials(socket.get());
  return peer && peer->uid == ::geteuid() ? peer->pid : 0;
}

/// Without the permission the daemon only refuses some calls, so a failure is ignored.
void name_daemon_as_tracer() {
  const int saved_errno = errno;
  if (opted_in_process != ::getpid())
    call_kernel(SYS_prctl, PR_SET_PTRACER, static_cast<long>(daemon_id), 0L, 0L, 0L);
  errno = saved_errno;
}

[[gnu::constructor]] void permit_inspection() {
  const int saved_errno = errno;
  if (needs_tracer_permission()) {
    // The constructors of the library run in no particular order.
    client::CallScope::adopt_process();
    const std::string_view socket_name = client::find_socket_name(std::getenv("MAYFLY_ROOT"));
    run_in_scope(!socket_name.empty(), [&] { daemon_id = find_daemon_id(socket_name); });
  }
  errno = saved_errno;
  if (daemon_id == 0) return;
  name_daemon_as_tracer();
  ::pthread_atfork(nullptr, nullptr, name_daemon_as_tracer);
}

}  // namespace

/// The constructor or the fork handler of an MPI library can run before that of this one.
MAYFLY_EXPORT(int, prctl, int option, long second, long third, long fourth, long fifth) {
  const int result = call_kernel(SYS_prctl, option, second, third, fourth, fifth);
  if (option == PR_SET_PTRACER && result == 0) opted_in_process = ::getpid();
  return result;
}

}  // namespace mayfly::preload
