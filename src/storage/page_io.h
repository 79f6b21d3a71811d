#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/condition.h"
#include "base/executor.h"
#include "storage/disk.h"
#include "storage/disk_allocator.h"
#include "storage/disk_monitor.h"

namespace mayfly {

/// The bytes from `begin` to `end` of a disk page, and a full block with the same layout.
struct PageTransfer {
  DiskPage page = 0;
  Buffer buffer;
  size_t begin = 0;
  size_t end = kBlockSize;
};

/// Transfers pages with one vectored disk operation for each run of consecutive pages on a device.
class PageIo {
 public:
  enum class Direction : uint8_t {
    kRead,
    kPriorityRead,
    kBackgroundRead,  ///< Nobody waits for it, so it does not count as a pending read.
    kWrite,
  };

  PageIo(Executor& executor, Disk* disk) : executor_(executor), disk_(disk) {}

  /// May transfer more of each page than was asked for. Returns the disk's first error. Reads
  /// fail with kNotServing while they are stalled, and their buffers must then be discarded.
  Task<Status> transfer_pages(Direction direction, std::span<const PageTransfer> pages);

  /// Returns the first page of each device.
  std::vector<DiskPage> get_device_pages() const;
  size_t get_device_index(DiskPage page) const {
    return disk_->get_device_index(page * kBlockSize);
  }

  DiskMonitor& get_monitor() { return monitor_; }
  uint64_t get_pending_read_bytes() const { return pending_read_bytes_; }
  /// Returns when the last read started, apart from background reads.
  TimePoint get_last_read_time() const { return last_read_time_; }
  uint64_t get_transferred_bytes() const { return transferred_bytes_; }

 private:
  struct Operation : ListHook {
    DiskMonitor::QueueId queue;
    TimePoint start_time;
    std::vector<PageTransfer> run;  ///< Keeps the buffers of an abandoned read allocated.
    std::optional<Status> status;
    Condition status_changed;
    int tick_count = 0;

    bool is_hung() const {
      return tick_count * DiskMonitor::kTickInterval >= DiskMonitor::kFailureTimeout;
    }
  };

  Task<Status> transfer_run(Direction direction, std::span<const PageTransfer> run);
  Task<> execute_operation(Direction direction, std::shared_ptr<Operation> operation);
  Task<> run_monitor_ticks();

  Executor& executor_;
  Disk* disk_;
  IntrusiveList<Operation> operations_;
  DiskMonitor monitor_;
  bool has_tick_task_ = false;
  uint64_t transferred_bytes_ = 0;
  uint64_t pending_read_bytes_ = 0;
  TimePoint last_read_time_ = TimePoint::min();
};

}  // namespace mayfly
