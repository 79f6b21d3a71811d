#pragma once

#include <string>
#include <vector>

#include "runtime/tcp/frame_parser.h"

namespace mayfly {

/// Returns a frame whose header, body and buffers are a function of `call_id`.
Frame make_test_frame(uint64_t call_id, size_t body_bytes = 10,
                      const std::vector<size_t>& buffer_sizes = {});

/// As above, with `block_count` full blocks.
Frame make_bulk_frame(uint64_t call_id, size_t block_count);

bool are_frames_equal(const Frame& left, const Frame& right);

/// Returns the bytes that a connection sends for `frame`.
std::string serialize_frame(const Frame& frame);

/// Passes `bytes` to `parser`, admits every frame, and returns the complete ones.
std::vector<Frame> parse_frames(FrameParser& parser, std::string_view bytes);

}  // namespace mayfly
