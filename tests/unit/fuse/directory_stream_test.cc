#include "frontend/fuse/operations/directory_stream.h"

#include <numeric>

#include <gtest/gtest-spi.h>

#include "frontend/fuse/operations/listing_offset.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

/// Returns the offset after `names`, which begin at `offset`.
uint64_t skip_names(std::span<const std::string> names, uint64_t offset = 0) {
  return std::accumulate(names.begin(), names.end(), offset, advance_listing_offset);
}

class DirectoryStreamTest : public SimulatedStoreTest {
 protected:
  DirectoryStreamTest() {
    for (int index = 0; index < 100; ++index)
      create_file(names.emplace_back(std::to_string(index)));
  }

  /// Lists from `offset`, and consumes only `used_count` entries of each reply.
  std::vector<std::string> list_names(uint64_t offset, size_t used_count) {
    constexpr size_t kMaxSize = 300;
    std::vector<std::string> listed;
    while (true) {
      const ListingReply reply =
          *local.run_task(stream.read_entries(skip_names(listed, offset), kMaxSize));
      if (reply.entries.empty()) return listed;
      size_t size = 0;
      for (size_t index = 0; index < reply.entries.size(); ++index) {
        size += get_encoded_size(reply.entries[index]);
        if (index < used_count) listed.push_back(reply.entries[index].name);
      }
      EXPECT_LE(size, kMaxSize);
    }
  }

  std::vector<std::string> names = {".", ".."};
  DirectoryStream stream{local_files, kRootDirectory, kRootDirectory,
                         ClientCharge(local.get_stack().get_client_memory())};
};

TEST_F(DirectoryStreamTest, RepeatsEntriesThatTheKernelDidNotUse) {
  EXPECT_THAT(list_names(0, 3), testing::UnorderedElementsAreArray(names));
}

TEST_F(DirectoryStreamTest, SeeksInBothDirections) {
  const std::vector<std::string> listed = list_names(0, SIZE_MAX);
  for (const int index : {50, 1, 101, 102}) {
    EXPECT_EQ(list_names(skip_names(std::span(listed).first(index)), SIZE_MAX),
              std::vector(listed.begin() + index, listed.end()));
  }
  EXPECT_EQ(local.run_task(stream.read_entries(1000, kKiB)).get_code(), EINVAL);
}

TEST_F(DirectoryStreamTest, OffsetsStayValidAfterEarlierEntriesHaveChanged) {
  const std::vector<std::string> listed = list_names(0, SIZE_MAX);
  const uint64_t offset = skip_names(std::span(listed).first(50));
  ASSERT_TRUE(local.run_task(local_files.unlink_file(kRootDirectory, listed[50])));
  EXPECT_EQ(list_names(offset, SIZE_MAX), std::vector(listed.begin() + 51, listed.end()));
  ASSERT_TRUE(local.run_task(local_files.unlink_file(kRootDirectory, listed[10])));
  EXPECT_EQ(list_names(offset, SIZE_MAX), std::vector(listed.begin() + 51, listed.end()));
  for (const int index : {80, 60, 90}) {
    EXPECT_EQ(list_names(skip_names(std::span(listed).first(index)), 3),
              std::vector(listed.begin() + index, listed.end()));
  }
  EXPECT_EQ(list_names(0, SIZE_MAX).size(), listed.size() - 2);
}

TEST_F(DirectoryStreamTest, SeekFailsIfEarlierEntriesHaveChangedAndNoMemoryIsSpare) {
  ClientMemory& memory = local.get_stack().get_client_memory();
  ClientCharge charge(memory);
  while (memory.has_spare_space(1)) charge.set_bytes(memory.get_used_bytes() + kMiB);
  const std::vector<std::string> listed = list_names(0, SIZE_MAX);
  ASSERT_TRUE(local.run_task(local_files.unlink_file(kRootDirectory, listed[10])));
  const uint64_t offset = skip_names(std::span(listed).first(50));
  const int code = local.run_task(stream.read_entries(offset, kKiB)).get_code();
  EXPECT_EQ(code, EINVAL);
  // An expected failure: see journal/bugs/mount-seekdir-fails-after-change.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, 0), "code");
}

}  // namespace
}  // namespace mayfly
