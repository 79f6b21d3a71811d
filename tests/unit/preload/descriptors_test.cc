#include <aio.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstring>

#include "preload/store_fixture.h"

#if !__GLIBC_PREREQ(2, 34)
// A program that probes for these finds them in the preload library.
extern "C" [[gnu::weak]] int close_range(unsigned first, unsigned last, int flags);
extern "C" [[gnu::weak]] void closefrom(int first);
#endif

namespace mayfly {
namespace {

TEST_F(StoreTest, TransfersVectorsOfAnySize) {
  const FileDescriptor file = create_file("file", "x");
  std::string first = make_random_text(3'000'001);
  std::string second = make_random_text(2'500'000, 2);
  const std::string expected = "x" + first + second;
  std::array<iovec, 3> segments = {
      {{first.data(), first.size()}, {}, {second.data(), second.size()}}};
  EXPECT_EQ(::writev(file.get(), segments.data(), 3), std::ssize(expected) - 1);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), std::ssize(expected));
  std::swap(segments[0], segments[2]);
  EXPECT_EQ(::preadv(file.get(), segments.data(), 3, 11), std::ssize(expected) - 11);
  EXPECT_TRUE((second + first).starts_with(expected.substr(11)));
  EXPECT_EQ(::fsync(file.get()), 0);
  EXPECT_TRUE(load_on_peer("file") == expected);
}

TEST_F(StoreTest, ReportsErrorsOfDescriptors) {
  const FileDescriptor writer(::creat("file", 0644));
  const FileDescriptor reader(::open("file", O_RDONLY));
  char byte = 0;
  EXPECT_EQ(get_error(::read(writer.get(), &byte, 1)), EBADF);
  EXPECT_EQ(get_error(::write(reader.get(), &byte, 1)), EBADF);
  EXPECT_EQ(get_error(::pwrite(writer.get(), &byte, 1, -1)), EINVAL);
  EXPECT_EQ(get_error(::ftruncate(reader.get(), 0)), EINVAL);
  EXPECT_EQ(get_error(::lseek(reader.get(), -1, SEEK_CUR)), EINVAL);
  EXPECT_EQ(get_error(::openat(reader.get(), "name", O_RDONLY)), ENOTDIR);
  EXPECT_EQ(::isatty(reader.get()), 0);
  EXPECT_EQ(errno, ENOTTY);
}

TEST_F(StoreTest, PreservesErrnoOnSuccess) {
  errno = EDOM;
  const int file = ::open("file", O_RDWR | O_CREAT, 0644);
  const bool has_succeeded = ::write(file, "x", 1) == 1 && ::fchmod(file, 0600) == 0 &&
                             ::close(file) == 0 && ::unlink("file") == 0;
  EXPECT_EQ(errno, EDOM);
  EXPECT_TRUE(has_succeeded);
}

TEST_F(StoreTest, DuplicatesShareOffsetAndFlags) {
  FileDescriptor file = create_file("file", "a");
  const FileDescriptor second(::dup(file.get()));
  const FileDescriptor third(::fcntl(file.get(), F_DUPFD_CLOEXEC, 100));
  write_text(second.get(), "b");
  file.reset();
  write_text(third.get(), "c");
  EXPECT_EQ(::fcntl(second.get(), F_GETFL) & (O_ACCMODE | O_APPEND), O_RDWR);
  EXPECT_EQ(::fcntl(second.get(), F_SETFL, O_APPEND), 0);
  EXPECT_EQ(::lseek(third.get(), -3, SEEK_CUR), 0);
  write_text(third.get(), "d");
  EXPECT_EQ(::fcntl(second.get(), F_GETFD), 0);
  EXPECT_EQ(::fcntl(third.get(), F_GETFD), FD_CLOEXEC);
  EXPECT_EQ(load_on_peer("file"), "abcd");
}

