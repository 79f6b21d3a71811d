#include "replication/recovery/backfill_pacer.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kActivityWindow = 250ms;

constexpr int kIdleFactor = 4;
constexpr Duration kMaxIdleTime = 250ms;

/// Peak rates are measured before any failure, without reading the clock for each request.
constexpr uint64_t kRequestsPerSample = 32;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kSmoothingTime = 1s;
constexpr Duration kPollInterval = 10ms;

/// An SSD writes more slowly than it reads, and may slow down as it fills.
constexpr double kDiskPeakFraction = 0.5;

constexpr double kPageBytes = kMaxPageBytes;
/// The token bucket holds the share of this time, and at least two pages.
constexpr Duration kBurstTime = 250ms;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void BackfillPacer::RateMeter::add_sample(uint64_t new_total_bytes, Duration interval) {
  const auto added_bytes = static_cast<double>(new_total_bytes - total_bytes);
  total_bytes = new_total_bytes;
  const double weight = std::min(to_seconds(interval) / to_seconds(kSmoothingTime), 1.0);
  rate += (added_bytes / to_seconds(interval) - rate) * weight;
  peak_rate = std::max(peak_rate, rate);
}

void BackfillPacer::record_application_request() {
  has_application_request_ = true;
  if (++request_count_ % kRequestsPerSample == 0) measure_traffic_rate();
}

Task<BackfillPacer::Permit> BackfillPacer::acquire_permit() {
  const Credit lock = co_await waiter_mutex_.acquire(1);
  while (true) {
    const TimePoint now = context_.executor.get_time();
    if (const std::optional<Permit::Kind> kind = try_acquire_permit()) co_return Permit{*kind, now};
    co_await permit_released_.wait(std::min(now + kPollInterval, duty_cycle_time_));
  }
}

std::optional<BackfillPacer::Permit::Kind> BackfillPacer::try_acquire_permit() {
  if (!is_application_active() || is_bug_planted("backfill_never_yields")) {
    return Permit::Kind::kUnpaced;
  }
  add_earned_bytes();
  const bool has_share = balance_bytes_ >= kPageBytes && !is_bug_planted("backfill_has_no_share");
  if (!has_share && context_.executor.get_time() < duty_cycle_time_) return std::nullopt;
  // Both kinds of pages take tokens, so that the rates do not add up.
  balance_bytes_ -= kPageBytes;
  if (has_share) return Permit::Kind::kShare;
  duty_cycle_time_ = kNoDeadline;
  return Permit::Kind::kDutyCycle;
}

void BackfillPacer::release_permit(const Permit& permit, uint64_t cost_bytes) {
  if (permit.kind == Permit::Kind::kUnpaced) return;
  balance_bytes_ += kPageBytes - static_cast<double>(cost_bytes);
  if (permit.kind == Permit::Kind::kDutyCycle) {
    const TimePoint now = context_.executor.get_time();
    const Duration idle_time = std::min(kIdleFactor * (now - permit.start_time), kMaxIdleTime);
    duty_cycle_time_ = cost_bytes > 0 ? now + idle_time : now;
    // A duty cycle above the share must leave no debt for a time when the queues are long.
    balance_bytes_ = std::max(balance_bytes_, -kPageBytes);
  }
  permit_released_.notify_all();
}

uint64_t BackfillPacer::measure_traffic_rate() {
  const TimePoint now = context_.executor.get_time();
  if (now >= sample_time_ + kSampleInterval) {
    const Duration interval = now - std::exchange(sample_time_, now);
    disk_.add_sample(context_.store.get_disk_traffic_bytes(), interval);
    sent_.add_sample(context_.endpoint.get_traffic().sent_bytes, interval);
    received_.add_sample(context_.endpoint.get_traffic().received_bytes, interval);
  }
  const double sustained_rate = is_bug_planted("backfill_ignores_peak_rate")
                                    ? 0
                                    : std::min(kDiskPeakFraction * disk_.peak_rate,
                                               std::max(sent_.peak_rate, received_.peak_rate));
  return static_cast<uint64_t>(std::max({disk_.rate, sent_.rate, received_.rate, sustained_rate}));
}

void BackfillPacer::add_earned_bytes() {
  const TimePoint now = context_.executor.get_time();
  const double rate = share_ * std::max(static_cast<double>(measure_traffic_rate()), peer_rate_);
  const Duration elapsed = std::min(now - std::exchange(balance_time_, now), kSmoothingTime);
  const double capacity_bytes = std::max(rate * to_seconds(kBurstTime), 2 * kPageBytes);
  balance_bytes_ = std::min(balance_bytes_ + rate * to_seconds(elapsed), capacity_bytes);
}

bool BackfillPacer::is_application_active() {
  const TimePoint now = context_.executor.get_time();
  if (std::exchange(has_application_request_, false)) {
    application_active_until_ = now + kActivityWindow;
  }
  return now < application_active_until_;
}

uint64_t estimate_page_cost(const Mutation& page) {
  return std::max(estimate_mutation_space(page).total_bytes, page.data.size() * kBlockSize);
}

}  // namespace mayfly
