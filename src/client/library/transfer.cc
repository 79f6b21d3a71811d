#include "client/library/transfer.h"

#include <algorithm>

#include "client/library/bulk_copy.h"
#include "client/library/user_memory.h"

namespace mayfly::client {
namespace {

constexpr uint64_t kMaxPieceSize = 512 * kKiB;
constexpr size_t kMaxPiecesInFlight = 16;
/// A smaller read is fetched on a connection that does not receive into shared pages.
constexpr uint64_t kMinLentLength = 128 * kKiB;
/// At least this many pieces that may be lent are in flight, whatever the size of the buffer.
constexpr uint64_t kMinLentPieceCount = 4;

struct Piece {
  Call call;
  uint64_t length = 0;
};

/// Returns the first piece of `request`, which the daemon may answer with a loan if `may_borrow`.
ipc::Request plan_piece(const Connection& connection, ipc::Request request, bool may_borrow) {
  const uint64_t buffer_size = connection.get_buffer_size();
  const uint64_t max_length = may_borrow ? kMaxPieceSize : std::min(kMaxPieceSize, buffer_size / 2);
  if (request.length > max_length) request.length = max_length - request.offset % kBlockSize;
  if (may_borrow) request.flags = std::min(request.length, buffer_size / kMinLentPieceCount);
  return request;
}

void scatter_lent_bytes(const Call& call, uint64_t offset, uint64_t length,
                        SegmentCursor& segments) {
  for (size_t index = 0; length > 0; ++index, offset = 0) {
    const uint64_t block_length = std::min(length, kBlockSize - offset % kBlockSize);
    segments.scatter_bytes({call.get_lent_bytes(index), block_length});
    length -= block_length;
  }
}

/// Adds a completed piece at the file offset `offset` to `result`. Returns whether the transfer
/// continues.
bool finish_piece(const Piece& piece, uint64_t offset, const ipc::Reply& reply,
                  SegmentCursor& segments, TransferResult& result) {
  result.error = reply.error;
  if (reply.error != 0) return false;
  const uint64_t length = std::min(piece.length, reply.length);
  if (!segments.is_writable(length)) {
    result.error = ipc::kUseMount;
    return false;
  }
  if (reply.is_lent) {
    scatter_lent_bytes(piece.call, offset, length, segments);
  } else {
    segments.scatter_bytes({piece.call.get_buffer(), length});
  }
  result.length += length;
  return length == piece.length;
}

}  // namespace

std::span<std::byte> SegmentCursor::take_bytes(size_t max_size) {
  const iovec& segment = segments_.front();
  const std::span bytes(static_cast<std::byte*>(segment.iov_base) + consumed_size_,
                        std::min(max_size, segment.iov_len - consumed_size_));
  consumed_size_ += bytes.size();
  if (consumed_size_ == segment.iov_len) *this = SegmentCursor(segments_.subspan(1));
  return bytes;
}

bool SegmentCursor::is_writable(size_t length) const {
  for (SegmentCursor cursor = *this; length > 0;) {
    const std::span<std::byte> bytes = cursor.take_bytes(length);
    if (!is_memory_writable(bytes.data(), bytes.size())) return false;
    length -= bytes.size();
  }
  return true;
}

void SegmentCursor::scatter_bytes(std::span<const std::byte> input) {
  while (!input.empty()) {
    const std::span<std::byte> bytes = take_bytes(input.size());
    copy_bulk_bytes(input.first(bytes.size()), bytes.data());
    input = input.subspan(bytes.size());
  }
}

TransferResult transfer_data(Connection& connection, ipc::Request request, SegmentCursor segments) {
  std::array<Piece, kMaxPiecesInFlight> pieces;
  size_t submitted_count = 0;
  size_t completed_count = 0;
  bool should_continue = true;
  const uint64_t first_offset = request.offset;
  const bool may_borrow = request.length >= kMinLentLength && connection.has_shared_pages();
  TransferResult result;
  while (completed_count < submitted_count || (should_continue && request.length > 0)) {
    const size_t pending_count = submitted_count - completed_count;
    if (should_continue && request.length > 0 && pending_count < pieces.size()) {
      const ipc::Request part = plan_piece(connection, request, may_borrow);
      if (Call call = connection.begin_call(may_borrow ? part.flags : part.length,
                                            /*may_wait=*/pending_count == 0)) {
        call.submit_request(part);
        pieces[submitted_count++ % pieces.size()] = {std::move(call), part.length};
        request.offset += part.length;
        request.length -= part.length;
        continue;
      }
      if (pending_count == 0) {
        result.error = ipc::kUseMount;
        break;
      }
    }
    Piece piece = std::move(pieces[completed_count++ % pieces.size()]);
    const ipc::Reply reply = piece.call.wait_for_reply();
    should_continue = should_continue &&
                      finish_piece(piece, first_offset + result.length, reply, segments, result);
    if (reply.is_lent && !piece.call.return_loan()) {
      result.error = ipc::kUseMount;
      should_continue = false;
    }
  }
  if (may_borrow) connection.announce_returned_loans();
  return result;
}

}  // namespace mayfly::client
