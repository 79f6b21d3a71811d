#include "frontend/fuse/read_mount/node_pages.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <absl/cleanup/cleanup.h>

#include "frontend/fuse/mount/task_timeout.h"
#include "frontend/fuse/page_cache/unlocked_pages.h"
#include "fs/api/client.h"
#include "fs/cache/file_cache.h"

namespace mayfly {
namespace {

/// A mapped page is never unused. The client library maps no descriptor of this mount.
constexpr Duration kLastPageTimeout = 5s;
constexpr Duration kMappedLastPageTimeout = 20ms;

constexpr Duration kResizeTimeout = 60s;

/// A notification without a range blocks only while the kernel is evicting its inode.
constexpr Duration kEvictionProbeInterval = 100ms;
constexpr Duration kEvictionProbeTimeout = 3s;

int query_size(int descriptor, int flags, uint64_t& size) {
  struct statx status = {};
  const long result =
      ::syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | flags, STATX_SIZE, &status);
  size = status.stx_size;
  return result < 0 ? errno : 0;
}

/// Drops the pages from `offset` on that have no reference. Returns EBUSY if the first remains.
int drop_unused_pages(int descriptor, uint64_t offset) {
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  ::posix_fadvise(descriptor, static_cast<off_t>(offset), 0, POSIX_FADV_DONTNEED);
  // This waits for a pending READ of the page, and the server refuses a new one.
  std::byte value = {};
  return ::syscall(SYS_pread64, descriptor, &value, sizeof(value), offset) > 0 ? EBUSY : 0;
}

}  // namespace

Status NodePages::start_threads(int root) {
  root_ = root;
  return threads_.start_threads({root}, [] { return 0; });
}

Task<Result<ReadResult>> NodePages::read_pages(NodePointer node, uint64_t offset, uint64_t length) {
  node->has_pages = true;
  const ByteRange range = {offset, offset + length};
  node->pending_reads.push_back(range);
  const absl::Cleanup end_read = [&] {
    node->pending_reads.erase(std::ranges::find(node->pending_reads, range));
  };
  CO_RETURN_IF_ERROR(
      co_await page_cache_.get_page_extents().announce_range({node->file, offset, range.end}));
  while (true) {
    CO_ASSIGN_OR_RETURN(ReadResult data,
                        co_await file_system_.read_file(node->handle, offset, length));
    if (data.length == length) co_return data;
    const bool is_resizing = node->changes && node->changes->size_mutex.get_acquired_amount() > 0;
    if (!is_resizing && node->size <= offset + data.length) {
      ++node->short_read_count;
      co_return data;
    }
    data = {};
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await file_system_.measure_attributes(node->file));
    if (node->is_forgotten) co_return Error{EIO};
    get_changes(node).is_outdated = true;
    CO_RETURN_IF_ERROR(co_await lower_size_for_read(node, attributes.size));
  }
}

Task<Result<Attributes>> NodePages::revalidate_node(NodePointer node, bool is_outdated) {
  // A writeback takes the main mount's inode lock, whose holder may be waiting for this update.
  if (!is_outdated) CO_RETURN_IF_ERROR(co_await page_cache_.write_back_file(node->file));
  if (!node->changes && !is_outdated) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await file_system_.measure_attributes(node->file));
    if (!node->changes && !has_changed(*node, attributes)) co_return attributes;
  }
  ReadNode::Changes& changes = get_changes(node);
  const Credit lock = co_await changes.update_mutex.acquire(1);
  changes.is_outdated |= is_outdated;
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await file_system_.measure_attributes(node->file));
  changes.is_outdated |= has_changed(*node, attributes);
  if (!std::exchange(changes.is_outdated, false)) co_return attributes;
  // Until the caller of its LOOKUP runs again, the kernel has no inode to update.
  if (!co_await notifier_.has_inode(node->id)) {
    changes.is_outdated = true;
    co_return attributes;
  }
  node->validated = attributes;
  const auto update = [&](int descriptor) {
    return update_node(node, descriptor, attributes.size);
  };
  const Status status = co_await open_and_run(node, std::cref(update));
  changes.is_outdated |= !status;
  CO_RETURN_IF_ERROR(status);
  co_return attributes;
}

