#pragma once

#include "fs/api/client.h"

namespace mayfly {

/// Reads and verifies up to `length` bytes at `offset`. The result has no credit.
Task<Result<ReadResult>> read_data(Client& client, FileState& file, uint64_t offset,
                                   uint64_t length, RequestScope scope);

}  // namespace mayfly
