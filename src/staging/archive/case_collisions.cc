#include "staging/archive/case_collisions.h"

#include <sys/stat.h>

#include <clocale>
#include <cwctype>

#include <absl/strings/ascii.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/equivalent_names.h"
#include "staging/archive/temporary_name.h"
#include "staging/transfer/copier.h"

namespace mayfly::staging {
namespace {

/// A probe is cheaper than remembering more names than this.
constexpr size_t kMaxUnprobedNameCount = 4096;

}  // namespace

uint64_t hash_folded_name(const std::string& name) {
  static auto* const locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  std::wstring text(name.size(), L'\0');
  auto* const previous_locale = ::uselocale(locale);
  const size_t length = std::mbstowcs(text.data(), name.c_str(), text.size());
  for (wchar_t& character : text) character = static_cast<wchar_t>(std::towupper(character));
  ::uselocale(previous_locale);
  if (length > name.size()) return hash_name(absl::AsciiStrToUpper(name));  // It is not UTF-8.
  return hash_name({reinterpret_cast<const char*>(text.data()), length * sizeof(wchar_t)});
}

Result<bool> probe_case_folding(Archive& archive, const std::string& directory,
                                const std::string& name) {
  const std::string path = join_path(directory, name);
  RETURN_IF_ERROR(ignore_error(archive.unlink_file(path), ENOENT));
  RETURN_IF_ERROR(archive.create_file(path, S_IRUSR | S_IWUSR));
  const auto entry = find_entry(archive, join_path(directory, absl::AsciiStrToUpper(name)));
  RETURN_IF_ERROR(archive.unlink_file(path));
  RETURN_IF_ERROR(entry);
  return entry->has_value();
}

CaseCollisions::CaseCollisions(FileSystem& file_system, const Attempt& attempt,
                               const DirectoryWork& work)
    : file_system_(file_system), attempt_(attempt), work_(work) {
  for (const std::string& path : work.selected_paths) {
    if (path.empty()) continue;
    const std::string name = path.substr(0, path.find('/'));
    archived_names_[hash_folded_name(name)];
    selected_names_.insert(name);
  }
}

void CaseCollisions::add_archived_name(const std::string& name) {
  if (archived_names_.empty()) return;
  const auto found = archived_names_.find(hash_folded_name(name));
  if (found != archived_names_.end()) found->second = name;
}

Task<Result<bool>> CaseCollisions::has_other_spelling(FileId directory, const std::string& name) {
  const uint64_t key = hash_folded_name(name);
  const auto archived = archived_names_.find(key);
  if (archived != archived_names_.end() && !archived->second.empty() && archived->second != name) {
    const Result<Attributes> other =
        co_await call_store("lookup", file_system_.look_up(directory, archived->second));
    if (other) co_return true;
    if (other.get_code() != ENOENT) co_return other.get_error();
  }
  co_return name_hashes_.try_emplace(key, hash_name(name)).first->second != hash_name(name);
}

std::string CaseCollisions::get_scratch_directory() const {
  return join_path(attempt_.get_archive_path(work_.path),
                   TemporaryName{attempt_.get_job().id, attempt_.get_id()}.to_string());
}

Result<bool> CaseCollisions::probe_archive(Archive& archive) const {
  return probe_case_folding(archive, attempt_.get_archive_path(work_.path),
                            get_last_component(get_scratch_directory()));
}

/// In ARCHIVE_DIR the names that are not selected count too, so that a retry fails the same ones.
bool CaseCollisions::belongs_to_destination(const DirectoryEntry& entry) const {
  const Transfer& transfer = attempt_.get_job().transfer;
  if (selected_names_.contains(entry.name)) return true;
  if (!selected_names_.empty() && (transfer.is_partial || transfer.is_fallback)) return false;
  return !transfer.filter.is_excluded(join_path(work_.path, entry.name),
                                      entry.type == FileType::kDirectory);
}

Task<Result<std::set<std::string>>> CaseCollisions::list_names(FileId directory) {
  std::set<std::string> names;
  for (DirectoryCursor cursor{.directory = directory};;) {
    CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> page,
                        co_await call_store("readdir", file_system_.read_directory(cursor)));
    if (page.empty()) co_return names;
    for (const DirectoryEntry& entry : page) {
      if (belongs_to_destination(entry)) names.insert(entry.name);
    }
  }
}

Task<Result<std::set<std::string>>> CaseCollisions::list_colliding_names(FileId directory) {
  const std::string scratch_directory = get_scratch_directory();
  if (!folds_names_) {
    CO_ASSIGN_OR_RETURN(folds_names_, co_await attempt_.call_archive([&](Archive& archive) {
      return probe_name_folding(archive, scratch_directory);
    }));
  }
  if (folds_names_ == false) co_return std::set<std::string>();
  CO_ASSIGN_OR_RETURN(const std::set<std::string> names, co_await list_names(directory));
  co_return co_await attempt_.call_archive(
      [&](Archive& archive) { return find_colliding_names(archive, scratch_directory, names); });
}

Task<Status> CaseCollisions::compare_names(FileId directory) {
  colliding_names_ = co_await list_colliding_names(directory);
  if (colliding_names_) co_return {};
  // A directory that is full or another user's takes no scratch directory.
  CO_ASSIGN_OR_RETURN(const std::set<std::string> names, co_await list_names(directory));
  CO_ASSIGN_OR_RETURN(distinct_names_, co_await attempt_.call_archive([&](Archive& archive) {
    return find_distinct_names(archive, attempt_.get_archive_path(work_.path), names);
  }));
  co_return {};
}

Task<> CaseCollisions::prepare_for_names(uint64_t estimated_count) {
  if (ignores_case_ || estimated_count < kMaxUnprobedNameCount) co_return;
  const Result<bool> result =
      co_await attempt_.call_archive([this](Archive& archive) { return probe_archive(archive); });
  if (result) ignores_case_ = *result;
}

Task<Status> CaseCollisions::claim_name(FileId directory, const std::string& name) {
  if (!is_plain_name(name)) {
    if (!std::exchange(has_compared_names_, true))
      CO_RETURN_IF_ERROR(co_await compare_names(directory));
    if (distinct_names_.contains(name)) co_return {};
    CO_RETURN_IF_ERROR(colliding_names_);
    if (colliding_names_->contains(name))
      co_return Error{EEXIST, std::string(kNameConflictMessage)};
    co_return {};
  }
  if (ignores_case_ == false) co_return {};
  CO_ASSIGN_OR_RETURN(const bool may_collide, co_await has_other_spelling(directory, name));
  if (!ignores_case_ && (may_collide || name_hashes_.size() % kMaxUnprobedNameCount == 0)) {
    const Result<bool> result =
        co_await attempt_.call_archive([this](Archive& archive) { return probe_archive(archive); });
    if (!result) co_return may_collide ? result.get_error() : Status();
    ignores_case_ = *result;
  }
  if (may_collide && ignores_case_ == true)
    co_return Error{EEXIST, std::string(kNameConflictMessage)};
  co_return {};
}

}  // namespace mayfly::staging
