#pragma once

#include "fs/api/client.h"

namespace mayfly {

/// See `FileSystem::read_directory`. An unchanged directory gives every listing the same sequence
/// of pages, so that concurrent listings share their requests and return the same order.
Task<Result<std::vector<DirectoryEntry>>> list_entries(Client& client, DirectoryCursor& cursor,
                                                       RequestScope scope);

}  // namespace mayfly
