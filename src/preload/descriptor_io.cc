#include "preload/descriptor_io.h"

#include <sys/file.h>

#include "preload/placeholders.h"

namespace mayfly::preload {
namespace {

using client::kUseMount;
using ExclusiveLock = std::lock_guard<client::SharedMutex>;
using SharedLock = std::shared_lock<client::SharedMutex>;

std::atomic<bool> is_exiting = false;

/// Returns `operation(description)` under a `Lock`. Materializes if that is `kUseMount`.
template <typename Lock, typename Operation>
std::invoke_result_t<Operation, Description&> use_description(int descriptor, Operation operation) {
  const DescriptionRef description = find_description(descriptor);
  if (!description) return kUseMount;
  {
    const Lock lock(description->mutex);
    if (!is_descriptor_of(descriptor, *description)) return kUseMount;
    const auto result = operation(*description);
    if (result != kUseMount || !description->is_placeholder) return result;
  }
  const ExclusiveLock lock(description->mutex);
  materialize_description(*description);
  return kUseMount;
}

/// As above, but leaves a real descriptor to the kernel.
template <typename Lock = SharedLock>
auto use_placeholder(int descriptor, auto operation) {
  return use_description<Lock>(descriptor, [&](Description& description) {
    return description.is_placeholder ? operation(description) : kUseMount;
  });
}

/// One read or write call on a locked description.
struct Transfer {
  int descriptor;
  Description& description;
  Direction direction;
  std::span<const iovec> segments;

  int64_t run_at_offset(int64_t offset) const {
    return direction == Direction::kRead ? description.file.read(segments, offset)
                                         : description.file.write(segments, offset);
  }

  int64_t run_at_placeholder_offset() const {
    const int64_t result = run_at_offset(description.offset);
    description.offset += std::max<int64_t>(result, 0);
    return result;
  }

  /// Other processes may share the kernel's offset, so one atomic seek reserves the range.
  int64_t run_at_kernel_offset() const {
    const int64_t length = client::get_transfer_length(segments);
    const int64_t end = length < 0 ? -1 : ::lseek(descriptor, length, SEEK_CUR);
    if (end < 0) return kUseMount;
    const int64_t result = run_at_offset(end - length);
    if (result < length) ::lseek(descriptor, std::max<int64_t>(result, 0) - length, SEEK_CUR);
    return result;
  }

  int64_t run_at_end(bool moves_offset) const {
    int64_t end = 0;
    const int64_t result = description.file.append(segments, end);
    if (result > 0 && moves_offset) {
      description.offset = end;
      if (!description.is_placeholder) ::lseek(descriptor, end, SEEK_SET);
    }
    return result;
  }

  /// Returns nothing if the daemon or the kernel chooses the offset.
  std::optional<uint64_t> get_end_offset(std::optional<int64_t> offset) const {
    if (is_append() || (!offset && !description.is_placeholder)) return std::nullopt;
    const uint64_t start = offset ? *offset : description.offset;
    return start + std::max<int64_t>(client::get_transfer_length(segments), 0);
  }

  bool is_append() const { return (description.file.get_flags() & O_APPEND) != 0; }

