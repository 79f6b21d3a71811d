#pragma once

#include "staging/transfer/client.h"

namespace mayfly::staging {

/// Returns once the job's checkpoints have been cut. A cut that counts for this call is a state
/// from before its return, also if it fails.
Status send_declaration(DaemonConnector connector, const ClientRuntime& runtime);

}  // namespace mayfly::staging
