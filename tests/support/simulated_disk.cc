#include "support/simulated_disk.h"

#include <algorithm>

#include "base/buffer.h"
#include "support/shared_link.h"

namespace mayfly {
namespace {

Disk::Segments split_into_sectors(uint64_t offset, const Disk::Segments& segments) {
  MAYFLY_CHECK(offset % kDiskAlignment == 0 && !segments.empty());
  Disk::Segments sectors;
  for (const std::span<std::byte> segment : segments) {
    MAYFLY_CHECK(reinterpret_cast<uintptr_t>(segment.data()) % kDiskAlignment == 0);
    MAYFLY_CHECK(!segment.empty() && segment.size() % kDiskAlignment == 0);
    for (size_t start = 0; start < segment.size(); start += kDiskAlignment) {
      sectors.push_back(segment.subspan(start, kDiskAlignment));
    }
  }
  return sectors;
}

}  // namespace

Task<Status> SimulatedDisk::read_sectors(uint64_t offset, Segments segments, bool has_priority) {
  const Segments targets = split_into_sectors(offset, segments);
  ++statistics_.read_count;
  statistics_.read_bytes += targets.size() * kDiskAlignment;
  const uint64_t length = targets.size() * kDiskAlignment;
  co_await wait_for_transfer(length, has_priority);
  co_await wait_for_completion();
  if (simulation_.draw_bool(faults_.read_error_probability)) {
    report_damage(offset, length, /*is_permanent=*/false);
    co_return Error{EIO};
  }
  for (const std::span<std::byte> target : targets) {
    const auto sector = sectors_.find(offset);
    std::ranges::copy(sector == sectors_.end() ? Sector{} : sector->second, target.begin());
    offset += kDiskAlignment;
  }
  if (simulation_.draw_bool(faults_.read_bit_flip_probability)) {
    const uint64_t index = simulation_.get_random_below(targets.size());
    report_damage(offset - length + index * kDiskAlignment, kDiskAlignment, /*is_permanent=*/false);
    flip_random_bit(targets[index]);
  }
  co_return Status();
}

Task<Status> SimulatedDisk::write(uint64_t offset, Segments segments) {
  const Segments sources = split_into_sectors(offset, segments);
  ++statistics_.write_count;
  statistics_.written_bytes += sources.size() * kDiskAlignment;
  co_await wait_for_transfer(sources.size() * kDiskAlignment, /*has_priority=*/false);
  co_await wait_for_completion();
  while (faults_.are_writes_hung) co_await faults_changed_.wait();
  const bool has_failed = simulation_.draw_bool(faults_.write_error_probability);
  for (const std::span<std::byte> source : sources) {
    if (sectors_.size() >= faults_.available_bytes / kDiskAlignment && !sectors_.contains(offset)) {
      co_return Error{ENOSPC};
    }
    if (!has_failed || simulation_.draw_bool(0.5)) {
      std::ranges::copy(source, sectors_[offset].begin());
    }
    offset += kDiskAlignment;
  }
  co_return has_failed ? Status(Error{EIO}) : Status();
}

void SimulatedDisk::set_faults(const DiskFaults& faults) {
  faults_ = faults;
  faults_changed_.notify_all();
}

void SimulatedDisk::flip_stored_bit() {
  if (sectors_.empty()) return;
  const uint64_t offset = simulation_.get_random_below(sectors_.rbegin()->first + 1);
  const auto sector = sectors_.lower_bound(offset);
  report_damage(sector->first, kDiskAlignment, /*is_permanent=*/true);
  flip_random_bit(sector->second);
}

void SimulatedDisk::report_damage(uint64_t offset, uint64_t length, bool is_permanent) {
  if (!damage_observer_) return;
  const auto end =
      sectors_.lower_bound(divide_rounding_up(offset + length, kBlockSize) * kBlockSize);
  for (auto sector = sectors_.lower_bound(offset / kBlockSize * kBlockSize); sector != end;
       ++sector) {
    damage_observer_(sector->second, is_permanent);
  }
}

Task<> SimulatedDisk::wait_for_transfer(uint64_t byte_count, bool has_priority) {
  if (faults_.bytes_per_second == 0) co_return;
  const Duration transfer_time = compute_transfer_time(byte_count, faults_.bytes_per_second);
  if (device_operation_count_ < kDiskQueueDepth) {
    ++device_operation_count_;
  } else {
    co_await (has_priority ? priority_queue_ : normal_queue_).wait();  // Inherits a slot.
  }
  device_idle_time_ = std::max(device_idle_time_, simulation_.get_time()) + transfer_time;
  co_await sleep_for(device_idle_time_ - simulation_.get_time());
  Condition& queue = priority_queue_.has_waiters() ? priority_queue_ : normal_queue_;
  if (!queue.has_waiters()) --device_operation_count_;
  queue.notify_one();
}

Task<> SimulatedDisk::wait_for_completion() {
  co_await sleep_for(simulation_.get_random_duration(faults_.min_latency, faults_.max_latency));
  while (faults_.is_hung) co_await faults_changed_.wait();
}

void SimulatedDisk::flip_random_bit(std::span<std::byte> bytes) {
  const uint64_t bit_index = simulation_.get_random_below(bytes.size() * 8);
  bytes[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
}

}  // namespace mayfly
