#include "staging/name_conflicts.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "staging/paths.h"
#include "staging/temporary_name.h"

namespace mayfly::staging {

Status reject_name_conflicts(const std::vector<TransferLedger*>& ledgers,
                             const std::vector<std::string>& directories) {
  const auto hash_path = [&](size_t index, const ReportLine& line) {
    return hash_name(join_path(directories[index], line.record.path));
  };
  absl::flat_hash_map<uint64_t, uint64_t> checksums;
  absl::flat_hash_set<uint64_t> conflicts;
  std::vector<size_t> overlapping_indexes;
  for (size_t index = 0; index < ledgers.size(); ++index) {
    if (std::ranges::count_if(directories, std::bind_front(are_paths_nested, directories[index])) ==
        1) {
      continue;
    }
    overlapping_indexes.push_back(index);
    RETURN_IF_ERROR(ledgers[index]->get_records()->read_lines([&](const ReportLine& line) {
      if (line.record.error) return;
      const auto found = checksums.try_emplace(hash_path(index, line), line.record.checksum).first;
      if (found->second != line.record.checksum) conflicts.insert(found->first);
    }));
  }
  if (conflicts.empty()) return {};
  for (const size_t index : overlapping_indexes) {
    RETURN_IF_ERROR(ledgers[index]->reject_records(
        [&](const ReportLine& line) { return conflicts.contains(hash_path(index, line)); },
        {EEXIST, std::string(kNameConflictMessage)}));
  }
  return {};
}

}  // namespace mayfly::staging