  int64_t run_call(std::optional<int64_t> offset) const {
    if (direction == Direction::kWrite) {
      if (description.file.must_write_on_mount(get_end_offset(offset))) return kUseMount;
      if (is_append()) return run_at_end(/*moves_offset=*/!offset);
    }
    if (offset) return run_at_offset(*offset);
    return description.is_placeholder ? run_at_placeholder_offset() : run_at_kernel_offset();
  }
};

/// Does for a placeholder what the kernel does at every close of a real descriptor.
int flush_placeholder(Description& description) {
  const bool is_needed = description.is_placeholder && description.file.has_visible_close();
  return is_needed ? description.file.flush() : 0;
}

int prepare_placeholder_for_exit(Description& description) {
  const SharedLock lock(description.mutex);
  if (!description.is_placeholder) return 0;
  // The kernel releases the lock of a real descriptor before the parent sees the exit.
  const bool needs_kernel = description.file.has_pinned_lock() || description.file.is_watched();
  return needs_kernel ? kUseMount : flush_placeholder(description);
}

/// Any process that shares a real descriptor can change its flags.
bool prepare_real_transfer(int descriptor, client::File& file) {
  return ((::fcntl(descriptor, F_GETFL) ^ file.get_flags()) & (O_ACCMODE | O_APPEND)) == 0 &&
         file.fetch_handle(descriptor) == 0;
}

}  // namespace

int64_t transfer_segments(int descriptor, Direction direction, std::span<const iovec> segments,
                          std::optional<int64_t> offset) {
  const auto transfer = [&](Description& description) -> int64_t {
    if (offset.value_or(0) < 0) return -EINVAL;
    const bool is_real = !description.is_placeholder;
    if (is_real && !prepare_real_transfer(descriptor, description.file)) return kUseMount;
    const int64_t result = Transfer{descriptor, description, direction, segments}.run_call(offset);
    if (is_exiting) flush_placeholder(description);
    // The handle is gone if stdio has closed the descriptor and opened the same file again.
    return is_real && result == -EBADF ? kUseMount : result;
  };
  return offset ? use_description<SharedLock>(descriptor, transfer)
                : use_description<ExclusiveLock>(descriptor, transfer);
}

int64_t seek_descriptor(int descriptor, int64_t offset, int whence) {
  return use_placeholder<ExclusiveLock>(descriptor, [&](Description& description) -> int64_t {
    if (whence != SEEK_SET && whence != SEEK_CUR && whence != SEEK_END) return kUseMount;
    const int64_t base = whence == SEEK_END   ? description.file.get_end_offset()
                         : whence == SEEK_CUR ? description.offset
                                              : 0;
    if (base < 0) return base;
    int64_t target = 0;
    if (__builtin_add_overflow(base, offset, &target) || target < 0) return -EINVAL;
    return description.offset = target;
  });
}

int get_descriptor_status(int descriptor, struct stat& status) {
  return use_placeholder(
      descriptor, [&](Description& description) { return description.file.get_status(status); });
}

int truncate_descriptor(int descriptor, int64_t size) {
  return use_placeholder(descriptor,
                         [&](Description& description) { return description.file.truncate(size); });
}

int sync_descriptor(int descriptor) {
  return use_placeholder(descriptor,
                         [](Description& description) { return description.file.sync(); });
}

int lock_descriptor(int descriptor, int operation) {
  return use_placeholder<ExclusiveLock>(descriptor, [&](Description& description) {
    // An exclusive lock could not move to a real descriptor without a gap.
    const int type = operation & ~LOCK_NB;
    if (type != LOCK_SH && type != LOCK_UN) return kUseMount;
    return description.file.set_shared_lock(type == LOCK_SH);
  });
}

int get_status_flags(int descriptor) {
  return use_placeholder(descriptor,
                         [](Description& description) { return description.file.get_flags(); });
}

int answer_for_placeholder(int descriptor, int result) {
  return use_placeholder(descriptor, [result](Description&) { return result; });
}

int release_descriptor(int descriptor) {
  const DescriptionRef description = find_description(descriptor);
  if (!description) return 0;
  const ExclusiveLock lock(description->mutex);
  if (description->file.is_watched()) materialize_description(*description);  // IN_CLOSE_WRITE
  exchange_description(descriptor, nullptr);
  return has_descriptors(*description) ? flush_placeholder(*description)
                                       : description->file.close();
}

void publish_writes_for_exit() {
  is_exiting = true;
  for (int descriptor = 0; descriptor < get_descriptor_limit(); ++descriptor) {
    // This includes a descriptor that a direct system call has closed.
    const DescriptionRef description = find_description(descriptor);
    if (!description || prepare_placeholder_for_exit(*description) != kUseMount) continue;
    const ExclusiveLock lock(description->mutex);
    materialize_description(*description);
  }
}

}  // namespace mayfly::preload
