#include "frontend/fuse/mount/mount_watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>

#include "frontend/fuse/inspection/descriptor_table.h"

namespace mayfly {
namespace {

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

/// Waits until all write ends of either pipe are closed.
void wait_for_hangup(int pipe, int other_pipe = -1) {
  std::array<pollfd, 2> pipes = {{{.fd = pipe}, {.fd = other_pipe}}};
  TEMP_FAILURE_RETRY(::poll(pipes.data(), pipes.size(), -1));
}

/// Fails all pending and later requests of the mount at `directory`, and leaves it mounted.
void abort_connection(const std::filesystem::path& directory) {
  if (!is_mount_point(directory)) return;
  std::ofstream control(
      fmt::format("/sys/fs/fuse/connections/{}/abort", minor(get_device_number(directory))));
  if (control << 1 << std::flush) return;
  // Without fusectl only root can abort. The open descriptor makes the unmount itself fail.
  const FileDescriptor root(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  if (root) ::umount2(directory.c_str(), MNT_FORCE);
}

[[noreturn]] void run_watchdog(const std::filesystem::path& directory, int supervisor_pipe,
                               int daemon_pipe) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::sigprocmask(SIG_SETMASK, &signals, nullptr);
  ::setsid();
  ::prctl(PR_SET_NAME, "mount-watchdog");
  close_other_descriptors({supervisor_pipe, daemon_pipe});

  wait_for_hangup(supervisor_pipe, daemon_pipe);
  abort_connection(directory);
  wait_for_hangup(supervisor_pipe);
  if (char request = 0; ::geteuid() == 0 && ::read(supervisor_pipe, &request, 1) != 1) ::_exit(0);
  if (is_mount_point(directory) && ::umount2(directory.c_str(), MNT_DETACH) != 0) {
    ::execlp("fusermount3", "fusermount3", "-u", "-z", "-q", "--", directory.c_str(), nullptr);
  }
  ::_exit(0);
}

}  // namespace

std::filesystem::path resolve_mount_path(const std::filesystem::path& directory) {
  const FileDescriptor root(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", root.get()), error);
  return error ? directory : path;
}

bool is_mount_point(const std::filesystem::path& directory) {
  const dev_t device = get_device_number(directory);
  return device != 0 && device != get_device_number(resolve_mount_path(directory).parent_path());
}

Result<std::unique_ptr<MountWatchdog>> MountWatchdog::start(
    const std::filesystem::path& directory) {
  std::unique_ptr<MountWatchdog> watchdog(new MountWatchdog);
  FileDescriptor& supervisor_pipe = watchdog->supervisor_pipe_reader_;
  FileDescriptor daemon_pipe;
  RETURN_IF_ERROR(create_pipe(supervisor_pipe, watchdog->supervisor_pipe_));
  RETURN_IF_ERROR(create_pipe(daemon_pipe, watchdog->daemon_pipe_));
  FileDescriptor ready_reader;
  FileDescriptor ready_writer;
  RETURN_IF_ERROR(create_pipe(ready_reader, ready_writer));
  watchdog->process_ = ::fork();
  if (watchdog->process_ < 0) return make_system_error(errno, "cannot fork the mount watchdog");
  if (watchdog->process_ == 0) run_watchdog(directory, supervisor_pipe.get(), daemon_pipe.get());
  // Until it has left the process group, a signal to the group would kill it too.
  ready_writer.reset();
  wait_for_hangup(ready_reader.get());
  return watchdog;
}

MountWatchdog::~MountWatchdog() {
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

void MountWatchdog::become_daemon() {
  process_ = -1;
  supervisor_pipe_.reset();
  supervisor_pipe_reader_.reset();
  daemon_pipe_.release();  // Only the exit of this process may close it.
}

}  // namespace mayfly
