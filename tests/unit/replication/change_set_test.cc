#include "replication/stream/change_set.h"

#include <set>

#include "copy_fixture.h"

namespace mayfly {
namespace {

constexpr uint64_t kFileSize = 64;

using ByteSet = std::set<std::pair<FileId, uint64_t>>;

ByteSet list_bytes(const Footprint& footprint) {
  ByteSet bytes;
  for (const auto& [file, begin, end] : footprint.ranges) {
    for (uint64_t offset = begin; offset < end; ++offset) bytes.emplace(file, offset);
  }
  return bytes;
}

/// Compares random change sets with sets of single keys and bytes.
class ChangeSetTest : public CopyTest {
 protected:
  void check_random_sets(const std::function<void()>& check_set) {
    for (int step = 0; step < 1000 && !HasFailure(); ++step) {
      if (step % 20 == 0) std::tie(changes, keys, bytes) = std::tuple<ChangeSet, Keys, ByteSet>();
      const Footprint footprint = get_footprint(draw_mutation(kFileSize));
      changes.add_footprint(footprint);
      keys.insert(footprint.keys.begin(), footprint.keys.end());
      bytes.merge(list_bytes(footprint));
      check_set();
    }
  }

  using Keys = std::set<std::string>;

  ChangeSet changes;
  Keys keys;
  ByteSet bytes;
};

TEST_F(ChangeSetTest, FootprintIsTheUnionInMaximalRanges) {
  check_random_sets([&] {
    const Footprint footprint = changes.to_footprint();
    EXPECT_EQ(footprint.keys, std::vector(keys.begin(), keys.end()));
    EXPECT_EQ(list_bytes(footprint), bytes);
    for (const auto& [file, begin, end] : footprint.ranges) {
      EXPECT_LT(begin, end);
      EXPECT_FALSE(bytes.contains({file, begin - 1}) || bytes.contains({file, end}));
    }
  });
}

TEST_F(ChangeSetTest, NextRangeStartsAtNextChangedByte) {
  check_random_sets([&] {
    const FileId file{simulation.get_random_below(5)};
    const uint64_t offset = simulation.get_random_below(kFileSize);
    const auto expected = bytes.lower_bound({file, offset});
    const std::optional<FileRange> range = changes.find_next_range(file, offset);
    ASSERT_EQ(range.has_value(), expected != bytes.end());
    if (range) EXPECT_EQ(std::pair(range->file, range->begin), *expected);
  });
}

TEST_F(ChangeSetTest, SubtractionKeepsExactlyTheUnchangedParts) {
  check_random_sets([&] {
    const Mutation mutation = draw_mutation(kFileSize);
    ByteSet expected = list_bytes(get_footprint(mutation));
    std::erase_if(expected, [&](const auto& byte) { return bytes.contains(byte); });
    const Mutation remainder = changes.subtract_from(mutation);
    EXPECT_EQ(list_bytes(get_footprint(remainder)), expected);
    EXPECT_EQ(remainder.records.empty(), keys.contains(mutation.records[0].key));
    for (const DataUpdate& update : remainder.data) {
      EXPECT_TRUE(update.is_valid());
      EXPECT_EQ(count_visible_bytes(update.blocks),
                mutation.has_blocks() ? update.range.end - update.range.begin : 0);
    }
  });
}

}  // namespace
}  // namespace mayfly
