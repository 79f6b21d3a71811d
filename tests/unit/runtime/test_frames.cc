#include "runtime/test_frames.h"

#include <algorithm>
#include <random>

#include "runtime/tcp/frame_writer.h"

namespace mayfly {

Frame make_test_frame(uint64_t call_id, size_t body_bytes,
                      const std::vector<size_t>& buffer_sizes) {
  std::minstd_rand random(call_id);
  Frame frame{{static_cast<uint8_t>(random()), static_cast<uint32_t>(random()), call_id}};
  frame.body.bytes.resize(body_bytes);
  std::ranges::generate(frame.body.bytes, [&] { return static_cast<char>(random()); });
  for (const size_t size : buffer_sizes) {
    const Buffer buffer = size == 0 ? Buffer() : Buffer::allocate(size);
    std::ranges::generate(buffer.get_bytes(), [&] { return static_cast<std::byte>(random()); });
    frame.body.payload.push_back(buffer);
  }
  return frame;
}

Frame make_bulk_frame(uint64_t call_id, size_t block_count) {
  Frame frame = make_test_frame(call_id, 10, {kBlockSize});
  frame.body.payload.resize(block_count, Buffer(frame.body.payload.front()));
  return frame;
}

bool are_frames_equal(const Frame& left, const Frame& right) {
  return left.header.kind == right.header.kind &&
         left.header.message_type == right.header.message_type &&
         left.header.call_id == right.header.call_id && left.body.bytes == right.body.bytes &&
         std::ranges::equal(left.body.payload, right.body.payload, std::ranges::equal,
                            &Buffer::get_bytes, &Buffer::get_bytes);
}

std::string serialize_frame(const Frame& frame) {
  std::vector<Frame> batch;
  batch.push_back({frame.header, frame.body});
  FrameWriter writer;
  writer.start_batch(std::move(batch));
  std::string bytes;
  for (const iovec& segment : writer.get_source().get_segments(SIZE_MAX)) {
    bytes.append(static_cast<const char*>(segment.iov_base), segment.iov_len);
  }
  return bytes;
}

std::vector<Frame> parse_frames(FrameParser& parser, std::string_view bytes) {
  std::vector<Frame> frames;
  std::span<const std::byte> input = std::as_bytes(std::span(bytes));
  while (true) {
    input = parser.consume(input);
    if (parser.get_state() == FrameParser::State::kNeedsAdmission) {
      parser.admit_frame(Credit());
    } else if (parser.get_state() == FrameParser::State::kHasFrame) {
      frames.push_back(parser.take_frame());
    } else {
      return frames;
    }
  }
}

}  // namespace mayfly
