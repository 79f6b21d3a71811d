#include "staging/transfer/checksum.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

namespace mayfly {
namespace {

TEST(ChecksumTest, MatchesCheckValueOfCrc64Xz) {
  EXPECT_EQ(compute_crc64("123456789"), 0x995DC9BBDF1939FA);
  EXPECT_EQ(FileChecksum().get_value(), compute_crc64(""));
}

TEST(ChecksumTest, RangesCombineInAnyOrderAndHolesAreZeros) {
  std::mt19937 random(1);
  std::string contents;
  std::vector<std::pair<size_t, size_t>> ranges;
  for (int index = 0; index < 50; ++index) {
    ranges.emplace_back(contents.size(), random() % 5000);
    std::generate_n(std::back_inserter(contents), ranges.back().second, std::ref(random));
    contents.append(random() % 2 * (random() % 100'000), '\0');
  }
  std::ranges::shuffle(ranges, random);
  FileChecksum total{contents.size()};
  for (const auto& [offset, length] : ranges) {
    FileChecksum part{contents.size()};
    part.add_bytes(offset, std::as_bytes(std::span(contents)).subspan(offset, length));
    total.add_ranges(part);
  }
  EXPECT_EQ(total.get_value(), compute_crc64(contents));
}

}  // namespace
}  // namespace mayfly
