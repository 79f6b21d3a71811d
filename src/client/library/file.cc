#include "client/library/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/library/call_scope.h"
#include "frontend/fuse/mount/client_interface.h"

namespace mayfly::client {
namespace {

/// The kernel's MAX_RW_COUNT.
constexpr uint64_t kMaxTransferLength = 0x7ffff000;

/// Copies up to the first block that is missing, and returns the number of bytes.
uint64_t copy_cached_bytes(BlockReader& blocks, const ipc::AttributeEntry& file, uint64_t offset,
                           uint64_t length, SegmentCursor& cursor) {
  uint64_t total = 0;
  while (total < length) {
    const std::span<std::byte> output = SegmentCursor(cursor).take_bytes(length - total);
    const size_t count = blocks.copy_bytes(file.file, file.version, offset + total, output);
    total += cursor.take_bytes(count).size();
    if (count < output.size()) break;
  }
  return total;
}

}  // namespace

int64_t get_transfer_length(std::span<const iovec> segments) {
  uint64_t length = 0;
  for (const iovec& segment : segments) {
    if (segment.iov_len > SSIZE_MAX) return -EINVAL;
    if (segment.iov_base == nullptr && segment.iov_len > 0) return -EFAULT;
    length = std::min(length + segment.iov_len, kMaxTransferLength);
  }
  return static_cast<int64_t>(length);
}

std::optional<MountedFile> find_mounted_file(int descriptor) {
  const std::optional<InodeIdentity> identity = identify_store_file(descriptor);
  if (!identity || identity->type != S_IFREG) return std::nullopt;
  const int saved_errno = errno;
  MountedFile file{.identity = *identity, .flags = ::fcntl(descriptor, F_GETFL)};
  const int access_mode = file.flags & O_ACCMODE;
  const bool is_usable =
      access_mode == O_WRONLY || ((access_mode == O_RDONLY || access_mode == O_RDWR) &&
                                  ::ioctl(descriptor, kGetHandleCommand, &file.handle) == 0);
  errno = saved_errno;
  return is_usable ? std::optional(file) : std::nullopt;
}

int64_t File::read(std::span<const iovec> segments, int64_t offset) {
  if ((file_.flags & O_ACCMODE) == O_WRONLY) return kUseMount;
  int64_t length = get_transfer_length(segments);
  if (offset < 0 || length <= 0 || length > static_cast<int64_t>(kMaxFileSize) - offset) {
    return kUseMount;
  }
  Connection* const connection = connect_to_device(file_.identity.device);
  if (connection == nullptr) return kUseMount;
  const FileId id = decode_inode_number(file_.identity.inode);
  SegmentCursor cursor(segments);
  uint64_t cached_length = 0;
  const auto file = connection->get_mirror().find_attributes(id);
  if (file) {
    length = std::clamp<int64_t>(static_cast<int64_t>(file->size) - offset, 0, length);
    // `transfer_data` checks the memory of each piece, while later ones are in flight.
    if (connection->get_blocks().contains({id, file->version, offset / kBlockSize})) {
      if (!cursor.is_writable(length)) return kUseMount;
      cached_length = copy_cached_bytes(connection->get_blocks(), *file, offset, length, cursor);
    }
    if (cached_length > 0) connection->record_hit(id, offset, cached_length);
  }
  const ipc::Request request = {.file = id,
                                .handle = file_.handle,
                                .offset = offset + cached_length,
                                .length = length - cached_length};
  const TransferResult result = transfer_data(*connection, request, cursor, bool{file});
  if (result.error == ipc::kUseMount) return kUseMount;
  // A short count would pass for the end of the file, and the next read may not repeat the error.
  return result.error != 0 ? -result.error : static_cast<int64_t>(cached_length + result.length);
}

}  // namespace mayfly::client
