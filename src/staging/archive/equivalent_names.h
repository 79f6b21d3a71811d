#pragma once

// An archive may take several names for one: it may ignore case, normalize Unicode, or strip
// trailing dots. Its tables are unknown, so it is asked, by creating the names in a *scratch
// directory*. Only *plain* names are compared without it: at most their case is ignored.

#include <set>

#include "staging/archive/archive.h"

namespace mayfly::staging {

/// Returns whether `name` is ASCII, and ends with neither a dot nor a space.
bool is_plain_name(std::string_view name);

/// Returns whether the parent of `scratch_directory` takes any of some sample names for another. If
/// it does not, it compares bytes. This and the next two functions block, and create and remove
/// `scratch_directory`.
Result<bool> probe_name_folding(Archive& archive, const std::string& scratch_directory);

/// Returns the `names` that are not plain, and that the archive takes for a plain or a lesser one.
Result<std::set<std::string>> find_colliding_names(Archive& archive,
                                                   const std::string& scratch_directory,
                                                   const std::set<std::string>& names);

/// Returns whether the archive takes each component of `first` for that of `second`.
Result<bool> are_paths_equivalent(Archive& archive, const std::string& scratch_directory,
                                  const std::string& first, const std::string& second);

/// Returns those of `names` that can be written to `directory` together with the plain ones, as far
/// as lookups show: those that exist with their exact spelling, and one missing name if no plain
/// one is missing. It creates nothing, and blocks.
Result<std::set<std::string>> find_distinct_names(Archive& archive, const std::string& directory,
                                                  std::set<std::string> names);

/// Hashes a set of paths so that those which an archive may take for one have equal hashes.
class SimilarPathHasher {
 public:
  /// Call it for each path before the first `hash_path`.
  void add_path(std::string_view path);
  uint64_t hash_path(std::string_view path) const;

 private:
  std::set<size_t> ignored_depths_;  ///< At which some path has a name that is not plain.
};

}  // namespace mayfly::staging
