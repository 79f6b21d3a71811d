#include "storage/page_io.h"

#include "base/task_group.h"

namespace mayfly {
namespace {

constexpr size_t kMaxPagesPerRun = 128;
constexpr size_t kMaxConcurrentRuns = 8;
constexpr size_t kPagesPerStripe = kMiB / kBlockSize;

}  // namespace

Task<Status> PageIo::transfer_pages(Direction direction, std::span<const PageTransfer> pages) {
  std::vector<std::span<const PageTransfer>> runs;
  while (!pages.empty()) {
    const size_t max_count = std::min(pages.size(), kMaxPagesPerRun);
    size_t count = 1;
    const DiskPage first = pages.front().page;
    while (count < max_count && pages[count].page == first + count &&
           (pages[count].page % kPagesPerStripe != 0 ||
            get_device_index(pages[count].page) == get_device_index(first))) {
      ++count;
    }
    runs.push_back(pages.first(count));
    pages = pages.subspan(count);
  }
  co_return co_await run_concurrently(runs.size(), kMaxConcurrentRuns, [&](size_t index) {
    return transfer_run(direction, runs[index]);
  });
}

std::vector<DiskPage> PageIo::get_device_pages() const {
  std::vector<DiskPage> pages;
  if (disk_ == nullptr) return pages;
  for (const uint64_t offset : disk_->get_device_offsets()) pages.push_back(offset / kBlockSize);
  return pages;
}

Task<Status> PageIo::transfer_run(Direction direction, std::span<const PageTransfer> run) {
  const bool is_read = direction != Direction::kWrite;
  const auto operation = std::make_shared<Operation>();
  operation->queue = {get_device_index(run.front().page), !is_read};
  const auto is_abandoned = [&] {
    return is_read && (monitor_.is_stalled(operation->queue) || operation->is_hung());
  };
  operation->run.assign(run.begin(), run.end());
  if (!is_abandoned()) {
    executor_.spawn(execute_operation(direction, operation));
    while (!operation->status && !is_abandoned()) co_await operation->status_changed.wait();
  }
  if (!operation->status) co_return make_error(kNotServing, "the disk is stalled");
  co_return *std::move(operation->status);
}

Task<> PageIo::execute_operation(Direction direction, std::shared_ptr<Operation> operation) {
  const std::span<const PageTransfer> run = operation->run;
  Disk::Segments segments;
  segments.reserve(run.size());
  for (const PageTransfer& transfer : run) segments.push_back(transfer.buffer.get_bytes());
  const size_t begin = run.front().begin / kDiskAlignment * kDiskAlignment;
  const size_t end = divide_rounding_up(run.back().end, kDiskAlignment) * kDiskAlignment;
  segments.back() = segments.back().first(end);
  segments.front() = segments.front().subspan(begin);
  const uint64_t offset = run.front().page * kBlockSize + begin;

  operation->start_time = executor_.get_time();
  operations_.push_back(*operation);
  monitor_.record_start(operation->start_time, operation->queue);
  if (!std::exchange(has_tick_task_, true)) executor_.spawn(run_monitor_ticks());
  if (direction == Direction::kWrite) {
    operation->status = co_await disk_->write(offset, std::move(segments));
  } else {
    const uint64_t awaited_bytes =
        direction == Direction::kBackgroundRead ? 0 : run.size() * kBlockSize;
    pending_read_bytes_ += awaited_bytes;
    if (awaited_bytes > 0) last_read_time_ = operation->start_time;
    operation->status = co_await (direction == Direction::kPriorityRead
                                      ? disk_->read_with_priority(offset, std::move(segments))
                                      : disk_->read(offset, std::move(segments)));
    pending_read_bytes_ -= awaited_bytes;
  }
  transferred_bytes_ += run.size() * kBlockSize;
  monitor_.record_completion(executor_.get_time(), operation->queue, run.size() * kBlockSize,
                             *operation->status);
  operation->unlink();
  operation->status_changed.notify_all();
}

Task<> PageIo::run_monitor_ticks() {
  do {
    co_await sleep_for(DiskMonitor::kTickInterval);
    monitor_.advance_tick(executor_.get_time());
    for (Operation& operation : operations_) {
      ++operation.tick_count;
      if (operation.is_hung()) monitor_.record_failure();
      if (operation.is_hung() || monitor_.is_stalled(operation.queue))
        operation.status_changed.notify_all();
    }
  } while (monitor_.needs_ticks());
  has_tick_task_ = false;
}

}  // namespace mayfly
