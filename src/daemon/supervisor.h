#pragma once

#include "daemon/options.h"

namespace mayfly {

/// Implements `mayfly daemon`: brings the node up, supervises its data process, and tears the node
/// down on request, or when the store has no data process left. A termination signal ends the data
/// process once no job needs it.
///
/// The supervisor outlives its data process. The mount therefore keeps failing, and the launcher,
/// which might end the other nodes, sees no exit.
Status run_supervisor(const DaemonOptions& options);

}  // namespace mayfly
