#pragma once

#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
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

template <typename Arguments>
std::span<const std::byte> view_bytes(const Arguments& arguments) {
  return std::as_bytes(std::span(&arguments, 1));
}

/// Sends a reply or a notification, and returns an errno value or 0. libfuse's own functions need
/// the session, which may be destroyed while this one blocks.
inline int send_message(int device, fuse_out_header header,
                        std::span<const std::byte> arguments = {}, iovec data = {}) {
  header.len = sizeof(header) + arguments.size() + data.iov_len;
  const std::array<iovec, 3> parts = {{{&header, sizeof(header)},
                                       {const_cast<std::byte*>(arguments.data()), arguments.size()},
                                       data}};
  return ::syscall(SYS_writev, device, parts.data(), parts.size()) < 0 ? errno : 0;
}

}  // namespace mayfly
