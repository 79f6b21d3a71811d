#include "client/preload/mapping_writebacks.h"

#include <sys/syscall.h>

#include <array>
#include <bit>
#include <span>

#include "base/kernel_version.h"
#include "client/library/mount_table.h"
#include "client/preload/next_function.h"
#include "frontend/fuse/mount/reopen_interface.h"

namespace mayfly::preload {
namespace {

/// An entry that outlasts its mapping costs only a request.
struct Mapping {
  std::atomic<bool> is_used = false;
  std::atomic<uintptr_t> begin = 0;
  std::atomic<uintptr_t> end = 0;  ///< Set last and cleared first.
  std::atomic<dev_t> device = 0;
  std::atomic<ino_t> inode = 0;

  bool overlaps_range(uintptr_t range_begin, uintptr_t range_end) const {
    return range_begin < end && begin < range_end;
  }
};

/// The size exceeds the default of vm.max_map_count. Unused entries take no memory.
constinit std::array<Mapping, 65536> mappings;
constinit std::atomic<size_t> mapping_limit;

std::span<Mapping> get_mappings() { return std::span(mappings).first(mapping_limit); }

/// The process may have closed all its descriptors of the file. After a failure, the writeback is
/// still queued.
void write_back_file(dev_t device, uint64_t inode) {
  const int saved_errno = errno;
  const int directory = call_kernel(SYS_openat, AT_FDCWD, client::get_mount_point(device),
                                    O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (directory >= 0) {
    call_kernel(SYS_ioctl, directory, kWriteBackCommand, &inode);
    call_kernel(SYS_close, directory);
  }
  errno = saved_errno;
}

}  // namespace

void track_writable_mapping(const void* address, size_t length, client::InodeIdentity file) {
  if (!does_munmap_queue_writebacks()) return;
  for (size_t index = 0; index < mappings.size(); ++index) {
    Mapping& mapping = mappings[index];
    if (mapping.is_used || mapping.is_used.exchange(true)) continue;
    for (size_t limit = mapping_limit; limit <= index;) {
      mapping_limit.compare_exchange_weak(limit, index + 1);
    }
    mapping.device = file.device;
    mapping.inode = file.inode;
    mapping.begin = std::bit_cast<uintptr_t>(address);
    mapping.end = mapping.begin + length;
    return;
  }
}

void track_moved_mapping(const void* address, const void* new_address, size_t new_length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  for (const Mapping& mapping : get_mappings()) {
    if (mapping.overlaps_range(begin, begin + 1))
      return track_writable_mapping(new_address, new_length, {mapping.device, mapping.inode});
  }
}

void write_back_mappings(const void* address, size_t length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  for (Mapping& mapping : get_mappings()) {
    if (!mapping.overlaps_range(begin, begin + length)) continue;
    write_back_file(mapping.device, mapping.inode);
    uintptr_t end = mapping.end;
    if (begin <= mapping.begin && end != 0 && end <= begin + length &&
        mapping.end.compare_exchange_strong(end, 0)) {
      mapping.is_used = false;
    }
  }
}

}  // namespace mayfly::preload
