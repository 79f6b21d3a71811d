#pragma once

#include "cluster/membership/context.h"
#include "cluster/membership/health/processor_health.h"

namespace mayfly {

/// The role of every node: it detects that its daemon is starved of processor time.
///
/// Peers cannot detect that. A throttled daemon answers many echoes in each time slice, and still
/// moves megabytes. The daemon's own load delays its timers too, but then it uses a whole core.
///
/// A starved daemon that has lost its copies becomes idle, and its timers punctual. It therefore
/// stays starved until it has obtained bursts of processor time.
class ProcessorMonitor {
 public:
  /// Does nothing without `MembershipOptions::get_processor_time`.
  explicit ProcessorMonitor(MembershipContext& context);

  ProcessorHealth get_health() const { return health_; }

 private:
  struct Window {
    Duration timer_delay{};
    bool is_starved = false;
  };

  Task<> run_measurements();
  Task<Window> measure_window();
  Task<> probe_until_recovered();
  /// Spins briefly, and returns whether the daemon has had a sufficient share of a core meanwhile.
  Task<bool> probe_processor();

  MembershipContext& context_;
  ProcessorHealth health_;
};

}  // namespace mayfly
