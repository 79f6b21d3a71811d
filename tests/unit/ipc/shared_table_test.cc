#include <thread>

#include <gtest/gtest.h>

#include "cluster/placement/layout.h"
#include "frontend/ipc/mirror_writer.h"

namespace mayfly::ipc {
namespace {

TEST(SharedTableTest, ReaderNeverSeesTornEntry) {
  alignas(kCacheLineSize) std::array<std::byte, 4 * sizeof(SequenceLocked<AttributeEntry>)> memory =
      {};
  SharedTable<AttributeEntry> table(memory);
  const std::jthread writer([table](const std::stop_token& stop) mutable {
    for (uint64_t value = 1; !stop.stop_requested(); ++value) {
      table.insert({.file = {1 + value % 7}, .size = value, .version = value});
    }
  });
  for (int hit_count = 0; hit_count < 100'000;) {
    if (const std::optional<AttributeEntry> entry = table.find({{1}})) {
      ASSERT_EQ(entry->size % 7, 0);
      ASSERT_EQ(entry->size, entry->version);
      ++hit_count;
    }
  }
}

TEST(SharedTableTest, KeepsMostFileIdsAtHalfLoad) {
  constexpr uint32_t kFileCount = 4096;
  for (const uint32_t shard_count : {1, 128, 4096}) {
    std::vector<SequenceLocked<AttributeEntry>> memory(size_t{2} * kFileCount);
    SharedTable<AttributeEntry> table(std::as_writable_bytes(std::span(memory)));
    const auto get_id = [&](uint32_t index) {
      return make_file_id({index % shard_count}, 1 + index / shard_count);
    };
    for (uint32_t index = 0; index < kFileCount; ++index) table.insert({get_id(index)});
    uint32_t hit_count = 0;
    for (uint32_t index = 0; index < kFileCount; ++index) {
      hit_count += table.find({get_id(index)}) ? 1 : 0;
    }
    EXPECT_GT(hit_count, kFileCount * 9 / 10) << shard_count;
  }
}

TEST(MirrorHeaderTest, DaemonIsAliveUntilItsThreadExits) {
  alignas(MirrorHeader) std::array<std::byte, sizeof(MirrorHeader) + 4 * kKiB> region = {};
  const MirrorHeader& header = *MirrorLayout(region).header;
  std::thread([&] {
    MirrorWriter(region).bind_to_thread();
    EXPECT_TRUE(header.is_daemon_alive());
  }).join();
  EXPECT_FALSE(header.is_daemon_alive());
}

}  // namespace
}  // namespace mayfly::ipc
