#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/units.h"

namespace mayfly {

/// Delays the rejoin of a node that is evicted repeatedly, since each eviction stalls its shards.
/// The first eviction has no delay; each one that follows soon doubles it, up to a limit.
class RejoinBackoff {
 public:
  void record_eviction(NodeId node, TimePoint now);
  bool can_rejoin(NodeId node, TimePoint now, Duration min_delay = 0s) const;

 private:
  struct Eviction {
    TimePoint time;
    Duration rejoin_delay{};
  };

  absl::btree_map<NodeId, Eviction> last_evictions_;
};

}  // namespace mayfly
