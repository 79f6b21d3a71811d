#include "fuse/read_destination.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <optional>
#include <sstream>
#include <thread>
#include <vector>

#include <fmt/format.h>

#include "base/units.h"

namespace mayfly {
namespace {

/// Has the layout of `iovec`, for addresses in another process.
struct AddressRange {
  uintptr_t begin = 0;
  size_t length = 0;
};
using AddressRanges = std::vector<AddressRange>;

bool do_ranges_overlap(AddressRange left, AddressRange right) {
  return left.begin < right.begin + right.length && right.begin < left.begin + left.length;
}

std::optional<AddressRanges> find_writable_mappings(pid_t thread, std::span<const FileId> files) {
  std::ifstream maps(fmt::format("/proc/{}/maps", thread));
  if (!maps) return std::nullopt;
  AddressRanges mappings;
  for (std::string line; std::getline(maps, line);) {
    uintptr_t begin = 0;
    uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    std::string ignored;
    FileId file;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions >> ignored >>
        ignored >> std::dec >> file.value;
    if (permissions.ends_with('s') && permissions[1] == 'w' &&
        std::ranges::count(files, file) > 0) {
      mappings.push_back({begin, end - begin});
    }
  }
  return mappings;
}

/// Returns the number and the arguments of the system call. The kernel shows them only once the
/// thread sleeps, which can be after its request has arrived.
std::string read_system_call(pid_t thread) {
  constexpr int kMaxAttemptCount = 1000;
  std::string line;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    std::getline(std::ifstream(fmt::format("/proc/{}/syscall", thread)), line);
    if (line != "running") break;
    std::this_thread::sleep_for(1ms);
  }
  return line;
}

std::optional<AddressRanges> find_read_buffers(pid_t thread) {
  long number = 0;
  std::string descriptor;
  uintptr_t address = 0;
  size_t count = 0;
  std::istringstream call(read_system_call(thread));
  if (!(call >> number >> descriptor >> std::hex >> address >> count)) return std::nullopt;
  if (number == SYS_read || number == SYS_pread64) return AddressRanges{{address, count}};
  if (number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range) {
    return AddressRanges();
  }
  if (number != SYS_readv && number != SYS_preadv && number != SYS_preadv2) return std::nullopt;

  AddressRanges buffers(std::min<size_t>(count, IOV_MAX));
  std::ifstream memory;
  memory.rdbuf()->pubsetbuf(nullptr, 0);
  memory.open(fmt::format("/proc/{}/mem", thread));
  memory.seekg(static_cast<std::streamoff>(address));
  memory.read(reinterpret_cast<char*>(buffers.data()),
              std::ssize(std::as_bytes(std::span(buffers))));
  return memory ? std::optional(buffers) : std::nullopt;
}

}  // namespace

ReadDestination find_read_destination(pid_t thread, std::span<const FileId> files) {
  const std::optional<AddressRanges> mappings = find_writable_mappings(thread, files);
  if (!mappings) return ReadDestination::kUnknown;
  if (mappings->empty()) return ReadDestination::kOtherMemory;
  const std::optional<AddressRanges> buffers = find_read_buffers(thread);
  if (!buffers) return ReadDestination::kUnknown;
  const auto overlap = std::ranges::find_first_of(*buffers, *mappings, do_ranges_overlap);
  return overlap == buffers->end() ? ReadDestination::kOtherMemory : ReadDestination::kMapping;
}

}  // namespace mayfly
