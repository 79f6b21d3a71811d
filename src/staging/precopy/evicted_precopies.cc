#include "staging/precopy/evicted_precopies.h"

#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/precopy_table.h"

namespace mayfly::staging {
namespace {

constexpr int kRandomBitCount = 40;
constexpr uint64_t kRandomMask = (uint64_t{1} << kRandomBitCount) - 1;
/// The next pass waits for these calls.
constexpr size_t kMaxUnlinkCountPerPass = 1024;

uint64_t make_file_key(uint64_t precopy_id, uint64_t pass_number) {
  return make_path_key(0, precopy_id >> kRandomBitCount, pass_number);
}

uint64_t make_final_path_key(uint64_t path_hash, uint64_t pass_number) {
  return make_path_key(1, path_hash, pass_number);
}

/// The paths that a recovery would give the locations.
class FinalPaths {
 public:
  FinalPaths(const std::string& precopy_directory, std::vector<DirectoryRecord> records)
      : base_(get_parent_path(precopy_directory)) {
    std::ranges::sort(records, {}, &DirectoryRecord::pass);
    for (const DirectoryRecord& record : records) {
      if (!record.name.empty()) names_[get_last_component(record.location)] = record.name;
    }
  }

  uint64_t hash_path(const std::string& location, std::string_view name) const {
    std::string path = base_;
    for (const std::string& component : split_path(location)) {
      const auto found = names_.find(component);
      path = join_path(path, found == names_.end() ? component : found->second);
    }
    return hash_name(join_path(path, name));
  }

