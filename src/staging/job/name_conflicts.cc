#include "staging/job/name_conflicts.h"

#include <absl/container/flat_hash_map.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/case_collisions.h"
#include "staging/archive/equivalent_names.h"
#include "staging/archive/temporary_name.h"
#include "staging/transfer/paths.h"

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

/// Returns a hash that all spellings of `path` share, and sets `attributes` if it can be examined.
/// It omits the inode number, which an SMB client may choose for each spelling.
uint64_t identify_file(Archive& archive, const std::string& path,
                       std::optional<ArchiveAttributes>& attributes) {
  std::string ancestor = path;
  Result<ArchiveAttributes> entry = archive.get_attributes(path);
  if (entry) {
    attributes = *entry;
    return hash_name(
        fmt::format("{} {} {}", entry->size, entry->preserved.mtime_ns, entry->ctime_ns));
  }
  // The mode of a staged directory may deny its owner the search.
  while (entry.get_code() == EACCES && ancestor.size() > 1) {
    ancestor = get_parent_path(ancestor);
    entry = archive.get_attributes(ancestor);
  }
  return hash_folded_name(path) ^ (entry ? entry->inode : 0);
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
  SimilarPathHasher hasher;
  RETURN_IF_ERROR(
      visit_files(ledgers, [&](const std::string& path, uint64_t) { hasher.add_path(path); }));
  absl::flat_hash_set<uint64_t> candidates;
  RETURN_IF_ERROR(visit_files(ledgers, [&](const std::string& path, uint64_t checksum) {
    const uint64_t hash = hasher.hash_path(path);
    if (!add_checksum(hash, checksum)) candidates.insert(hash);
  }));
  if (candidates.empty()) return {};
  checksums.clear();
  RETURN_IF_ERROR(visit_files(ledgers, [&](const std::string& path, uint64_t checksum) {
    if (!candidates.contains(hasher.hash_path(path))) return;
    if (!add_checksum(hash_name(path), checksum)) conflicts_.insert(hash_name(path));
    similar_files_.push_back({path, checksum});
  }));
  std::erase_if(similar_files_,
                [&](const SimilarFile& file) { return conflicts_.contains(hash_name(file.path)); });
  return {};
}

void NameConflicts::read_similar_paths(Archive& archive, std::atomic<uint64_t>& step_count) {
  absl::flat_hash_map<uint64_t, std::vector<const SimilarFile*>> groups;
  for (SimilarFile& file : similar_files_) {
    groups[identify_file(archive, file.path, file.attributes)].push_back(&file);
    ++step_count;
  }
  for (const auto& [identity, files] : groups) {
    const auto [least, greatest] = std::ranges::minmax(files, {}, &SimilarFile::checksum);
    if (least->checksum != greatest->checksum) compare_files(archive, files, step_count);
  }
}

/// `files` have equal attributes. If one cannot be read, only its inode number tells it apart.
void NameConflicts::compare_files(Archive& archive, const std::vector<const SimilarFile*>& files,
                                  std::atomic<uint64_t>& step_count) {
  const auto get_inode = [](const SimilarFile* file) {
    return file->attributes ? file->attributes->inode : 0;
  };
  for (const SimilarFile* file : files) {
    const Result<uint64_t> actual =
        file->attributes ? read_checksum(archive, file->path, *file->attributes) : Error{EIO};
    ++step_count;
    if (actual && *actual == file->checksum) continue;
    if (actual) conflicts_.insert(hash_name(file->path));
    for (const SimilarFile* other : files) {
      if (other != file &&
          (actual ? other->checksum == *actual : get_inode(other) == get_inode(file)))
        conflicts_.insert({hash_name(file->path), hash_name(other->path)});
    }
  }
}

Status NameConflicts::reject_conflicts(const std::vector<TransferLedger*>& ledgers) const {
  if (conflicts_.empty()) return {};
  for (const size_t index : overlapping_indexes_) {
    const auto is_conflict = [&](const ReportLine& line) {
      const std::string path = join_path(directories_[index], line.record.path);
      return conflicts_.contains(hash_name(path));
    };
    RETURN_IF_ERROR(
        ledgers[index]->reject_records(is_conflict, {EEXIST, std::string(kNameConflictMessage)}));
  }
  return {};
}

}  // namespace mayfly::staging
