#pragma once

// Keeps the `ipc::MappedFileTable` of the process's sessions current. These functions take no lock,
// keep errno, and need no `CallScope`.

#include "client/library/private_descriptor.h"

namespace mayfly::preload {

/// Follows the creation of a writable shared mapping of a store's `file`.
void report_writable_mapping(const void* address, size_t length, client::InodeIdentity file);

/// Precedes a call that may end mappings in the range.
void withdraw_mapping_reports(const void* address, size_t length);

}  // namespace mayfly::preload
