#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace mayfly {

/// Include and exclude rules with rsync's patterns (see docs/staging.md).
struct PathFilter {
  struct Rule {
    bool is_include = false;
    std::string pattern;
  };

  /// A subdirectory of which another transfer copies what its `rules` select.
  struct Subtree {
    std::string path;
    std::vector<Rule> rules;
    bool has_unselected_entries = false;  ///< Any directory may have one that `rules` exclude.
  };

  std::vector<Rule> rules;
  std::vector<std::string> excluded_paths;  ///< Exact ones, whatever `rules` say.
  std::vector<Subtree> excluded_subtrees;   ///< What the other transfers copy is excluded.

  /// Appends the value of `--include` or `--exclude`. The prefixes "+ " and "- " override
  /// `is_include`, and "!" removes all earlier rules. Fails if the rules exceed 64 KiB.
  Status add_rule(bool is_include, std::string_view text);

  bool is_empty() const {
    return rules.empty() && excluded_paths.empty() && excluded_subtrees.empty();
  }

  /// Returns a text that identifies `rules`.
  std::string compute_digest() const;

  /// Returns whether the first rule that matches `path`, which is relative to the staged directory,
  /// excludes it. The caller does not descend into an excluded directory.
  bool is_excluded(std::string_view path, bool is_directory) const;

  /// Returns whether the file `path`, or a directory above it, is excluded.
  bool excludes_file(std::string_view path) const;
};

}  // namespace mayfly
