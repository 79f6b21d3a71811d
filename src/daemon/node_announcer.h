#pragma once

#include <functional>
#include <thread>

#include "daemon/options.h"
#include "daemon/store_access.h"

namespace mayfly {

/// A supervisor's thread that repeats what others must learn about restarts until they confirm it:
///
/// - A restarted node tells every other supervisor its addresses, and learns of other restarts.
/// - Each node tells its own data process, which may have been evicted during the restarts.
/// - While rank 0 is evicted, a node refuses a new bring-up at --rendezvous. With --min-nodes,
///   restarted ranks without their state directories could otherwise form a second store.
class NodeAnnouncer {
 public:
  /// Both functions are called on the thread. `options` must outlive the object.
  NodeAnnouncer(const DaemonOptions& options, std::function<StoreAccess()> copy_store,
                std::function<void(const NodeDescription&)> record_node);

 private:
  void announce_to_supervisors(const StoreAccess& store);
  void announce_to_data_process(const StoreAccess& store);
  void refuse_second_bring_up(const StoreAccess& store) const;
  ControlTimeouts get_timeouts() const { return {.interrupt_descriptor = stop_event_.get()}; }

  const DaemonOptions& options_;
  const std::function<void(const NodeDescription&)> record_node_;
  const FileDescriptor stop_event_;
  std::vector<std::optional<Incarnation>> informed_supervisors_;  ///< By rank.
  std::vector<Incarnation> forwarded_incarnations_;               ///< By rank.
  std::jthread thread_;
};

}  // namespace mayfly
