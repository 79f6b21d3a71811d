#include "staging/checkpoint/instant_schedule.h"

#include <algorithm>

namespace mayfly::staging {
namespace {

constexpr Duration kMaxIdleScanDelay = 1s;
constexpr Duration kMaxScanDelay = 10s;
constexpr int kBusyScanDelayFactor = 2;
constexpr int kIdleScanDelayFactor = 20;
constexpr int kIdleTimeDivisor = 16;

/// A program that has removed all its files is about to write new ones, or to succeed.
bool is_emptied(const Snapshot& entries, const Snapshot& latest) {
  return !has_files(entries) && has_files(latest);
}

}  // namespace

void InstantSchedule::record_change(TimePoint now) {
  change_time_ = now;
  quiet_duration_ = kQuietDuration;
}

void InstantSchedule::add_scan(Snapshot entries, const Snapshot& latest, TimePoint now) {
  if (entries != entries_) record_change(now);
  entries_ = std::move(entries);
  const bool is_acceptable = !is_emptied(entries_, latest);
  is_candidate_ = is_acceptable && is_clean(entries_) &&
                  (!have_same_attributes(entries_, latest) || !is_clean(latest));
  // A scan's unsynced files never equal those of a cut.
  if (!is_acceptable || entries_ == latest) {
    dirty_time_.reset();
  } else if (!dirty_time_) {
    dirty_time_ = now;
  }
}

void InstantSchedule::add_failed_scan(TimePoint now) {
  record_change(now);
  is_candidate_ = false;
  if (!dirty_time_) dirty_time_ = now;
}

bool InstantSchedule::accept_state(const Snapshot& entries, const Snapshot& latest, TimePoint now) {
  const bool is_accepted =
      !is_emptied(entries, latest) &&
      (is_overdue(now) || (is_clean(entries) && have_same_attributes(entries, entries_)));
  // Only a round sees a handle that has not written yet.
  quiet_duration_ = now - change_time_ + std::min(now - change_time_, interval_);
  if (is_accepted) dirty_time_.reset();
  return is_accepted;
}

Duration InstantSchedule::get_scan_delay(Duration scan_duration, TimePoint now) const {
  const Duration idle_time = now - change_time_;
  const bool is_busy = idle_time < kIdleScanDelayFactor * scan_duration + 2 * kQuietDuration;
  const Duration delay =
      std::max((is_busy ? kBusyScanDelayFactor : kIdleScanDelayFactor) * scan_duration,
               std::min({idle_time / kIdleTimeDivisor, kMaxIdleScanDelay, interval_}));
  return std::clamp(delay, kMinScanDelay, kMaxScanDelay);
}

}  // namespace mayfly::staging
