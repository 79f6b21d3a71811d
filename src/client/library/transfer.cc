#include "client/library/transfer.h"

#include <algorithm>

#include "client/library/user_memory.h"

namespace mayfly::client {
namespace {

constexpr uint64_t kMaxPieceSize = 512 * kKiB;
constexpr size_t kMaxPiecesInFlight = 16;

struct Piece {
  Call call;
  uint64_t length = 0;
};

/// Returns the length of the first piece of `request`.
uint64_t get_piece_length(const Connection& connection, const ipc::Request& request) {
  const uint64_t max_length = std::min(kMaxPieceSize, connection.get_buffer_size() / 2);
  return request.length <= max_length ? request.length : max_length - request.offset % kBlockSize;
}

/// Adds a completed piece to `result`. Returns whether the transfer continues.
bool finish_piece(const Piece& piece, const ipc::Reply& reply, SegmentCursor& segments,
                  TransferResult& result) {
  result.error = reply.error;
  if (reply.error != 0) return false;
  const uint64_t length = std::min(piece.length, reply.length);
  if (!segments.is_writable(length)) {
    result.error = ipc::kUseMount;
    return false;
  }
  segments.scatter_bytes({piece.call.get_buffer(), length});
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
    std::copy_n(input.data(), bytes.size(), bytes.data());
    input = input.subspan(bytes.size());
  }
}

TransferResult transfer_data(Connection& connection, ipc::Request request, SegmentCursor segments) {
  std::array<Piece, kMaxPiecesInFlight> pieces;
  size_t submitted_count = 0;
  size_t completed_count = 0;
  bool should_continue = true;
  TransferResult result;
  while (completed_count < submitted_count || (should_continue && request.length > 0)) {
    const size_t pending_count = submitted_count - completed_count;
    if (should_continue && request.length > 0 && pending_count < pieces.size()) {
      ipc::Request part = request;
      part.length = get_piece_length(connection, request);
      if (Call call = connection.begin_call(part.length, /*may_wait=*/pending_count == 0)) {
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
    should_continue = should_continue && finish_piece(piece, reply, segments, result);
  }
  return result;
}

}  // namespace mayfly::client
