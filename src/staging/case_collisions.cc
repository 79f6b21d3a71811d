#include "staging/case_collisions.h"

#include <sys/stat.h>

#include <clocale>
#include <cwctype>

#include <absl/strings/ascii.h>

#include "staging/archive_files.h"
#include "staging/copier.h"
#include "staging/temporary_name.h"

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
    if (!path.empty()) archived_names_[hash_folded_name(path.substr(0, path.find('/')))];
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

Result<bool> CaseCollisions::probe_archive(Archive& archive) const {
  return probe_case_folding(archive, attempt_.get_archive_path(work_.path),
                            TemporaryName{attempt_.get_job().id, attempt_.get_id()}.to_string());
}

Task<Status> CaseCollisions::claim_name(FileId directory, const std::string& name) {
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
