#include "frontend/fuse/mount/mount.h"

#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/kernel_version.h"
#include "frontend/fuse/mount/mount_watchdog.h"
#include "frontend/fuse/mount/notifier.h"
#include "runtime/executor/threaded_executor.h"

namespace mayfly {
namespace {

using std::filesystem::perms;

/// Runs `function` in a child process, which is killed when this object is destroyed.
class ChildProcess {
 public:
  explicit ChildProcess(Callback function) : id_(::fork()) {
    MAYFLY_CHECK(id_ >= 0);
    if (id_ != 0) return;
    function();
    ::_exit(0);
  }
  ~ChildProcess() {
    ::kill(id_, SIGKILL);
    ::waitpid(id_, nullptr, 0);
  }

  pid_t get_id() const { return id_; }
  void wait_until_stopped() const { ::waitpid(id_, nullptr, WUNTRACED); }

 private:
  pid_t id_;
};

constexpr FileId kFile = {2};

MountDescriptors& get_descriptors(fuse_req_t request) {
  return *static_cast<MountDescriptors*>(::fuse_req_userdata(request));
}

/// Blocks while a READ has locked the page. Unless `alarm_seconds` is 0, the process dies then.
void invalidate_first_page(MountDescriptors& mount, unsigned alarm_seconds) {
  const auto executor = *ThreadedExecutor::create();
  Notifier notifier(*executor, std::move(mount.main.clone));
  MAYFLY_CHECK(notifier.start_threads(mount.notifier_pipe));
  ::alarm(alarm_seconds);
  std::ignore = executor->run_task(notifier.invalidate_pages({kFile, 0, 1}, 0));
}

void serve_one_file(MountDescriptors& descriptors, fuse_lowlevel_ops callbacks) {
  callbacks.lookup = [](fuse_req_t request, auto...) {
    fuse_entry_param entry = {.ino = kFile.value, .attr_timeout = 3600};
    entry.attr.st_mode = S_IFREG | S_IRUSR;
    entry.attr.st_size = 1;
    ::fuse_reply_entry(request, &entry);
  };
  fuse_args arguments = {};
  ::fuse_opt_add_arg(&arguments, "test");
  fuse_session* session =
      ::fuse_session_new(&arguments, &callbacks, sizeof(callbacks), &descriptors);
  ::fuse_session_mount(session, fmt::format("/dev/fd/{}", descriptors.main.device.get()).c_str());
  ::fuse_session_loop(session);
}

/// At the file's first read, invalidates the page that waits for the reply, and dies.
void die_during_invalidation(MountDescriptors descriptors, bool is_read_mount) {
  if (is_read_mount) std::swap(descriptors.main, descriptors.read);
  fuse_lowlevel_ops callbacks = {};
  callbacks.read = [](fuse_req_t request, auto...) {
    invalidate_first_page(get_descriptors(request), /*alarm_seconds=*/1);
  };
  serve_one_file(descriptors, callbacks);
}

/// Leaves the request after the file's OPEN in the kernel's queue, and invalidates its page.
void invalidate_before_read(MountDescriptors descriptors) {
  fuse_lowlevel_ops callbacks = {};
  callbacks.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    MountDescriptors& mount = get_descriptors(request);
    ::fuse_reply_open(request, info);
    pollfd device = {mount.main.device.get(), POLLIN};
    ::poll(&device, 1, -1);
    invalidate_first_page(mount, /*alarm_seconds=*/0);
  };
  serve_one_file(descriptors, callbacks);
}

bool has_blocked_notification(pid_t process) {
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    if (task.path().filename() == std::to_string(process)) continue;  // It sends the replies.
    long call_number = -1;
    std::ifstream(task.path() / "syscall") >> call_number;
    if (call_number == SYS_writev) return true;
  }
  return false;
}