// Failures mean that the mount is gone.
Task<> NodePages::drop_pages(NodePointer node) {
  get_changes(node).is_outdated = true;
  const FileRange whole_pages = {node->id, 0, get_page_offset(node->size)};
  co_await drop_unlocked_pages(notifier_, whole_pages, node->pending_reads);
  Task<Status> drop =
      run_with_descriptor(node, std::bind_front(&NodePages::drop_last_page, this, node));
  // Another node's sync does not wait for longer.
  if (!co_await wait_with_timeout(executor_, discard_status(std::move(drop)),
                                  kMappedPageDropDelay / 2)) {
    std::ignore = co_await notifier_.invalidate_pages({node->id, whole_pages.end, kMaxFileSize}, 0);
  }
  std::ignore = co_await notifier_.invalidate_pages(whole_pages, 0);
}

ReadNode::Changes& NodePages::get_changes(const NodePointer& node) {
  if (!node->changes) node->changes = std::make_unique<ReadNode::Changes>();
  nodes_.retire_node(node);
  return *node->changes;
}

bool NodePages::has_changed(const ReadNode& node, const Attributes& attributes) {
  // A writer changes pages without changing the version.
  return node.validated.has_writer || attributes.has_writer || attributes.size != node.size ||
         attributes.version != node.validated.version ||
         attributes.sync_count != node.validated.sync_count || !file_cache_.export_file(node.file);
}

/// Call it with `update_mutex`.
Task<Status> NodePages::update_node(NodePointer node, int descriptor, uint64_t size) {
  ReadNode::Changes& changes = *node->changes;
  uint64_t stale_end = kMaxFileSize;
  if (size < node->size) {
    CO_RETURN_IF_ERROR(co_await lower_size(node, descriptor, size));
  } else {
    stale_end = get_page_offset(node->size);
    for (bool is_done = false; !is_done;) {
      while (changes.pending_resize_count > 0) co_await changes.resize_finished.wait();
      const std::pair state(node->size, node->short_read_count);
      CO_RETURN_IF_ERROR(co_await drop_last_page(node, descriptor));
      const Credit lock = co_await changes.size_mutex.acquire(1);
      if (size == node->size) break;
      is_done = state == std::pair(node->size, node->short_read_count);
      if (is_done) CO_RETURN_IF_ERROR(co_await resize_node(node, descriptor, size));
    }
  }
  if (!node->has_pages) co_return {};
  co_return co_await notifier_.invalidate_pages({node->id, 0, stale_end}, 0);
}

/// Drops a partial last page once no `read` is using it.
Task<Status> NodePages::drop_last_page(NodePointer node, int descriptor) {
  const uint64_t offset = get_page_offset(node->size);
  if (!node->has_pages || offset == node->size) co_return {};
  bool& is_mapped = node->changes->has_mapped_last_page;
  const TimePoint deadline =
      executor_.get_time() + (is_mapped ? kMappedLastPageTimeout : kLastPageTimeout);
  do {
    Credit slot = co_await probe_slots_.acquire(1);
    if (co_await threads_.run_operation([=] { return drop_unused_pages(descriptor, offset); }) == 0)
      co_return {};
    slot = {};
    co_await sleep_for(1ms);
  } while (executor_.get_time() < deadline);
  is_mapped = true;
  co_return co_await notifier_.invalidate_pages({node->id, offset, kMaxFileSize}, 0);
}

/// Returns once no resize is changing the size, and that is at most `size`.
Task<Status> NodePages::lower_size(NodePointer node, int descriptor, uint64_t size) {
  const Credit lock = co_await node->changes->size_mutex.acquire(1);
  if (node->size <= size) co_return {};
  co_return co_await resize_node(node, descriptor, size);
}

/// As `lower_size`, but fails if the kernel is evicting the inode. That waits for the caller's
/// READ, and any use of the inode waits for the eviction. Such a READ is a readahead without a
/// reader.
Task<Status> NodePages::lower_size_for_read(NodePointer node, uint64_t size) {
  ReadNode::Changes& changes = *node->changes;
  const Credit lock = co_await changes.short_read_mutex.acquire(1);
  struct State {
    std::optional<Status> status;
    Condition finished;
  };
  const auto state = std::make_shared<State>();
  if (!changes.is_probe_pending) {
    NodeOperation lower = [this, node, size](int descriptor) {
      return lower_size(node, descriptor, size);
    };
    executor_.spawn([](Task<Status> task, std::shared_ptr<State> shared) -> Task<> {
      shared->status = co_await task;
      shared->finished.notify_one();
    }(run_with_descriptor(node, std::move(lower)), state));
  }
  while (!state->status && !changes.is_probe_pending) {
    if (co_await state->finished.wait(executor_.get_time() + kEvictionProbeInterval)) break;
    co_await wait_with_timeout(executor_, probe_inode(node), kEvictionProbeTimeout);
  }
  if (state->status) co_return *state->status;
  co_return make_error(EIO, "the kernel is evicting inode {} of the read mount", node->file);
}

