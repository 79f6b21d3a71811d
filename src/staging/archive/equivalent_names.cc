#include "staging/archive/equivalent_names.h"

#include <sys/stat.h>

#include <ranges>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// A name that the archive refuses replaces no file, and its copy reports the error.
bool is_name_refusal(int code) { return code == EINVAL || code == EILSEQ || code == ENAMETOOLONG; }

/// Implements `find_colliding_names` in the empty `directory`.
Result<std::set<std::string>> create_names(Archive& archive, const std::string& directory,
                                           const std::set<std::string>& names) {
  std::set<std::string> colliding_names;
  std::vector<const std::string*> created_names;
  for (const std::string& name : names) {
    if (is_plain_name(name)) continue;
    const auto file = archive.create_file(join_path(directory, name), S_IRUSR | S_IWUSR);
    if (file.get_code() == EEXIST) colliding_names.insert(name);
    if (file.get_code() == EEXIST || is_name_refusal(file.get_code())) continue;
    RETURN_IF_ERROR(file);
    created_names.push_back(&name);
  }
  for (const std::string& name : names) {
    if (!is_plain_name(name)) continue;
    const Status status = archive.unlink_file(join_path(directory, name));
    if (!is_name_refusal(status.get_code())) RETURN_IF_ERROR(ignore_error(status, ENOENT));
  }
  for (const std::string* name : created_names) {
    const Status status = archive.unlink_file(join_path(directory, *name));
    // It has been unlinked under a plain name.
    if (status.get_code() == ENOENT) colliding_names.insert(*name);
    RETURN_IF_ERROR(ignore_error(status, ENOENT));
  }
  return colliding_names;
}

/// Returns the result of `function`, during which the empty `directory` exists.
template <typename Function>
std::invoke_result_t<Function> use_scratch_directory(Archive& archive, const std::string& directory,
                                                     Function function) {
  RETURN_IF_ERROR(remove_tree(archive, directory, EntryType::kDirectory));
  RETURN_IF_ERROR(archive.make_directory(directory, S_IRWXU));
  auto result = function();
  RETURN_IF_ERROR(remove_tree(archive, directory, EntryType::kDirectory));
  return result;
}

bool may_be_equivalent(const std::string& first, const std::string& second) {
  return !is_plain_name(first) || !is_plain_name(second) || absl::EqualsIgnoreCase(first, second);
}

}  // namespace

bool is_plain_name(std::string_view name) {
  return std::ranges::all_of(name, absl::ascii_isascii) && !name.ends_with('.') &&
         !name.ends_with(' ');
}

Result<bool> probe_name_folding(Archive& archive, const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(const auto names,
                   find_colliding_names(archive, scratch_directory,
                                        {"a", "a.", "A\u00e9", "a\u00e9", "ae\u0301"}));
  return !names.empty();
}

Result<std::set<std::string>> find_colliding_names(Archive& archive,
                                                   const std::string& scratch_directory,
                                                   const std::set<std::string>& names) {
  return use_scratch_directory(archive, scratch_directory,
                               [&] { return create_names(archive, scratch_directory, names); });
}

Result<bool> are_paths_equivalent(Archive& archive, const std::string& scratch_directory,
                                  const std::string& first, const std::string& second) {
  const std::vector<std::string> names = split_path(first);
  const std::vector<std::string> other_names = split_path(second);
  if (names == other_names) return true;
  if (!std::ranges::equal(names, other_names, may_be_equivalent)) return false;
  return use_scratch_directory(archive, scratch_directory, [&]() -> Result<bool> {
    for (size_t index = 0; index < names.size(); ++index) {
      if (names[index] == other_names[index]) continue;
      RETURN_IF_ERROR(
          archive.create_file(join_path(scratch_directory, names[index]), S_IRUSR | S_IWUSR));
      const Status status = archive.unlink_file(join_path(scratch_directory, other_names[index]));
      if (status.get_code() == ENOENT) return false;
      RETURN_IF_ERROR(status);
    }
    return true;
  });
}

Result<std::set<std::string>> find_distinct_names(Archive& archive, const std::string& directory,
                                                  std::set<std::string> names) {
  if (names.size() == 1) return names;
  std::set<std::string> distinct_names;
  RETURN_IF_ERROR(visit_entries(archive, directory, [&](const ListedEntry& entry) {
    distinct_names.insert(names.extract(entry.name));
    return Status();
  }));
  for (const std::string& name : names) {
    const auto entry = find_entry(archive, join_path(directory, name));
    if (is_name_refusal(entry.get_code())) continue;
    RETURN_IF_ERROR(entry);
    if (entry->has_value())
      return std::set<std::string>();  // It is another spelling of some entry.
  }
  if (!names.empty() && std::ranges::none_of(names, is_plain_name))
    distinct_names.insert(*names.begin());
  return distinct_names;
}

void SimilarPathHasher::add_path(std::string_view path) {
  size_t depth = 0;
  for (const auto name : std::views::split(path, '/')) {
    if (!is_plain_name({name.begin(), name.end()})) ignored_depths_.insert(depth);
    ++depth;
  }
}

uint64_t SimilarPathHasher::hash_path(std::string_view path) const {
  std::string pattern;
  size_t depth = 0;
  for (const auto name : std::views::split(path, '/')) {
    if (!ignored_depths_.contains(depth++)) pattern.append(name.begin(), name.end());
    pattern += '/';
  }
  return hash_name(absl::AsciiStrToUpper(pattern));
}

}  // namespace mayfly::staging
