#include "frontend/fuse/read_mount/page_prefetcher.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "frontend/fuse/mount/read_names.h"

namespace mayfly {
namespace {

/// `NodePages` needs the other threads.
constexpr size_t kMaxTaskCount = 2;
constexpr size_t kMaxBatchSize = 4;
constexpr size_t kMaxQueueSize = 256;
constexpr size_t kMaxFileCount = 1024;

/// The node's other processes predict the same ranges at about the same time. The main mount
/// retains the pages for longer.
constexpr Duration kRecordLifetime = 2s;

/// The kernel cuts a readahead at its window, which POSIX_FADV_SEQUENTIAL doubles to this.
constexpr uint64_t kRequestBytes = 256 * kKiB;

// After a failure, the client's own faults read the pages.
void read_pages_ahead(int id_directory, FileId file, const RangeList& ranges) {
  const auto descriptor = static_cast<int>(::syscall(
      SYS_openat, id_directory, ipc::format_id_name(file).data(), ipc::kMappingOpenFlags));
  if (descriptor < 0) return;
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_SEQUENTIAL);
  for (const ByteRange& range : ranges) {
    for (uint64_t offset = range.begin; offset < range.end; offset += kRequestBytes) {
      ::posix_fadvise(descriptor, static_cast<off_t>(offset),
                      static_cast<off_t>(std::min(kRequestBytes, range.end - offset)),
                      POSIX_FADV_WILLNEED);
    }
  }
  ::syscall(SYS_close, descriptor);
}

}  // namespace

void PagePrefetcher::add_ranges(FileId file, std::span<const ByteRange> ranges) {
  if (queue_.size() == kMaxQueueSize) return;
  if (files_.size() >= kMaxFileCount)
    absl::erase_if(files_, [](const auto& row) { return !row.second.is_queued; });
  RecentFile& recent = files_[file];
  const TimePoint now = executor_.get_time();
  if (!recent.is_queued && now >= recent.expiry_time) recent = {{}, now + kRecordLifetime};
  const uint64_t known_bytes = count_range_bytes(recent.ranges);
  for (const ByteRange& range : ranges) add_block_range(recent.ranges, range);
  if (count_range_bytes(recent.ranges) == known_bytes || std::exchange(recent.is_queued, true))
    return;
  queue_.push_back(file);
  if (task_count_ == kMaxTaskCount) return;
  ++task_count_;
  executor_.spawn(run_jobs());
}

Task<> PagePrefetcher::run_jobs() {
  while (!queue_.empty()) {
    std::vector<std::pair<FileId, RangeList>> batch;
    for (; !queue_.empty() && batch.size() < kMaxBatchSize; queue_.pop_front()) {
      RecentFile& recent = files_.at(queue_.front());
      recent.is_queued = false;
      batch.emplace_back(queue_.front(), recent.ranges);
    }
    PrivateThreads::Operation read_batch = [directory = id_directory_, batch = std::move(batch)] {
      for (const auto& [file, ranges] : batch) read_pages_ahead(directory, file, ranges);
      return 0;
    };
    co_await threads_.run_operation(std::move(read_batch));
  }
  --task_count_;
}

}  // namespace mayfly
