#include "frontend/fuse/inspection/descriptor_table.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include <absl/strings/numbers.h>

namespace mayfly {

// The system calls are raw because ThreadSanitizer's wrappers assume one table for all threads.
void close_other_descriptors(const std::vector<int>& kept_descriptors) {
  const long listing = ::syscall(SYS_openat, AT_FDCWD, "/proc/thread-self/fd", O_DIRECTORY);
  dirent64 entry = {};
  while (::syscall(SYS_getdents64, listing, &entry, sizeof(entry)) > 0) {
    int descriptor = 0;
    if (absl::SimpleAtoi(entry.d_name, &descriptor) && descriptor != listing &&
        std::ranges::count(kept_descriptors, descriptor) == 0) {
      ::syscall(SYS_close, descriptor);
    }
    ::syscall(SYS_lseek, listing, entry.d_off, SEEK_SET);  // The call may have returned several.
  }
  ::syscall(SYS_close, listing);
}

}  // namespace mayfly
