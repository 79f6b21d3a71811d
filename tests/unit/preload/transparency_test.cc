// Calls that the library does not see, or that share a descriptor with those that it serves.

#include <dlfcn.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "preload/store_fixture.h"
#include "preload/system_call_filter.h"

namespace mayfly {
namespace {

/// Returns the result or the negated error, as Rust's rustix gets it.
long call_kernel(long number, long first, long second = 0) {
  asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second) : "rcx", "r11", "memory");
  return number;
}

TEST_F(StoreTest, DirectSystemCallsWork) {
  const FileDescriptor file = create_file("file", "a");
  EXPECT_EQ(write_directly(file.get(), "b", 1), 1);
  struct stat status = {};
  EXPECT_EQ(call_kernel(SYS_fstat, file.get(), reinterpret_cast<long>(&status)), 0);
  EXPECT_EQ(status.st_size, 2);
  EXPECT_EQ(call_kernel(SYS_fcntl, file.get(), F_GETFL) & (O_ACCMODE | O_PATH), O_RDWR);
  const FileDescriptor duplicate(static_cast<int>(call_kernel(SYS_dup, file.get())));
  EXPECT_EQ(read_text(duplicate.get(), 9, 0), "ab");
  // As the memory hooks of UCX and tcmalloc do.
  const long address =
      ::syscall(SYS_mmap, nullptr, 2L, long{PROT_READ}, long{MAP_SHARED}, long{file.get()}, 0L);
  ASSERT_NE(address, -1);
  ::syscall(SYS_munmap, address, 2L);
}

TEST_F(StoreTest, InvalidAddressesGiveEfault) {
  create_file("file", "data");
  const auto use_invalid_addresses = [] {
    void* const page = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const FileDescriptor file(::open("file", O_RDONLY));
    for (int round = 0; round < 4; ++round) {  // The later rounds find the block cached.
      EXPECT_EQ(get_error(::read(file.get(), page, 4)), EFAULT);
      EXPECT_EQ(read_text(file.get(), 4, 0), "data");
    }
    EXPECT_EQ(get_error(::readv(file.get(), static_cast<iovec*>(page), 1)), EFAULT);
    EXPECT_EQ(get_error(::open(static_cast<char*>(page), O_RDONLY)), EFAULT);
  };
  run_in_child(use_invalid_addresses);
  run_in_child([&] {
    deny_system_calls({SYS_madvise});  // MADV_POPULATE_WRITE needs Linux 5.14.
    use_invalid_addresses();
  });
}

TEST_F(StoreTest, ReadAtTheEndDoesNotMoveASharedOffset) {
  constexpr size_t kWriteCount = 1000;
  const FileDescriptor file = create_file("file");
  const pid_t child = start_child([&] {
    for (size_t index = 0; index < kWriteCount; ++index) write_text(file.get(), "x");
  });
  while (::waitpid(child, nullptr, WNOHANG) == 0) read_text(file.get(), 100);
  EXPECT_TRUE(load_on_peer("file") == std::string(kWriteCount, 'x'));
}

TEST_F(StoreTest, ReadersOfOneOffsetGetEachByteOnce) {
  std::string expected = make_random_text(3000);
  create_file("file", expected);
  std::ranges::sort(expected);
  for (const std::string sharer : {"thread", "duplicate", "child"}) {
    const FileDescriptor input(::open("file", O_RDONLY));
    const FileDescriptor output = create_file(sharer);
    const auto copy_bytes = [&](int descriptor) {
      std::string text;
      for (char byte = 0; ::read(descriptor, &byte, 1) == 1;) text += byte;
      write_text(output.get(), text);
    };
    {
      const std::jthread reader(copy_bytes, input.get());
      if (sharer == "thread") copy_bytes(input.get());
      if (sharer == "duplicate") copy_bytes(FileDescriptor(::dup(input.get())).get());
      if (sharer == "child") run_in_child([&] { copy_bytes(input.get()); });
    }
    std::string actual = load_file(sharer);
    std::ranges::sort(actual);
    EXPECT_TRUE(actual == expected) << sharer;
  }
}

