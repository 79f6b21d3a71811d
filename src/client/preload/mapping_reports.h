#pragma once

// Keeps the `ipc::MappedFileTable` of the process's sessions current. These functions take no lock,
// keep errno, and need no `CallScope`.

#include "client/library/private_descriptor.h"

namespace mayfly::preload {

/// Follows the creation of a writable shared mapping of a store's `file`.
void report_writable_mapping(const void* address, size_t length, client::InodeIdentity file);

/// Precedes a call that ends the mappings in the range.
void withdraw_mapping_reports(const void* address, size_t length);

/// Follows a `mremap` of the range at `address`.
void move_mapping_reports(const void* address, size_t length, const void* new_address,
                          size_t new_length);

/// Sets `MappedFileTable::is_ending`: before an exit or `execve`, and after a failed `execve`.
void report_process_end(bool is_ending);

/// Returns `execute()`, which ends the process's program unless it fails.
auto run_with_end_report(auto execute) {
  report_process_end(true);
  const auto result = execute();
  report_process_end(false);
  return result;
}

}  // namespace mayfly::preload
