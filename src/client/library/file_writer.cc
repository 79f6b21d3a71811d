#include "client/library/file_writer.h"

#include <fcntl.h>
#include <sys/resource.h>

#include "client/library/user_memory.h"
#include "client/library/warm_up.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::client {
namespace {

constexpr int32_t kSkipCountAfterRefusal = 64;
/// A long write has this many pieces in flight, which together fill the buffer.
constexpr size_t kWindowSize = 4;
/// With less, a long write would have fewer bytes in flight than a request of the kernel.
constexpr uint64_t kMinWindowBytes = kMaxIoSize;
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
  const bool is_long = std::cmp_greater(length, kMaxIoSize);
  const bool needs_event = needs_event_.load() && needs_event_.exchange(false);
  if (needs_event && offset > 0) may_be_shared_ = true;
  // The kernel would admit one write of all the node's processes at a time.
  const bool may_be_shared = may_be_shared_;
  const bool avoids_kernel = is_long || may_be_shared;
  if (!warm_up.admit_call(avoids_kernel) || is_skipped || (needs_event && !avoids_kernel) ||
      !is_plain_write(descriptor, offset + length))
    return kUseMount;
  Connection* const connection = connect_to_device(identity_.device);
  const uint64_t min_buffer_size = is_long ? kMinWindowBytes : length;
  if (connection == nullptr ||
      (!may_be_shared && connection->get_buffer_size() < min_buffer_size) ||
      !are_segments_readable(segments)) {
    return kUseMount;
  }
  const TransferResult result =
      write_pieces(*connection, descriptor, SegmentCursor(segments), offset, length);
  // The daemon may still have the request, which must not follow the repetition.
  if (result.error == ipc::kUseMount && !connection->is_usable())
    ::ioctl(descriptor, kCancelWritesCommand);
  // An allocation within the size changes nothing and needs no other node, but raises the event.
  if (needs_event && result.error != ipc::kUseMount && result.length > 0 &&
      ::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, offset, 1) != 0 && result.error == 0)
    return kUseMount;
  // After other errors, the store may have changed bytes beyond a short count.
  if (result.error == 0 || (result.error == ENOSPC && result.length > 0))
    return static_cast<int64_t>(result.length);
  return -result.error;
}

/// The pieces of a long write are aligned, so that each lies within one chunk. The daemon stores
/// none after a failed one.
TransferResult FileWriter::write_pieces(Connection& connection, int descriptor,
                                        SegmentCursor segments, uint64_t offset, uint64_t length) {
  const uint64_t end = offset + length;
  const bool is_long = length > std::min<uint64_t>(kMaxIoSize, connection.get_buffer_size());
  const uint64_t piece_size =
      is_long ? std::min<uint64_t>(kMaxIoSize, connection.get_buffer_size() / kWindowSize) : length;
  std::array<Piece, kWindowSize> window;
  const auto get_piece = [&](size_t index) -> Piece& { return window[index % kWindowSize]; };
  size_t first_index = 0;
  size_t end_index = 0;
  const auto submit = [&](size_t index) {
    submit_piece(get_piece(index), is_long, index > first_index ? &get_piece(index - 1) : nullptr);
  };
  TransferResult result;
  for (int attempt = 1; result.length < length;) {
    if (offset < end && end_index - first_index < kWindowSize) {
      // Equal reservations keep the pieces from fragmenting the buffer.
      if (Call call = connection.begin_call(piece_size, /*may_wait=*/false)) {
        const uint64_t piece_length =
            is_long ? std::min(end - offset, piece_size - offset % piece_size) : length;
        gather_bytes(segments, {call.get_buffer(), piece_length});
        get_piece(end_index) = {std::move(call), offset, piece_length};
        submit(end_index++);
        offset += piece_length;
        continue;
      }
      if (first_index == end_index) return {result.length, ipc::kUseMount};
    }
    const ipc::Reply reply = get_piece(first_index).call.wait_for_reply();
    if (reply.error == 0) {
      handle_ = reply.length;
      result.length += std::exchange(get_piece(first_index++), {}).length;
      attempt = 1;
      continue;
    }
    // A piece can be stored, and fail when it is repeated after an eviction.
    bool has_later_data = false;
    for (size_t index = first_index + 1; index < end_index; ++index)
      has_later_data |= get_piece(index).call.wait_for_reply().error == 0;
    const bool is_repeatable =
        reply.error == ipc::kRepeatWithEpoch || reply.error == ipc::kRepeatWithHandle;
    if (reply.error == ipc::kUseMount) skip_count_ = kSkipCountAfterRefusal;
    if (!is_repeatable)
      return {result.length, reply.error == ENOSPC && has_later_data ? EIO : reply.error};
    if (attempt++ == kMaxAttemptCount || !prepare_repetition(reply, descriptor))
      return {result.length, ipc::kUseMount};
    for (size_t index = first_index; index < end_index; ++index) submit(index);
  }
  return result;
}

void FileWriter::submit_piece(Piece& piece, bool is_chained, const Piece* predecessor) {
  const size_t predecessor_number = predecessor ? predecessor->call.get_slot_index() + 1 : 0;
  piece.call.submit_request({.operation = ipc::Operation::kWrite,
                             .is_chained = static_cast<uint8_t>(is_chained),
                             .predecessor = static_cast<uint8_t>(predecessor_number),
                             .flags = epoch_,
                             .file = decode_inode_number(identity_.inode),
                             .handle = handle_,
                             .offset = piece.offset,
                             .length = piece.length});
}

bool FileWriter::prepare_repetition(const ipc::Reply& reply, int descriptor) {
  if (reply.error == ipc::kRepeatWithEpoch) {
    epoch_ = static_cast<uint32_t>(reply.length);
    return true;
  }
  uint64_t handle = 0;
  if (::ioctl(descriptor, kGetHandleCommand, &handle) != 0) return false;
  handle_ = handle;
  return true;
}

}  // namespace mayfly::client
