#pragma once

#include <functional>
#include <string>

#include <absl/functional/any_invocable.h>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace mayfly {

/// A connection to one daemon, which is closed when the channel is destroyed. A call passes
/// `request` to the connection's `StagingSession` and blocks for the reply. It fails if the
/// connection breaks or `timeout` passes, and the channel is not used again after that.
using DaemonChannel =
    absl::AnyInvocable<Result<std::string>(std::string request, Duration timeout)>;

/// How a process reaches the daemons of one store.
struct DaemonConnector {
  uint32_t node_count = 0;
  NodeId local_node;  ///< The daemon to try first.
  /// Thread-safe.
  std::function<Result<DaemonChannel>(NodeId node, Duration timeout)> open_channel;
};

}  // namespace mayfly
