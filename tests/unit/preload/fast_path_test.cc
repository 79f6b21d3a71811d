#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <atomic>
#include <thread>

#include "preload/store_fixture.h"
#include "preload/system_call_filter.h"

namespace mayfly {
namespace {

/// These hold only under the preload library.
using PreloadTest = StoreTest;

TEST_F(PreloadTest, ReadsWithoutTheKernel) {
  const std::string contents = make_random_text(5'000'000);
  create_file("file", contents);
  run_in_child([&] {
    const FileDescriptor file(::open("file", O_RDONLY));
    deny_system_calls({SYS_read, SYS_pread64});
    EXPECT_TRUE(read_text(file.get(), contents.size(), 1) == contents.substr(1));
    EXPECT_EQ(::lseek(file.get(), 2, SEEK_SET), 2);
    EXPECT_TRUE(read_text(file.get(), contents.size()) == contents.substr(2));
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), contents.size());
  });
}

TEST_F(PreloadTest, AppendOfManySegmentsIsAtomic) {
  constexpr size_t kRecordLength = 1000;
  constexpr size_t kRecordCount = 200;
  const auto append_records = [&](const std::filesystem::path& root, char letter) {
    const FileDescriptor file(::open((root / "log").c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644));
    const std::vector<iovec> segments(kRecordLength, {&letter, 1});
    for (size_t index = 0; index < kRecordCount; ++index) {
      ASSERT_EQ(::writev(file.get(), segments.data(), kRecordLength), kRecordLength);
    }
  };
  {
    const std::jthread remote_writer(append_records, peer_directory, 'a');
    append_records(directory, 'b');
  }
  const std::string contents = load_on_peer("log");
  ASSERT_EQ(contents.size(), 2 * kRecordCount * kRecordLength);
  for (size_t offset = 0; offset < contents.size(); offset += kRecordLength) {
    ASSERT_GE(contents.find_first_not_of(contents[offset], offset), offset + kRecordLength);
  }
}

TEST_F(PreloadTest, UnalignedAppendOfTheMaximumLengthIsAtomic) {
  constexpr size_t kRecordLength = 1 << 20;
  const auto append_records = [&](const std::filesystem::path& root, char letter) {
    const FileDescriptor file(::open((root / "log").c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644));
    const std::string record(kRecordLength + 1, letter);
    for (int index = 0; index < 8; ++index)
      write_text(file.get(), std::string_view(record).substr(1));
  };
  {
    const std::jthread remote_writer(append_records, peer_directory, 'a');
    append_records(directory, 'b');
  }
  const std::string contents = load_on_peer("log");
  ASSERT_EQ(contents.size(), 16 * kRecordLength);
  for (size_t offset = 0; offset < contents.size(); offset += kRecordLength) {
    ASSERT_GE(contents.find_first_not_of(contents[offset], offset), offset + kRecordLength);
  }
  EXPECT_EQ(::unlink("log"), 0);
}

TEST_F(PreloadTest, AppendFlagOfOneCallOverwritesNothing) {
  store_file("log", "");
  const std::array files = {FileDescriptor(::open("log", O_WRONLY)),
                            FileDescriptor(::open((peer_directory / "log").c_str(), O_WRONLY))};
  std::string expected;
  for (char letter = 'a'; letter < 'g'; ++letter) {
    const iovec segment = {&letter, 1};
    ASSERT_EQ(::pwritev2(files[letter % 2].get(), &segment, 1, 0, RWF_APPEND), 1);
    expected += letter;
  }
  ASSERT_EQ(::pwrite(files[0].get(), "x", 1, 0), 1);
  EXPECT_EQ(load_on_peer("log"), "x" + expected.substr(1));
}

TEST_F(PreloadTest, RenameOnTwoNodesHasOneWinner) {
  constexpr int kTaskCount = 1000;
  for (int index = 0; index < kTaskCount; ++index) create_file(std::to_string(index));
  std::atomic<int> success_count = 0;
  const auto claim_tasks = [&](const std::filesystem::path& root) {
    for (int index = 0; index < kTaskCount; ++index) {
      const std::string path = root / std::to_string(index);
      if (::rename(path.c_str(), (path + ".claimed").c_str()) == 0) ++success_count;
    }
  };
  {
    const std::jthread remote_worker(claim_tasks, peer_directory);
    claim_tasks(directory);
  }
  EXPECT_EQ(success_count, kTaskCount);
}

TEST_F(PreloadTest, SendfileFromAStreamSeesWritesOfAnotherNode) {
  constexpr off_t kOffset = 8 << 20;
  create_file("file");
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(std::fopen("file", "r+"), std::fclose);
  const FileDescriptor remote(::open((peer_directory / "file").c_str(), O_WRONLY));
  for (const std::string_view text : {"old", "new", "newest"}) {
    ASSERT_EQ(::pwrite(remote.get(), text.data(), text.size(), kOffset), std::ssize(text));
    const FileDescriptor output(::memfd_create("output", 0));
    off_t offset = kOffset;
    ::sendfile(output.get(), ::fileno(stream.get()), &offset, 100);
    EXPECT_EQ(read_text(output.get(), 100, 0), text);
  }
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
