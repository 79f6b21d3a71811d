// The part of `PageCache` that protects the pages of mappings from the loads of the kernel's size.
//
// A load sets the size, and later discards the pages beyond it, even dirty ones. In the cached mode
// it then also drops all others, even pinned ones.

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {
namespace {

/// A load may be waiting for a page that a cached `write` keeps locked until its reply.
constexpr Duration kSmallerLoadTimeout = 1s;

}  // namespace

/// Precedes the reply to a WRITE whose bytes are stored up to `end`. Its caller may then store into
/// the added range, so no load of a smaller size may be left. Later loads have the new size.
Task<Status> PageCache::wait_for_smaller_loads(KernelFile file, uint64_t end) {
  const std::shared_ptr<InodeLockHold> hold = files_.at(file.id)->inode_lock;
  const auto has_smaller_load = [&] {
    return hold && !hold->pending_sizes.empty() && *hold->pending_sizes.begin() < end;
  };
  // Without this exception, a write that overlaps a truncate and a read would often fail.
  if (has_smaller_load() && !file.is_direct && may_map_range_) {
    const FileRange range = {file.id, *hold->pending_sizes.begin(), end};
    const CallingProcess process = co_await CurrentProcess();
    if (!co_await may_map_range_(process.id, range)) co_return {};
  }
  const TimePoint deadline = executor_.get_time() + kSmallerLoadTimeout;
  while (has_smaller_load()) {
    if (file.is_direct) {
      co_await hold->changed.wait();
    } else if (!co_await hold->changed.wait(deadline)) {
      co_return make_error(EIO, "a write up to offset {} of inode {} overlaps a change of its size",
                           end, file.id);
    }
  }
  co_return {};
}

/// Extends the `kernel` size of a file that may be mapped to that of `attributes` without a load,
/// which drops only the old last page. Returns false if it has left that to a load. Call it with
/// the update lock.
Task<Result<bool>> PageCache::try_raise_size(CachedFile& cached, Attributes attributes,
                                             KernelAttributes kernel) {
  const FileId file = attributes.id;
  // A cached `read` would return the padding of a concurrent truncate on another node.
  if (!does_load_drop_pages_ || !may_be_mapped(file) || kernel.size >= attributes.size ||
      kernel.mode != attributes.mode ||
      !std::ranges::all_of(cached.handles, &KernelFile::is_direct)) {
    co_return false;
  }
  const uint64_t open_serial = cached.open_serial;
  CO_RETURN_IF_ERROR(co_await drop_padding(cached, kernel.size));
  CO_ASSIGN_OR_RETURN(const Attributes latest, co_await file_system_.get_attributes(file));
  // Unlike a load, the extension would take effect after a truncate on this node.
  if (latest.truncate_count != attributes.truncate_count || cached.forced_reply ||
      cached.has_overdue_reply || cached.open_serial != open_serial ||
      cached.padding_offset < attributes.size) {
    co_return false;
  }
  {
    cached.is_raising_size = true;
    const absl::Cleanup end_raise = [&] {
      cached.is_raising_size = false;
      size_update_changed_.notify_all();
    };
    co_await raise_kernel_size(file, attributes.size);
  }
  // The kernel may have zeroed the page beyond the lower size.
  if (kernel.size % get_page_size() != 0)
    CO_RETURN_IF_ERROR(
        co_await mapped_pages_.invalidate_pages({file, kernel.size, kernel.size + 1}));
  co_return true;
}

}  // namespace mayfly