TEST_F(StoreTest, AppendsAfterOtherNodes) {
  create_file("file", "a");
  const FileDescriptor local(::open("file", O_WRONLY | O_APPEND));
  const FileDescriptor remote(::open((peer_directory / "file").c_str(), O_WRONLY | O_APPEND));
  const std::string large = make_random_text(900'000);
  write_text(local.get(), "b");
  EXPECT_EQ(::lseek(local.get(), 0, SEEK_CUR), 2);
  write_text(remote.get(), large);
  write_text(local.get(), "c");
  EXPECT_TRUE(load_on_peer("file") == "ab" + large + "c");
}

TEST_F(StoreTest, SurvivesClosingAndReplacingAllOtherDescriptors) {
  run_in_child([&] {
    const int file = create_file("file", "a").release();
    for (int other = file + 1; other < 256; ++other) ::close(other);
    write_text(file, "b");
    for (int other = file + 1; other < 256; ++other) ASSERT_EQ(::dup2(file, other), other);
    write_text(50, "c");
    ASSERT_EQ(::close_range(file + 1, 100, 0), 0);
    write_text(101, "d");
    ::closefrom(file + 1);
    for (int other = file + 1; other < 512; ++other) ASSERT_EQ(::fcntl(other, F_GETFD), -1);
    EXPECT_EQ(get_error(::write(101, "x", 1)), EBADF);
    write_text(file, "e");
  });
  EXPECT_EQ(load_on_peer("file"), "abcde");
}

TEST_F(StoreTest, OpensFilesUpToTheDescriptorLimit) {
  create_file("file", "data");
  run_in_child([] {
    rlimit limit = {};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = std::min<rlim_t>(limit.rlim_max, 4200);
    ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
    rlim_t count = 0;
    for (int file = 0; (file = ::open("file", O_RDONLY)) >= 0; ++count) {
      ASSERT_EQ(read_text(file, 4), "data");
    }
    EXPECT_GT(count, limit.rlim_cur - 16);
    EXPECT_EQ(get_error(::creat("refused", 0644)), EMFILE);
  });
  EXPECT_FALSE(std::filesystem::exists("refused"));
}

TEST_F(StoreTest, KeepsItsInodeAfterReplacingRename) {
  const FileDescriptor file = create_file("file", "old");
  std::filesystem::rename(peer_directory / "file", peer_directory / "moved");
  store_file(peer_directory / "file", "new");
  const std::array<timespec, 2> times = {{{.tv_sec = 5}, {.tv_sec = 5}}};
  EXPECT_EQ(::fchmod(file.get(), 0600), 0);
  write_text(file.get(), "er");
  EXPECT_EQ(::futimens(file.get(), times.data()), 0);
  struct stat status = {};
  EXPECT_EQ(::stat("moved", &status), 0);
  EXPECT_EQ(std::pair(status.st_mode, status.st_mtime), std::pair(S_IFREG | 0600U, time_t{5}));
  EXPECT_EQ(load_on_peer("moved"), "older");
  EXPECT_EQ(load_on_peer("file"), "new");
}

TEST_F(StoreTest, WorksWithStdio) {
  FILE* const stream = ::fdopen(create_file("stream", "a").release(), "r+");
  ASSERT_NE(stream, nullptr);
  std::fputs("b", stream);
  std::fflush(stream);
  write_text(::fileno(stream), "c");
  EXPECT_EQ(std::fclose(stream), 0);
  EXPECT_EQ(load_on_peer("stream"), "abc");
  EXPECT_EQ(::dprintf(create_file("printed", "a").get(), "%d", 42), 2);
  EXPECT_EQ(load_on_peer("printed"), "a42");
  run_in_child([] {
    ::close(STDOUT_FILENO);
    ASSERT_EQ(::creat("output", 0644), STDOUT_FILENO);
    std::fputs("text", stdout);
  });
  EXPECT_EQ(load_on_peer("output"), "text");
}

TEST_F(StoreTest, CopiesInTheKernel) {
  create_file("source", "0123456789");
  const auto open_source = [] {
    FileDescriptor source(::open("source", O_RDONLY));
    EXPECT_EQ(read_text(source.get(), 2), "01");
    return source;
  };
  EXPECT_EQ(::sendfile(create_file("sent", "a").get(), open_source().get(), nullptr, 3), 3);
  EXPECT_EQ(load_on_peer("sent"), "a234");
  EXPECT_EQ(::copy_file_range(open_source().get(), nullptr, create_file("copied", "b").get(),
                              nullptr, 3, 0),
            3);
  EXPECT_EQ(load_on_peer("copied"), "b234");
  std::array<int, 2> ends = {};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const std::array pipe = {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  ASSERT_EQ(::splice(open_source().get(), nullptr, ends[1], nullptr, 3, 0), 3);
  EXPECT_EQ(::splice(ends[0], nullptr, create_file("spliced", "c").get(), nullptr, 3, 0), 3);
  EXPECT_EQ(load_on_peer("spliced"), "c234");
}

TEST_F(StoreTest, AnswersPollAndIoctl) {
  const FileDescriptor polled = create_file("polled");
  pollfd request = {polled.get(), POLLIN};
  EXPECT_EQ(::poll(&request, 1, 0), 1);
  EXPECT_EQ(request.revents, POLLIN);
  const FileDescriptor selected = create_file("selected");
  fd_set readable = {};
  FD_SET(selected.get(), &readable);
  EXPECT_EQ(::select(selected.get() + 1, &readable, nullptr, nullptr, nullptr), 1);
  const FileDescriptor file = create_file("file", "data");
  ::lseek(file.get(), 1, SEEK_SET);
  EXPECT_EQ(::ioctl(file.get(), FIOCLEX), 0);
  int unread_count = 0;
  EXPECT_EQ(::ioctl(file.get(), FIONREAD, &unread_count), 0);
  EXPECT_EQ(unread_count, 3);
  EXPECT_EQ(::fcntl(file.get(), F_GETFD), FD_CLOEXEC);
}

TEST_F(StoreTest, IsVisibleInProc) {
  const FileDescriptor named = create_file("named");
  EXPECT_EQ(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(named.get())),
            directory / "named");
  const FileDescriptor reopened = create_file("reopened", "data");
  EXPECT_EQ(load_file("/dev/fd/" + std::to_string(reopened.get())), "data");
}

TEST_F(StoreTest, LinksFileByItsDescriptor) {
  const FileDescriptor file = create_file("file", "data");
  const std::string path = "/proc/self/fd/" + std::to_string(file.get());
  EXPECT_EQ(::linkat(AT_FDCWD, path.c_str(), AT_FDCWD, "link", AT_SYMLINK_FOLLOW), 0);
  EXPECT_EQ(load_on_peer("link"), "data");
}

TEST_F(StoreTest, PassesDescriptorThroughSocket) {
  std::array<int, 2> ends = {};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_DGRAM, 0, ends.data()), 0);
  const std::array sockets = {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  const FileDescriptor file = create_file("file", "a");
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control = {};
  msghdr message = {.msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  int& passed = *reinterpret_cast<int*>(CMSG_DATA(header)) = file.get();
  ASSERT_EQ(::sendmsg(ends[0], &message, 0), 0);
  ASSERT_EQ(::recvmsg(ends[1], &message, 0), 0);
  write_text(FileDescriptor(passed).get(), "b");
  write_text(file.get(), "c");
  EXPECT_EQ(load_on_peer("file"), "abc");
}

TEST_F(StoreTest, SupportsPosixAndKernelAio) {
  std::string buffer = "....";
  const FileDescriptor first = create_file("first", "data");
  aiocb request = {.aio_fildes = first.get(), .aio_buf = buffer.data(), .aio_nbytes = 4};
  ASSERT_EQ(::aio_read(&request), 0);
  const aiocb* const pending = &request;
  ASSERT_EQ(::aio_suspend(&pending, 1, nullptr), 0);
  EXPECT_EQ(buffer, "data");

  run_in_child([&] {
    const FileDescriptor second = create_file("second", "more");
    aio_context_t context = 0;
    ASSERT_EQ(::syscall(SYS_io_setup, 1, &context), 0);
    iocb block = {.aio_lio_opcode = IOCB_CMD_PREAD,
                  .aio_fildes = static_cast<uint32_t>(second.get()),
                  .aio_buf = reinterpret_cast<uintptr_t>(buffer.data()),
                  .aio_nbytes = 4};
    iocb* submitted = &block;
    io_event event = {};
    ASSERT_EQ(::syscall(SYS_io_submit, context, 1, &submitted), 1);
    ASSERT_EQ(::syscall(SYS_io_getevents, context, 1, 1, &event, nullptr), 1);
    EXPECT_EQ(buffer, "more");
  });
}

TEST_F(StoreTest, FlockExcludesOtherNodes) {
  FileDescriptor file = create_file("file");
  const FileDescriptor remote(::open((peer_directory / "file").c_str(), O_RDONLY));
  ASSERT_EQ(::flock(file.get(), LOCK_EX), 0);
  write_text(file.get(), "data");
  EXPECT_EQ(get_error(::flock(remote.get(), LOCK_SH | LOCK_NB)), EWOULDBLOCK);
  file.reset();
  EXPECT_EQ(::flock(remote.get(), LOCK_SH | LOCK_NB), 0);
  EXPECT_EQ(read_text(remote.get(), 9), "data");
}

TEST_F(StoreTest, SharedFlockLastsUntilUnlockOrLastClose) {
  store_file("file", "data");
  const auto try_exclusive_lock = [&] {
    const FileDescriptor remote(::open((peer_directory / "file").c_str(), O_RDONLY));
    return get_error(::flock(remote.get(), LOCK_EX | LOCK_NB));
  };
  for (const bool forks : {false, true}) {
    FileDescriptor file(::open("file", O_RDONLY));
    ASSERT_EQ(::flock(file.get(), LOCK_SH | LOCK_NB), 0);
    ASSERT_EQ(::flock(file.get(), LOCK_UN), 0);
    EXPECT_EQ(try_exclusive_lock(), 0);
    ASSERT_EQ(::flock(file.get(), LOCK_SH), 0);
    if (forks) run_in_child([] {});
    EXPECT_EQ(try_exclusive_lock(), EWOULDBLOCK);
    EXPECT_EQ(read_text(file.get(), 9), "data");
    file.reset();
    EXPECT_EQ(try_exclusive_lock(), 0);
  }
}

TEST_F(StoreTest, RecordLockLastsUntilAnyDescriptorCloses) {
  const FileDescriptor file = create_file("file");
  const FileDescriptor earlier(::open("file", O_RDONLY));
  ASSERT_EQ(::lockf(file.get(), F_LOCK, 0), 0);
  const FileDescriptor later(::open("file", O_RDONLY));
  const auto expect_lock_result = [&](int expected) {
    run_in_child([&] {
      const FileDescriptor remote(::open((peer_directory / "file").c_str(), O_RDWR));
      EXPECT_EQ(::lockf(remote.get(), F_TLOCK, 0), expected);
    });
  };
  expect_lock_result(-1);
  ::close(::open("file", O_RDONLY));
  expect_lock_result(0);
}

}  // namespace
}  // namespace mayfly
