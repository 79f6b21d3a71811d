#pragma once

// Keeps the `ipc::MappedFileTable` of the process's sessions current. These functions take no lock,
// keep errno, and need no `CallScope`.

#include <cstdint>
#include <optional>

#include "client/library/private_descriptor.h"

namespace mayfly::preload {

/// Follows the creation of a writable shared mapping of a store's `file`.
void report_writable_mapping(const void* address, size_t length, client::InodeIdentity file);

/// A shared mapping of a store's `file` that is not writable, but that `mprotect` can make so.
struct ProtectedMapping {
  const void* address = nullptr;
  size_t length = 0;
  client::InodeIdentity file;
};

/// Follows the creation of a `ProtectedMapping`. The table does not list it.
void record_protected_mapping(const void* address, size_t length, client::InodeIdentity file);

/// Returns and forgets one that overlaps the range.
std::optional<ProtectedMapping> take_protected_mapping(const void* address, size_t length);

/// Encloses a call that ends the mappings in a range. The table lists their files until the
/// destruction, so that the daemon attributes the call's writebacks to this process.
class [[nodiscard]] MappingWithdrawal {
 public:
  MappingWithdrawal(const void* address, size_t length);
  MappingWithdrawal(const MappingWithdrawal&) = delete;
  MappingWithdrawal& operator=(const MappingWithdrawal&) = delete;
  ~MappingWithdrawal();

 private:
  uint64_t ended_indexes_ = 0;  ///< One bit for each table entry.
};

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
