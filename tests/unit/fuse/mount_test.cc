#include "frontend/fuse/mount/mount.h"

#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include <gmock/gmock.h>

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

/// Serves one file. At its first read, invalidates the page that waits for the reply, and dies.
void die_during_invalidation(FileDescriptor device) {
  static constexpr FileId kFile = {2};
  fuse_lowlevel_ops callbacks = {};
  callbacks.lookup = [](fuse_req_t request, auto...) {
    fuse_entry_param entry = {.ino = kFile.value, .attr_timeout = 3600};
    entry.attr.st_mode = S_IFREG | S_IRUSR;
    entry.attr.st_size = 1;
    ::fuse_reply_entry(request, &entry);
  };
  callbacks.read = [](fuse_req_t request, auto...) {
    const auto executor = *ThreadedExecutor::create();
    Notifier notifier(*executor, static_cast<FileDescriptor*>(::fuse_req_userdata(request))->get());
    MAYFLY_CHECK(notifier.start_threads());
    ::alarm(1);
    std::ignore = executor->run_task(notifier.invalidate_pages({kFile, 0, 1}, 0));
  };
  fuse_args arguments = {};
  ::fuse_opt_add_arg(&arguments, "test");
  fuse_session* session = ::fuse_session_new(&arguments, &callbacks, sizeof(callbacks), &device);
  ::fuse_session_mount(session, fmt::format("/dev/fd/{}", device.get()).c_str());
  ::fuse_session_loop(session);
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
    const ChildProcess daemon([&] { mount->take_device().release(); });
    mount->close_device();
  }
  EXPECT_EQ(get_open_error(), ENOTCONN);
  EXPECT_THAT(Mount::create(directory).get_error().message, testing::HasSubstr("fusermount3 -u"));
  mount.reset();
  EXPECT_FALSE(std::filesystem::exists(directory));
}

TEST_F(MountTest, DeathDuringAnInvalidationFailsThePendingRead) {
  const auto mount = *Mount::create(directory);
  const ChildProcess daemon([&] { die_during_invalidation(mount->take_device()); });
  mount->close_device();
  const FileDescriptor file(::open((directory / "file").c_str(), O_RDONLY));
  ASSERT_TRUE(file);
  char byte = 0;
  EXPECT_EQ(::read(file.get(), &byte, 1), -1);
  EXPECT_EQ(get_open_error(), ENOTCONN);
}

TEST_F(MountTest, UnmountsABusyMountOfAPausedDaemonAndRestoresTheMode) {
  std::filesystem::create_directory(directory);
  const perms mode = std::filesystem::status(directory).permissions();
  auto mount = *Mount::create(directory);
  const ChildProcess daemon([&] {
    const FileDescriptor device = mount->take_device();
    mount.reset();
    ::raise(SIGSTOP);
  });
  mount->close_device();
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
  for (int attempt = 0; attempt < 3000 && is_mount_point(directory); ++attempt) {
    std::this_thread::sleep_for(10ms);
  }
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
