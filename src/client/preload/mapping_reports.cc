#include "client/preload/mapping_reports.h"

#include <bit>
#include <cstdlib>
#include <span>

#include "client/library/mount_table.h"
#include "fs/api/posix_attributes.h"

namespace mayfly::preload {
namespace {

/// Uses the table entry of its own index.
struct MappingReport {
  std::atomic<bool> is_used = false;
  std::atomic<uintptr_t> begin = 0;
  std::atomic<uintptr_t> end = 0;  ///< Set last and cleared first.
  std::atomic<ipc::MappedFileTable*> table = nullptr;
};

constinit std::array<MappingReport, ipc::MappedFileTable::kCapacity> reports;

/// Later reports have never been used.
constinit std::atomic<size_t> report_limit;

std::span<MappingReport> get_reports() { return std::span(reports).first(report_limit); }

/// A child does not inherit the sessions.
[[gnu::constructor]] void register_report_handlers() {
  ::pthread_atfork(nullptr, nullptr, [] {
    for (MappingReport& report : get_reports()) std::construct_at(&report);
    report_limit = 0;
  });
  ::at_quick_exit([] { report_process_end(true); });
}

void add_report(uintptr_t begin, uintptr_t end, ipc::MappedFileTable& table, uint64_t file) {
  for (size_t index = 0; index < reports.size(); ++index) {
    MappingReport& report = reports[index];
    if (report.is_used.exchange(true)) continue;
    for (size_t limit = report_limit; limit <= index;) {
      report_limit.compare_exchange_weak(limit, index + 1);
    }
    report.table = &table;
    table.files[index] = file;
    report.begin = begin;
    report.end = end;
    return;
  }
}

std::atomic<uint64_t>& get_table_entry(const MappingReport& report) {
  return report.table.load()->files[&report - reports.data()];
}

}  // namespace

void report_writable_mapping(const void* address, size_t length, client::InodeIdentity file) {
  client::Connection* const connection =
      client::CallScope::is_available() ? client::connect_to_device(file.device) : nullptr;
  if (connection == nullptr) return;
  const auto begin = std::bit_cast<uintptr_t>(address);
  add_report(begin, begin + length, connection->get_mapped_files(),
             decode_inode_number(file.inode).value);
}

void withdraw_mapping_reports(const void* address, size_t length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  for (MappingReport& report : get_reports()) {
    uintptr_t end = report.end;
    if (begin < end && report.begin < begin + length && client::CallScope::is_available() &&
        report.end.compare_exchange_strong(end, 0)) {
      get_table_entry(report) = 0;
      report.is_used = false;
    }
  }
}

void move_mapping_reports(const void* address, size_t length, const void* new_address,
                          size_t new_length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  const auto new_begin = std::bit_cast<uintptr_t>(new_address);
  for (const MappingReport& report : get_reports()) {
    if (begin < report.begin || begin >= report.end || !client::CallScope::is_available()) continue;
    ipc::MappedFileTable& table = *report.table;
    const uint64_t file = get_table_entry(report);
    withdraw_mapping_reports(address, length);
    withdraw_mapping_reports(new_address, new_length);
    return add_report(new_begin, new_begin + new_length, table, file);
  }
  withdraw_mapping_reports(new_address, new_length);
}

void report_process_end(bool is_ending) {
  // The mappings of a child of `vfork` are those of its parent.
  for (const MappingReport& report : get_reports()) {
    if (report.end != 0 && client::CallScope::is_available())
      report.table.load()->is_ending = is_ending ? 1 : 0;
  }
}

}  // namespace mayfly::preload
