#include "runtime/tcp/frame_writer.h"

#include <cstring>

#include "runtime/tcp/wire_format.h"

namespace mayfly {
namespace {

size_t count_prefix_bytes(const Frame& frame) {
  return sizeof(WireHeader) + frame.body.payload.size() * sizeof(WireUint16);
}

size_t count_payload_bytes(const Frame& frame) {
  size_t total = 0;
  for (const Buffer& buffer : frame.body.payload) total += buffer.size();
  return total;
}

template <typename T>
std::byte* write_object(const T& object, std::byte* output) {
  std::memcpy(output, &object, sizeof(object));
  return output + sizeof(object);
}

std::byte* write_prefix(const Frame& frame, std::byte* output) {
  const WireHeader header{.kind = frame.header.kind,
                          .buffer_count = static_cast<uint32_t>(frame.body.payload.size()),
                          .message_type = frame.header.message_type,
                          .call_id = frame.header.call_id,
                          .body_bytes = static_cast<uint32_t>(frame.body.bytes.size()),
                          .payload_bytes = static_cast<uint32_t>(count_payload_bytes(frame))};
  output = write_object(header, output);
  for (const Buffer& buffer : frame.body.payload) {
    output = write_object(WireUint16(static_cast<uint16_t>(buffer.size())), output);
  }
  return output;
}

}  // namespace

void FrameWriter::start_batch(std::vector<Frame> frames) {
  MAYFLY_CHECK(is_finished());
  frames_ = std::move(frames);
  size_t prefix_bytes = 0;
  for (const Frame& frame : frames_) prefix_bytes += count_prefix_bytes(frame);
  prefixes_.resize(prefix_bytes);
  std::byte* prefix = prefixes_.data();
  for (const Frame& frame : frames_) {
    source_.append(prefix, count_prefix_bytes(frame));
    prefix = write_prefix(frame, prefix);
    source_.append(frame.body.bytes.data(), frame.body.bytes.size());
    for (const Buffer& buffer : frame.body.payload) source_.append(buffer.data(), buffer.size());
  }
}

void FrameWriter::commit(size_t byte_count) {
  source_.advance(byte_count);
  if (is_finished()) {
    *this = FrameWriter();
    return;
  }
  frame_bytes_sent_ += byte_count;
  while (true) {
    Frame& frame = frames_[frame_index_];
    const size_t frame_bytes =
        count_prefix_bytes(frame) + frame.body.bytes.size() + count_payload_bytes(frame);
    if (frame_bytes_sent_ < frame_bytes) return;
    frame_bytes_sent_ -= frame_bytes;
    frame = Frame();
    ++frame_index_;
  }
}

}  // namespace mayfly
