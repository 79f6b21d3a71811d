#include "storage/file_disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <gmock/gmock.h>

#include "base/task_group.h"
#include "runtime/executor/threaded_executor.h"
#include "storage/store_fixture.h"

namespace mayfly {
namespace {

constexpr uint64_t kRunSize = 8 * kBlockSize;
constexpr uint64_t kMaxBytes = 8 * kRunSize;

Disk::Segments get_segments(const BlockList& blocks) {
  Disk::Segments segments;
  for (const Block& block : blocks) segments.push_back(block.buffer.get_bytes());
  return segments;
}

Task<Status> write_and_read_back(Disk& disk, uint64_t offset) {
  const Bytes expected = make_random_bytes(kRunSize, offset);
  const BlockList source = make_blocks(0, expected);
  const BlockList target = make_blocks(0, Bytes(kRunSize));
  CO_RETURN_IF_ERROR(co_await disk.write(offset, get_segments(source)));
  const auto read = offset / kRunSize % 3 == 1 ? &Disk::read_with_priority : &Disk::read;
  CO_RETURN_IF_ERROR(co_await (disk.*read)(offset, get_segments(target)));
  Bytes actual(kRunSize);
  copy_blocks(target, 0, actual);
  EXPECT_TRUE(actual == expected) << "offset " << offset;
  co_return Status();
}

class FileDiskTest : public testing::Test {
 protected:
  ~FileDiskTest() override { executor->stop(); }

  void start_disk() { disk = create_file_disk(*executor, std::move(file), kMaxBytes); }

  Status run_concurrent_transfers() {
    return executor->run_task(run_concurrently(
        100, 50, [&](size_t index) { return write_and_read_back(*disk, index * kRunSize); }));
  }

  std::unique_ptr<ThreadedExecutor> executor = *ThreadedExecutor::create();
  FileDescriptor file = *open_disk_file(testing::TempDir());
  std::unique_ptr<Disk> disk;
};

TEST_F(FileDiskTest, FileHasNoName) {
  struct stat attributes{};
  ASSERT_EQ(fstat(file.get(), &attributes), 0);
  EXPECT_EQ(attributes.st_nlink, 0);
}

TEST_F(FileDiskTest, OpenErrorNamesTheDirectory) {
  const std::string directory = testing::TempDir() + "mayfly-missing-directory";
  const Result<FileDescriptor> result = open_disk_file(directory);
  ASSERT_EQ(result.get_code(), ENOENT);
  EXPECT_THAT(result.get_error().message, testing::HasSubstr(directory));
}

TEST_F(FileDiskTest, TransfersConcurrently) {
  start_disk();
  EXPECT_EQ(run_concurrent_transfers().get_code(), 0);
  EXPECT_EQ(executor->run_task(write_and_read_back(*disk, 5 * kGiB)).get_code(), 0);
}

TEST_F(FileDiskTest, TransfersWithoutDirectIo) {
  ASSERT_EQ(fcntl(file.get(), F_SETFL, 0), 0);
  start_disk();
  EXPECT_EQ(run_concurrent_transfers().get_code(), 0);
}

TEST_F(FileDiskTest, FirstWritePreallocatesUpToTheMaximum) {
  const int descriptor = file.get();
  if ((fcntl(descriptor, F_GETFL) & O_DIRECT) == 0) GTEST_SKIP() << "No direct I/O";
  start_disk();
  ASSERT_EQ(executor->run_task(write_and_read_back(*disk, 0)).get_code(), 0);
  EXPECT_EQ(lseek(descriptor, 0, SEEK_END), kMaxBytes);
}

TEST_F(FileDiskTest, ShortReadIsAnError) {
  ASSERT_EQ(ftruncate(file.get(), kBlockSize + kDiskAlignment), 0);
  start_disk();
  const BlockList target = make_blocks(0, Bytes(kRunSize));
  EXPECT_EQ(executor->run_task(disk->read(0, get_segments(target))).get_code(), EIO);
}

TEST_F(FileDiskTest, NoWriteOutlivesTheExecutor) {
  const int descriptor = file.get();
  start_disk();
  TaskGroup group(*executor);
  executor->run_callback([&] {
    for (uint64_t index = 0; index < 200; ++index) {
      group.spawn(write_and_read_back(*disk, index * kRunSize));
    }
  });
  executor->stop();
  const off_t size_at_stop = lseek(descriptor, 0, SEEK_END);
  const FileDescriptor duplicate(dup(descriptor));
  disk.reset();
  EXPECT_EQ(lseek(duplicate.get(), 0, SEEK_END), size_at_stop);
}

}  // namespace
}  // namespace mayfly
