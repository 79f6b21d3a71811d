#include "storage/page_io.h"

#include "base/task_group.h"

namespace mayfly {
namespace {

constexpr size_t kMaxPagesPerRun = 128;
constexpr size_t kMaxConcurrentRuns = 8;

}  // namespace

Task<Status> PageIo::transfer_pages(Direction direction, std::span<const PageTransfer> pages) {
  std::vector<std::span<const PageTransfer>> runs;
  while (!pages.empty()) {
    const size_t max_count = std::min(pages.size(), kMaxPagesPerRun);
    size_t count = 1;
    while (count < max_count && pages[count].page == pages.front().page + count) ++count;
    runs.push_back(pages.first(count));
    pages = pages.subspan(count);
  }
  co_return co_await run_concurrently(runs.size(), kMaxConcurrentRuns, [&](size_t index) {
    return transfer_run(direction, runs[index]);
  });
}

Duration PageIo::get_oldest_operation_age() const {
  return operations_.empty() ? 0ns : executor_.get_time() - operations_.front().start_time;
}

Task<Status> PageIo::transfer_run(Direction direction, std::span<const PageTransfer> run) {
  Disk::Segments segments;
  segments.reserve(run.size());
  for (const PageTransfer& transfer : run) segments.push_back(transfer.buffer.get_bytes());
  const size_t begin = run.front().begin / kDiskAlignment * kDiskAlignment;
  const size_t end = divide_rounding_up(run.back().end, kDiskAlignment) * kDiskAlignment;
  segments.back() = segments.back().first(end);
  segments.front() = segments.front().subspan(begin);
  const uint64_t offset = run.front().page * kBlockSize + begin;

  Operation operation;
  operation.start_time = executor_.get_time();
  operations_.push_back(operation);
  if (direction == Direction::kWrite) co_return co_await disk_->write(offset, std::move(segments));
  last_read_time_ = operation.start_time;
  co_return co_await disk_->read(offset, std::move(segments));
}

}  // namespace mayfly
