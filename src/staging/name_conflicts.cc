#include "staging/name_conflicts.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "staging/paths.h"
#include "staging/temporary_name.h"

namespace mayfly::staging {
namespace {

uint64_t hash_path(const ReportLine& line) {
  return hash_name(join_path(line.archive_directory, line.record.path));
}

}  // namespace

Status reject_name_conflicts(const std::vector<TransferLedger*>& ledgers) {
  absl::flat_hash_map<uint64_t, uint64_t> checksums;
  absl::flat_hash_set<uint64_t> conflicts;
  const auto add_line = [&](const ReportLine& line) {
    if (line.record.error) return;
    const auto found = checksums.try_emplace(hash_path(line), line.record.checksum).first;
    if (found->second != line.record.checksum) conflicts.insert(found->first);
  };
  std::vector<TransferLedger*> overlapping_ledgers;
  for (TransferLedger* ledger : ledgers) {
    const auto overlaps = [&](const TransferLedger* other) {
      const std::string left = join_path(ledger->get_archive_directory(), ".");
      const std::string right = join_path(other->get_archive_directory(), ".");
      const size_t length = std::min(left.size(), right.size()) - 1;
      return other != ledger && left.compare(0, length, right, 0, length) == 0;
    };
    if (std::ranges::none_of(ledgers, overlaps)) continue;
    overlapping_ledgers.push_back(ledger);
    RETURN_IF_ERROR(ledger->get_records()->read_lines(add_line));
  }
  if (conflicts.empty()) return {};
  for (TransferLedger* ledger : overlapping_ledgers) {
    RETURN_IF_ERROR(ledger->reject_records(
        [&](const ReportLine& line) { return conflicts.contains(hash_path(line)); },
        {EEXIST, std::string(kNameConflictMessage)}));
  }
  return {};
}

}  // namespace mayfly::staging
