#include <spawn.h>
#include <sys/time.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <thread>

#include "preload/store_fixture.h"

namespace mayfly {
namespace {

constexpr int kInheritedDescriptor = 9;
constexpr const char* kShellCommand = "printf b >&9";

/// Expects that `run_shell_command` passes a descriptor on, with a shared offset.
void check_inheritance(const std::string& name, auto run_shell_command) {
  const FileDescriptor file(::dup2(create_file(name, "a").get(), kInheritedDescriptor));
  EXPECT_EQ(run_shell_command(), 0) << name;
  write_text(file.get(), "c");
  EXPECT_EQ(read_text(file.get(), 9, 0), "abc") << name;
}

TEST_F(StoreTest, ChildrenInheritDescriptors) {
  check_inheritance("fork", [] {
    return wait_for_child(start_child([] { write_text(kInheritedDescriptor, "b"); }));
  });
  check_inheritance("vfork", [] {
    const pid_t child = ::vfork();  // NOLINT(bugprone-unsafe-functions): under test.
    if (child == 0) {
      ::dup2(kInheritedDescriptor, STDOUT_FILENO);
      ::close(kInheritedDescriptor);
      ::execlp("printf", "printf", "b", nullptr);
      ::_exit(1);
    }
    return wait_for_child(child);
  });
  check_inheritance("posix_spawn", [] {
    const std::array<const char*, 4> arguments = {"sh", "-c", kShellCommand};
    pid_t child = 0;
    ::posix_spawnp(&child, "sh", nullptr, nullptr, const_cast<char**>(arguments.data()), environ);
    return wait_for_child(child);
  });
  check_inheritance("system", [] { return std::system(kShellCommand); });
  check_inheritance("popen", [] { return ::pclose(::popen(kShellCommand, "r")); });
}

TEST_F(StoreTest, DescriptorSurvivesExec) {
  run_in_child([] {
    ::dup2(create_file("file", "a").get(), kInheritedDescriptor);
    const std::array<const char*, 2> environment = {"TEXT=b"};
    ::execle("/bin/sh", "sh", "-c", "printf $TEXT >&9", nullptr, environment.data());
  });
  EXPECT_EQ(load_on_peer("file"), "ab");
}

TEST_F(StoreTest, ExitPublishesWrites) {
  constexpr off_t kOffset = 50'000'000;
  for (int round = 0; round < 40; ++round) {
    const std::string name = std::to_string(round);
    run_in_child([&] {
      const int file = create_file(name).release();
      EXPECT_EQ(::pwrite(file, "x", 1, kOffset), 1);
      if (round >= 20) close_directly(file);
      if (round % 2 == 0) std::exit(0);
    });
    EXPECT_EQ(std::filesystem::file_size(peer_directory / name), kOffset + 1);
  }
}

void write_and_verify_file(const std::string& name, size_t size) {
  const std::string contents = make_random_text(size, size);
  create_file(name, contents);
  const FileDescriptor file(::open(name.c_str(), O_RDONLY));
  EXPECT_EQ(::unlink(name.c_str()), 0);
  EXPECT_TRUE(read_text(file.get(), size + 1) == contents);
}

TEST_F(StoreTest, ForksWhileThreadsDoIo) {
  std::array<std::jthread, 8> threads;
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([index](const std::stop_token& stop) {
      while (!stop.stop_requested()) write_and_verify_file(std::to_string(index), 5000 << index);
    });
  }
  for (int round = 0; round < 30; ++round) {
    run_in_child([] { write_and_verify_file("child", 100'000); });
  }
}

TEST_F(StoreTest, ThreadsAndProcessesShareOneOffset) {
  constexpr int kWriteCount = 100;
  const FileDescriptor file = create_file("file");
  const auto write_letters = [&](char letter) {
    for (int index = 0; index < kWriteCount; ++index) write_text(file.get(), {&letter, 1});
  };
  {
    const std::array threads = {std::jthread(write_letters, 'a'), std::jthread(write_letters, 'b')};
    write_letters('c');
    const pid_t child = start_child([&] { write_letters('d'); });
    write_letters('e');
    EXPECT_EQ(wait_for_child(child), 0);
  }
  const std::string contents = load_on_peer("file");
  EXPECT_EQ(contents.size(), 5 * kWriteCount);
  for (const char letter : std::string_view("abcde")) {
    EXPECT_EQ(std::ranges::count(contents, letter), kWriteCount) << letter;
  }
}

TEST_F(StoreTest, MoreThreadsThanSlotsRead) {
  constexpr size_t kLength = 300'000;
  const std::string contents = make_random_text(2 * kLength);
  const FileDescriptor file = create_file("file", contents);
  std::array<std::jthread, 48> threads;
  for (off_t index = 0; index < std::ssize(threads); ++index) {
    threads[index] = std::jthread([&, index] {
      for (off_t offset = index; offset < 10'000; offset += 1000) {
        EXPECT_TRUE(read_text(file.get(), kLength, offset) == contents.substr(offset, kLength));
      }
    });
  }
}

TEST_F(StoreTest, LargeWriteEndsWhileThreadsMakeSmallWrites) {
  constexpr int kMaxRoundCount = 3000;
  std::atomic<int> started_count = 0;
  std::array<std::jthread, 32> threads;
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop) {
      const FileDescriptor file = create_file(std::to_string(index));
      ++started_count;
      // The rounds count only once the large write has begun.
      for (int round = 0; !stop.stop_requested(); round += started_count > std::ssize(threads)) {
        ASSERT_LT(round, kMaxRoundCount);
        ASSERT_EQ(::pwrite(file.get(), "x", 1, 0), 1);
      }
    });
  }
  const std::string contents = make_random_text(4 << 20);
  const FileDescriptor file = create_file("large");
  while (started_count < std::ssize(threads)) ::usleep(1000);
  ++started_count;
  write_text(file.get(), contents);
  for (std::jthread& thread : threads) thread.request_stop();
}

TEST_F(StoreTest, SignalHandlerMayWriteAndJump) {
  run_in_child([] {
    constexpr int kSignalCount = 100;
    static const int file = create_file("file").release();
    static std::atomic<int> signal_count = 0;
    static sigjmp_buf jump_target;
    std::signal(SIGALRM, [](int) {
      signal_count += static_cast<int>(::write(file, "s", 1));
      ::siglongjmp(jump_target, 1);
    });
    sigsetjmp(jump_target, 1);
    if (signal_count < kSignalCount) {
      ::ualarm(1 + 7 * signal_count, 0);
      while (::write(file, "m", 1) == 1) ::close(::open("file", O_RDONLY));
    }
    EXPECT_EQ(std::ranges::count(read_text(file, 1'000'000, 0), 's'), kSignalCount);
  });
}

TEST_F(StoreTest, CancelledThreadLeavesDescriptorUsable) {
  FileDescriptor file = create_file("file", "data");
  for (int round = 0; round < 50; ++round) {
    const auto read_forever = [](void* argument) -> void* {
      char byte = 0;
      while (::pread(static_cast<FileDescriptor*>(argument)->get(), &byte, 1, 0) == 1) continue;
      return nullptr;
    };
    pthread_t thread = {};
    ASSERT_EQ(::pthread_create(&thread, nullptr, read_forever, &file), 0);
    ::usleep(20 * round);
    ::pthread_cancel(thread);
    void* result = nullptr;
    ::pthread_join(thread, &result);
    EXPECT_EQ(result, PTHREAD_CANCELED);
  }
  write_text(file.get(), "!");
  EXPECT_EQ(read_text(file.get(), 9, 0), "data!");
}

}  // namespace
}  // namespace mayfly
