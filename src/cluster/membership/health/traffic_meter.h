#pragma once

#include "rpc/endpoint.h"

namespace mayfly {

/// Tells a node that is slow because of its load from one that is slow because of a fault: the
/// former moves much data. "Much" is 4 MiB/s, or 1/32 of the node's peak receive rate if higher.
class TrafficMeter {
 public:
  /// Samples the counters of `endpoint` until `executor` stops.
  TrafficMeter(Executor& executor, Endpoint& endpoint);

  /// Leaves an echo of `byte_count` in each direction out. Many of them would excuse a faulty node.
  void exclude_echo(uint64_t byte_count) { echo_bytes_ += byte_count; }

  /// Returns whether the node has just sent or received much data, or served many calls.
  bool is_busy() const { return is_busy_; }

  /// As `is_busy`, with a quarter of the peak receive rate in one direction.
  bool is_near_peak() const { return is_near_peak_; }

  /// Returns whether the node has just received much data, or has delivered much and has as much
  /// still queued. Delivering alone is no excuse: large packets may fail to arrive.
  bool may_be_saturated() const { return may_be_saturated_; }

 private:
  Task<> run_sampling();

  Executor& executor_;
  Endpoint& endpoint_;
  uint64_t echo_bytes_ = 0;  ///< Since the last sample.
  bool is_busy_ = false;
  bool is_near_peak_ = false;
  bool may_be_saturated_ = false;
};

}  // namespace mayfly