TEST_F(StoreTest, StreamWritesToTheFileThatReplacesItsDescriptor) {
  FILE* const stream = std::fopen("old", "w");
  ASSERT_NE(stream, nullptr);
  ::dup2(create_file("new").get(), ::fileno(stream));
  std::fputs("data", stream);
  EXPECT_EQ(std::fclose(stream), 0);
  EXPECT_EQ(load_on_peer("new"), "data");
}

TEST_F(StoreTest, ReplacingADescriptorIsAtomic) {
  const FileDescriptor log = create_file("log");
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) write_text(log.get(), "x");
  });
  for (int index = 0; index < 300; ++index)
    ::dup2(create_file(std::to_string(index)).get(), log.get());
}

TEST_F(StoreTest, MappingAnotherDescriptorKeepsARecordLock) {
  const FileDescriptor file = create_file("file", "data");
  struct flock lock = {.l_type = F_WRLCK};
  ASSERT_EQ(::syscall(SYS_fcntl, file.get(), F_SETLK, &lock), 0);
  const FileDescriptor other(::open("file", O_RDONLY));
  ::munmap(::mmap(nullptr, 4, PROT_READ, MAP_SHARED, other.get(), 0), 4);
  const FileDescriptor remote(::open((peer_directory / "file").c_str(), O_RDWR));
  EXPECT_EQ(get_error(::fcntl(remote.get(), F_SETLK, &lock)), EAGAIN);
}

TEST_F(StoreTest, KernelSeesTheProcesssOwnRename) {
  create_file("old");
  const FileDescriptor file(::open("old", O_PATH));
  ASSERT_EQ(::rename("old", "new"), 0);
  EXPECT_EQ(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file.get())),
            directory / "new");
}

TEST_F(StoreTest, SharedUnlockPublishesStoresIntoAMapping) {
  const FileDescriptor file = create_file("file", "old");
  void* const mapping = ::mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const FileDescriptor locked(::open("file", O_RDONLY));
  ASSERT_EQ(::flock(locked.get(), LOCK_SH), 0);
  std::copy_n("new", 3, static_cast<char*>(mapping));
  ASSERT_EQ(::flock(locked.get(), LOCK_UN), 0);
  EXPECT_EQ(load_on_peer("file"), "new");
  ::munmap(mapping, 3);
}

TEST_F(StoreTest, FirstCallsOfASignalHandlerNeedLittleStack) {
  create_file("file", "data");
  run_in_child([] {
    static std::array<char, 65536> stack;
    static const char* handler_frame = nullptr;
    // The dynamic linker's lazy binding would use the stack too.
    static auto* const open_file =
        reinterpret_cast<decltype(&::open)>(::dlsym(RTLD_DEFAULT, "open"));
    static auto* const read_file =
        reinterpret_cast<decltype(&::read)>(::dlsym(RTLD_DEFAULT, "read"));
    stack.fill('u');
    const stack_t alternate_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
    ASSERT_EQ(::sigaltstack(&alternate_stack, nullptr), 0);
    struct sigaction action = {};
    action.sa_flags = SA_ONSTACK;
    action.sa_handler = [](int) {
      static char byte = 0;
      handler_frame = static_cast<const char*>(__builtin_frame_address(0));
      if (read_file(open_file("file", O_RDONLY), &byte, 1) != 1) ::_exit(1);
    };
    ASSERT_EQ(::sigaction(SIGUSR1, &action, nullptr), 0);
    ::raise(SIGUSR1);
    const auto* const deepest_byte =
        std::ranges::find_if(stack, [](char byte) { return byte != 'u'; });
    EXPECT_LT(handler_frame - deepest_byte, 4096);
  });
}

}  // namespace
}  // namespace mayfly
