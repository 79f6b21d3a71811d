#include "client/library/file_writer.h"

#include <fcntl.h>
#include <sys/resource.h>

#include "client/library/user_memory.h"
#include "client/library/warm_up.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::client {
namespace {

constexpr int32_t kSkipCountAfterRefusal = 64;
/// Below this, the round trips of a long write would cost more than the kernel's requests.
constexpr uint64_t kMinPieceSize = 512 * kKiB;
constexpr int kMaxAttemptCount = 4;

/// A process that writes only this often would spend more on a connection than it saves.
constinit WarmUp warm_up(4);

/// Returns whether the kernel would only pass a write up to `end` on to the daemon.
bool is_plain_write(int descriptor, uint64_t end) {
  const int flags = ::fcntl(descriptor, F_GETFL);
  rlimit size_limit = {};
  return flags >= 0 && (flags & O_ACCMODE) != O_RDONLY &&
         (flags & (O_APPEND | O_SYNC | O_DIRECT)) == 0 &&
         ::getrlimit(RLIMIT_FSIZE, &size_limit) == 0 && end <= size_limit.rlim_cur;
}

bool are_segments_readable(std::span<const iovec> segments) {
  return std::ranges::all_of(segments, [](const iovec& segment) {
    return is_memory_readable(segment.iov_base, segment.iov_len);
  });
}

void gather_bytes(SegmentCursor& segments, std::span<std::byte> output) {
  while (!output.empty()) {
    const std::span<const std::byte> bytes = segments.take_bytes(output.size());
    std::copy_n(bytes.data(), bytes.size(), output.data());
    output = output.subspan(bytes.size());
  }
}

}  // namespace

int64_t FileWriter::write(int descriptor, std::span<const iovec> segments, int64_t offset) {
  const int64_t length = get_transfer_length(segments);
  if (offset < 0 || length <= 0 || length > static_cast<int64_t>(kMaxFileSize) - offset)
    return kUseMount;
  const bool is_skipped = skip_count_.load() > 0 && skip_count_.fetch_sub(1) > 0;
  if (!warm_up.admit_call() || is_skipped || !is_plain_write(descriptor, offset + length))
    return kUseMount;
  Connection* const connection = connect_to_device(identity_.device);
  const uint64_t min_buffer_size =
      std::cmp_greater(length, kMaxIoSize) ? 2 * kMinPieceSize : length;
  if (connection == nullptr || connection->get_buffer_size() < min_buffer_size ||
      !are_segments_readable(segments)) {
    return kUseMount;
  }
  const TransferResult result =
      write_pieces(*connection, descriptor, SegmentCursor(segments), offset, length);
  // The daemon may still have the request, which must not follow the repetition.
  if (result.error == ipc::kUseMount && !connection->is_usable())
    ::ioctl(descriptor, kCancelWritesCommand);
  // After other errors, the store may have changed bytes beyond a short count.
  if (result.error == 0 || (result.error == ENOSPC && result.length > 0))
    return static_cast<int64_t>(result.length);
  return -result.error;
}

/// One piece is in flight, so that no stored piece follows a failed one. The next is copied
/// meanwhile. The pieces of a long write are aligned, so that each lies within one chunk.
TransferResult FileWriter::write_pieces(Connection& connection, int descriptor,
                                        SegmentCursor segments, uint64_t offset, uint64_t length) {
  const uint64_t end = offset + length;
  const uint64_t piece_size = std::min<uint64_t>(kMaxIoSize, connection.get_buffer_size() / 2);
  const auto prepare_piece = [&](uint64_t begin) {
    const uint64_t piece_length =
        length <= kMaxIoSize ? length : std::min(end - begin, piece_size - begin % piece_size);
    // Equal reservations keep two pieces from fragmenting the buffer.
    Piece piece = {
        connection.begin_call(length <= kMaxIoSize ? length : piece_size, /*may_wait=*/false),
        begin, piece_length};
    if (piece.call) gather_bytes(segments, {piece.call.get_buffer(), piece.length});
    return piece;
  };
  TransferResult result;
  for (Piece next; result.length < length;) {
    Piece piece = next.call ? std::exchange(next, {}) : prepare_piece(offset + result.length);
    if (!piece.call) return {result.length, ipc::kUseMount};
    submit_piece(piece);
    if (piece.offset + piece.length < end) next = prepare_piece(piece.offset + piece.length);
    result.error = wait_for_piece(piece, descriptor);
    if (result.error != 0) break;
    result.length += piece.length;
  }
  return result;
}

void FileWriter::submit_piece(Piece& piece) {
  piece.call.submit_request({.operation = ipc::Operation::kWrite,
                             .flags = epoch_,
                             .file = decode_inode_number(identity_.inode),
                             .handle = handle_,
                             .offset = piece.offset,
                             .length = piece.length});
}

/// Returns an errno value or 0.
int FileWriter::wait_for_piece(Piece& piece, int descriptor) {
  for (int attempt = 1;; ++attempt) {
    const ipc::Reply reply = piece.call.wait_for_reply();
    if (reply.error == 0) handle_ = reply.length;
    if (reply.error == ipc::kUseMount) skip_count_ = kSkipCountAfterRefusal;
    if (reply.error == ipc::kRepeatWithEpoch) {
      epoch_ = static_cast<uint32_t>(reply.length);
    } else if (reply.error == ipc::kRepeatWithHandle) {
      uint64_t handle = 0;
      if (::ioctl(descriptor, kGetHandleCommand, &handle) != 0) return ipc::kUseMount;
      handle_ = handle;
    } else {
      return reply.error;
    }
    if (attempt == kMaxAttemptCount) return ipc::kUseMount;
    submit_piece(piece);
  }
}

}  // namespace mayfly::client