bool poll_until_true(const std::function<bool()>& predicate, Duration timeout) {
  for (; timeout > 0s; timeout -= 10ms) {
    if (predicate()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

class MountTest : public testing::Test {
 protected:
  ~MountTest() override { std::filesystem::remove(directory); }

  int get_open_error() const {
    return FileDescriptor(::open((directory / "file").c_str(), O_CREAT, 0600)) ? 0 : errno;
  }

  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("mayfly mount-{}", ::getpid());
};

TEST_F(MountTest, DeadDaemonLeavesAFailingMountUntilTeardown) {
  auto mount = *Mount::create(directory / "");
  {
    const ChildProcess daemon([&] { mount->take_descriptors().main.device.release(); });
    mount->close_descriptors();
  }
  EXPECT_EQ(get_open_error(), ENOTCONN);
  EXPECT_THAT(Mount::create(directory).get_error().message, testing::HasSubstr("fusermount3 -u"));
  mount.reset();
  EXPECT_FALSE(std::filesystem::exists(directory));
}

TEST_F(MountTest, DeathDuringAnInvalidationFailsThePendingRead) {
  const auto mount = *Mount::create(directory);
  const ChildProcess daemon(
      [&] { die_during_invalidation(mount->take_descriptors(), /*is_read_mount=*/false); });
  mount->close_descriptors();
  const FileDescriptor file(::open((directory / "file").c_str(), O_RDONLY));
  ASSERT_TRUE(file);
  char byte = 0;
  EXPECT_EQ(::read(file.get(), &byte, 1), -1);
  EXPECT_EQ(get_open_error(), ENOTCONN);
}

// A detached mount has no path by which to abort it.
TEST_F(MountTest, DeathDuringAnInvalidationFailsThePendingReadOfTheReadMount) {
  const auto mount = *Mount::create(directory, /*has_read_mount=*/true);
  const ChildProcess daemon([&] {
    MountDescriptors descriptors = mount->take_descriptors();
    ::dup2(descriptors.read_root.get(), STDIN_FILENO);
    ::raise(SIGSTOP);
    die_during_invalidation(std::move(descriptors), /*is_read_mount=*/true);
  });
  mount->close_descriptors();
  daemon.wait_until_stopped();
  const FileDescriptor root(::open(fmt::format("/proc/{}/fd/0", daemon.get_id()).c_str(), O_PATH));
  ::kill(daemon.get_id(), SIGCONT);
  const FileDescriptor file(::openat(root.get(), "file", O_RDONLY));
  ASSERT_TRUE(file);
  char byte = 0;
  EXPECT_EQ(::read(file.get(), &byte, 1), -1);
  EXPECT_EQ(::openat(root.get(), "other", O_RDONLY), -1);
}

TEST_F(MountTest, DaemonExitsIfKilledWithItsWatchdogDuringAnInvalidation) {
  if (::geteuid() != 0) GTEST_SKIP() << "without fusectl, only root can abort the connection";
  const auto mount = *Mount::create(directory);
  pid_t watchdog = 0;
  std::ifstream("/proc/thread-self/children") >> watchdog;
  ASSERT_GT(watchdog, 0);
  const FileDescriptor root(
      ::open(directory.c_str(), O_PATH));  // Keeps it mounted after the abort.
  const ChildProcess daemon([&] { invalidate_before_read(mount->take_descriptors()); });
  mount->close_descriptors();
  const ChildProcess reader([&] {
    char byte = 0;
    std::ignore = ::read(::open((directory / "file").c_str(), O_RDONLY), &byte, 1);
  });
  EXPECT_TRUE(poll_until_true([&] { return has_blocked_notification(daemon.get_id()); }, 60s));
  for (const pid_t process : {watchdog, daemon.get_id()}) ::kill(process, SIGKILL);
  const bool is_wait_killable = is_kernel_at_least("7.3");
  const bool has_exited = poll_until_true(
      [&] { return !has_blocked_notification(daemon.get_id()); }, is_wait_killable ? 60s : 1s);
  if (is_wait_killable) {
    EXPECT_TRUE(has_exited);
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_exited), "has_exited");
  }
  ::umount2(directory.c_str(), MNT_FORCE);
  EXPECT_EQ(::umount2(directory.c_str(), MNT_DETACH), 0);
}

TEST_F(MountTest, UnmountsABusyMountOfAPausedDaemonAndRestoresTheMode) {
  std::filesystem::create_directory(directory);
  const perms mode = std::filesystem::status(directory).permissions();
  auto mount = *Mount::create(directory);
  const ChildProcess daemon([&] {
    const MountDescriptors descriptors = mount->take_descriptors();
    mount.reset();
    ::raise(SIGSTOP);
  });
  mount->close_descriptors();
  daemon.wait_until_stopped();
  const FileDescriptor user(::open(directory.c_str(), O_PATH));
  ASSERT_TRUE(is_mount_point(directory));
  mount.reset();
  EXPECT_EQ(std::filesystem::status(directory).permissions(), mode);
}

TEST_F(MountTest, KilledProcessGroupLeavesAReusableDirectoryThatRefusesAccess) {
  const ChildProcess supervisor([&] {
    ::setpgid(0, 0);
    const auto mount = *Mount::create(directory);
    ::raise(SIGSTOP);
  });
  supervisor.wait_until_stopped();
  ASSERT_TRUE(is_mount_point(directory));
  ::kill(-supervisor.get_id(), SIGKILL);
  if (::geteuid() == 0) {  // Root ignores modes, so its dead mount stays.
    std::this_thread::sleep_for(100ms);
    EXPECT_THAT(get_open_error(), testing::AnyOf(ENOTCONN, ECONNABORTED));
    EXPECT_EQ(::umount2(directory.c_str(), MNT_DETACH), 0);
  }
  poll_until_true([&] { return !is_mount_point(directory); }, 30s);
  EXPECT_EQ(std::filesystem::status(directory).permissions(), perms::none);
  EXPECT_TRUE(Mount::create(directory));
}

TEST_F(MountTest, RefusesToHideFiles) {
  std::filesystem::create_directories(directory / "results");
  EXPECT_EQ(Mount::create(directory).get_code(), ENOTEMPTY);
  EXPECT_TRUE(std::filesystem::remove(directory / "results"));
}

}  // namespace
}  // namespace mayfly
