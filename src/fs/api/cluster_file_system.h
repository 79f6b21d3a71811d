#pragma once

#include <memory>

#include "fs/api/client.h"

namespace mayfly {

/// Returns a `FileSystem` with a handle table of its own. With `required_lease`, its operations
/// fail with EIO, and its mutations have no effect, once that lease id of the node has ended.
std::unique_ptr<FileSystem> create_cluster_file_system(Client& client, Duration io_timeout,
                                                       std::optional<LeaseId> required_lease = {});

}  // namespace mayfly
