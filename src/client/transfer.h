#pragma once

// Moves file data between the application's memory and the daemon. A transfer is cut into pieces,
// several of which are in flight, so that the copies overlap with the network.

#include <sys/uio.h>

#include "client/connection.h"

namespace mayfly::client {

/// The unprocessed part of an I/O vector. Not thread-safe.
class SegmentCursor {
 public:
  explicit SegmentCursor(std::span<const iovec> segments) : segments_(segments) {}

  /// Consumes and returns the next contiguous bytes: at most `max_size`, and maybe none.
  std::span<std::byte> take_bytes(size_t max_size);

  void gather_bytes(std::span<std::byte> output);
  void scatter_bytes(std::span<const std::byte> input);

 private:
  std::span<const iovec> segments_;
  size_t consumed_size_ = 0;  ///< Of the first segment.
};

struct TransferResult {
  uint64_t length = 0;  ///< The bytes before the first piece that failed or was short.
  int error = 0;
  bool has_unpublished_writes = false;
  uint64_t end_offset = 0;  ///< For an append: the offset after its last byte.

  /// Returns what read(2) or write(2) would, with a negated errno value.
  int64_t to_return_value() const { return length > 0 ? static_cast<int64_t>(length) : -error; }
};

/// Executes a kRead, kWrite or kAppend `request` of any length. `segments` hold at least as much.
TransferResult transfer_data(Connection& connection, ipc::Request request, SegmentCursor segments);

}  // namespace mayfly::client
