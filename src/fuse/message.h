#pragma once

#include <linux/fuse.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace mayfly {

template <typename Arguments>
struct FuseMessage {
  fuse_in_header header;
  Arguments arguments;
};

/// Returns the start of a raw request, padded with zeros. Check the opcode before the arguments.
template <typename Arguments>
FuseMessage<Arguments> parse_message(std::span<const std::byte> bytes) {
  FuseMessage<Arguments> message = {};
  std::memcpy(&message, bytes.data(), std::min(sizeof(message), bytes.size()));
  return message;
}

}  // namespace mayfly
