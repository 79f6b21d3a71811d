#include "staging/precopy/evicted_precopies.h"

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

uint64_t make_name_key(uint64_t name_hash, uint64_t pass_number) {
  return make_path_key(1, name_hash, pass_number);
}

}  // namespace

uint64_t make_precopy_id(FileId file, uint64_t random) {
  return (hash_name(fmt::to_string(file.value)) & ~kRandomMask) | (random & kRandomMask);
}

void add_open_file_keys(FailedPaths& open_files, FileId file, std::string_view name,
                        uint64_t pass_number) {
  open_files.add_key(make_file_key(make_precopy_id(file, 0), pass_number));
  open_files.add_key(make_name_key(hash_name(name), pass_number));
}

void EvictedPrecopies::add_pass(uint64_t pass_number, const std::set<uint64_t>& writer_ids,
                                FailedPaths open_files) {
  if (writer_ids != takeover_.writer_ids) {
    takeover_ = {.first_pass = pass_number, .writer_ids = writer_ids};
    open_files_.clear();
    list_.reset();
    next_id_ = 0;
  }
  if (open_files_.size() < kMaxMissedPassCount) open_files_[pass_number] = std::move(open_files);
}

auto EvictedPrecopies::read_entries(Archive& archive) const -> Result<EntryList> {
  EntryList list;
  std::map<std::string, uint32_t> location_indexes;
  const auto add_entry = [&](const PrecopyRecord& record) {
    if (!takeover_.supersedes(record.writer_id, record.pass)) return;
    const auto [found, is_new] =
        location_indexes.try_emplace(record.location, list.locations.size());
    if (is_new) list.locations.push_back(record.location);
    list.entries.push_back({record.id, hash_name(record.name), found->second});
  };
  RETURN_IF_ERROR(visit_precopy_records(archive, precopy_directory_, add_entry));
  std::ranges::sort(list.entries, {}, &Entry::id);
  return list;
}

bool EvictedPrecopies::may_be_open(const Entry& entry) const {
  return std::ranges::any_of(open_files_, [&](const auto& item) {
    const auto& [pass_number, open_files] = item;
    return open_files.may_contain_key(make_file_key(entry.id, pass_number)) ||
           open_files.may_contain_key(make_name_key(entry.name_hash, pass_number));
  });
}

/// Returns the next paths of the round by id, and ends the round after its last entry.
std::map<uint64_t, std::string> EvictedPrecopies::select_outdated_precopies() {
  std::map<uint64_t, std::string> paths;
  const std::vector<Entry>& entries = list_->entries;
  auto entry = std::ranges::lower_bound(entries, next_id_, {}, &Entry::id);
  while (entry != entries.end() && paths.size() < kMaxUnlinkCountPerPass) {
    const auto records = std::ranges::equal_range(entries, entry->id, {}, &Entry::id);
    if (std::ranges::none_of(records, [this](const Entry& item) { return may_be_open(item); })) {
      const std::string location =
          join_path(get_parent_path(precopy_directory_), list_->locations[entry->location_index]);
      paths[entry->id] = join_path(location, make_hidden_name(precopy_directory_, entry->id));
    }
    entry = records.end();
  }
  next_id_ = entry != entries.end() ? entry->id : 0;
  if (entry == entries.end()) open_files_.clear();
  return paths;
}

Task<> EvictedPrecopies::unlink_outdated_precopies(uint64_t first_needed_pass,
                                                   ArchiveCaller call_archive) {
  if (open_files_.size() < kMaxMissedPassCount || open_files_.rbegin()->first >= first_needed_pass)
    co_return;
  if (!list_) {
    EntryList list;
    const Status status = co_await call_archive([&](Archive& archive) -> Status {
      ASSIGN_OR_RETURN(list, read_entries(archive));
      return {};
    });
    uint64_t byte_count = list.entries.size() * sizeof(Entry);
    for (const std::string& location : list.locations) byte_count += location.size();
    if (!status || !charge_.set_bytes(byte_count)) co_return open_files_.clear();
    list_ = std::move(list);
  }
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
