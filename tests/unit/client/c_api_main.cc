// Tests libmayfly against a live store. tests/cluster/preload/test_preload.py runs it.

#include <mayfly.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <thread>

#include "preload/store_fixture.h"
#include "preload/system_call_filter.h"

namespace mayfly {
namespace {

using CApiTest = StoreTest;

/// Uses every function on files below `root`, and leaves nothing there.
void exercise_api(const std::string& root, size_t size) {
  const std::string first = root + "/first";
  const std::string second = root + "/second";
  const std::string contents = make_random_text(size, size);
  ASSERT_EQ(mayfly_mkdir(root.c_str(), 0755), 0);
  mayfly_file* file = nullptr;
  ASSERT_EQ(mayfly_open(first.c_str(), O_RDWR | O_CREAT | O_EXCL, 0644, &file), 0);
  EXPECT_EQ(mayfly_pwrite(file, contents.data(), size, 1), std::ssize(contents));
  EXPECT_EQ(mayfly_fsync(file), 0);
  EXPECT_EQ(mayfly_rename(first.c_str(), second.c_str(), RENAME_NOREPLACE), 0);
  std::string buffer(size + 9, '.');
  EXPECT_EQ(mayfly_pread(file, buffer.data(), buffer.size(), 0), std::ssize(contents) + 1);
  EXPECT_TRUE(buffer == '\0' + contents + "........");
  EXPECT_EQ(mayfly_ftruncate(file, 7), 0);
  struct stat status = {};
  EXPECT_EQ(mayfly_fstat(file, &status), 0);
  EXPECT_EQ(status.st_size, 7);
  EXPECT_EQ(mayfly_close(file), 0);
  EXPECT_EQ(mayfly_stat(first.c_str(), &status), -ENOENT);
  EXPECT_EQ(mayfly_rmdir(root.c_str()), -ENOTEMPTY);
  EXPECT_EQ(mayfly_unlink(second.c_str()), 0);
  EXPECT_EQ(mayfly_rmdir(root.c_str()), 0);
}

TEST_F(CApiTest, ThreadsReadWithoutTheKernel) {
  std::array<std::jthread, 6> threads;
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([this, index] {
      EXPECT_EQ(mayfly_is_accelerated("missing/file"), 1);
      const std::string name = std::to_string(index);
      const std::string contents = make_random_text(size_t{200} << (3 * index));
      exercise_api(name, contents.size());
      store_file(peer_directory / (name + "-input"), contents);
      mayfly_file* file = nullptr;
      ASSERT_EQ(mayfly_open((name + "-input").c_str(), O_RDONLY, 0, &file), 0);
      deny_system_calls({SYS_pread64});
      std::string buffer(contents.size(), '.');
      EXPECT_EQ(mayfly_pread(file, buffer.data(), buffer.size(), 0), std::ssize(contents));
      EXPECT_TRUE(buffer == contents);
      EXPECT_EQ(mayfly_close(file), 0);
    });
  }
}

TEST_F(CApiTest, RepeatedOpenFollowsLaterChanges) {
  store_file("file", "data");
  mayfly_file* file = nullptr;
  for (int index = 0; index < 100; ++index) {
    mayfly_close(file);
    ASSERT_EQ(mayfly_open("file", O_RDONLY, 0, &file), 0);
  }
  struct stat expected = {};
  ASSERT_EQ(mayfly_stat("file", &expected), 0);
  const auto expect_contents = [&](const std::string& contents) {
    struct stat status = {};
    ASSERT_EQ(mayfly_fstat(file, &status), 0);
    EXPECT_EQ(std::tuple(status.st_dev, status.st_ino, status.st_size),
              std::tuple(expected.st_dev, expected.st_ino, std::ssize(contents)));
    std::string buffer(contents.size(), '.');
    EXPECT_EQ(mayfly_pread(file, buffer.data(), buffer.size(), 0), std::ssize(contents));
    EXPECT_EQ(buffer, contents);
    EXPECT_EQ(mayfly_fsync(file), 0);
    EXPECT_EQ(mayfly_pwrite(file, "x", 1, 0), -EBADF);
  };
  expect_contents("data");
  store_file(peer_directory / "file", "longer data");
  expect_contents("longer data");
  std::filesystem::remove(peer_directory / "file");
  expect_contents("longer data");
  EXPECT_EQ(mayfly_close(file), 0);
  EXPECT_EQ(mayfly_open("file", O_RDONLY, 0, &file), -ENOENT);
}

TEST_F(CApiTest, ObeysFileSizeLimit) {
  const pid_t child = start_child([] {
    mayfly_file* file = nullptr;
    ASSERT_EQ(mayfly_open("file", O_WRONLY | O_CREAT, 0644, &file), 0);
    ASSERT_EQ(mayfly_pwrite(file, "ab", 2, 0), 2);
    const rlimit limit = {4, 4};
    std::signal(SIGXFSZ, SIG_IGN);
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
    EXPECT_EQ(mayfly_ftruncate(file, 5), -EFBIG);
    EXPECT_EQ(mayfly_pwrite(file, "cdef", 4, 2), 2);
    EXPECT_EQ(mayfly_close(file), 0);
  });
  EXPECT_EQ(wait_for_child(child), 0);
  EXPECT_EQ(load_on_peer("file"), "abcd");
}

TEST_F(CApiTest, FallsBackToTheKernel) {
  const std::string path = testing::TempDir() + "c-api-" + std::to_string(::getpid());
  EXPECT_EQ(mayfly_is_accelerated(path.c_str()), 0);
  exercise_api(path, 100'000);
}

TEST_F(CApiTest, TruncatesFileThatIsOpenOnTheMount) {
  const FileDescriptor plain = create_file("file", "data");
  mayfly_file* file = nullptr;
  ASSERT_EQ(mayfly_open("file", O_WRONLY | O_APPEND, 0, &file), 0);
  ASSERT_EQ(mayfly_unlink("file"), 0);
  EXPECT_EQ(mayfly_ftruncate(file, 2), 0);
  EXPECT_EQ(mayfly_pwrite(file, "y", 1, 0), 1);
  EXPECT_EQ(mayfly_close(file), 0);
  EXPECT_EQ(read_text(plain.get(), 9, 0), "day");
}

TEST_F(CApiTest, AppliesUmaskAndKeepsErrno) {
  const mode_t original_mask = ::umask(027);
  mayfly_file* file = nullptr;
  ASSERT_EQ(mayfly_open("file", O_RDONLY | O_CREAT, 0666, &file), 0);
  ::umask(original_mask);
  EXPECT_EQ(std::filesystem::status("file").permissions(), std::filesystem::perms(0640));
  store_file("file", "data");
  errno = EDOM;
  EXPECT_EQ(mayfly_pwrite(file, "x", 1, 0), -EBADF);
  EXPECT_EQ(mayfly_pread(file, nullptr, 1, 0), -EFAULT);
  EXPECT_EQ(mayfly_close(file), 0);
  EXPECT_EQ(mayfly_open("file/", O_RDONLY, 0, &file), -ENOTDIR);
  EXPECT_EQ(mayfly_close(file), -EBADF);
  EXPECT_EQ(errno, EDOM);
}

TEST_F(CApiTest, ChildOfForkOpensItsOwnFiles) {
  mayfly_file* file = nullptr;
  ASSERT_EQ(mayfly_open("file", O_WRONLY | O_CREAT, 0644, &file), 0);
  run_in_child([&] {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      EXPECT_NE(std::filesystem::read_symlink(entry), directory / "file");
    }
    EXPECT_EQ(mayfly_pwrite(file, "child", 5, 0), -EBADF);
    EXPECT_EQ(mayfly_close(file), -EBADF);
    exercise_api("child", 1000);
  });
  EXPECT_EQ(mayfly_pwrite(file, "data", 4, 0), 4);
  EXPECT_EQ(mayfly_close(file), 0);
  EXPECT_EQ(load_on_peer("file"), "data");
}

}  // namespace
}  // namespace mayfly
