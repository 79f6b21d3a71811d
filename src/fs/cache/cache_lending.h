#pragma once

#include "fs/api/client.h"

namespace mayfly {

/// Gives the block cache's memory to the store whenever that is nearly full, and takes it back once
/// space is free again: a slower read is better than ENOSPC. Never returns.
Task<> lend_cache_memory(Client& client);

}  // namespace mayfly
