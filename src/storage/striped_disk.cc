#include "storage/striped_disk.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace mayfly {
namespace {

/// Removes up to `max_bytes` from the front of `segments`, and returns them.
Disk::Segments take_segments(std::span<std::span<std::byte>>& segments, uint64_t max_bytes) {
  Disk::Segments taken;
  while (!segments.empty() && max_bytes > 0) {
    std::span<std::byte>& first = segments.front();
    taken.push_back(first.first(std::min<uint64_t>(first.size(), max_bytes)));
    max_bytes -= taken.back().size();
    first = first.subspan(taken.back().size());
    if (first.empty()) segments = segments.subspan(1);
  }
  return taken;
}

class StripedDisk final : public Disk {
 public:
  StripedDisk(std::vector<std::unique_ptr<Disk>> disks, StripeLayout layout)
      : disks_(std::move(disks)), layout_(std::move(layout)) {}

  Task<Status> read(uint64_t offset, Segments segments) override {
    return transfer_stripes(&Disk::read, offset, std::move(segments));
  }

  Task<Status> write(uint64_t offset, Segments segments) override {
    return transfer_stripes(&Disk::write, offset, std::move(segments));
  }

  Task<Status> read_with_priority(uint64_t offset, Segments segments) override {
    return transfer_stripes(&Disk::read_with_priority, offset, std::move(segments));
  }

  std::vector<uint64_t> get_device_offsets() const override { return layout_.get_first_offsets(); }

  size_t get_device_index(uint64_t offset) const override {
    return layout_.locate_offset(offset).disk_index;
  }

 private:
  /// The store makes one call for each device, so several stripes of a call are on the same one.
  Task<Status> transfer_stripes(decltype(&Disk::read) method, uint64_t offset, Segments segments) {
    for (std::span<std::span<std::byte>> remaining = segments; !remaining.empty();) {
      const uint64_t max_bytes = StripeLayout::kStripeSize - offset % StripeLayout::kStripeSize;
      const StripeLayout::Location location = layout_.locate_offset(offset);
      Disk& disk = *disks_[location.disk_index];
      CO_RETURN_IF_ERROR(
          co_await (disk.*method)(location.offset, take_segments(remaining, max_bytes)));
      offset += max_bytes;
    }
    co_return {};
  }

  const std::vector<std::unique_ptr<Disk>> disks_;
  const StripeLayout layout_;
};

}  // namespace

StripeLayout::StripeLayout(std::span<const uint64_t> disk_sizes) {
  const uint64_t total_bytes = std::reduce(disk_sizes.begin(), disk_sizes.end());
  // Each disk's stripes lie at equal distances within the period.
  std::multimap<double, Location> stripes;
  for (size_t index = 0; index < disk_sizes.size(); ++index) {
    const uint64_t count = total_bytes == 0 ? 1 : disk_sizes[index] * kMaxPeriod / total_bytes;
    stripe_counts_.push_back(count);
    for (uint64_t stripe = 0; stripe < count; ++stripe) {
      stripes.emplace(static_cast<double>(2 * stripe + 1) / static_cast<double>(count),
                      Location{index, stripe * kStripeSize});
    }
  }
  for (const auto& [position, location] : stripes) period_.push_back(location);
  capacity_ = total_bytes * period_.size() / kMaxPeriod;
}

StripeLayout::Location StripeLayout::locate_offset(uint64_t offset) const {
  const uint64_t stripe = offset / kStripeSize;
  Location location = period_[stripe % period_.size()];
  location.offset += stripe / period_.size() * stripe_counts_[location.disk_index] * kStripeSize +
                     offset % kStripeSize;
  return location;
}

std::vector<uint64_t> StripeLayout::get_first_offsets() const {
  std::vector<uint64_t> offsets;
  for (size_t stripe = 0; stripe < period_.size(); ++stripe) {
    if (period_[stripe].offset == 0) offsets.push_back(stripe * kStripeSize);
  }
  return offsets;
}

uint64_t StripeLayout::get_share(size_t disk_index, uint64_t total_bytes) const {
  // Any period's worth of stripes has the disk's last one.
  const uint64_t stripe_count = divide_rounding_up(total_bytes, kStripeSize);
  for (uint64_t distance = 1; distance <= std::min(stripe_count, period_.size()); ++distance) {
    const uint64_t end = std::min(total_bytes, (stripe_count - distance + 1) * kStripeSize);
    const Location last_byte = locate_offset(end - 1);
    if (last_byte.disk_index == disk_index) return last_byte.offset + 1;
  }
  return 0;
}

std::unique_ptr<Disk> create_striped_disk(std::vector<std::unique_ptr<Disk>> disks,
                                          StripeLayout layout) {
  if (disks.size() == 1) return std::move(disks.front());
  return std::make_unique<StripedDisk>(std::move(disks), std::move(layout));
}

}  // namespace mayfly
