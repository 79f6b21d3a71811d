#pragma once

// What the changes of a checkpoint directory say about the program's generations. The *pattern* of
// a path is the path without its digits, and the files with one pattern are *siblings*.

#include <set>

#include "staging/checkpoint/checkpoint_manifest.h"

namespace mayfly::staging {

std::string get_pattern(std::string path);

/// Returns the path of the file or symlink that changed last, apart from `ignored_paths`, or "".
std::string find_newest_path(const Snapshot& snapshot,
                             const std::set<std::string>& ignored_paths = {});

/// Returns whether the file `path` is small beside the others, and has no sibling.
bool may_be_marker(const Snapshot& snapshot, const std::string& path);

/// How the files of one snapshot differ from those of an earlier one.
struct SnapshotChanges {
  std::vector<std::string> changed_paths;  ///< Added, overwritten or removed.
  std::string destroyed_path;              ///< One that was overwritten or removed, or "".
  /// A pattern of which some siblings were overwritten and others are unchanged, or "".
  std::string mixed_pattern;
  /// Some siblings were rewritten in place more often than others.
  bool has_unequal_siblings = false;
  std::set<std::string> overwritten_patterns;  ///< Those with several siblings, all overwritten.
};

/// An entry of `earlier` that `later` lacks counts as removed unless it is among `unsynced`.
SnapshotChanges compare_snapshots(const Snapshot& earlier, const Snapshot& later,
                                  const Snapshot& unsynced,
                                  const std::set<std::string>& ignored_paths);

/// Follows the versions of the files from scan to scan.
class VersionTracker {
 public:
  void add_scan(const Snapshot& earlier, const Snapshot& later);

  /// Forgets how often the files have been overwritten.
  void reset_counts();

  /// Returns the files whose last two changes, or only change, appended to them.
  const std::set<std::string>& get_logs() const { return logs_; }

  /// Returns whether some file has had two new versions since `reset_counts`.
  bool has_second_version() const { return has_second_version_; }

  /// The same, but versions within one generation are unlikely: the file was emptied, replaced or
  /// removed in between, or has had several more.
  bool has_second_generation() const { return has_second_generation_; }

 private:
  struct Versions {
    ContentVersion first;
    size_t count = 0;
  };

  void add_version(const std::string& path, const ContentVersion& contents);

  std::map<std::string, Versions> versions_;
  std::map<std::string, int> append_scores_;
  std::set<std::string> logs_;
  std::set<std::string> removed_patterns_;
  bool has_second_version_ = false;
  bool has_second_generation_ = false;
};

}  // namespace mayfly::staging
