#pragma once

#include "staging/archive/archive_files.h"
#include "staging/checkpoint/checkpoint_manifest.h"

namespace mayfly::staging {

/// The directory with which a user reverts a commit whose generation was only inferred. It has
/// hard links to the files that the commit has replaced or removed, and lists the paths that it has
/// added. A writer creates and removes it within its fence. The methods block.
class PreviousCommit {
 public:
  PreviousCommit(std::string checkpoint_path, std::string fence);

  const std::string& get_path() const { return path_; }

  /// Returns the steps that prepare the directory for the commit of `next`, under a pending name.
  std::vector<ArchiveStep> plan_creation(const Manifest& committed, const Manifest& next) const;

  /// Returns whether the commit of `next` only makes files of `committed` longer.
  static bool has_only_extensions(const Manifest& committed, const Manifest& next);

  /// Adds the files that such a commit replaces to the existing directory, unless it has them.
  /// Fails if one does not begin with its old contents.
  Status add_extended_files(Archive& archive, const Manifest& next) const;

  /// Replaces the directory with the pending one, if that exists.
  Status publish_pending(Archive& archive) const;

  Status remove_pending(Archive& archive) const;
  Status remove_published(Archive& archive) const { return remove_directory(archive, path_); }

 private:
  Status remove_directory(Archive& archive, const std::string& path) const;

  const std::string checkpoint_path_;
  const std::string path_;
  const std::string pending_path_;
  const std::string fenced_path_;
};

}  // namespace mayfly::staging
