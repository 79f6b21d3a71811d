#include "client/file.h"

#include <sys/file.h>

#include "client/clock.h"
#include "client/file_size_limit.h"
#include "fuse/client_interface.h"

namespace mayfly::client {
namespace {

using ipc::Operation;

/// The flags that last beyond the open.
constexpr int kStatusFlags = O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DIRECT | O_NOATIME;
constexpr int kCreationFlags = O_CREAT | O_EXCL | O_TRUNC | O_NOFOLLOW | O_CLOEXEC | O_NOCTTY;

/// The kernel's MAX_RW_COUNT.
constexpr uint64_t kMaxTransferLength = 0x7ffff000;

/// The daemon may have announced the writes of an older file as unsynced (`kAnnouncementDelay`).
constexpr Duration kMaxSilentCloseAge = 100ms;

/// Returns the length of a transfer, or the kernel's error for its arguments.
int64_t check_transfer(bool is_permitted, std::span<const iovec> segments, int64_t offset) {
  if (offset < 0) return -EINVAL;
  if (!is_permitted) return -EBADF;
  const int64_t length = get_transfer_length(segments);
  return length > static_cast<int64_t>(kMaxFileSize) - offset ? -EINVAL : length;
}

/// Copies up to the first block that is missing, and returns the number of bytes.
uint64_t copy_cached_bytes(const BlockTable& blocks, const Attributes& file, uint64_t offset,
                           uint64_t length, SegmentCursor& cursor) {
  uint64_t total = 0;
  while (total < length) {
    const std::span<std::byte> output = SegmentCursor(cursor).take_bytes(length - total);
    const size_t count = blocks.copy_bytes(file.id, file.version, offset + total, output);
    total += cursor.take_bytes(count).size();
    if (count < output.size()) break;
  }
  return total;
}

void release_pin(std::atomic<uint64_t>*& pin) {
  if (pin != nullptr) std::exchange(pin, nullptr)->store(0, std::memory_order_release);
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

int File::open(Location location, int flags, mode_t mode) {
  if ((flags & ~(kStatusFlags | kCreationFlags)) != 0 || (flags & O_ACCMODE) == O_ACCMODE) {
    return kUseMount;
  }
  mount_ = location.mount;
  if ((flags & O_ACCMODE) != O_RDONLY) open_time_ = get_time();
  flags_ = flags & kStatusFlags;
  const bool may_pin = (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY;
  if (const auto file = get_connection().get_mirror().resolve_path(location.path)) {
    if (file->type == FileType::kDirectory) return kUseMount;
    if (may_pin && try_pin(*file)) return 0;
  }
  for (Operation operation = may_pin ? Operation::kOpenForPin : Operation::kOpen;;
       operation = Operation::kOpen) {
    const ipc::Reply reply = get_connection().send_request(
        {operation, static_cast<uint16_t>(mode), flags}, {location.path});
    if (reply.error != 0) return -reply.error;
    id_ = reply.attributes.id;
    directory_ = reply.directory;
    handle_ = reply.value;
    if ((flags & O_ACCMODE) != O_RDONLY && (flags & (O_CREAT | O_TRUNC)) != 0 &&
        reply.attributes.size == 0) {
      modification_ = Modification::kEmptied;
    }
    if (handle_ != 0 || try_pin(reply.attributes)) return 0;
  }
}

void File::attach(const ConnectedMount& mount, FileId id, int flags) {
  mount_ = mount;
  id_ = id;
  flags_ = flags & kStatusFlags;
  directory_ = {};  // The kernel follows renames, which this object does not see.
  is_attached_ = true;
  lock_lease_ = get_connection().get_mirror().get_lease_id();
}

int File::fetch_handle(int descriptor) {
  if (handle_ != 0) return 0;
  uint64_t handle = 0;
  if (::ioctl(descriptor, kGetHandleCommand, &handle) != 0) return -errno;
  handle_ = handle;
  return 0;
}

void File::transfer_modifications(int descriptor) {
  const bool is_unsynced = modification_ != Modification::kNone;
  if ((!is_unsynced && !has_synced_modifications_) || fetch_handle(descriptor) != 0) return;
  ipc::Request request = make_request(Operation::kAdoptChanges);
  request.flags = modification_ == Modification::kEmptied ? O_TRUNC : 0;
  if (!is_unsynced) request.flags = O_SYNC;
  get_connection().send_request(request);
}

int File::close() {
  release_pin(lock_pin_);
  release_pin(pin_);
  const ipc::Request request = make_request(Operation::kClose);
  if (handle_.exchange(0) == 0 || is_attached_) return 0;
  if (has_visible_close()) return -get_connection().send_request(request).error;
  Call call = get_connection().begin_call(0);
  if (!call) return -ENOTCONN;
  call.submit_request(request);
  call.detach_request();
  return 0;
}

int File::set_shared_lock(bool is_locked) {
  if (is_locked == (has_shared_lock_ || has_pinned_lock())) return 0;
  if (has_pinned_lock()) {
    release_pin(lock_pin_);
    lock_lease_.reset();
    return 0;
  }
  if (is_locked) lock_lease_ = get_connection().get_mirror().get_lease_id();
  if (handle_ == 0) {
    if (lock_lease_ != LeaseId()) lock_pin_ = get_connection().lock_file(id_);
    if (has_pinned_lock()) return 0;
    handle_ = get_connection().send_request({Operation::kOpen}, {{id_}}).value;
  }
  ipc::Request request = make_request(Operation::kSetSharedLock);
  request.flags = is_locked ? LOCK_SH : LOCK_UN;
  if (lock_lease_ == LeaseId() || get_connection().send_request(request).error != 0)
    return kUseMount;
  has_shared_lock_ = is_locked;
  return 0;
}

int File::copy_shared_lock(int descriptor) const {
  if (!has_shared_lock_ && !has_pinned_lock()) return 0;
  if (::flock(descriptor, LOCK_SH | LOCK_NB) != 0) return -errno;
  // Even an empty read fails if the first lock has been lost, which the second must not hide.
  return -get_connection().send_request(make_request(Operation::kRead)).error;
}

int File::reopen_on_mount() const {
  const int result = mount_.open_by_id(id_, flags_ | O_CLOEXEC);
  if (result >= 0) return result;
  // Once the mount is detached, the error of a path below it is arbitrary.
  if (!get_connection().is_usable()) return -ENOTCONN;
  // The inode is gone only if the node was evicted, which must not read as a missing file.
  return result == -ENOENT || result == -ESTALE ? -EIO : result;
}

bool File::is_watched() const {
  return (flags_ & O_ACCMODE) != O_RDONLY &&
         get_connection().get_mirror().get_watches().is_watched(directory_, id_);
}

bool File::must_write_on_mount(std::optional<uint64_t> end_offset) const {
  return is_watched() || may_exceed_file_size_limit(end_offset);
}

int File::get_status(struct stat& status) const {
  const ipc::Reply reply = query_attributes(Operation::kGetAttributes);
  if (reply.error == 0) status = mount_.make_status(reply.attributes);
  return -reply.error;
}

int64_t File::get_end_offset() const {
  const bool is_read_write = (flags_ & O_ACCMODE) == O_RDWR;
  const ipc::Reply reply =
      query_attributes(is_read_write ? Operation::kMeasureSize : Operation::kGetAttributes);
  return reply.error != 0 ? -reply.error : static_cast<int64_t>(reply.attributes.size);
}

int64_t File::read(std::span<const iovec> segments, int64_t offset) const {
  int64_t length = check_transfer((flags_ & O_ACCMODE) != O_WRONLY, segments, offset);
  if (length <= 0) return length;
  SegmentCursor cursor(segments);
  uint64_t cached_length = 0;
  if (const std::optional<Attributes> file = find_mirrored_attributes()) {
    length = std::clamp<int64_t>(static_cast<int64_t>(file->size) - offset, 0, length);
    cached_length = copy_cached_bytes(get_connection().get_blocks(), *file, offset, length, cursor);
  }
  const ipc::Request rest =
      make_request(Operation::kRead, offset + cached_length, length - cached_length);
  TransferResult result = transfer_data(get_connection(), rest, cursor);
  if (result.error == ipc::kUseMount) return kUseMount;
  result.length += cached_length;
  return result.to_return_value();
}

int64_t File::write(std::span<const iovec> segments, int64_t offset) {
  const int64_t length = check_transfer((flags_ & O_ACCMODE) != O_RDONLY, segments, offset);
  if (length <= 0) return length;
  return finish_write(transfer_data(
      get_connection(), make_request(Operation::kWrite, offset, length), SegmentCursor(segments)));
}

int64_t File::append(std::span<const iovec> segments, int64_t& end_offset) {
  const int64_t length = check_transfer((flags_ & O_ACCMODE) != O_RDONLY, segments, 0);
  if (length <= 0) return length;
  // An append of up to kMaxIoSize bytes is atomic, so it must be one request.
  if (std::min<uint64_t>(length, kMaxIoSize) > get_connection().get_buffer_size()) return kUseMount;
  const TransferResult result = transfer_data(
      get_connection(), make_request(Operation::kAppend, 0, length), SegmentCursor(segments));
  if (result.length > 0) end_offset = static_cast<int64_t>(result.end_offset);
  return finish_write(result);
}

int File::truncate(int64_t size) {
  if (size < 0 || (flags_ & O_ACCMODE) == O_RDONLY) return -EINVAL;
  if (must_write_on_mount(size)) return kUseMount;
  return -get_connection().send_request(make_request(Operation::kTruncate, 0, size)).error;
}

bool File::has_visible_close() const {
  return has_unpublished_writes_ || has_shared_lock_ || has_synced_modifications_ ||
         ((flags_ & O_ACCMODE) != O_RDONLY && get_time() - open_time_ > kMaxSilentCloseAge);
}

int File::send_flush(int flags) {
  if (handle_ == 0) return find_mirrored_attributes() ? 0 : kUseMount;
  has_unpublished_writes_ = false;
  if (flags != 0 && modification_.exchange(Modification::kNone) != Modification::kNone) {
    has_synced_modifications_ = true;
  }
  ipc::Request request = make_request(Operation::kFlush);
  request.flags = flags;
  const int error = get_connection().send_request(request).error;
  if (error != 0) has_unpublished_writes_ = true;
  return -error;
}

ipc::Request File::make_request(Operation operation, uint64_t offset, uint64_t length) const {
  return {
      .operation = operation, .file = id_, .handle = handle_, .offset = offset, .length = length};
}

std::optional<Attributes> File::find_mirrored_attributes() const {
  const MirrorReader& mirror = get_connection().get_mirror();
  const std::optional<Attributes> attributes = mirror.find_attributes(id_);
  // Only the daemon knows whether the handle has lost a lock with an earlier lease.
  return lock_lease_ && lock_lease_ != mirror.get_lease_id() ? std::nullopt : attributes;
}

ipc::Reply File::query_attributes(Operation operation) const {
  const std::optional<Attributes> mirrored = find_mirrored_attributes();
  return mirrored ? ipc::Reply{.attributes = *mirrored}
                  : get_connection().send_request(make_request(operation));
}

bool File::try_pin(const Attributes& file) {
  if (file.type != FileType::kRegular ||
      !is_access_granted(get_connection().get_owner().user, file, R_OK)) {
    return false;
  }
  id_ = file.id;
  pin_ = get_connection().pin_file(id_);
  return pin_ != nullptr;
}

int64_t File::finish_write(const TransferResult& result) {
  modification_ = Modification::kWritten;
  if (result.has_unpublished_writes) has_unpublished_writes_ = true;
  if ((flags_ & O_DSYNC) != 0) {
    const bool needs_flush = result.has_unpublished_writes || !has_synced_modifications_;
    if (const int error = needs_flush ? send_flush(O_DSYNC) : 0) return error;
    modification_ = Modification::kNone;
  }
  return result.to_return_value();
}

}  // namespace mayfly::client
