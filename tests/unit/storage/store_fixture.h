#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <random>
#include <vector>

#include <gtest/gtest.h>

#include "storage/store.h"
#include "support/simulated_disk.h"
#include "support/simulation.h"

namespace mayfly {

using Bytes = std::vector<std::byte>;

inline Bytes make_random_bytes(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes bytes(size);
  for (size_t index = 0; index < size; index += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&bytes[index], &word, std::min(sizeof(word), size - index));
  }
  return bytes;
}

/// A store with one shard copy on a simulated disk. A file's id is the seed of its contents.
struct StoreFixture {
  explicit StoreFixture(const StoreOptions& options, uint64_t seed = 1)
      : simulation(seed), store(create_store(executor, &disk, options)) {}
  /// The store gets the result of `create_disk` instead of `disk`.
  StoreFixture(const StoreOptions& options,
               absl::FunctionRef<std::unique_ptr<Disk>(Simulation&)> create_disk)
      : simulation(1),
        other_disk(create_disk(simulation)),
        store(create_store(executor, other_disk.get(), options)) {}
  ~StoreFixture() { executor.stop(); }

  StoreUsage get_usage() const { return store->get_usage(); }

  bool has_space(Space space) const {
    const StoreUsage usage = get_usage();
    return usage.used.total_bytes + space.total_bytes <= usage.capacity.total_bytes &&
           usage.used.metadata_bytes + space.metadata_bytes <= usage.capacity.metadata_bytes;
  }

  /// Writes as the replication layer does. Returns the bytes written before space ran out.
  uint64_t write_file(ShardStore& target, FileId file, size_t size, size_t write_size = kMiB) {
    const Bytes bytes = make_random_bytes(size, file.value);
    for (size_t offset = 0; offset < size; offset += write_size) {
      BlockList blocks = make_blocks(
          offset, std::span(bytes).subspan(offset, std::min(write_size, size - offset)));
      if (!has_space(estimate_block_space(blocks))) return offset;
      target.write_blocks(file, std::move(blocks));
      executor.run_task(store->wait_for_memory());
    }
    return size;
  }

  /// Writes new files of `size` bytes until the store is full, and returns the bytes written.
  uint64_t fill_store(size_t size) {
    for (uint64_t total = 0;; total += size) {
      const uint64_t written = write_file(*shard, FileId{file_count++}, size);
      if (written < size) return total + written;
    }
  }

  void erase_file(FileId file) const { shard->erase_range({file, 0, UINT64_MAX}); }

  Result<BlockList> read_range(FileRange range) {
    return executor.run_task(shard->read_blocks(range));
  }

  void expect_file_contents(FileId file, size_t size) {
    const Result<BlockList> blocks = read_range({file, 0, size});
    ASSERT_TRUE(blocks);
    EXPECT_TRUE(verify_blocks(*blocks));
    Bytes bytes(size);
    copy_blocks(*blocks, 0, bytes);
    EXPECT_TRUE(bytes == make_random_bytes(size, file.value)) << "file " << file.value;
  }

  void finish_background_work() { simulation.run_for(10s); }

  Simulation simulation;
  SimulatedExecutor executor{simulation};
  SimulatedDisk disk{simulation};
  std::unique_ptr<Disk> other_disk;
  std::unique_ptr<Store> store;
  std::unique_ptr<ShardStore> shard = store->create_shard_store();
  uint64_t file_count = 0;  ///< The files that `fill_store` has started.
};

}  // namespace mayfly