Task<> NodePages::probe_inode(NodePointer node) {
  node->changes->is_probe_pending = true;
  co_await notifier_.has_inode(node->id);
  node->changes->is_probe_pending = false;
}

/// Returns once the kernel has `size`. The resize may go on waiting for page locks. Call it with
/// `size_mutex`.
Task<Status> NodePages::resize_node(NodePointer node, int descriptor, uint64_t size) {
  const uint64_t old_size = std::exchange(node->size, size);
  const TimePoint deadline = executor_.get_time() + kResizeTimeout;
  const auto is_finished = std::make_shared<bool>(true);
  const auto kernel_size = std::make_shared<uint64_t>();
  while (executor_.get_time() < deadline) {
    // If the FORGET has crossed the private LOOKUP, only `descriptor` has an inode of this node.
    if (node->is_forgotten) co_return {};
    const bool was_finished = *is_finished;
    PrivateThreads::Operation measure = [descriptor, kernel_size] {
      return query_size(descriptor, AT_STATX_DONT_SYNC, *kernel_size);
    };
    if (co_await threads_.run_operation(std::move(measure)) != 0) break;
    if (*kernel_size == size) co_return {};
    // The kernel ignores a lower size if the inode has changed since its request.
    if (was_finished) {
      *is_finished = false;
      ++node->changes->pending_resize_count;
      executor_.spawn(run_resize(node, descriptor, old_size < size, is_finished));
    }
    co_await sleep_for(100us);
  }
  // The kernel has one of the two. With the higher one, no READ ends before its size.
  node->size = std::max(old_size, size);
  co_return make_error(EIO, "cannot set the kernel's size of inode {} to {}", node->file, size);
}

// `resize_node` checks the outcome.
Task<> NodePages::run_resize(NodePointer node, int descriptor, bool is_raised,
                             std::shared_ptr<bool> is_finished) {
  if (is_raised) {
    std::ignore = co_await notifier_.invalidate_pages({node->id}, node->size);
  } else {
    const Credit slot = co_await resize_slots_.acquire(1);
    co_await threads_.run_operation([descriptor] {
      uint64_t size = 0;
      return query_size(descriptor, AT_STATX_FORCE_SYNC, size);
    });
  }
  *is_finished = true;
  --node->changes->pending_resize_count;
  node->changes->resize_finished.notify_all();
}

/// Passes a descriptor of `threads_` to `operation`, unless the kernel has forgotten the node.
Task<Status> NodePages::run_with_descriptor(NodePointer node, NodeOperation operation) {
  if (!co_await notifier_.has_inode(node->id)) co_return {};
  co_return co_await open_and_run(node, std::move(operation));
}

Task<Status> NodePages::open_and_run(NodePointer node, NodeOperation operation) {
  std::vector names = {fmt::format("{:x}", node->id.value)};
  const auto descriptor = std::make_shared<int>();
  PrivateThreads::Operation open = [root = root_, name = names[0], descriptor] {
    *descriptor = static_cast<int>(::syscall(SYS_openat, root, name.c_str(), O_RDONLY));
    return *descriptor < 0 ? errno : 0;
  };
  const int code = co_await threads_.run_operation(std::move(open));
  // The name would keep the kernel from forgetting the node.
  co_await notifier_.drop_entries(kRootDirectory.value, std::move(names));
  if (code == ENOENT) co_return {};
  if (code != 0) co_return make_error(EIO, "cannot open inode {} on the read mount", node->file);
  const Status status = co_await operation(*descriptor);
  executor_.spawn(close_descriptor(node, *descriptor));
  co_return status;
}

/// Before Linux 6.16, `close` takes the inode lock, which `lseek` holds during its GETATTR.
Task<> NodePages::close_descriptor(NodePointer node, int descriptor) {
  while (node->changes->pending_resize_count > 0) co_await node->changes->resize_finished.wait();
  const Credit slot = co_await close_slots_.acquire(1);
  co_await threads_.run_operation(
      [descriptor] { return ::syscall(SYS_close, descriptor) == 0 ? 0 : errno; });
}

}  // namespace mayfly
