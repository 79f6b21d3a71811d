#include "client/preload/mapping_reports.h"

#include <unistd.h>

#include <bit>
#include <cstdlib>
#include <span>

#include "client/library/mount_table.h"
#include "fs/api/posix_attributes.h"

namespace mayfly::preload {
namespace {

constexpr size_t kTableCapacity = ipc::MappedFileTable::kCapacity;
constexpr size_t kMaxProtectedMappingCount = 256;
static_assert(kTableCapacity <= 64, "MappingWithdrawal has one bit for each table entry");

struct PageRange {
  uintptr_t begin = 0;
  uintptr_t end = 0;
};

/// The first `kTableCapacity` use the table entries of their own indexes. The others have no
/// `table`, and describe protected mappings.
struct MappingReport {
  std::atomic<bool> is_used = false;
  std::atomic<uintptr_t> begin = 0;
  std::atomic<uintptr_t> end = 0;  ///< Set last and cleared first.
  std::atomic<ipc::MappedFileTable*> table = nullptr;
  std::atomic<dev_t> device = 0;
  std::atomic<ino_t> inode = 0;

  client::InodeIdentity get_file() const { return {device, inode}; }

  /// If the report overlaps `range`, returns its pages and hides it from other callers.
  std::optional<PageRange> try_claim(PageRange range) {
    uintptr_t old_end = end;
    if (range.begin >= old_end || begin >= range.end || !client::CallScope::is_available() ||
        !end.compare_exchange_strong(old_end, 0))
      return std::nullopt;
    return PageRange{begin, old_end};
  }

  void set_range(PageRange range) {
    begin = range.begin;
    end = range.end;
  }
};

constinit std::array<MappingReport, kTableCapacity + kMaxProtectedMappingCount> reports;

/// Later reports have never been used.
constinit std::atomic<size_t> report_limit;

std::span<MappingReport> get_reports() { return std::span(reports).first(report_limit); }

void report_inherited_mappings() {
  for (const MappingReport& report : get_reports()) {
    ipc::MappedFileTable* const table = report.end != 0 ? report.table.load() : nullptr;
    if (table != nullptr) table->inherited_file = decode_inode_number(report.inode).value;
  }
}

/// A child does not inherit the sessions.
[[gnu::constructor]] void register_report_handlers() {
  ::pthread_atfork(report_inherited_mappings, nullptr, [] {
    for (MappingReport& report : get_reports()) {
      if (&report < &reports[kTableCapacity]) std::construct_at(&report);
    }
  });
  ::at_quick_exit([] { report_process_end(true); });
}

PageRange make_page_range(const void* address, size_t length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  const auto page_mask = static_cast<uintptr_t>(::getpagesize()) - 1;
  return {begin, (begin + length + page_mask) & ~page_mask};
}

bool has_writeback(client::InodeIdentity file, const ipc::MappedFileTable* table) {
  return table != nullptr && table->has_writeback(decode_inode_number(file.inode));
}

/// `table` is null for a protected mapping. `had_writeback` is that of a moved mapping.
void add_report(PageRange range, client::InodeIdentity file, ipc::MappedFileTable* table,
                bool had_writeback = false) {
  const size_t end_index = table != nullptr ? kTableCapacity : reports.size();
  for (size_t index = table != nullptr ? 0 : kTableCapacity; index < end_index; ++index) {
    MappingReport& report = reports[index];
    if (report.is_used.exchange(true)) continue;
    for (size_t limit = report_limit; limit <= index;) {
      report_limit.compare_exchange_weak(limit, index + 1);
    }
    report.table = table;
    report.device = file.device;
    report.inode = file.inode;
    if (table != nullptr) {
      table->written_back_entries &= ~(uint64_t{1} << index);
      if (had_writeback || has_writeback(file, table))
        table->written_back_entries |= uint64_t{1} << index;
      table->files[index] = decode_inode_number(file.inode).value;
    }
    return report.set_range(range);
  }
}

}  // namespace

void report_writable_mapping(const void* address, size_t length, client::InodeIdentity file) {
  client::Connection* const connection =
      client::CallScope::is_available() ? client::connect_to_device(file.device) : nullptr;
  if (connection != nullptr)
    add_report(make_page_range(address, length), file, &connection->get_mapped_files());
}

void record_protected_mapping(const void* address, size_t length, client::InodeIdentity file) {
  if (client::CallScope::is_available())
    add_report(make_page_range(address, length), file, nullptr);
}

std::optional<ProtectedMapping> take_protected_mapping(const void* address, size_t length) {
  for (size_t index = kTableCapacity; index < report_limit; ++index) {
    MappingReport& report = reports[index];
    const std::optional<PageRange> range = report.try_claim(make_page_range(address, length));
    if (!range) continue;
    const client::InodeIdentity file = report.get_file();
    report.is_used = false;
    return ProtectedMapping{std::bit_cast<void*>(range->begin), range->end - range->begin, file};
  }
  return std::nullopt;
}

MappingWithdrawal::MappingWithdrawal(const void* address, size_t length) {
  if (report_limit == 0) return;
  const PageRange range = make_page_range(address, length);
  for (MappingReport& report : get_reports()) {
    const std::optional<PageRange> old = report.try_claim(range);
    if (!old) continue;
    if (old->begin < range.begin) {
      if (range.end < old->end) add_report({range.end, old->end}, report.get_file(), report.table);
      report.set_range({old->begin, range.begin});
    } else if (range.end < old->end) {
      report.set_range({range.end, old->end});
    } else if (report.table != nullptr) {
      ended_indexes_ |= uint64_t{1} << (&report - reports.data());
    } else {
      report.is_used = false;
    }
  }
}

MappingWithdrawal::~MappingWithdrawal() {
  for (; ended_indexes_ != 0; ended_indexes_ &= ended_indexes_ - 1) {
    const int index = std::countr_zero(ended_indexes_);
    reports[index].table.load()->files[index] = 0;
    reports[index].is_used = false;
  }
}

void move_mapping_reports(const void* address, size_t length, const void* new_address,
                          size_t new_length) {
  const auto begin = std::bit_cast<uintptr_t>(address);
  for (const MappingReport& report : get_reports()) {
    if (begin < report.begin || begin >= report.end || !client::CallScope::is_available()) continue;
    ipc::MappedFileTable* const table = report.table;
    const client::InodeIdentity file = report.get_file();
    const bool had_writeback = has_writeback(file, table);
    std::ignore = MappingWithdrawal(address, length);
    std::ignore = MappingWithdrawal(new_address, new_length);
    return add_report(make_page_range(new_address, new_length), file, table, had_writeback);
  }
  std::ignore = MappingWithdrawal(new_address, new_length);
}

void report_process_end(bool is_ending) {
  // The mappings of a child of `vfork` are those of its parent.
  for (const MappingReport& report : get_reports()) {
    ipc::MappedFileTable* const table = report.end != 0 ? report.table.load() : nullptr;
    if (table != nullptr && client::CallScope::is_available()) table->is_ending = is_ending ? 1 : 0;
  }
}

}  // namespace mayfly::preload
