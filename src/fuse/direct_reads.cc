#include "fuse/direct_reads.h"

#include <spdlog/spdlog.h>

namespace mayfly {
namespace {

constexpr size_t kMaxThreadCount = 4096;

/// Threads outside the daemon's PID namespace all have the id 0. Their buffers are assumed to be
/// pinned at most this long before their requests arrive.
constexpr Duration kMaxPinDelay = 1s;

}  // namespace

Task<Result<ReadReply>> DirectReads::read_file(Caller caller, fuse_file_info info, uint64_t offset,
                                               uint64_t length) {
  const KernelFile file = files_.get_file(info);
  const TimePoint earliest_pin_time = record_read_time(caller);
  auto destination = ReadDestination::kOtherMemory;
  if (!page_cache_.get_mapped_pages().get_mappable_files().empty()) {
    // The kernel completes a short O_DIRECT read through the page cache.
    if (!file.is_direct) co_return ReadReply{offset};
    destination = co_await inspect_caller(caller);
  }
  if (destination == ReadDestination::kMapping) {
    spdlog::error(
        "thread {} cannot read inode {} into a shared mapping of the mount, because its descriptor "
        "bypasses the page cache (O_RDWR with O_APPEND, or MAYFLY_FUSE_DIRECT_READS)",
        caller.thread, file.id);
    co_return Error{EINVAL};
  }
  CO_ASSIGN_OR_RETURN(ReadResult data,
                      co_await file_system_.read_file(file.handle, offset, length));
  if (destination == ReadDestination::kUnknown &&
      page_cache_.get_mapped_pages().get_last_writeback_time() > earliest_pin_time) {
    co_return Error{EINTR};
  }
  co_return ReadReply{offset, std::move(data)};
}

Task<ReadDestination> DirectReads::inspect_caller(Caller caller) {
  const Credit turn = co_await inspection_turn_.acquire(1);
  const auto& mappable = page_cache_.get_mapped_pages().get_mappable_files();
  inspector_ = std::jthread([this, caller, files = std::vector(mappable.begin(), mappable.end())] {
    const ReadDestination destination = find_read_destination(caller.thread, files);
    // Posting to the executor could start the next inspection on this thread, which it joins.
    executor_.get_thread(0).post([this, destination] {
      executor_.post([this, destination] {
        destination_ = destination;
        inspected_.notify_one();
      });
    });
  });
  co_await inspected_.wait();
  co_return destination_;
}

TimePoint DirectReads::record_read_time(Caller caller) {
  const TimePoint now = executor_.get_time();
  if (caller.thread == 0) return now - kMaxPinDelay;
  if (last_read_times_.size() == kMaxThreadCount) last_read_times_.clear();
  return std::exchange(last_read_times_[caller.thread], now);
}

}  // namespace mayfly
