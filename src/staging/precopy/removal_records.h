#pragma once

// A result that a resumed job removes or renames stays in the archive. A *removal record* in the
// control directory of the job's first checkpoint keeps later attempts from restoring that version.
// It is *pending* until a commit, or COMMAND's success, has followed it. All methods block.

#include <set>

#include "staging/precopy/precopy_records.h"

namespace mayfly::staging {

/// Returns the directory of the records for the control directory of a checkpoint.
std::string get_removal_directory(std::string_view control_directory);

/// In ascending order.
enum class RemovalState : uint8_t { kNone, kPending, kCommitted };

/// Each `path` is the absolute store path of a result. Its `version` identifies it also after the
/// archive has been copied.
class RemovalRecords {
 public:
  RemovalRecords(Archive& archive, std::string directory)
      : archive_(archive), directory_(std::move(directory)) {}

  /// `round_serial` is that of the checkpoint's latest round.
  Status add_record(std::string_view path, FileIdentity version, uint64_t round_serial) const;

  /// Adds a record that counts at once, and is durable after `sync_records`.
  Status add_committed_record(std::string_view path, FileIdentity version) const;
  Status sync_records() const;

  /// Reads the state of the result `path`, whose entry `archive_path` has `attributes`. That of a
  /// directory is the lowest of the regular files below it, or `kNone` without any.
  Result<RemovalState> read_state(const std::string& path, const std::string& archive_path,
                                  const ArchiveAttributes& attributes) const;

  /// For a version that has its path again. Succeeds if there is no record.
  Status erase_record(std::string_view path, FileIdentity version) const;

  /// Makes the pending records count that precede the round `cut_serial`.
  Status commit_records(uint64_t cut_serial) const;

  /// Begins an attempt: discards the pending records that do not count, and loads all others.
  Status load_records();

  bool has_record_of_path(std::string_view path) const;
  bool has_record(std::string_view path, FileIdentity version) const;

 private:
  std::string get_pending_path(std::string_view name = "") const;
  Status add_directory_state(const std::string& path, const std::string& archive_path,
                             std::optional<RemovalState>& state) const;
  Result<uint64_t> read_serial(std::string_view name) const;

  Archive& archive_;
  const std::string directory_;
  std::set<std::string> names_;
};

}  // namespace mayfly::staging
