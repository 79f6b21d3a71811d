#include "staging/name_conflicts.h"

#include <absl/container/flat_hash_map.h>

#include "staging/archive_files.h"
#include "staging/case_collisions.h"
#include "staging/paths.h"
#include "staging/temporary_name.h"

namespace mayfly::staging {
namespace {

/// Ignores case.
bool may_be_nested(const std::string& first, const std::string& second) {
  const auto hash_components = [](const std::string& path) {
    std::vector<uint64_t> hashes;
    for (const std::string& name : split_path(path)) hashes.push_back(hash_folded_name(name));
    return hashes;
  };
  const std::vector<uint64_t> first_hashes = hash_components(first);
  const std::vector<uint64_t> second_hashes = hash_components(second);
  const auto ends = std::ranges::mismatch(first_hashes, second_hashes);
  return ends.in1 == first_hashes.end() || ends.in2 == second_hashes.end();
}

}  // namespace

NameConflicts::NameConflicts(std::vector<std::string> directories)
    : directories_(std::move(directories)) {
  for (size_t index = 0; index < directories_.size(); ++index) {
    if (std::ranges::count_if(directories_, std::bind_front(may_be_nested, directories_[index])) >
        1)
      overlapping_indexes_.push_back(index);
  }
}

Status NameConflicts::visit_files(const std::vector<TransferLedger*>& ledgers,
                                  const FileHandler& on_file) const {
  for (const size_t index : overlapping_indexes_) {
    RETURN_IF_ERROR(ledgers[index]->get_records()->read_lines([&](const ReportLine& line) {
      if (!line.record.error)
        on_file(join_path(directories_[index], line.record.path), line.record.checksum);
    }));
  }
  return {};
}

Status NameConflicts::find_conflicts(const std::vector<TransferLedger*>& ledgers) {
  absl::flat_hash_map<uint64_t, uint64_t> checksums;
  const auto add_checksum = [&](uint64_t hash, uint64_t checksum) {
    return checksums.try_emplace(hash, checksum).first->second == checksum;
  };
  absl::flat_hash_set<uint64_t> candidates;
  RETURN_IF_ERROR(visit_files(ledgers, [&](const std::string& path, uint64_t checksum) {
    const uint64_t hash = hash_folded_name(path);
    if (!add_checksum(hash, checksum)) candidates.insert(hash);
  }));
  if (candidates.empty()) return {};
  checksums.clear();
  RETURN_IF_ERROR(visit_files(ledgers, [&](const std::string& path, uint64_t checksum) {
    if (!candidates.contains(hash_folded_name(path))) return;
    if (!add_checksum(hash_name(path), checksum)) conflicts_.insert(hash_name(path));
    similar_files_.push_back({path, checksum});
  }));
  std::erase_if(similar_files_,
                [&](const SimilarFile& file) { return conflicts_.contains(hash_name(file.path)); });
  return {};
}

void NameConflicts::read_similar_paths(Archive& archive) {
  for (const auto& [path, checksum] : similar_files_) {
    const Result<ArchiveAttributes> attributes = archive.get_attributes(path);
    const Result<uint64_t> actual =
        attributes ? read_checksum(archive, path, *attributes) : attributes.get_error();
    if (!actual || *actual != checksum) folded_conflicts_.insert(hash_folded_name(path));
  }
}

Status NameConflicts::reject_conflicts(const std::vector<TransferLedger*>& ledgers) const {
  if (conflicts_.empty() && folded_conflicts_.empty()) return {};
  for (const size_t index : overlapping_indexes_) {
    const auto is_conflict = [&](const ReportLine& line) {
      const std::string path = join_path(directories_[index], line.record.path);
      return conflicts_.contains(hash_name(path)) ||
             folded_conflicts_.contains(hash_folded_name(path));
    };
    RETURN_IF_ERROR(
        ledgers[index]->reject_records(is_conflict, {EEXIST, std::string(kNameConflictMessage)}));
  }
  return {};
}

}  // namespace mayfly::staging
