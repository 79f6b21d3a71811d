#pragma once

#include <filesystem>

#include "daemon/store_access.h"
#include "staging/client.h"

namespace mayfly {

/// Reads `state_directory`, and asks the store for the addresses of restarted nodes.
Result<StoreAccess> connect_to_store(const std::filesystem::path& state_directory);

/// `store` must outlive the result.
DaemonConnector make_daemon_connector(const StoreAccess& store);

/// Fails if a stage-out's destination is inside the store, where teardown would destroy it.
Status check_destinations(const StoreAccess& store, const std::vector<Transfer>& transfers);

}  // namespace mayfly
