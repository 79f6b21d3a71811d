#pragma once

#include <cstdint>
#include <optional>

#include "base/spinning_mutex.h"
#include "base/units.h"

namespace mayfly {

/// What one connection has received since its previous sample.
struct ReceiveSample {
  uint64_t byte_count = 0;
  bool has_loss = false;  ///< A packet arrived out of order.
  Duration min_round_trip{};
  uint64_t segment_bytes = 0;
};

/// Bounds the bytes that all peers together have in the network towards this node.
///
/// TCP sizes the window of each connection as if it had the link alone, and a transfer ends before
/// it has learned otherwise. So many concurrent transfers overflow the link's queue
/// (journal/receive-window.md). This window is common to all connections. It is unlimited until
/// packets are lost, shrinks while they are, and is divided among the connections that received
/// payload recently, so a silent peer has no share. Thread-safe.
class ReceiveWindow {
 public:
  /// Each connection that receives payload adds one sample in each interval of this length.
  static constexpr Duration kSampleInterval = 50ms;

  /// Returns the limit for the TCP receive window of the sample's connection, if there is one.
  std::optional<uint64_t> add_sample(TimePoint now, const ReceiveSample& sample);

 private:
  struct Period {
    TimePoint start_time;
    uint64_t byte_count = 0;
    uint64_t sample_count = 0;
    uint64_t loss_count = 0;  ///< Of the samples.
    Duration min_round_trip = 1s;
  };

  void finish_period();

  SpinningMutex mutex_;
  Period period_;
  uint64_t connection_count_ = 1;  ///< Of the previous period.
  double peak_period_bytes_ = 0;
  std::optional<double> window_bytes_;
};

}  // namespace mayfly
