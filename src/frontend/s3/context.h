#pragma once

#include <algorithm>
#include <bit>

#include "fs/api/client_memory.h"
#include "fs/api/file_system.h"

namespace mayfly::s3 {

/// What all requests of one node's endpoint share.
///
/// No request holds credit of one pool while it waits for the other, and a request that holds
/// buffers returns them without needing another, so the pools cannot deadlock.
struct Context {
  Executor& executor;
  FileSystem& file_system;
  ClientMemory& client_memory;  ///< Connections, and documents while they wait for a client.
  uint64_t memory_bytes = 0;

  CreditPool buffer_memory{memory_bytes * 3 / 4};  ///< Object data in flight.
  CreditPool document_memory{memory_bytes / 4};    ///< Listings and XML bodies.
  /// Object data moves in aligned pieces of this size.
  uint64_t piece_size = std::clamp(std::bit_floor(memory_bytes / 16), 128 * kKiB, kMaxIoSize);

  /// Returns the length from `offset` to the next boundary between pieces.
  uint64_t get_piece_length(uint64_t offset) const { return piece_size - offset % piece_size; }
};

/// How many reads or writes of one object, and how many lookups of one request, are in flight.
inline constexpr size_t kMaxPiecesInFlight = 4;
inline constexpr size_t kLookupConcurrency = 16;

/// Owns a file handle, and closes it in the background.
class ScopedHandle {
 public:
  ScopedHandle(Context& context, FileHandle handle) : context_(&context, Closer{handle}) {}

  FileHandle get() const { return context_.get_deleter().handle; }

 private:
  struct Closer {
    FileHandle handle;
    void operator()(Context* context) const;
  };

  std::unique_ptr<Context, Closer> context_;
};

}  // namespace mayfly::s3
