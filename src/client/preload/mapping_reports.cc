#include "client/preload/mapping_reports.h"

#include <bit>

#include "client/library/mount_table.h"
#include "fs/api/posix_attributes.h"

namespace mayfly::preload {
namespace {

/// Uses the table entry of its own index.
struct MappingReport {
  std::atomic<bool> is_used = false;
  std::atomic<uintptr_t> begin = 0;
  std::atomic<uintptr_t> end = 0;  ///< Set last and cleared first.
  std::atomic<std::atomic<uint64_t>*> table_entry = nullptr;
};

constinit std::array<MappingReport, ipc::MappedFileTable::kCapacity> reports;

/// A child does not inherit the sessions.
[[gnu::constructor]] void register_report_reset() {
  ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&reports); });
}

}  // namespace

void report_writable_mapping(const void* address, size_t length, client::InodeIdentity file) {
  client::Connection* const connection =
      client::CallScope::is_available() ? client::connect_to_device(file.device) : nullptr;
  for (size_t index = 0; connection != nullptr && index < reports.size(); ++index) {
    MappingReport& report = reports[index];
    if (report.is_used.exchange(true)) continue;
    report.table_entry = &connection->get_mapped_files().files[index];
    *report.table_entry = decode_inode_number(file.inode).value;
    report.begin = std::bit_cast<uintptr_t>(address);
    report.end = report.begin + length;
    return;
  }
}

void withdraw_mapping_reports(const void* address, size_t length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  for (MappingReport& report : reports) {
    uintptr_t end = report.end;
    if (begin < end && report.begin < begin + length && client::CallScope::is_available() &&
        report.end.compare_exchange_strong(end, 0)) {
      *report.table_entry = 0;
      report.is_used = false;
    }
  }
}

}  // namespace mayfly::preload
