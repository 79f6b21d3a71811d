// The replacements of the calls that create and remove mappings.
//
// A mapping of a descriptor that bypasses the page cache drops all pages of its file, even pinned
// ones, and before Linux 6.6 it cannot be shared. So the library maps a second descriptor.

#include "client/preload/mapping_calls.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <bit>

#include "client/library/mount_table.h"
#include "client/preload/descriptor_moves.h"
#include "client/preload/interpose.h"
#include "client/preload/mapping_readahead.h"
#include "client/preload/mapping_reports.h"
#include "client/preload/mapping_writebacks.h"
#include "client/preload/read_mount_opens.h"
#include "client/preload/reopen.h"
#include "client/preload/shared_mappings.h"

namespace mayfly::preload {
namespace {

/// The library fails a mapping of this invalid descriptor with an error that Linux does not use.
constexpr int kProbeDescriptor = -0x4d46;
constexpr int kProbeError = EALREADY;

/// The definition that the program's calls reach first.
constinit std::atomic<decltype(&::mmap)> first_mmap = nullptr;

[[gnu::constructor]] void resolve_first_mmap() {
  first_mmap = reinterpret_cast<decltype(&::mmap)>(::dlsym(RTLD_DEFAULT, "mmap"));
}

/// Returns `map_descriptor` for a descriptor that uses the page cache, if `descriptor` needs one.
void* map_cached_descriptor(int descriptor, auto map_descriptor) {
  // A mapping of the read mount would not show the stores of a later writable one on this node.
  int reopened = open_main_descriptor(descriptor);
  if (reopened < 0 && is_movable(descriptor)) {
    // This waits for another thread's move, which replaces the descriptor before its entry.
    const MoveResult moved =
        reopened == -EIO ? MoveResult::kUnreachable : move_descriptor(descriptor);
    if (moved != MoveResult::kDone) {
      if (!report_mount_error(moved)) errno = ENFILE;
      return MAP_FAILED;
    }
  }
  if (reopened < 0) reopened = open_mapping_descriptor(descriptor);
  if (reopened < 0) return map_descriptor(descriptor);
  void* const result = map_descriptor(reopened);
  const int error = errno;
  call_kernel(SYS_close, reopened);
  errno = error;
  return result;
}

bool is_fuse_descriptor(int descriptor) {
  const int saved_errno = errno;
  struct statfs status = {};
  const bool is_fuse =
      call_kernel(SYS_fstatfs, descriptor, &status) == 0 && status.f_type == FUSE_SUPER_MAGIC;
  errno = saved_errno;
  return is_fuse;
}

bool is_read_write_descriptor(int descriptor) {
  return (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDWR;
}

void add_writable_mapping(const void* address, size_t length, client::InodeIdentity file) {
  record_shared_mapping(address, length);
  track_writable_mapping(address, length, file);
  report_writable_mapping(address, length, file);
}

/// `map_descriptor` makes the call of `request` with another descriptor.
void* create_mapping(const MappingRequest& request, auto map_descriptor) {
  const int descriptor = request.descriptor;
  if (descriptor == kProbeDescriptor) {
    errno = kProbeError;
    return MAP_FAILED;
  }
  std::optional<MappingWithdrawal> withdrawal;
  if ((request.flags & MAP_FIXED) != 0) withdrawal.emplace(request.address, request.length);
  if ((request.flags & MAP_ANONYMOUS) != 0 || descriptor < 0) return map_descriptor(descriptor);
  const std::optional<client::InodeIdentity> file = client::identify_store_file(descriptor);
  if (!file || file->type != S_IFREG) {
    void* const result = map_descriptor(descriptor);
    // The descriptor may come from a mount that this process does not know.
    return result == MAP_FAILED && errno == ENODEV && is_fuse_descriptor(descriptor)
               ? map_cached_descriptor(descriptor, map_descriptor)
               : result;
  }
  void* const result = map_cached_descriptor(descriptor, map_descriptor);
  if (result == MAP_FAILED) return result;
  start_mapping_readahead(result, request.length, request.offset);
  if ((request.flags & MAP_SHARED) == 0) return result;
  if ((request.protection & PROT_WRITE) != 0) {
    add_writable_mapping(result, request.length, *file);
  } else if (is_read_write_descriptor(descriptor)) {
    record_protected_mapping(result, request.length, *file);
  }
  return result;
}

[[gnu::destructor]] void end_mappings_at_exit() { prepare_exit(); }

}  // namespace

void prepare_exit() {
  // The mappings of a child of `vfork` are those of its parent.
  if (client::CallScope::is_available()) write_back_mappings(nullptr, SIZE_MAX);
  report_process_end(true);
}

bool is_mmap_intercepted() {
  static constinit std::atomic<bool> is_confirmed = false;
  if (is_confirmed) return true;
  const int saved_errno = errno;
  if (first_mmap == nullptr) resolve_first_mmap();  // Another library's constructor opens a file.
  // A sanitizer or profiler forwards the call, so the address alone does not tell.
  const void* const result =
      first_mmap.load()(nullptr, 1, PROT_READ, MAP_SHARED, kProbeDescriptor, 0);
  if (result == MAP_FAILED && errno == kProbeError) is_confirmed = true;
  errno = saved_errno;
  return is_confirmed;
}

void prepare_unmapping(const void* address, size_t length) {
  record_mapping_usage(address, length);
  write_back_mappings(address, length);
}

long finish_protection_change(long result, const void* address, size_t length, int protection) {
  if (result != 0 || (protection & PROT_WRITE) == 0) return result;
  while (const std::optional<ProtectedMapping> mapping = take_protected_mapping(address, length))
    add_writable_mapping(mapping->address, mapping->length, mapping->file);
  return result;
}

long map_with_system_call(const MappingRequest& request) {
  return std::bit_cast<long>(create_mapping(request, [&](long descriptor) {
    return std::bit_cast<void*>(libc_syscall(SYS_mmap, request.address, request.length,
                                             long{request.protection}, long{request.flags},
                                             descriptor, request.offset));
  }));
}

MAYFLY_INTERPOSE(void*, mmap, void* address, size_t length, int protection, int flags,
                 int descriptor, off_t offset) {
  return create_mapping({address, length, protection, flags, descriptor, offset}, [&](int mapped) {
    return next_mmap(address, length, protection, flags, mapped, offset);
  });
}
MAYFLY_ALIAS(mmap64, mmap);

// The last parameter is optional, and libc reads it only for the flags that need it.
MAYFLY_INTERPOSE(void*, mremap, void* address, size_t length, size_t new_length, int flags,
                 void* new_address) {
  void* const result = next_mremap(address, length, new_length, flags, new_address);
  if (result != MAP_FAILED) move_mapping_reports(address, length, result, new_length);
  if (result != MAP_FAILED && may_overlap_shared_mapping(address, 1)) {
    record_shared_mapping(result, new_length);
    track_moved_mapping(address, result, new_length);
  }
  return result;
}

MAYFLY_INTERPOSE(int, munmap, void* address, size_t length) {
  return run_unmapping(address, length, [&] { return next_munmap(address, length); });
}

MAYFLY_INTERPOSE(int, mprotect, void* address, size_t length, int protection) {
  const int result = next_mprotect(address, length, protection);
  return static_cast<int>(finish_protection_change(result, address, length, protection));
}

MAYFLY_INTERPOSE(void, _exit, int status) {
  prepare_exit();
  next__exit(status);
}
MAYFLY_ALIAS(_Exit, _exit);

}  // namespace mayfly::preload
