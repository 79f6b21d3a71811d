#include "bench/content.h"

#include <algorithm>
#include <vector>

#include <gmock/gmock.h>

namespace mayfly::bench {
namespace {

std::vector<std::byte> generate_range(const Content& content, uint64_t offset, size_t length) {
  std::vector<std::byte> data(length);
  content.generate_bytes(offset, data);
  return data;
}

TEST(ContentTest, RangesAgreeAtEveryAlignment) {
  const Content content(1, "file");
  const auto whole = generate_range(content, 0, 16384);
  for (size_t offset = 4080; offset < 4110; ++offset) {
    for (const size_t length : {1, 7, 8, 9, 4096, 8203}) {
      const auto expected = std::span(whole).subspan(offset, length);
      EXPECT_TRUE(std::ranges::equal(generate_range(content, offset, length), expected));
      EXPECT_TRUE(content.check_bytes(offset, expected));
    }
  }
}

TEST(ContentTest, NamesTheOffsetOfEveryFlippedBit) {
  const Content content(1, "file");
  constexpr uint64_t kOffset = 4093;
  auto data = generate_range(content, kOffset, 4110);
  for (size_t index = 0; index < data.size(); ++index) {
    const auto bit = std::byte{1} << index % 8;
    data[index] ^= bit;
    const Status status = content.check_bytes(kOffset, data);
    ASSERT_EQ(status.get_code(), EBADMSG);
    EXPECT_THAT(status.get_error().message,
                testing::HasSubstr(fmt::format(" {}:", kOffset + index)));
    data[index] ^= bit;
  }
}

TEST(ContentTest, RejectsDataOfAnotherSeedFileOrOffset) {
  const auto data = generate_range(Content(1, "file"), 0, 16);
  EXPECT_FALSE(Content(2, "file").check_bytes(0, data));
  EXPECT_FALSE(Content(1, "other").check_bytes(0, data));
  for (int exponent = 0; exponent < 48; ++exponent) {
    EXPECT_FALSE(Content(1, "file").check_bytes(uint64_t{1} << exponent, data));
  }
}

TEST(ContentTest, RejectsZeros) {
  EXPECT_FALSE(Content(0, "").check_bytes(0, std::vector<std::byte>(8)));
}

}  // namespace
}  // namespace mayfly::bench
