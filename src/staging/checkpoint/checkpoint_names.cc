#include "staging/checkpoint/checkpoint_names.h"

#include "staging/archive/equivalent_names.h"
#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/report/report_format.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {

std::map<std::string, std::set<std::string>> find_ambiguous_siblings(const Snapshot& committed,
                                                                     const Snapshot& next) {
  std::set<std::string> changed_directories;
  for (const auto& [path, entry] : next) {
    if (!committed.contains(path)) changed_directories.insert(get_parent_path(path));
  }
  std::map<std::string, std::set<std::string>> siblings;
  for (const bool is_plain : {false, true}) {
    for (const Snapshot* snapshot : {&committed, &next}) {
      for (const auto& [path, entry] : *snapshot) {
        const std::string name = get_last_component(path);
        if (is_plain_name(name) != is_plain) continue;
        const std::string parent = get_parent_path(path);
        if (is_plain ? siblings.contains(parent) : changed_directories.contains(parent))
          siblings[parent].insert(name);
      }
    }
  }
  return siblings;
}

Status check_siblings(Archive& archive, const std::string& scratch_directory,
                      const std::string& directory, const std::set<std::string>& names) {
  ASSIGN_OR_RETURN(const bool folds_names, probe_name_folding(archive, scratch_directory));
  if (!folds_names) return {};
  ASSIGN_OR_RETURN(const auto colliding_names,
                   find_colliding_names(archive, scratch_directory, names));
  if (colliding_names.empty()) return {};
  return make_error(EEXIST, "the archive takes {:?} for another name of its directory",
                    join_path(directory, *colliding_names.begin()));
}

Result<CheckpointNames> CheckpointNames::load_names(Archive& archive, const std::string& directory,
                                                    const std::string& precopy_directory) {
  const Result<std::optional<Manifest>> result =
      CheckpointDirectory(directory, 0).load_manifest(archive);
  CheckpointNames names;
  if (result.get_code() == EACCES) return names;  // It is another user's.
  ASSIGN_OR_RETURN(const std::optional<Manifest> manifest, result);
  if (!manifest ||
      std::ranges::count(manifest->precopy_directories, get_last_component(precopy_directory),
                         get_last_component) == 0) {
    return names;
  }
  for (const auto& [path, entry] : manifest->entries) {
    if (path.find('/') == std::string::npos) names.names_.insert(path);
  }
  return names;
}

Status CheckpointNames::check_name(Archive& archive, const std::string& scratch_directory,
                                   const std::string& name) const {
  for (const std::string& other_name : names_) {
    ASSIGN_OR_RETURN(const bool is_equivalent,
                     are_paths_equivalent(archive, scratch_directory, other_name, name));
    if (is_equivalent) return Error{EEXIST, std::string(kNameConflictMessage)};
  }
  return {};
}

}  // namespace mayfly::staging
