#include "frontend/fuse/mount/mount_watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>

#include "frontend/fuse/inspection/descriptor_table.h"
#include "frontend/fuse/mount/message.h"
#include "fs/api/file_system.h"

namespace mayfly {
namespace {

/// Calls `function` with an O_PATH descriptor of `directory`, or with -1.
void use_directory(const std::filesystem::path& directory, const auto& function) {
  const int descriptor = ::open(directory.c_str(), O_PATH | O_CLOEXEC);
  function(descriptor);
  // A preloaded library's `close` may call `fstat`, whose request only the watchdog could answer.
  if (descriptor >= 0) ::syscall(SYS_close, descriptor);
}

/// Returns the device number of `path`, or 0 on failure.
dev_t get_device_number(const std::filesystem::path& path) {
  struct statx status = {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return 0;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

Status create_pipe(FileDescriptor& read_end, FileDescriptor& write_end) {
  std::array<int, 2> ends = {};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "cannot create a pipe");
  read_end.reset(ends[0]);
  write_end.reset(ends[1]);
  return {};
}

/// Waits until all write ends of either pipe are closed. Returns whether those of `pipe` are.
bool wait_for_hangup(int pipe, int other_pipe = -1) {
  std::array<pollfd, 2> pipes = {{{.fd = pipe}, {.fd = other_pipe}}};
  TEMP_FAILURE_RETRY(::poll(pipes.data(), pipes.size(), -1));
  return pipes[0].revents != 0;
}

/// Returns the process, or -1 if none was started.
pid_t start_fusermount(const std::filesystem::path& directory) {
  const std::array<const char*, 7> words = {"fusermount3", "-u", "-z",
                                            "-q",          "--", directory.c_str()};
  pid_t process = -1;
  ::posix_spawnp(&process, words[0], nullptr, nullptr, const_cast<char**>(words.data()), environ);
  return process;
}

/// Fails all pending and later requests of the mount at `directory`, and leaves it mounted.
void abort_connection(const std::filesystem::path& directory) {
  if (!is_mount_point(directory)) return;
  std::ofstream control(
      fmt::format("/sys/fs/fuse/connections/{}/abort", minor(get_device_number(directory))));
  if (control << 1 << std::flush) return;
  // Without fusectl only root can abort. The open descriptor makes the unmount itself fail.
  use_directory(directory, [&](int root) {
    if (root >= 0) ::umount2(directory.c_str(), MNT_FORCE);
  });
}

/// The read ends of the watchdog's pipes, and its `FuseConnection::clone` descriptors.
struct WatchedDescriptors {
  FileDescriptor supervisor_pipe;
  FileDescriptor daemon_pipe;
  FileDescriptor notifier_pipe;
  std::array<int, 2> clones = {};
};

/// Replies ENOTCONN to the requests that wait at the non-blocking `clone`. The end of the
/// connection would give them ECONNABORTED, although they may have begun after the daemon's exit.
void fail_queued_requests(int clone) {
  constexpr int kMaxRequestCount = 1024;
  constexpr size_t kBufferSize = kMaxIoSize + 4 * kKiB;
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kBufferSize);
  for (int count = 0; count < kMaxRequestCount && ::read(clone, buffer.get(), kBufferSize) > 0;
       ++count) {
    const fuse_in_header header = parse_message<char>({buffer.get(), kBufferSize}).header;
    // After a failed INIT, the kernel would give ECONNREFUSED.
    if (header.opcode != FUSE_INIT)
      send_message(clone, {.error = -ENOTCONN, .unique = header.unique});
  }
}

/// Replies ENOTCONN to all requests until no thread of the daemon has a clone, or `timeout_ms`
/// passes without a request. Then closes the clones.
void fail_requests(WatchedDescriptors& watched, int timeout_ms) {
  std::vector<pollfd> descriptors = {{.fd = watched.notifier_pipe.get()}};
  for (const int clone : watched.clones) {
    if (::fcntl(clone, F_SETFL, O_NONBLOCK) == 0) descriptors.push_back({clone, POLLIN});
  }
  while (descriptors.size() > 1 && ::poll(descriptors.data(), descriptors.size(), timeout_ms) > 0 &&
         descriptors[0].revents == 0) {
    for (const pollfd& device : std::span(descriptors).subspan(1)) fail_queued_requests(device.fd);
    std::erase_if(descriptors,
                  [](const pollfd& device) { return (device.revents & POLLERR) != 0; });
  }
  for (int& clone : watched.clones) {
    fail_queued_requests(clone);
    ::close(std::exchange(clone, -1));
  }
}

[[noreturn]] void run_watchdog(const std::filesystem::path& directory,
                               WatchedDescriptors& watched) {
  // The supervisor waits for this process, even if its daemon does not end.
  constexpr int kDaemonExitTimeoutMs = 2000;
  sigset_t signals;
  ::sigfillset(&signals);
  ::sigprocmask(SIG_SETMASK, &signals, nullptr);
  ::setsid();
  ::prctl(PR_SET_NAME, "mount-watchdog");
  const int supervisor_pipe = watched.supervisor_pipe.get();
  close_other_descriptors({supervisor_pipe, watched.daemon_pipe.get(), watched.notifier_pipe.get(),
                           watched.clones[0], watched.clones[1]});

  const bool has_daemon_exited = wait_for_hangup(watched.daemon_pipe.get(), supervisor_pipe);
  for (const int clone : watched.clones) {
    if (has_daemon_exited && ::fcntl(clone, F_SETFL, O_NONBLOCK) == 0) fail_queued_requests(clone);
  }
  abort_connection(directory);
  if (has_daemon_exited) fail_requests(watched, kDaemonExitTimeoutMs);
  wait_for_hangup(supervisor_pipe);
  char request = 0;
  const bool needs_fusermount = (::geteuid() != 0 || ::read(supervisor_pipe, &request, 1) == 1) &&
                                is_mount_point(directory) &&
                                ::umount2(directory.c_str(), MNT_DETACH) != 0;
  // The unmount may wait for a notification, and that for a request.
  const pid_t fusermount = needs_fusermount ? start_fusermount(directory) : 0;
  fail_requests(watched, kDaemonExitTimeoutMs);
  if (fusermount > 0) ::waitpid(fusermount, nullptr, 0);
  if (fusermount < 0)  // The user's processes have reached their limit.
    ::execlp("fusermount3", "fusermount3", "-u", "-z", "-q", "--", directory.c_str(), nullptr);
  ::_exit(0);
}

}  // namespace

std::filesystem::path resolve_mount_path(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path;
  use_directory(directory, [&](int root) {
    path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", root), error);
  });
  return error ? directory : path;
}

bool is_mount_point(const std::filesystem::path& directory) {
  const dev_t device = get_device_number(directory);
  return device != 0 && device != get_device_number(resolve_mount_path(directory).parent_path());
}

bool detach_mount(const std::filesystem::path& directory) {
  if (::umount2(directory.c_str(), MNT_DETACH) == 0) return true;
  const pid_t process = start_fusermount(directory);
  if (process > 0) TEMP_FAILURE_RETRY(::waitpid(process, nullptr, 0));
  return !is_mount_point(directory);
}

Result<std::unique_ptr<MountWatchdog>> MountWatchdog::start(const std::filesystem::path& directory,
                                                            std::array<int, 2> clones) {
  std::unique_ptr<MountWatchdog> watchdog(new MountWatchdog);
  WatchedDescriptors watched = {.clones = clones};
  RETURN_IF_ERROR(create_pipe(watched.supervisor_pipe, watchdog->supervisor_pipe_));
  RETURN_IF_ERROR(create_pipe(watched.daemon_pipe, watchdog->daemon_pipe_));
  RETURN_IF_ERROR(create_pipe(watched.notifier_pipe, watchdog->notifier_pipe_));
  FileDescriptor ready_reader;
  FileDescriptor ready_writer;
  RETURN_IF_ERROR(create_pipe(ready_reader, ready_writer));
  watchdog->process_ = ::fork();
  if (watchdog->process_ < 0) return make_system_error(errno, "cannot fork the mount watchdog");
  if (watchdog->process_ == 0) run_watchdog(directory, watched);
  watchdog->supervisor_pipe_reader_ = std::move(watched.supervisor_pipe);
  // Until it has left the process group, a signal to the group would kill it too.
  ready_writer.reset();
  wait_for_hangup(ready_reader.get());
  return watchdog;
}

MountWatchdog::~MountWatchdog() {
  become_supervisor();
  supervisor_pipe_.reset();
  if (process_ <= 0) return;
  // Whoever paused the node's processes may have paused this one too.
  if (::waitpid(process_, nullptr, WNOHANG) != 0) return;
  ::kill(process_, SIGCONT);
  TEMP_FAILURE_RETRY(::waitpid(process_, nullptr, 0));
}

void MountWatchdog::request_unmount() const {
  std::ignore = ::write(supervisor_pipe_.get(), "u", 1);
}

FileDescriptor MountWatchdog::postpone_unmount() const {
  return FileDescriptor(::dup(supervisor_pipe_.get()));
}

int MountWatchdog::become_daemon() {
  process_ = -1;
  supervisor_pipe_.reset();
  supervisor_pipe_reader_.reset();
  daemon_pipe_.release();  // Only the exit of this process may close it.
  return notifier_pipe_.release();
}

void MountWatchdog::become_supervisor() {
  daemon_pipe_.reset();
  notifier_pipe_.reset();
}

}  // namespace mayfly
