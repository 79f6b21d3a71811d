#include "runtime/tcp/frame_parser.h"

#include <gtest/gtest.h>

#include "runtime/tcp/frame_writer.h"
#include "runtime/test_frames.h"

namespace mayfly {
namespace {

using State = FrameParser::State;

TEST(FrameParserTest, ParsesAStreamSplitAtAnyInterval) {
  const std::array frames = {make_test_frame(1, 0), make_test_frame(2, 300, {1, 0, kBlockSize, 77}),
                             make_test_frame(3, 0, {0}), make_test_frame(UINT64_MAX, 5)};
  std::string stream;
  for (const Frame& frame : frames) stream += serialize_frame(frame);
  for (const size_t interval : {1, 2, 23, 24, 25, 1000, 100'000}) {
    FrameParser parser;
    std::vector<Frame> parsed;
    for (size_t offset = 0; offset < stream.size(); offset += interval) {
      std::ranges::move(parse_frames(parser, stream.substr(offset, interval)),
                        std::back_inserter(parsed));
    }
    EXPECT_TRUE(std::ranges::equal(parsed, frames, are_frames_equal)) << interval;
  }
}

State parse_prefix(const WireHeader& header, const std::vector<WireUint16>& sizes = {}) {
  FrameParser parser;
  parser.consume(std::as_bytes(std::span(&header, 1)));
  if (!sizes.empty()) {
    parser.admit_frame(Credit());
    parser.consume(std::as_bytes(std::span(sizes)));
  }
  return parser.get_state();
}

TEST(FrameParserTest, EnforcesTheLimitsExactly) {
  const WireHeader largest{.buffer_count = kMaxFrameBufferCount,
                           .body_bytes = kMaxFrameBytes,
                           .payload_bytes = kMaxFramePayloadBytes};
  EXPECT_EQ(parse_prefix(largest), State::kNeedsAdmission);
  EXPECT_EQ(parse_prefix({.body_bytes = kMaxFrameBytes + 1}), State::kMalformed);
  EXPECT_EQ(parse_prefix({.buffer_count = kMaxFrameBufferCount + 1}), State::kMalformed);
  EXPECT_EQ(parse_prefix({.buffer_count = 2000, .payload_bytes = kMaxFramePayloadBytes + 1}),
            State::kMalformed);
}

TEST(FrameParserTest, RejectsInconsistentBufferSizes) {
  EXPECT_EQ(parse_prefix({.buffer_count = 2, .payload_bytes = 9}, {4, 5}), State::kNeedsInput);
  EXPECT_EQ(parse_prefix({.buffer_count = 2, .payload_bytes = 8}, {4, 5}), State::kMalformed);
  EXPECT_EQ(parse_prefix({.buffer_count = 0, .payload_bytes = 1}), State::kMalformed);
  EXPECT_EQ(parse_prefix({.buffer_count = 2, .payload_bytes = kBlockSize + 2}, {kBlockSize + 1, 1}),
            State::kMalformed);
}

TEST(FrameWriterTest, ReturnsCreditWithTheLastByteOfItsFrame) {
  CreditPool pool(1);
  std::vector<Frame> batch;
  batch.push_back(make_bulk_frame(1, 2));
  batch.push_back(make_test_frame(2));
  batch[0].credit = *pool.acquire_or_enqueue(1, nullptr);
  ASSERT_FALSE(pool.acquire_or_enqueue(1, [](Credit) {}));
  const size_t first_frame_bytes = serialize_frame(batch[0]).size();
  FrameWriter writer;
  writer.start_batch(std::move(batch));
  writer.commit(first_frame_bytes - 1);
  EXPECT_TRUE(pool.has_waiters());
  writer.commit(1);
  EXPECT_FALSE(pool.has_waiters());
  EXPECT_FALSE(writer.is_finished());
}

}  // namespace
}  // namespace mayfly
