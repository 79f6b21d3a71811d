#pragma once

// The layout of a frame on a connection. See docs/wire-format.md.

#include <boost/endian/arithmetic.hpp>

namespace mayfly {

using WireUint16 = boost::endian::little_uint16_t;
using WireUint24 = boost::endian::little_uint24_t;
using WireUint32 = boost::endian::little_uint32_t;
using WireUint64 = boost::endian::little_uint64_t;

/// Followed by the size of each buffer as a `WireUint16`, the body, and the buffers.
struct WireHeader {
  uint8_t kind;
  WireUint24 buffer_count;
  WireUint32 message_type;
  WireUint64 call_id;
  WireUint32 body_bytes;
  WireUint32 payload_bytes;
};
static_assert(sizeof(WireHeader) == 24);

}  // namespace mayfly
