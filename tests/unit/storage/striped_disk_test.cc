#include "storage/striped_disk.h"

#include <set>

#include <gtest/gtest.h>

#include "runtime/executor/threaded_executor.h"
#include "storage/file_disk.h"
#include "storage/store_fixture.h"

namespace mayfly {
namespace {

TEST(StripeLayoutTest, FillsUnequalDisksWithoutOverlap) {
  const std::vector<uint64_t> sizes = {3 * kGiB, kGiB + 123 * kMiB, 0, 700 * kMiB};
  const StripeLayout layout(sizes);
  EXPECT_GT(layout.get_capacity(), (sizes[0] + sizes[1] + sizes[3]) / 100 * 98);
  std::vector<std::set<uint64_t>> offsets(sizes.size());
  for (uint64_t offset = 0; offset < layout.get_capacity(); offset += kMiB) {
    const StripeLayout::Location location = layout.locate_offset(offset);
    ASSERT_TRUE(offsets[location.disk_index].insert(location.offset).second);
    ASSERT_LT(location.offset, layout.get_share(location.disk_index, layout.get_capacity()));
  }
  for (size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_LE(layout.get_share(index, layout.get_capacity()), sizes[index] + kMiB);
  }
}

TEST(StripeLayoutTest, AlternatesEqualDisks) {
  const StripeLayout layout(std::vector{kGiB, kGiB});
  EXPECT_EQ(layout.get_capacity(), 2 * kGiB);
  for (uint64_t stripe = 0; stripe < 600; ++stripe) {
    EXPECT_EQ(layout.locate_offset(stripe * kMiB + 5).disk_index, stripe % 2);
    EXPECT_EQ(layout.locate_offset(stripe * kMiB + 5).offset, stripe / 2 * kMiB + 5);
  }
}

TEST(StripedDiskTest, ReadsWhatWasWrittenAcrossStripes) {
  const auto executor = *ThreadedExecutor::create();
  std::vector<std::unique_ptr<Disk>> disks(2);
  for (auto& disk : disks)
    disk = create_file_disk(*executor, *open_disk_file(testing::TempDir()), 4 * kMiB);
  const auto disk = create_striped_disk(std::move(disks), StripeLayout(std::vector{kGiB, kGiB}));
  const auto get_segments = [](std::span<const Block> blocks) {
    Disk::Segments segments;
    for (const Block& block : blocks) segments.push_back(block.buffer.get_bytes());
    return segments;
  };
  const Bytes expected = make_random_bytes(3 * kMiB, 1);
  const BlockList source = make_blocks(0, expected);
  const BlockList target = make_blocks(0, Bytes(expected.size()));
  // This offset puts each boundary of a stripe within a segment.
  EXPECT_TRUE(executor->run_task(disk->write(kDiskAlignment, get_segments(source))));
  for (const Block& block : target) {
    EXPECT_TRUE(
        executor->run_task(disk->read(kDiskAlignment + block.offset, get_segments({&block, 1}))));
  }
  executor->stop();
  Bytes actual(expected.size());
  copy_blocks(target, 0, actual);
  EXPECT_TRUE(actual == expected);
}

/// A store on two devices with the sizes 7:1. The parameter is the index of the faulty one.
class StripedStoreTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr FileId kFile{1};
  static constexpr uint64_t kFileSize = 48 * kMiB;

  std::unique_ptr<Disk> create_disk(Simulation& simulation) {
    std::vector<std::unique_ptr<Disk>> disks;
    for (SimulatedDisk*& device : devices) {
      auto disk = std::make_unique<SimulatedDisk>(simulation);
      device = disk.get();
      disks.push_back(std::move(disk));
    }
    return create_striped_disk(std::move(disks), StripeLayout(std::vector{7 * kGiB, kGiB}));
  }

  SimulatedDisk& get_faulty_device() { return *devices[GetParam()]; }
  DiskState get_state() const { return fixture.store->get_disk_health().state; }

  std::array<SimulatedDisk*, 2> devices{};
  StoreFixture fixture{{16 * kMiB, 256 * kMiB},
                       [this](Simulation& simulation) { return create_disk(simulation); }};
};

INSTANTIATE_TEST_SUITE_P(EachDevice, StripedStoreTest, testing::Values(0, 1));

TEST_P(StripedStoreTest, RetiredStoreRecoversOnlyWhenAllDevicesWork) {
  get_faulty_device().set_faults({.read_error_probability = 1});
  fixture.store->set_retired(true);
  EXPECT_FALSE(
      fixture.simulation.run_until([&] { return get_state() != DiskState::kFailed; }, 10min));
  get_faulty_device().set_faults({});
  EXPECT_TRUE(
      fixture.simulation.run_until([&] { return get_state() == DiskState::kHealthy; }, 1min));
}

TEST_P(StripedStoreTest, OneCorruptingDeviceFailsTheDisk) {
  fixture.write_file(*fixture.shard, kFile, kFileSize);
  fixture.finish_background_work();
  get_faulty_device().set_faults({.read_bit_flip_probability = 1});
  fixture.store->report_corruption();
  fixture.finish_background_work();
  EXPECT_EQ(get_state(), DiskState::kFailed);
}

Task<> read_and_count(ShardStore& shard, FileRange range, uint64_t& pending_count) {
  ++pending_count;
  const Result<BlockList> blocks = co_await shard.read_blocks(range);
  EXPECT_TRUE(blocks || blocks.get_code() == kNotServing);
  --pending_count;
}

TEST_P(StripedStoreTest, ReadsOfAHungDeviceFailWhileAnotherMakesProgress) {
  fixture.write_file(*fixture.shard, kFile, kFileSize);
  fixture.finish_background_work();
  get_faulty_device().set_faults({.is_hung = true});
  uint64_t pending_count = 0;
  for (uint64_t index = 0; index < 700; ++index) {
    const uint64_t offset = index % 32 * kMiB + index / 32 * kBlockSize;
    fixture.executor.spawn(
        read_and_count(*fixture.shard, {kFile, offset, offset + 1}, pending_count));
    fixture.simulation.run_for(10ms);
  }
  EXPECT_EQ(pending_count, 0);
  EXPECT_EQ(get_state(), DiskState::kStalled);
}

}  // namespace
}  // namespace mayfly
