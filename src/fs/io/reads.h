#pragma once

#include "fs/api/client.h"

namespace mayfly {

/// Reads and verifies up to `length` bytes at `offset`. The result has no credit. With
/// `stays_in_chunk`, nothing beyond the last chunk of the range is fetched ahead.
Task<Result<ReadResult>> read_data(Client& client, FileState& file, uint64_t offset,
                                   uint64_t length, RequestScope scope,
                                   bool stays_in_chunk = false);

}  // namespace mayfly
