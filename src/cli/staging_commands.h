#pragma once

#include <filesystem>

#include "daemon/store_access.h"
#include "staging/client.h"

namespace mayfly {

/// Reads `state_directory`, and asks the store for the addresses of restarted nodes.
Result<StoreAccess> connect_to_store(const std::filesystem::path& state_directory);

/// `store` must outlive the result.
DaemonConnector make_daemon_connector(const StoreAccess& store);

/// Fails if a stage-out's destination is inside the store, where teardown would destroy it, or if a
/// store path is given as a path on this host instead of relative to the mount.
Status check_transfer_paths(const StoreAccess& store, const std::vector<Transfer>& transfers);

/// Fails unless the user can write to `archive_directory` on this host, or could create it.
Status check_destination(const std::string& archive_directory);

}  // namespace mayfly
