#include "client/preload/mapping_readahead.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <memory>
#include <span>

#include "base/units.h"
#include "client/preload/next_function.h"

namespace mayfly::preload {
namespace {

/// The kernel's readahead window. It also cuts a longer MADV_WILLNEED short.
constexpr uint64_t kKernelWindowBytes = 128 * kKiB;
/// The search for the used pages takes time in proportion to the mapping's length.
constexpr uint64_t kMaxMappingBytes = 256 * kMiB;
constexpr uint64_t kMaxReadaheadBytes = 8 * kMiB;
constexpr uint64_t kPagePresentBit = uint64_t{1} << 63;

struct Extent {
  uint64_t begin = 0;
  uint64_t end = 0;
};

/// The first few extents of a set of file offsets, in ascending order.
class ExtentList {
 public:
  std::span<const Extent> get_extents() const { return std::span(extents_).first(count_); }

  void append_extent(Extent extent) {
    if (extent.begin >= extent.end) return;
    if (count_ > 0 && extents_[count_ - 1].end == extent.begin) {
      extents_[count_ - 1].end = extent.end;
    } else if (count_ < extents_.size()) {
      extents_[count_++] = extent;
    }
  }

  ExtentList intersect_with(const ExtentList& other) const {
    ExtentList common;
    for (const Extent& left : get_extents()) {
      for (const Extent& right : other.get_extents())
        common.append_extent({std::max(left.begin, right.begin), std::min(left.end, right.end)});
    }
    return common;
  }

 private:
  std::array<Extent, 8> extents_ = {};
  size_t count_ = 0;
};

struct LiveMapping {
  std::atomic<uintptr_t> address = 0;
  Extent extent;
};

class MappingPredictor {
 public:
  /// Calls `function` unless another thread, or the code that a signal has interrupted, is inside.
  void try_run(auto function) {
    if (is_busy_.exchange(true, std::memory_order_acquire)) return;
    const int saved_errno = errno;
    function();
    errno = saved_errno;
    is_busy_.store(false, std::memory_order_release);
  }

  /// Returns the extents to read ahead.
  ExtentList add_mapping(uintptr_t address, Extent extent) {
    LiveMapping* mapping = find_mapping(0);
    if (mapping == nullptr) {
      // The process keeps its mappings, so nothing would correct a wrong prediction.
      predicted_ = last_used_ = {};
      mapping = &mappings_[replacement_count_++ % mappings_.size()];
    }
    mapping->extent = extent;
    mapping->address = address;
    ExtentList mapped;
    mapped.append_extent(extent);
    return predicted_.intersect_with(mapped);
  }

  /// Needs no `try_run`.
  LiveMapping* find_mapping(uintptr_t address) {
    const auto found = std::ranges::find_if(
        mappings_, [address](const LiveMapping& mapping) { return mapping.address == address; });
    return found == mappings_.end() ? nullptr : &*found;
  }

  void remove_mapping(LiveMapping& mapping) {
    const ExtentList used = find_used_extents(mapping);
    predicted_ = used.intersect_with(last_used_);
    last_used_ = used;
    mapping.address = 0;
  }

 private:
  /// A fault also maps the cached pages of its aligned 64 KiB, so the result has these too.
  ExtentList find_used_extents(const LiveMapping& mapping) {
    ExtentList used;
    const int page_map =
        call_kernel(SYS_openat, AT_FDCWD, "/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC);
    if (page_map < 0) return used;
    const uint64_t page_size = ::getpagesize();
    for (uint64_t offset = mapping.extent.begin; offset < mapping.extent.end;) {
      const uint64_t first_page = (mapping.address + offset - mapping.extent.begin) / page_size;
      const uint64_t count =
          std::min(divide_rounding_up(mapping.extent.end - offset, page_size), pages_.size());
      const int length = call_kernel(SYS_pread64, page_map, pages_.data(), count * sizeof(uint64_t),
                                     first_page * sizeof(uint64_t));
      if (length <= 0) break;
      for (const uint64_t page : std::span(pages_).first(length / sizeof(uint64_t))) {
        if ((page & kPagePresentBit) != 0) used.append_extent({offset, offset + page_size});
        offset += page_size;
      }
    }
    call_kernel(SYS_close, page_map);
    return used;
  }

  std::atomic<bool> is_busy_ = false;
  std::array<LiveMapping, 32> mappings_;
  size_t replacement_count_ = 0;
  ExtentList last_used_;
  ExtentList predicted_;
  std::array<uint64_t, 2048> pages_ = {};
};

constinit MappingPredictor predictor;

[[gnu::constructor]] void register_predictor_reset() {
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&predictor); });
}

bool is_predicted_length(size_t length) {
  return length > kKernelWindowBytes && length <= kMaxMappingBytes;
}

}  // namespace

void start_mapping_readahead(void* address, size_t length, off_t offset) {
  if (!is_predicted_length(length)) return;
  const auto begin = static_cast<uint64_t>(offset);
  ExtentList predicted;
  predictor.try_run([&] {
    predicted = predictor.add_mapping(std::bit_cast<uintptr_t>(address), {begin, begin + length});
  });
  const int saved_errno = errno;
  uint64_t remaining_bytes = kMaxReadaheadBytes;
  for (const Extent& extent : predicted.get_extents()) {
    for (uint64_t position = extent.begin; position < extent.end && remaining_bytes > 0;) {
      const uint64_t size = std::min({extent.end - position, kKernelWindowBytes, remaining_bytes});
      ::madvise(static_cast<std::byte*>(address) + (position - begin), size, MADV_WILLNEED);
      position += size;
      remaining_bytes -= size;
    }
  }
  errno = saved_errno;
}

void record_mapping_usage(const void* address, size_t length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  if (!is_predicted_length(length) || begin == 0 || predictor.find_mapping(begin) == nullptr)
    return;
  predictor.try_run([begin] {
    if (LiveMapping* const mapping = predictor.find_mapping(begin))
      predictor.remove_mapping(*mapping);
  });
}

}  // namespace mayfly::preload
