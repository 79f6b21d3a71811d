#pragma once

#include "fs/client.h"

namespace mayfly {

/// Reads and verifies up to `length` bytes at `offset`. If the cached size may not suffice, it
/// fetches the size from `size_source`. The result has no credit.
Task<Result<ReadResult>> read_data(Client& client, FileState& file, uint64_t offset,
                                   uint64_t length, SizeSource size_source, RequestScope scope);

}  // namespace mayfly
