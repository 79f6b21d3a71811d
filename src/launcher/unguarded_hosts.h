#pragma once

// A host is *unguarded* if the mount path leads to its local disk, where a worker's files would be
// lost without an error. That takes a host on which no process of the store runs.

#include "launcher/lost_hosts.h"

namespace mayfly {

/// Returns the `arguments` of the program `srun` such that no task starts on an unguarded host.
/// Fails with EHOSTDOWN if they ask for one by name.
Result<CommandLine> exclude_unguarded_hosts(const std::string& srun, CommandLine arguments,
                                            const HostSurvey& survey);

}  // namespace mayfly
