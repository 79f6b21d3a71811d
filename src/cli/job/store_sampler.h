#pragma once

#include <thread>

#include "cli/job/status_poller.h"
#include "cli/output/timeline.h"

namespace mayfly {

/// Returns the time between two samples: 1% of `elapsed`, within limits, and long enough that all
/// nodes together get at most 200 requests a second.
Duration get_sampling_interval(Duration elapsed, size_t node_count);

/// Records a store's `Timeline` from a thread of its own. Use it from one thread.
class StoreSampler {
 public:
  /// Do not access `timeline` while the thread runs. Its times count from `start_time`. Raises the
  /// limit on open files.
  StoreSampler(const StoreAccess& store, Timeline& timeline, TimePoint start_time);
  ~StoreSampler() { stop_thread(); }

  /// Ends the thread at once, and then queries and records one more status. May be repeated.
  StoreStatus take_final_sample();

 private:
  void sample_store();
  void stop_thread();

  const TimePoint start_time_;
  const FileDescriptor stop_event_;
  StatusPoller poller_;
  Timeline& timeline_;
  std::thread thread_;
};

}  // namespace mayfly
