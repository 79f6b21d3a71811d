#pragma once

#include <sys/uio.h>

#include <span>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace mayfly::s3 {

enum class Direction : uint8_t { kReceive, kSend };

/// A client's connection. One call runs at a time: `wait_until_ready` on the executor, and the
/// others, which never block, outside it.
class Stream {
 public:
  virtual ~Stream() = default;

  /// Return the number of bytes transferred, which is 0 if the stream is not ready. The end of the
  /// stream is ECONNRESET. The argument must hold at least one byte.
  virtual Result<size_t> receive_bytes(std::span<char> buffer) = 0;
  virtual Result<size_t> send_bytes(std::span<const iovec> segments) = 0;

  /// Makes the client see the end of the stream.
  virtual void finish_sending() = 0;

  /// Returns false if `deadline` passes first.
  virtual Task<bool> wait_until_ready(Direction direction, TimePoint deadline) = 0;
};

}  // namespace mayfly::s3
