#pragma once

// Moves file data from the daemon to the application's memory. A transfer is cut into pieces,
// several of which are in flight, so that the copies overlap with the network.

#include <sys/uio.h>

#include "client/library/connection.h"

namespace mayfly::client {

inline constexpr int kUseMount = -ipc::kUseMount;

/// The unprocessed part of an I/O vector. Not thread-safe.
class SegmentCursor {
 public:
  SegmentCursor() = default;
  explicit SegmentCursor(std::span<const iovec> segments) : segments_(segments) {}

  /// Consumes and returns the next contiguous bytes: at most `max_size`, and maybe none.
  std::span<std::byte> take_bytes(size_t max_size);

  /// Returns whether the next `length` bytes are valid memory for a read.
  bool is_writable(size_t length) const;

  void scatter_bytes(std::span<const std::byte> input);
  void skip_bytes(size_t length);

 private:
  std::span<const iovec> segments_;
  size_t consumed_size_ = 0;  ///< Of the first segment.
};

struct TransferResult {
  uint64_t length = 0;  ///< The bytes before the first piece that failed or was short.
  int error = 0;
};

/// Executes a `request` of any length. `segments` hold at least as much. If the request
/// `is_within_size`, pieces are copied as they arrive, so that a slow one keeps no other in the
/// daemon's memory. Otherwise they are copied in order, which changes no byte after the file's end.
TransferResult transfer_data(Connection& connection, ipc::Request request, SegmentCursor segments,
                             bool is_within_size);

}  // namespace mayfly::client
