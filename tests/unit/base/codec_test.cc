#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/block.h"
#include "base/ids.h"

namespace mayfly {
namespace {

using namespace std::string_literals;

enum class Direction : int8_t { kBackward = -1, kForward = 1 };

struct Record {
  FileId id;
  int64_t delta = 0;
  Direction direction = Direction::kForward;
  std::vector<std::string> names;
  std::optional<int16_t> limit;
  std::variant<bool, std::vector<uint32_t>> choice;

  bool operator==(const Record&) const = default;
};

Record generate_record() {
  using rc::gen::arbitrary;
  Record record{{*arbitrary<uint64_t>()},
                *arbitrary<int64_t>(),
                *arbitrary<bool>() ? Direction::kForward : Direction::kBackward,
                *arbitrary<std::vector<std::string>>()};
  if (*arbitrary<bool>()) record.limit = *arbitrary<int16_t>();
  record.choice = *arbitrary<bool>();
  if (*arbitrary<bool>()) record.choice = *arbitrary<std::vector<uint32_t>>();
  return record;
}

RC_GTEST_PROP(CodecTest, RoundTrips, ()) {
  const Record record = generate_record();
  RC_ASSERT(*decode<Record>(encode(record)) == record);
}

RC_GTEST_PROP(CodecTest, RejectsTruncatedAndExtendedInput, ()) {
  const std::string bytes = encode(generate_record()).bytes;
  const size_t size = *rc::gen::inRange<size_t>(0, bytes.size());
  RC_ASSERT(decode<Record>(bytes.substr(0, size)).get_code() == EBADMSG);
  RC_ASSERT(decode<Record>(bytes + '\0').get_code() == EBADMSG);
}

TEST(CodecTest, MatchesTheDocumentedFormat) {
  EXPECT_EQ(encode(uint32_t{300}, -2, true, "ab"s, std::optional<int>()).bytes,
            "\xAC\x02\x03\x01\x02"s + "ab" + '\0');
}

TEST(CodecTest, RoundTripsExtremeIntegers) {
  EXPECT_EQ(*decode<uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
  EXPECT_EQ(*decode<int64_t>(encode(INT64_MIN)), INT64_MIN);
  EXPECT_EQ(*decode<int64_t>(encode(INT64_MAX)), INT64_MAX);
  EXPECT_EQ(*decode<int8_t>(encode(int8_t{INT8_MIN})), INT8_MIN);
}

TEST(CodecTest, RoundTripsBothAlternativesOfAResult) {
  EXPECT_EQ(**decode<Result<int>>(encode(Result<int>(5))), 5);
  const Result<int> error = *decode<Result<int>>(encode(Result<int>(Error{ENOSPC, "full"})));
  EXPECT_EQ(error.get_code(), ENOSPC);
  EXPECT_EQ(error.get_error().message, "full");
}

TEST(CodecTest, RejectsValuesOutOfRange) {
  EXPECT_FALSE(decode<uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<int8_t>(encode(128)));
  EXPECT_FALSE(decode<bool>("\x02"));
  EXPECT_FALSE(decode<uint64_t>(std::string(9, '\xFF') + '\x02'));
  EXPECT_FALSE((decode<std::variant<bool, int>>("\x02\x00"s)));
  EXPECT_FALSE(decode<std::vector<int>>(encode(UINT64_MAX)));
  EXPECT_FALSE(decode<std::string>(encode(UINT64_MAX)));
}

TEST(CodecTest, SharesBuffersWithoutCopying) {
  const Buffer buffer = Buffer::allocate(100);
  EXPECT_EQ(encode(buffer).bytes, "");
  EXPECT_EQ(decode<Buffer>(encode(buffer))->data(), buffer.data());
  EXPECT_FALSE(decode<Buffer>(Encoded{}));
  EXPECT_FALSE(decode<Buffer>(encode(buffer, buffer)));
}

TEST(CodecTest, RejectsAnInvalidAggregate) {
  EXPECT_TRUE(decode<Block>(encode(Block{.length = 10, .buffer = Buffer::allocate(10)})));
  EXPECT_FALSE(decode<Block>(encode(Block{.length = 11, .buffer = Buffer::allocate(10)})));
}

}  // namespace
}  // namespace mayfly
