#pragma once

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "replication/stream/mutation.h"
#include "simulator/shard_contents.h"

namespace mayfly {

inline DataUpdate make_write(FileId file, uint64_t offset, std::string_view contents) {
  return {{file, offset, offset + contents.size()},
          make_blocks(offset, std::as_bytes(std::span(contents)))};
}

/// A store for shard copies, without a cluster.
class CopyTest : public testing::Test {
 protected:
  void TearDown() override { executor.stop(); }

  /// Puts or erases one of a few records, and writes or erases a range of one of a few files.
  Mutation draw_mutation(uint64_t file_size) {
    Mutation mutation{{{fmt::format("key{}", simulation.get_random_below(20))}}};
    if (simulation.draw_bool(0.7)) mutation.records[0].value = draw_contents(8);
    const FileId file{simulation.draw_between(1, 3)};
    const uint64_t length = simulation.get_random_below(file_size / 4);
    const uint64_t offset = simulation.get_random_below(file_size - length);
    mutation.data.push_back(make_write(file, offset, draw_contents(length)));
    if (simulation.draw_bool(0.3)) mutation.data[0].blocks.clear();
    return mutation;
  }

  std::string draw_contents(size_t size) { return make_contents(size, simulation.get_random()); }

  void expect_equal_copies(ShardStore& expected, ShardStore& actual) {
    const Status status = compare_shard_contents(*executor.run_task(read_shard_contents(expected)),
                                                 *executor.run_task(read_shard_contents(actual)));
    EXPECT_TRUE(status) << status.get_error().to_string();
  }

  Simulation simulation;
  SimulatedExecutor executor{simulation};
  const std::unique_ptr<Store> store = create_store(executor, nullptr, {256 * kMiB});
};

}  // namespace mayfly
