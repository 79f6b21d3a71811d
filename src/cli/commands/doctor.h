#pragma once

#include "launcher/launch_commands.h"

namespace mayfly {

/// Implements `mayfly doctor`: tries on this node what bring-up with `options` would need, prints a
/// line for each check, and removes what it has created. Fails if a check fails, but not for
/// warnings. The caller must have no threads.
Status diagnose_node(const LaunchOptions& options);

}  // namespace mayfly
