#include "fs/io/transfer_monitor.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

// The minimum ages are counted in ticks, so that a pause of this node makes nothing late.
constexpr Duration kTickInterval = 50ms;
constexpr uint64_t kMinLateTicks = 3;
/// For a transfer during which too few others have completed.
constexpr uint64_t kMinUncomparedLateTicks = 10;
constexpr int kLateLatencyFactor = 3;
constexpr size_t kMaxChecksPerTick = 1024;
/// Duplicates may add this part, as a divisor, to the bytes that are read.
constexpr uint64_t kDuplicateDivisor = 32;

}  // namespace

/// Transfers that share a link take a time in proportion to their size, and those that wait in one
/// queue take equal times. The median assumes whichever is longer.
Duration TransferMonitor::History::estimate_latency(uint64_t byte_count) const {
  std::array<Duration, kSampleCount> latencies{};
  std::ranges::transform(samples, latencies.begin(), [&](const Sample& sample) {
    return sample.latency *
           static_cast<int64_t>(std::max<uint64_t>(byte_count / sample.byte_count, 1));
  });
  std::ranges::nth_element(latencies, latencies.begin() + kSampleCount / 2);
  return latencies[kSampleCount / 2];
}

void TransferMonitor::begin_transfer(MonitoredTransfer& transfer) {
  transfer.start_time = context_.executor.get_time();
  transfer.tick_count = tick_count_;
  transfer.sample_count = get_history(transfer).sample_count;
  timely_transfers_.push_back(transfer);
  timely_bytes_ += transfer.byte_count;
  if (!std::exchange(is_ticking_, true)) context_.executor.spawn(run_ticks());
}

void TransferMonitor::end_transfer(MonitoredTransfer& transfer, bool has_succeeded) {
  transfer.unlink();
  (transfer.is_late ? late_bytes_ : timely_bytes_) -= transfer.byte_count;
  if (transfer.is_late && --late_counts_.at(transfer.peer) == 0) late_counts_.erase(transfer.peer);
  if (!has_succeeded) return;
  History& history = get_history(transfer);
  history.samples[history.sample_count++ % kSampleCount] = {
      context_.executor.get_time() - transfer.start_time,
      std::max<uint64_t>(transfer.byte_count, 1)};
  if (transfer.direction == TransferDirection::kRead)
    add_duplicate_budget(transfer.byte_count / kDuplicateDivisor);
}

bool TransferMonitor::try_reserve_duplicate(const MonitoredTransfer& read) {
  // While other transfers keep the link busy, a duplicate delays them by as much as it gains.
  const Duration age = context_.executor.get_time() - read.start_time;
  if (late_bytes_ < timely_bytes_ && age < kLateLatencyFactor * read.late_age) return false;
  if (duplicate_budget_bytes_ < read.byte_count) return is_bug_planted("duplicates_unlimited");
  duplicate_budget_bytes_ -= read.byte_count;
  return true;
}

void TransferMonitor::add_duplicate_budget(uint64_t byte_count) {
  duplicate_budget_bytes_ =
      std::min(duplicate_budget_bytes_ + byte_count, context_.budget.client_bytes);
}

Task<> TransferMonitor::run_ticks() {
  while (!timely_transfers_.empty()) {
    co_await sleep_for(kTickInterval);
    ++tick_count_;
    if (!is_bug_planted("transfers_never_late")) find_late_transfers();
  }
  is_ticking_ = false;
}

void TransferMonitor::find_late_transfers() {
  const TimePoint now = context_.executor.get_time();
  absl::btree_map<NodeId, uint64_t> reports;
  auto next = timely_transfers_.begin();
  for (size_t count = 0; count < kMaxChecksPerTick && next != timely_transfers_.end(); ++count) {
    MonitoredTransfer& transfer = *next++;
    const uint64_t age_ticks = tick_count_ - transfer.tick_count;
    if (age_ticks < kMinLateTicks) break;
    const History& history = get_history(transfer);
    const bool is_compared = history.sample_count - transfer.sample_count >= kSampleCount / 2;
    const bool may_be_late = is_compared || late_counts_.contains(transfer.peer) ||
                             (late_counts_.empty() && age_ticks >= kMinUncomparedLateTicks);
    if (!may_be_late || now - transfer.start_time <
                            kLateLatencyFactor * history.estimate_latency(transfer.byte_count)) {
      continue;
    }
    transfer.unlink();
    transfer.is_late = true;
    transfer.late_age = now - transfer.start_time;
    timely_bytes_ -= transfer.byte_count;
    late_bytes_ += transfer.byte_count;
    transfer.changed.notify_all();
    ++late_counts_[transfer.peer];
    if (is_compared) reports[transfer.peer] += transfer.byte_count;
  }
  for (const auto& [peer, byte_count] : reports)
    slow_nodes_.report_late_transfers(peer, byte_count);
}

}  // namespace mayfly
