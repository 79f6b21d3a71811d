#pragma once

// `FileSystem::allocate_range`.

#include "fs/api/client.h"

namespace mayfly {

/// Returns the error of `fallocate` for an empty range, or one beyond the largest file.
Status check_allocation(const Allocation& allocation);

/// Extrapolates the last result of `SpaceLedger::sample_application_space` to the store.
FileSystemUsage estimate_usage(const Client& client);

/// Returns ENOSPC if `allocation` adds more bytes to `file` than the store has available.
Task<Status> check_space(Client& client, FileState& file, const Allocation& allocation,
                         RequestScope scope);

/// Erases the range and extends the file, as `allocation` selects.
Task<Status> apply_allocation(Client& client, FileState& file, const Allocation& allocation,
                              RequestScope scope);

}  // namespace mayfly
