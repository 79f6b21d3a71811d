#include "fuse/descriptor_table.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

namespace mayfly {

void close_other_descriptors(std::initializer_list<int> kept_descriptors) {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/thread-self/fd", error)) {
    descriptors.push_back(std::stoi(entry.path().filename()));
  }
  for (const int descriptor : descriptors) {
    // ThreadSanitizer's wrapper of close() assumes that all threads share one table.
    if (std::ranges::count(kept_descriptors, descriptor) == 0) ::syscall(SYS_close, descriptor);
  }
}

}  // namespace mayfly
