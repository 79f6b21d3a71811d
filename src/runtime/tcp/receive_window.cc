#include "runtime/tcp/receive_window.h"

#include <algorithm>
#include <mutex>

namespace mayfly {
namespace {

/// Exceeds the round trip through a full queue, so that a decrease takes effect before the next.
constexpr uint64_t kSamplesPerPeriod = 2;
constexpr Duration kPeriod = kSamplesPerPeriod * ReceiveWindow::kSampleInterval;

/// Random loss and reordering are no sign of a queue. So the window always holds what arrives at
/// the peak rate in two round trips and this time, with which the rate can grow in each period.
constexpr Duration kMinQueueDuration = 10ms;
/// A decrease starts from at most what arrives in this time.
constexpr Duration kMaxQueueDuration = 100ms;
/// A window that has grown to this size becomes unlimited again.
constexpr double kMaxWindowBytes = kGiB;

// For each period in which payload arrives.
constexpr double kPeakDecay = 1.0 / 64;
constexpr double kIncrease = 1.0 / 16;
constexpr double kMaxDecrease = 1.0 / 2;

/// With fewer segments, a connection would wait for delayed acknowledgements and for timeouts.
constexpr uint64_t kMinSegmentCount = 3;

}  // namespace

std::optional<uint64_t> ReceiveWindow::add_sample(TimePoint now, const ReceiveSample& sample) {
  const std::lock_guard lock(mutex_);
  if (now >= period_.start_time + kPeriod) {
    if (period_.sample_count > 0) finish_period();
    period_ = {.start_time = now};
  }
  period_.byte_count += sample.byte_count;
  ++period_.sample_count;
  period_.loss_count += sample.has_loss ? 1 : 0;
  period_.min_round_trip = std::min(period_.min_round_trip, sample.min_round_trip);
  if (!window_bytes_) return std::nullopt;
  const uint64_t connection_count =
      std::max(connection_count_, period_.sample_count / kSamplesPerPeriod);
  return std::max(static_cast<uint64_t>(*window_bytes_) / connection_count,
                  kMinSegmentCount * sample.segment_bytes);
}

void ReceiveWindow::finish_period() {
  connection_count_ = (period_.sample_count + kSamplesPerPeriod - 1) / kSamplesPerPeriod;
  peak_period_bytes_ =
      std::max(peak_period_bytes_ * (1 - kPeakDecay), static_cast<double>(period_.byte_count));
  const auto compute_window = [this](Duration queue_duration) {
    return peak_period_bytes_ * (2 * period_.min_round_trip + queue_duration) / kPeriod;
  };
  // A full queue on this node's link drops the packets of many connections, and a bad peer only its
  // own.
  const double loss_share =
      static_cast<double>(period_.loss_count) / static_cast<double>(period_.sample_count);
  const double factor = 1 + kIncrease - std::min(loss_share, kMaxDecrease);
  double bytes = window_bytes_.value_or(kMaxWindowBytes);
  if (factor < 1) bytes = std::min(bytes, compute_window(kMaxQueueDuration));
  window_bytes_ = std::max(bytes * factor, compute_window(kMinQueueDuration));
  if (*window_bytes_ >= kMaxWindowBytes) window_bytes_.reset();
}

}  // namespace mayfly
