#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>

#include "base/condition.h"
#include "storage/disk.h"
#include "support/simulation.h"

namespace mayfly {

/// The behavior of a `SimulatedDisk`. Probabilities apply to each operation.
struct DiskFaults {
  Duration min_latency = 50us;
  Duration max_latency = 2ms;
  double read_error_probability = 0;
  double write_error_probability = 0;  ///< A failed write stores a random subset of its sectors.
  double read_bit_flip_probability = 0;
  /// Writes that would store more than this in total fail with ENOSPC. Overwrites succeed.
  uint64_t available_bytes = std::numeric_limits<uint64_t>::max();
  bool is_hung = false;          ///< No operation completes while this is set.
  bool are_writes_hung = false;  ///< As in a frozen file system.
  /// Of reads and writes together, which then pass the device one at a time. 0 means no limit.
  uint64_t bytes_per_second = 0;
};

struct DiskStatistics {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
};

/// A sparse file in memory with seeded latency and faults. It transfers an operation's data at the
/// end of its latency, and aborts on an operation that direct I/O would reject.
class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(Simulation& simulation, const DiskFaults& faults = {})
      : simulation_(simulation), faults_(faults) {}

  Task<Status> read(uint64_t offset, Segments segments) override {
    return read_sectors(offset, std::move(segments), false);
  }
  Task<Status> read_with_priority(uint64_t offset, Segments segments) override {
    return read_sectors(offset, std::move(segments), true);
  }
  Task<Status> write(uint64_t offset, Segments segments) override;

  /// Also affects the operations in flight.
  void set_faults(const DiskFaults& faults);

  /// Inverts one random bit of the stored data, if there is any.
  void flip_stored_bit();

  /// Calls `observer` with the correct contents of each sector in the pages of a read that fails or
  /// returns a wrong bit, and in the page of a stored bit that is inverted (`is_permanent`).
  using DamageObserver = std::function<void(std::span<const std::byte>, bool is_permanent)>;
  void set_damage_observer(DamageObserver observer) { damage_observer_ = std::move(observer); }

  const DiskStatistics& get_statistics() const { return statistics_; }

 private:
  using Sector = std::array<std::byte, kDiskAlignment>;

  Task<Status> read_sectors(uint64_t offset, Segments segments, bool has_priority);
  Task<> wait_for_transfer(uint64_t byte_count, bool has_priority);
  Task<> wait_for_completion();
  void report_damage(uint64_t offset, uint64_t length, bool is_permanent);
  void flip_random_bit(std::span<std::byte> bytes);

  Simulation& simulation_;
  DiskFaults faults_;
  Condition faults_changed_;
  size_t device_operation_count_ = 0;
  TimePoint device_idle_time_;
  Condition normal_queue_;
  Condition priority_queue_;
  DiskStatistics statistics_;
  DamageObserver damage_observer_;
  std::map<uint64_t, Sector> sectors_;  ///< By offset.
};

}  // namespace mayfly
