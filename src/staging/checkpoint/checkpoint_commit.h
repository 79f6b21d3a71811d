#pragma once

// A generation is committed by one rename of its manifest to a name that starts with "commit-".
// Its operations then give the files their names, and a last rename makes it the applied manifest.
// Whoever finds a commit file repeats that, so a kill leaves the old generation or the new one.
//
// The archive cannot refuse an evicted node. Each rename can succeed only once, because its source
// is unique. The commit and the removals go through the writer's *fence*, a directory that a
// successor removes before it does anything else.

#include "staging/archive/archive_files.h"
#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/checkpoint/kept_commits.h"
#include "staging/transfer/path_filter.h"

namespace mayfly::staging {

/// Fills `next.operations`. `hidden_names` has the hidden name of each entry that is to be renamed.
void plan_operations(const Manifest& previous,
                     const std::map<std::string, std::string>& hidden_names,
                     const PathFilter& marker, Manifest& next);

/// The archive's side of a checkpoint directory, for one writer. The methods block.
class CheckpointDirectory {
 public:
  CheckpointDirectory(std::string path, uint64_t writer_id);

  const std::string& get_path() const { return path_; }
  const std::string& get_control_directory() const { return control_directory_; }
  const KeptCommits& get_kept_commits() const { return kept_commits_; }

  /// Returns the last committed manifest, if there is one. Its `operations` are empty if they have
  /// been applied.
  Result<std::optional<Manifest>> load_manifest(Archive& archive) const;

  /// In a full archive, `create_fence` renames the fence of an earlier writer.
  Status create_fence(Archive& archive) const;
  Status remove_other_fences(Archive& archive) const;
  Status remove_fence(Archive& archive) const;

  /// Durably commits `manifest`, whose hidden files must be durable. After a failure it may or may
  /// not be committed.
  Status commit_manifest(Archive& archive, const Manifest& manifest) const;

  /// Returns the steps that apply the committed `manifest`. The arguments must outlive them.
  std::vector<ArchiveStep> plan_application(const Manifest& manifest) const;

  /// Removes the hidden entries of generations that were never committed.
  Status remove_uncommitted_entries(Archive& archive) const;

  /// The part of that for the directory at the relative `path`, which begins with "". Returns the
  /// paths that need it next.
  Result<std::vector<std::string>> clean_directory(Archive& archive, const std::string& path) const;

 private:
  std::string get_commit_path(const Manifest& manifest) const;
  Status apply_operation(Archive& archive, const Manifest& manifest,
                         const CommitOperation& operation) const;
  Status remove_entry(Archive& archive, const CommitOperation& operation) const;

  const std::string path_;
  const std::string control_directory_;
  const std::string fence_;
  const std::string fenced_path_;  ///< Leads to `path_` only while the fence exists.
  const KeptCommits kept_commits_{path_, fence_};
};

}  // namespace mayfly::staging
