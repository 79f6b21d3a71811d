#pragma once

#include "client/protocol/protocol.h"

namespace mayfly::client {

/// Polls `state` for a short time, because waking a sleeping thread costs about as much as a small
/// request. A thread polls ever more rarely while its requests take long or its core has other
/// work.
void spin_until_completed(const std::atomic<ipc::SlotState>& state);

}  // namespace mayfly::client
