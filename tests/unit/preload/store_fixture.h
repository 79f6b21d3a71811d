#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <sstream>
#include <string>

#include <gtest/gtest.h>

#include "base/file_descriptor.h"

namespace mayfly {

/// Runs a test in an empty working directory of a live store. tests/cluster/preload/test_preload.py
/// starts the store and sets MAYFLY_TEST_DIRECTORY and MAYFLY_TEST_PEER_DIRECTORY, which are one
/// directory on the mounts of two nodes.
class StoreTest : public testing::Test {
 protected:
  void SetUp() override {
    const char* const root = std::getenv("MAYFLY_TEST_DIRECTORY");
    const char* const peer_root = std::getenv("MAYFLY_TEST_PEER_DIRECTORY");
    ASSERT_TRUE(root != nullptr && peer_root != nullptr);
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    directory = std::filesystem::path(root) / name;
    peer_directory = std::filesystem::path(peer_root) / name;
    ASSERT_EQ(::mkdir(directory.c_str(), 0755), 0);
    ASSERT_EQ(::chdir(directory.c_str()), 0);
  }

  /// Returns what another node reads from the file `name`.
  std::string load_on_peer(const std::string& name) const {
    return load_file(peer_directory / name);
  }

  // Streams open files inside libc, so these two always go through the kernel.

  static std::string load_file(const std::filesystem::path& path) {
    std::ostringstream contents;
    contents << std::ifstream(path).rdbuf();
    return contents.str();
  }

  static void store_file(const std::filesystem::path& path, const std::string& contents) {
    ASSERT_TRUE((std::ofstream(path) << contents).flush());
  }

  std::filesystem::path directory;
  std::filesystem::path peer_directory;
};

// Exported names of libc's functions that the library does not replace.
extern "C" ssize_t write_directly(int, const void*, size_t) __asm__("__write");
extern "C" int close_directly(int) __asm__("__close");

/// Returns errno if `result` is -1, and otherwise 0.
inline int get_error(int64_t result) { return result == -1 ? errno : 0; }

inline std::string make_random_text(size_t size, uint32_t seed = 1) {
  std::minstd_rand random(seed);
  std::string text(size, '\0');
  for (char& character : text) character = static_cast<char>('a' + random() % 26);
  return text;
}

/// Returns the exit code of `child`, or the negated number of the signal that ended it.
inline int wait_for_child(pid_t child) {
  int status = 0;
  EXPECT_EQ(::waitpid(child, &status, 0), child);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

/// Runs `function` in a child process, whose exit code is 1 if an expectation has failed.
pid_t start_child(auto function) {
  std::fflush(stdout);
  const pid_t child = ::fork();
  if (child != 0) return child;
  function();
  std::fflush(stdout);
  ::_exit(testing::Test::HasFailure() ? 1 : 0);
}

void run_in_child(auto function) { EXPECT_EQ(wait_for_child(start_child(function)), 0); }

inline void write_text(int descriptor, std::string_view text) {
  EXPECT_EQ(::write(descriptor, text.data(), text.size()), std::ssize(text)) << "errno " << errno;
}

/// Makes one `read` call, or one `pread` call with `offset`.
inline std::string read_text(int descriptor, size_t length, off_t offset = -1) {
  std::string text(length, '\0');
  const ssize_t count = offset < 0 ? ::read(descriptor, text.data(), length)
                                   : ::pread(descriptor, text.data(), length, offset);
  return count < 0 ? "errno " + std::to_string(errno) : text.substr(0, count);
}

/// Returns a descriptor for reading and writing, whose offset is at the end.
inline FileDescriptor create_file(const std::string& name, std::string_view contents = {}) {
  FileDescriptor file(::open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, 0644));
  write_text(file.get(), contents);
  return file;
}

}  // namespace mayfly
