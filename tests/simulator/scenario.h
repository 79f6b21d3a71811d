#pragma once

#include <string>
#include <vector>

#include "simulator/simulated_cluster.h"

namespace mayfly {

/// One step of a client, which may consist of several operations.
enum class Action : uint8_t {
  kCreate,
  kCreateTruncating,
  kCreateTemporary,  ///< Create, unlink and write.
  kOpen,
  kLookUp,
  kStat,
  kChmod,
  kTruncate,
  kRead,
  kWrite,
  kWriteOwnRange,
  kAppend,
  kAllocate,
  kFlush,
  kClose,
  kToggleLock,
  kLockedUpdate,  ///< Lock, read, write and unlock.
  kUnlink,
  kRename,
  kMakeDirectory,
  kRenameDirectory,
  kMoveDirectory,  ///< Into another directory, which the next client then moves into this one.
  kRemoveDirectory,
  kMakeSymlink,
  kMakeLink,
  kStatDirectory,
  kSetDirectoryMtime,
  kList,
  kCount,
};

enum class Fault : uint8_t {
  kUnreliableNetwork,  ///< Loss, delay, duplication and reordering on all links.
  kMessageTypeLoss,    ///< All requests, or all replies, of one type are lost.
  kConnectionReset,
  kBlockedLink,
  kDegradedLink,  ///< One node passes heartbeats, but its data is lost or slow.
  kPartition,
  kPause,
  kLongPause,  ///< Of one node, mostly until all faults heal.
  kSlowNode,   ///< One node runs for 1 ms in every 100 ms.
  kCrash,
  kDiskFault,    ///< Errors, wrong bytes, slowness, a lack of space or a hang.
  kRetirement,   ///< A node reports a failed disk, although its copies stay readable.
  kCount,        ///< Of the faults that any cluster can have.
  kDomainCrash,  ///< All nodes of a failure domain crash at once.
};

/// The parameters of one run. Each seed omits many actions and faults entirely, because some
/// states are reachable only in their absence: frequent truncates keep files short, for example.
struct Scenario {
  ClusterOptions cluster;
  bool is_space_limited = false;
  bool has_only_large_writes = false;
  bool shares_one_file = false;  ///< All clients write one checkpoint, and seldom ask for its size.

  uint32_t clients_per_node = 0;
  uint32_t name_count = 0;
  uint64_t file_span = 0;       ///< Offsets are below this, or that far above `far_offset`.
  uint64_t far_offset = 0;      ///< 0 if files are not sparse.
  std::vector<Action> actions;  ///< Each occurs in proportion to its probability.

  std::vector<Fault> faults;  ///< Likewise.
  uint32_t fault_count = 0;
  bool allows_excess_crashes = false;  ///< Nodes may crash even if that loses data or the quorum.

  std::string to_string() const;
};

Scenario draw_scenario(Simulation& simulation);

}  // namespace mayfly
