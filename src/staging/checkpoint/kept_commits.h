#pragma once

#include "staging/archive/archive_files.h"
#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/precopy/recovery_options.h"

namespace mayfly::staging {

/// The earlier commits to which a user can revert a checkpoint directory. Each is a directory with
/// that commit's manifest, and hard links to those of its files that later commits have replaced or
/// removed. A writer creates and removes them within its fence. The methods block.
class KeptCommits {
 public:
  KeptCommits(std::string checkpoint_path, const std::string& fence);

  std::string get_path(KeptCommit commit) const;
  Result<Manifest> load_manifest(Archive& archive, KeptCommit commit) const;

  /// Returns the path of the file `path` of `commit`, whether or not that has been replaced.
  Result<std::string> locate_file(Archive& archive, KeptCommit commit,
                                  const std::string& path) const;

  /// Returns the steps that keep `committed` as the previous commit of `next`, under a pending
  /// name.
  std::vector<ArchiveStep> plan_previous(const Manifest& committed, const Manifest& next) const;

  /// Returns the steps that keep the last clean commit through that of the unclean `next`. They
  /// copy the files if the archive has no hard links.
  Result<std::vector<ArchiveStep>> plan_last_clean(Archive& archive, const Manifest& committed,
                                                   const Manifest& next) const;

  /// Returns whether the commit of `next` may only append to files of `committed`.
  static bool has_only_extensions(const Manifest& committed, const Manifest& next);

  /// Adds the files that such a commit replaces to the previous commit, unless it has them. Fails
  /// if one does not begin with its old contents.
  Status add_extended_files(Archive& archive, const Manifest& next) const;

  /// Replaces the previous commit with the pending one, if that exists.
  Status publish_previous(Archive& archive) const;

  Status remove_pending(Archive& archive) const;
  Status remove_commit(Archive& archive, KeptCommit commit) const {
    return remove_directory(archive, get_path(commit));
  }

 private:
  Result<std::vector<ArchiveStep>> plan_copies(Archive& archive,
                                               const std::vector<std::string>& paths) const;
  Status remove_directory(Archive& archive, const std::string& path) const;

  const std::string checkpoint_path_;
  const std::string control_directory_;
  const std::string pending_path_;
  const std::string fenced_path_;
};

/// Makes the new name `target` a hard link to the file or symlink `source`, or else a copy.
Status link_or_copy_file(Archive& archive, const std::string& source, const std::string& target);

}  // namespace mayfly::staging
