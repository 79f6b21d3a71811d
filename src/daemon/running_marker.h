#pragma once

// To a rank 0 that has rebooted, a store whose other nodes are cut off looks like a first start
// with missing ranks. With --min-nodes it would form a second store. A marker file tells the two
// apart; it lies beside the secret file, which is the only state that the restarted daemon has.

#include "daemon/options.h"

namespace mayfly {

/// Returns an empty path unless the daemon is started by hand with --min-nodes.
std::filesystem::path get_running_marker_path(const DaemonOptions& options);

/// Creates the marker durably. Fails with EEXIST if it exists.
Status create_running_marker(const std::filesystem::path& path);

}  // namespace mayfly
