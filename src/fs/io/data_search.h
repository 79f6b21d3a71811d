#pragma once

#include "base/data_map.h"
#include "fs/api/client.h"

namespace mayfly {

/// One attempt of `FileSystem::find_data`.
Task<Result<DataMap>> search_data(Client& client, FileState& file, ByteRange range,
                                  RequestScope scope);

}  // namespace mayfly
