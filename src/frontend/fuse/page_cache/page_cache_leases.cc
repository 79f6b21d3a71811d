// The part of `PageCache` that acts while no other node's sync reaches this one. See
// lease_monitor.h.

#include <algorithm>

#include "base/kernel_version.h"
#include "base/task_group.h"
#include "frontend/fuse/page_cache/page_cache.h"
#include "frontend/fuse/page_cache/unlocked_pages.h"

namespace mayfly {
namespace {

/// The default `dirty_expire_centisecs` and `dirty_writeback_centisecs` together.
constexpr Duration kMaxDirtyTime = 35s;

constexpr Duration kWaiterPollInterval = 250ms;
constexpr size_t kRevalidationConcurrency = 16;

}  // namespace

std::vector<FileId> PageCache::list_readable_files() const {
  std::vector<FileId> files;
  for (const auto& [file, cached] : files_) {
    if (has_readers(file)) files.push_back(file);
  }
  return files;
}

void PageCache::drop_all_pages(bool keeps_writable_mappings) {
  std::vector<FileId> files = list_readable_files();
  // An invalidation of dirty pages may keep its thread until their writeback has ended.
  std::ranges::partition(files, [this](FileId file) { return !may_be_mapped(file); });
  for (const FileId file : files) {
    if (keeps_writable_mappings && may_be_mapped(file)) break;
    if (may_be_mapped(file)) writeback_resume_time_ = executor_.get_time() + kMaxDirtyTime;
    if (files_.at(file)->has_pages) executor_.spawn(drop_pages(files_.at(file)));
  }
}

/// An invalidation takes the pages in order, and stops at one that is locked or dirty until its
/// request has a reply. So such pages go last. Failures mean that the mount is gone.
///
/// It takes no update lock, whose holder may be waiting for the network. It needs none, because it
/// changes neither the size nor a record, like the kernel's own invalidations.
Task<> PageCache::drop_pages(FilePointer cached) {
  const FileId file = cached->validated.id;
  if (may_be_mapped(file)) {
    const Result<std::vector<FileRange>> clean = co_await descriptors_.find_clean_ranges(file);
    for (size_t index = 0; clean && index < clean->size(); ++index)
      co_await drop_unlocked_pages(pages_, (*clean)[index], cached->pending_reads);
    // The kernel queues copies of the dirty pages, which are clean from then on.
    if (does_munmap_queue_writebacks()) std::ignore = co_await descriptors_.start_writeback(file);
    if (!find_file(file)) descriptors_.close_file(file);
  }
  co_await drop_unlocked_pages(pages_, {file, 0, kMaxFileSize}, cached->pending_reads);
  std::ignore = co_await pages_.invalidate_pages({file, 0, kMaxFileSize}, 0);
}

Task<> PageCache::delay_writeback(FileId file, std::function<Task<bool>()> is_awaited) {
  const auto is_delayed = [&] {
    return executor_.get_time() < writeback_resume_time_ && files_.at(file)->write_back_count == 0;
  };
  while (is_delayed()) {
    if (co_await is_awaited()) co_return;
    if (is_delayed()) co_await writebacks_resumed_.wait(executor_.get_time() + kWaiterPollInterval);
  }
}

void PageCache::resume_writebacks() {
  writeback_resume_time_ = {};
  writebacks_resumed_.notify_all();
}

Task<> PageCache::revalidate_readable_files() {
  const std::vector<FileId> files = list_readable_files();
  const auto revalidate = [&](size_t index) -> Task<Status> {
    co_await update_mount({files[index], MountAction::kRevalidate});
    co_return {};
  };
  std::ignore = co_await run_concurrently(files.size(), kRevalidationConcurrency, revalidate);
}

}  // namespace mayfly