 private:
  const std::string base_;
  std::map<std::string, std::string> names_;  ///< The latest of each hidden name.
};

}  // namespace

uint64_t make_precopy_id(FileId file, uint64_t random) {
  return (hash_name(fmt::to_string(file.value)) & ~kRandomMask) | (random & kRandomMask);
}

void add_unsaved_file_keys(FailedPaths& unsaved_files, const Attempt& attempt, FileId file,
                           std::string_view path) {
  const uint64_t pass_number = attempt.get_job().pass.number;
  unsaved_files.add_key(make_file_key(make_precopy_id(file, 0), pass_number));
  unsaved_files.add_key(
      make_final_path_key(hash_name(attempt.get_archive_path(path)), pass_number));
}

void EvictedPrecopies::add_pass(uint64_t pass_number, const std::set<uint64_t>& writer_ids,
                                FailedPaths unsaved_files) {
  if (writer_ids != takeover_.writer_ids) {
    takeover_ = {.first_pass = pass_number, .writer_ids = writer_ids};
    unsaved_files_.clear();
    list_.reset();
    next_id_ = 0;
  }
  if (unsaved_files_.size() < kMaxMissedPassCount)
    unsaved_files_[pass_number] = std::move(unsaved_files);
}

auto EvictedPrecopies::read_entries(Archive& archive) const -> Result<EntryList> {
  ASSIGN_OR_RETURN(auto directories, read_directory_records(archive, precopy_directory_));
  const FinalPaths final_paths(precopy_directory_, std::move(directories));
  EntryList list;
  std::map<std::string, uint32_t> location_indexes;
  const auto add_entry = [&](const PrecopyRecord& record) {
    if (!takeover_.supersedes(record.writer_id, record.pass)) return;
    const auto [found, is_new] =
        location_indexes.try_emplace(record.location, list.locations.size());
    if (is_new) list.locations.push_back(record.location);
    list.entries.push_back(
        {record.id, final_paths.hash_path(record.location, record.name), found->second});
  };
  RETURN_IF_ERROR(visit_precopy_records(archive, precopy_directory_, add_entry));
  std::ranges::sort(list.entries, {}, &Entry::id);
  return list;
}

bool EvictedPrecopies::may_be_unsaved(std::optional<uint64_t> id, uint64_t path_hash) const {
  return std::ranges::any_of(unsaved_files_, [&](const auto& item) {
    const auto& [pass_number, unsaved_files] = item;
    return (id && unsaved_files.may_contain_key(make_file_key(*id, pass_number))) ||
           unsaved_files.may_contain_key(make_final_path_key(path_hash, pass_number));
  });
}

/// Removes the empty hidden directories that only evicted writers have recorded. Returns whether
/// any such directory remains.
Result<bool> EvictedPrecopies::remove_outdated_directories(Archive& archive) const {
  ASSIGN_OR_RETURN(const auto records, read_directory_records(archive, precopy_directory_));
  const FinalPaths final_paths(precopy_directory_, records);
  std::map<std::string, bool, std::greater<>> locations;  // Children first; whether it is in use.
  for (const DirectoryRecord& record : records) {
    locations[record.location] |=
        record.name.empty() || !takeover_.supersedes(record.writer_id, record.pass);
  }
  bool has_directories = false;
  for (const auto& [location, is_used] : locations) {
    if (is_used) continue;
    const std::string path = join_path(get_parent_path(precopy_directory_), location);
    has_directories |= may_be_unsaved(std::nullopt, final_paths.hash_path(location, "")) ||
                       !ignore_error(remove_empty_directory(archive, path), ENOENT);
  }
  return has_directories;
}

/// Returns the next paths of the round by id. After the last entry, `next_id_` is 0.
std::map<uint64_t, std::string> EvictedPrecopies::select_outdated_precopies() {
  std::map<uint64_t, std::string> paths;
  const std::vector<Entry>& entries = list_->entries;
  auto entry = std::ranges::lower_bound(entries, next_id_, {}, &Entry::id);
  while (entry != entries.end() && paths.size() < kMaxUnlinkCountPerPass) {
    const auto records = std::ranges::equal_range(entries, entry->id, {}, &Entry::id);
    const auto is_needed = [this](const Entry& item) {
      return may_be_unsaved(item.id, item.path_hash);
    };
    if (std::ranges::none_of(records, is_needed)) {
      const std::string location =
          join_path(get_parent_path(precopy_directory_), list_->locations[entry->location_index]);
      paths[entry->id] = join_path(location, make_hidden_name(precopy_directory_, entry->id));
    }
    entry = records.end();
  }
  next_id_ = entry != entries.end() ? entry->id : 0;
  return paths;
}

Task<> EvictedPrecopies::unlink_outdated_precopies(uint64_t first_needed_pass,
                                                   ArchiveCaller call_archive) {
  if (unsaved_files_.size() < kMaxMissedPassCount ||
      unsaved_files_.rbegin()->first >= first_needed_pass)
    co_return;
  if (!list_) {
    EntryList list;
    const Status status = co_await call_archive([&](Archive& archive) -> Status {
      ASSIGN_OR_RETURN(list, read_entries(archive));
      return {};
    });
    uint64_t byte_count = list.entries.size() * sizeof(Entry);
    for (const std::string& location : list.locations) byte_count += location.size();
    if (!status || !charge_.set_bytes(byte_count)) co_return unsaved_files_.clear();
    list_ = std::move(list);
  }
  co_await unlink_next_precopies(call_archive);
  if (next_id_ != 0) co_return;
  if (list_->has_directories) {
    std::ignore = co_await call_archive([this](Archive& archive) -> Status {
      ASSIGN_OR_RETURN(list_->has_directories, remove_outdated_directories(archive));
      return {};
    });
  }
  unsaved_files_.clear();
}

Task<> EvictedPrecopies::unlink_next_precopies(const ArchiveCaller& call_archive) {
  const std::map<uint64_t, std::string> paths = select_outdated_precopies();
  if (paths.empty()) co_return;
  const Status status = co_await call_archive([&](Archive& archive) {
    Status result;
    for (const auto& [id, path] : paths) {
      if (Status status = ignore_error(archive.unlink_file(path), ENOENT); !status) result = status;
    }
    return result;
  });
  if (status)
    std::erase_if(list_->entries, [&](const Entry& entry) { return paths.contains(entry.id); });
}

}  // namespace mayfly::staging
