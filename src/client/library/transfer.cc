#include "client/library/transfer.h"

#include <algorithm>
#include <bit>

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
  Call call;  ///< Is empty unless the piece is in flight.
  ipc::Request request;
  SegmentCursor segments;
};

/// Where the first piece has failed or was short.
struct TransferEnd {
  uint64_t offset = 0;
  int error = 0;

  void lower_to(TransferEnd other) {
    if (other.offset < offset) *this = other;
  }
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

/// Copies the bytes of the `reply` to `piece`, unless those lie after `end`.
void copy_reply(Piece& piece, const ipc::Reply& reply, TransferEnd& end) {
  const uint64_t offset = piece.request.offset;
  if (offset >= end.offset) return;
  if (reply.error != 0) return end.lower_to({offset, reply.error});
  const uint64_t length = std::min(piece.request.length, reply.length);
  if (!piece.segments.is_writable(length)) return end.lower_to({offset, ipc::kUseMount});
  if (reply.is_lent) {
    scatter_lent_bytes(piece.call, offset, length, piece.segments);
  } else {
    piece.segments.scatter_bytes({piece.call.get_buffer(), length});
  }
  if (length < piece.request.length && !reply.is_partial) end.lower_to({offset + length});
}

/// Takes the reply to `piece`, and requests its remainder or ends its call.
void finish_piece(Piece& piece, TransferEnd& end) {
  const ipc::Reply reply = piece.call.wait_for_reply();
  copy_reply(piece, reply, end);
  if (reply.is_partial && piece.request.offset < end.offset) {
    piece.request.is_chained = 1;
    piece.request.offset += reply.length;
    piece.request.length -= reply.length;
    return piece.call.submit_request(piece.request);
  }
  if ((reply.is_lent || reply.is_partial) && !piece.call.return_loan())
    end.lower_to({piece.request.offset, ipc::kUseMount});
  piece.call = {};
}

/// Waits for the first piece in flight, or for any.
Piece& wait_for_piece(Connection& connection, std::span<Piece> pieces, bool accepts_any) {
  Piece* first = nullptr;
  ipc::SlotMask slots = 0;
  for (Piece& piece : pieces) {
    if (!piece.call) continue;
    slots |= ipc::SlotMask{1} << piece.call.get_slot_index();
    if (first == nullptr || piece.request.offset < first->request.offset) first = &piece;
  }
  if (!accepts_any || (slots & (slots - 1)) == 0) return *first;
  slots = connection.wait_for_completion(slots, first->call.get_slot_index());
  const auto completed = std::ranges::find_if(pieces, [&](const Piece& piece) {
    return piece.call && (slots >> piece.call.get_slot_index() & 1) != 0;
  });
  return completed == pieces.end() ? *first : *completed;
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

void SegmentCursor::skip_bytes(size_t length) {
  while (length > 0) length -= take_bytes(length).size();
}

TransferResult transfer_data(Connection& connection, ipc::Request request, SegmentCursor segments,
                             bool is_within_size) {
  if (request.length == 0) return {};
  std::array<Piece, kMaxPiecesInFlight> pieces;
  const uint64_t first_offset = request.offset;
  const bool may_borrow = request.length >= kMinLentLength && connection.has_shared_pages();
  TransferEnd end{request.offset + request.length};
  while (true) {
    const auto pending_count = static_cast<size_t>(
        std::ranges::count_if(pieces, [](const Piece& piece) { return bool{piece.call}; }));
    if (request.offset < end.offset && pending_count < pieces.size()) {
      const ipc::Request part = plan_piece(connection, request, may_borrow);
      if (Call call = connection.begin_call(may_borrow ? part.flags : part.length,
                                            /*may_wait=*/pending_count == 0)) {
        call.submit_request(part);
        *std::ranges::find_if(pieces, [](const Piece& piece) { return !piece.call; }) = {
            std::move(call), part, segments};
        segments.skip_bytes(part.length);
        request.offset += part.length;
        request.length -= part.length;
        continue;
      }
      if (pending_count == 0) end.lower_to({request.offset, ipc::kUseMount});
    }
    if (pending_count == 0) break;
    finish_piece(wait_for_piece(connection, pieces, is_within_size), end);
  }
  if (may_borrow) connection.announce_returned_loans();
  return {end.offset - first_offset, end.error};
}

}  // namespace mayfly::client
