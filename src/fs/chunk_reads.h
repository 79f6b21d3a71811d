#pragma once

#include "fs/client.h"

namespace mayfly {

/// Splits `range` at chunk boundaries.
std::vector<FileRange> split_into_chunks(const Layout& layout, FileRange range);

/// Reads a non-empty range from the shards of its chunks, and verifies it.
Task<Result<BlockList>> read_chunks(Client& client, FileRange range, RequestScope scope);

}  // namespace mayfly
