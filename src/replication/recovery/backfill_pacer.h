#pragma once

#include "replication/node_context.h"
#include "replication/stream/page_export.h"

namespace mayfly {

/// Decides when a node may send, or store, the next page of backfill. It needs no knowledge of the
/// hardware. Without application requests every page starts at once. Otherwise backfill gets the
/// higher of two rates:
///
/// - A *share* of the traffic of the node's disk or link, whichever carries more. This rate does
///   not depend on latency, so it holds when applications saturate either and its queues are long.
///   Under a lighter load the share applies to a rate that both have already sustained.
/// - A *duty cycle*: one page at a time, followed by a delay proportional to the page's latency.
///   This rate is the higher one when the queues are short.
class BackfillPacer {
 public:
  struct Permit {
    enum class Kind : uint8_t { kUnpaced, kShare, kDutyCycle };

    Kind kind = Kind::kUnpaced;
    TimePoint start_time;
  };

  /// `share` is the fraction of the traffic, backfill included, that this pacer guarantees.
  BackfillPacer(const NodeContext& context, double share) : context_(context), share_(share) {}

  void record_application_request();

  /// Waits, in order of arrival, until a page may start. The result must go to `release_permit`.
  Task<Permit> acquire_permit();
  /// `cost_bytes` is the `estimate_page_cost` of what was transferred, which may be nothing.
  void release_permit(const Permit& permit, uint64_t cost_bytes);

  /// Returns the bytes a second to which the share applies: the recent rate of the disk or of the
  /// link, or a lower bound of the capacity of both, from their peak rates so far.
  uint64_t measure_traffic_rate();

  /// Applies the share to a receiver's traffic too, since its queues delay this node's pages.
  void set_peer_traffic_rate(uint64_t rate) { peer_rate_ = static_cast<double>(rate); }

 private:
  /// Smooths the rate of a running total.
  struct RateMeter {
    uint64_t total_bytes = 0;
    double rate = 0;
    double peak_rate = 0;

    void add_sample(uint64_t new_total_bytes, Duration interval);
  };

  bool is_application_active();
  std::optional<Permit::Kind> try_acquire_permit();
  void add_earned_bytes();

  const NodeContext& context_;
  const double share_;
  CreditPool waiter_mutex_{1};
  Condition permit_released_;

  uint64_t request_count_ = 0;
  bool has_application_request_ = false;
  TimePoint application_active_until_;

  TimePoint sample_time_ = context_.executor.get_time();
  RateMeter disk_;
  RateMeter sent_;
  RateMeter received_;
  double peer_rate_ = 0;

  double balance_bytes_ = 0;  ///< A token bucket that fills at the rate of the share.
  TimePoint balance_time_;
  TimePoint duty_cycle_time_;  ///< Of the next such page; `kNoDeadline` while one is in flight.
};

/// Returns the size of `page`, with at least a block for each range, which takes one disk read.
uint64_t estimate_page_cost(const Mutation& page);

}  // namespace mayfly
