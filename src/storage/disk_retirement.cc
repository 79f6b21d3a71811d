#include "storage/disk_retirement.h"

#include <algorithm>
#include <array>
#include <limits>

#include <spdlog/spdlog.h>

namespace mayfly {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr int kMaxProbeCount = 3600;
/// A disk that was retired for its slowness must become this many times faster.
constexpr uint32_t kRequiredSpeedup = 4;

}  // namespace

void DiskRetirement::set_retired(bool is_retired) {
  const DiskHealth health = page_io_.get_monitor().get_health();
  const bool has_changed = std::exchange(is_retired_, is_retired) != is_retired;
  // One of the last two storage members is never retired. Its writers must not wait for a hung
  // disk either, and its failure must end too.
  const bool is_suspended = is_retired || (health.state == DiskState::kFailed &&
                                           page_io_.get_monitor().are_writes_stalled());
  if (is_suspended != allocator_.is_suspended()) {
    allocator_.set_suspended(is_suspended);
    spiller_.restart_waits();
  }
  const bool needs_probes = (is_retired && has_changed) || health.state == DiskState::kFailed;
  if (!needs_probes || std::exchange(is_probing_, true)) return;
  executor_.spawn(probe_until_recovered(health.state == DiskState::kSaturated
                                            ? health.service_time_us / kRequiredSpeedup
                                            : std::numeric_limits<uint32_t>::max()));
}

DiskHealth DiskRetirement::get_health() const {
  DiskHealth health = page_io_.get_monitor().get_health();
  if (is_probing_) health.state = DiskState::kFailed;
  return health;
}

Task<> DiskRetirement::probe_until_recovered(uint32_t max_service_time_us) {
  DiskMonitor& monitor = page_io_.get_monitor();
  int success_count = 0;
  // After a fault of all disks, the last two storage members must have recovered when the retired
  // nodes return, or they would be retired in turn.
  while (success_count < (is_retired_ ? required_probe_count_ : required_probe_count_ / 2)) {
    co_await sleep_for(kProbeInterval);
    const Status status = co_await probe_disk();
    const bool has_succeeded =
        status && monitor.get_health().service_time_us <= max_service_time_us;
    success_count = has_succeeded ? success_count + 1 : 0;
  }
  spdlog::info("the disk has passed {} consecutive probes", success_count);
  required_probe_count_ = std::min(2 * required_probe_count_, kMaxProbeCount);
  monitor.clear_failure();
  is_probing_ = false;
}

void DiskRetirement::report_corruption() {
  if (!std::exchange(is_checking_integrity_, true)) executor_.spawn(check_integrity());
}

Task<> DiskRetirement::check_integrity() {
  const Status status = co_await probe_disk();
  if (status.get_code() == EILSEQ) page_io_.get_monitor().record_failure();
  is_checking_integrity_ = false;
}

Task<Status> DiskRetirement::probe_disk() {
  Status result;
  for (const DiskPage first_page : page_io_.get_device_pages()) {
    if (first_page >= allocator_.get_page_count()) break;
    Status status = co_await probe_device(page_io_.get_device_index(first_page));
    if (status.get_code() == EILSEQ) co_return status;
    if (!status) result = std::move(status);
  }
  co_return result;
}

Task<Status> DiskRetirement::probe_device(size_t device_index) {
  const std::optional<DiskPage> page = allocator_.allocate_probe_page(
      [&](DiskPage candidate) { return page_io_.get_device_index(candidate) == device_index; });
  if (!page) co_return Error{ENOSPC};
  const std::array written = {PageTransfer{*page, Buffer::allocate(kBlockSize)}};
  const std::array read = {PageTransfer{*page, Buffer::allocate(kBlockSize)}};
  std::ranges::fill(written[0].buffer.get_bytes(), static_cast<std::byte>(executor_.get_random()));
  Status status = co_await page_io_.transfer_pages(PageIo::Direction::kWrite, written);
  if (status) status = co_await page_io_.transfer_pages(PageIo::Direction::kRead, read);
  allocator_.finish_write({&*page, 1});
  CO_RETURN_IF_ERROR(status);
  const bool is_intact =
      std::ranges::equal(written[0].buffer.get_bytes(), read[0].buffer.get_bytes());
  co_return is_intact ? Status() : Error{EILSEQ};
}

}  // namespace mayfly
