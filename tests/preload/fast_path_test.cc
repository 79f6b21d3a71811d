#include <sys/file.h>
#include <sys/mman.h>

#include <fstream>

#include "ipc/protocol.h"
#include "preload/store_fixture.h"
#include "preload/system_call_filter.h"

namespace mayfly {
namespace {

/// These hold only under the preload library with placeholders.
using PlaceholderTest = StoreTest;

TEST_F(PlaceholderTest, ServesCallsWithoutTheKernel) {
  run_in_child([&] {
    create_file("connects");
    deny_file_system_calls();
    deny_system_calls({SYS_openat});
    const std::string contents = make_random_text(5'000'000);
    ASSERT_EQ(::mkdir("child", 0755), 0);
    FileDescriptor file = create_file("child/file");
    EXPECT_EQ(::pwrite(file.get(), contents.data(), contents.size(), 0), std::ssize(contents));
    EXPECT_EQ(::fsync(file.get()), 0);
    EXPECT_EQ(::flock(file.get(), LOCK_SH), 0);
    EXPECT_TRUE(read_text(file.get(), contents.size(), 0) == contents);
    EXPECT_EQ(::ftruncate(file.get(), 3), 0);
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), 3);
    EXPECT_EQ(::close(file.release()), 0);
    EXPECT_EQ(::rename("child/file", (directory / "result").c_str()), 0);
    EXPECT_EQ(std::filesystem::file_size("result"), 3);
    EXPECT_EQ(::access("result", R_OK), 0);
    EXPECT_EQ(::rmdir("child"), 0);
    EXPECT_EQ(::unlink("connects"), 0);
    EXPECT_EQ(get_error(::access("/", F_OK)), ENOSYS);
  });
  EXPECT_EQ(load_on_peer("result"), make_random_text(3));
}

/// Stores the file `name`, and waits until it has no writer, which is when it can be pinned.
void store_closed_file(const char* name, std::string_view contents) {
  const FileDescriptor file = create_file(name, contents);
  // With a write to publish, `close` also waits for the end of the registration.
  ASSERT_EQ(::pwrite(file.get(), "", 1, 64 << 20), 1);
}

/// Waits until the daemon stops polling this process's session. A request then needs `sendto`.
void wait_for_idle_session() {
  std::ifstream maps("/proc/self/maps");
  std::string line;
  while (line.find("mayfly-session") == std::string::npos) ASSERT_TRUE(std::getline(maps, line));
  void* address = nullptr;
  std::istringstream(line) >> address;
  while (static_cast<ipc::SessionHeader*>(address)->is_polled != 0) ::usleep(1000);
}

TEST_F(PlaceholderTest, OpensDelegatedFileWithoutRequest) {
  store_closed_file("file", "data");
  run_in_child([&] {
    ASSERT_EQ(::close(::open((directory / "file").c_str(), O_RDONLY)), 0);
    wait_for_idle_session();
    deny_file_system_calls();
    deny_system_calls({SYS_openat, SYS_sendto});
    struct stat status = {};
    EXPECT_EQ(::stat("file", &status), 0);
    const int file = ::open((directory / "file").c_str(), O_RDONLY);
    EXPECT_EQ(::lseek(file, 0, SEEK_END), status.st_size);
    EXPECT_EQ(::flock(file, LOCK_SH | LOCK_NB), 0);
    EXPECT_EQ(read_text(file, 1), "");
    EXPECT_EQ(::flock(file, LOCK_UN), 0);
    EXPECT_EQ(::close(file), 0);
    EXPECT_EQ(get_error(::unlink("file")), ENOTCONN);
  });
}

TEST_F(PlaceholderTest, PinnedLockAndExclusiveLockOnAnyNodeConflict) {
  for (const std::filesystem::path& root : {directory, peer_directory}) {
    store_closed_file("file", "data");
    const FileDescriptor reader(::open("file", O_RDONLY));
    ASSERT_EQ(::flock(reader.get(), LOCK_SH), 0);
    const FileDescriptor other(::open((root / "file").c_str(), O_RDONLY));
    EXPECT_EQ(get_error(::flock(other.get(), LOCK_EX | LOCK_NB)), EAGAIN);
    EXPECT_EQ(::flock(reader.get(), LOCK_UN), 0);
    EXPECT_EQ(::flock(other.get(), LOCK_EX | LOCK_NB), 0);
    EXPECT_EQ(::access("file", R_OK), 0);
    EXPECT_EQ(get_error(::flock(reader.get(), LOCK_SH | LOCK_NB)), EAGAIN);
    ASSERT_EQ(::unlink("file"), 0);
  }
}

TEST_F(PlaceholderTest, PinnedFileSurvivesUnlinkOnAnyNode) {
  for (const std::filesystem::path& root : {directory, peer_directory}) {
    store_closed_file("file", "data");
    const FileDescriptor file(::open("file", O_RDONLY));
    ASSERT_EQ(::unlink((root / "file").c_str()), 0);
    EXPECT_EQ(get_error(::access("file", F_OK)), ENOENT);
    ::usleep(500'000);  // Leaves time for the inode to be freed.
    EXPECT_EQ(read_text(file.get(), 4), "data");
    void* const mapping = ::mmap(nullptr, 4, PROT_READ, MAP_SHARED, file.get(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    EXPECT_EQ(std::string_view(static_cast<char*>(mapping), 4), "data");
    ::munmap(mapping, 4);
  }
}

/// Returns the result or the negated error, as Rust's rustix gets it.
long call_kernel(long number, long first, const void* second) {
  asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second) : "rcx", "r11", "memory");
  return number;
}

TEST_F(PlaceholderTest, MissedCallFails) {
  const FileDescriptor file = create_file("file");
  EXPECT_EQ(get_error(write_directly(file.get(), "lost", 4)), EBADF);
  struct stat status = {};
  EXPECT_EQ(call_kernel(SYS_fstat, file.get(), &status), -EBADF);
  EXPECT_EQ(call_kernel(SYS_fsync, file.get(), nullptr), -EBADF);
  EXPECT_EQ(call_kernel(SYS_fchmod, file.get(), nullptr), -EBADF);
  EXPECT_EQ(call_kernel(SYS_ftruncate, file.get(), nullptr), -EBADF);
}

TEST_F(StoreTest, MissedCloseDoesNotRedirectLaterWrites) {
  const int file = create_file("file", "kept").release();
  ASSERT_EQ(close_directly(file), 0);
  const FileDescriptor other(::memfd_create("other", 0));
  ASSERT_EQ(other.get(), file);
  write_text(other.get(), "other");
  EXPECT_EQ(read_text(other.get(), 9, 0), "other");
  EXPECT_EQ(load_on_peer("file"), "kept");
}

}  // namespace
}  // namespace mayfly
