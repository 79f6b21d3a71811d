#include "runtime/tcp/frame_parser.h"

#include <cstring>
#include <numeric>

#include "base/shared_pages.h"

namespace mayfly {
namespace {

/// A buffer's reference count, its handle in the frame, its `iovec` and its decoded `Block`.
constexpr uint64_t kBufferOverheadBytes = 128;

bool is_within_limits(const WireHeader& header) {
  return header.body_bytes <= kMaxFrameBytes && header.buffer_count <= kMaxFrameBufferCount &&
         header.payload_bytes <= std::min(kMaxFramePayloadBytes, header.buffer_count * kBlockSize);
}

}  // namespace

std::span<const std::byte> FrameParser::consume(std::span<const std::byte> input) {
  while (state_ == State::kNeedsInput && !input.empty()) {
    const iovec segment = destination_.get_segments(1).front();
    const size_t byte_count = std::min(segment.iov_len, input.size());
    std::memcpy(segment.iov_base, input.data(), byte_count);
    input = input.subspan(byte_count);
    commit(byte_count);
  }
  return input;
}

void FrameParser::commit(size_t byte_count) {
  destination_.advance(byte_count);
  while (state_ == State::kNeedsInput && destination_.get_remaining_bytes() == 0) finish_section();
}

uint64_t FrameParser::get_memory_bytes() const {
  return uint64_t{header_.body_bytes} + header_.payload_bytes +
         header_.buffer_count * kBufferOverheadBytes;
}

void FrameParser::admit_frame(Credit credit, bool prefers_shared_pages) {
  MAYFLY_CHECK(state_ == State::kNeedsAdmission);
  frame_.header = {header_.kind, header_.message_type, header_.call_id};
  prefers_shared_pages_ = prefers_shared_pages;
  frame_.credit = std::move(credit);
  frame_.body.bytes.resize(header_.body_bytes);
  buffer_sizes_.resize(header_.buffer_count);
  destination_.append(buffer_sizes_.data(), buffer_sizes_.size() * sizeof(WireUint16));
  destination_.append(frame_.body.bytes.data(), frame_.body.bytes.size());
  state_ = State::kNeedsInput;
  section_ = Section::kBody;
  commit(0);
}

Frame FrameParser::take_frame() {
  MAYFLY_CHECK(state_ == State::kHasFrame);
  expect_header();
  return std::exchange(frame_, {});
}

void FrameParser::expect_header() {
  state_ = State::kNeedsInput;
  section_ = Section::kHeader;
  destination_.append(&header_, sizeof(header_));
}

void FrameParser::finish_section() {
  switch (section_) {
    case Section::kHeader:
      state_ = is_within_limits(header_) ? State::kNeedsAdmission : State::kMalformed;
      break;
    case Section::kBody:
      allocate_payload();
      break;
    case Section::kPayload:
      state_ = State::kHasFrame;
      break;
  }
}

void FrameParser::allocate_payload() {
  const std::vector<WireUint16> sizes = std::exchange(buffer_sizes_, {});
  if (std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}) != header_.payload_bytes ||
      std::ranges::any_of(sizes, [](uint16_t size) { return size > kBlockSize; })) {
    state_ = State::kMalformed;
    return;
  }
  frame_.body.payload.reserve(sizes.size());
  for (const uint16_t size : sizes) {
    Buffer& buffer = frame_.body.payload.emplace_back();
    if (size == 0) continue;
    if (prefers_shared_pages_ && size == kBlockSize) buffer = try_allocate_shared_buffer();
    if (buffer.size() == 0) buffer = Buffer::allocate(size);
    destination_.append(buffer.data(), size);
  }
  section_ = Section::kPayload;
}

}  // namespace mayfly
