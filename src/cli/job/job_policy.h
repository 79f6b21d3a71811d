#pragma once

#include "cli/commands/arguments.h"
#include "cli/output/store_status.h"
#include "launcher/launch_monitor.h"

namespace mayfly {

/// Describes this `mayfly run` to the daemons, which may have to end the job in its place.
EndingPolicy make_ending_policy(const Arguments& arguments, const LaunchMonitor& monitor);

/// Asks a node that serves in `status` what the teardown will discard. Blocks for a few seconds at
/// most.
Result<DiscardedPaths> query_discarded_paths(const StoreStatus& status, const Secret& secret,
                                             const EndingPolicy& policy);

}  // namespace mayfly
