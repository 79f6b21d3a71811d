#pragma once

// The *earlier results* of a resumed job are the regular files that its earlier attempts have
// staged out. staging/precopy/result_restorer.h restores them on demand. The drain's leader stores
// an index of them in `kHiddenDirectory` before COMMAND starts.

#include <map>

#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// The earlier results of one stage-out. Paths are absolute store paths.
struct EarlierResults {
  struct WithheldCopy {
    std::string path;
    std::string copy_path;  ///< In the archive.
  };

  std::string store_path;  ///< For the stage-out of one file, that of its parent.
  std::string archive_directory;
  std::optional<ArchiveMount> mount;
  std::string removal_directory;  ///< See staging/precopy/removal_records.h.
  std::string checkpoint_path;    ///< Of the checkpoint that has that directory.
  std::vector<uint64_t> keys;     ///< Sorted. Of the results and of all their ancestors.
  std::vector<WithheldCopy> withheld_copies;  ///< Sorted by `path`.
  /// Sorted. Of the results whose version has another path too: a recovery publishes a file that
  /// was just moved under both names.
  std::vector<uint64_t> duplicate_keys;

  bool has_entry(std::string_view path, FileType type) const;
  bool has_duplicate(std::string_view path) const;
  const WithheldCopy* find_withheld_copy(std::string_view path) const;

  /// Returns an empty string for an ancestor of `store_path`.
  std::string get_archive_path(std::string_view path) const;

  /// Adds the names of the results and directories in the directory `path` to `names`: at least
  /// those for which `has_entry` holds and whose source exists. It blocks.
  Status list_names(Archive& archive, const std::string& path,
                    std::vector<std::string>& names) const;

  /// Adds the removal records for the present versions of the results at and below `path`. It
  /// blocks.
  Status record_removal(Archive& archive, const std::string& path, FileType type,
                        uint64_t round_serial) const;

  /// Reverts `record_removal` for the file `path`. It blocks.
  Status erase_removal(Archive& archive, const std::string& path) const;
};

using ResultIndex = std::vector<EarlierResults>;

/// Returns whether `plan` belongs to a resumed job with a stage-out.
bool may_have_earlier_results(const StageOutPlan& plan);

/// Notes that the directory of `stage_out` has an entry with its own name, so that a later attempt
/// does not take that for the result of a stage-out of one file. It blocks.
Status record_directory_stage_out(Archive& archive, const StageOutPlan& plan,
                                  const Transfer& stage_out);

/// Begins an attempt of `plan` that restores nothing: keeps later ones from restoring the results
/// that precede it. Returns whether there are any. It blocks.
Result<bool> abandon_earlier_results(Archive& archive, const StageOutPlan& plan,
                                     const std::string& control_directory);

/// Adds removal records for the copies of removed results, whose mtimes may differ from those of
/// their originals. `new_directories` maps each original archive directory to its copy.
Status copy_removal_records(Archive& archive, const StageOutPlan& plan,
                            const std::string& control_directory,
                            const std::map<std::string, std::string>& new_directories);

/// Reads the result list of such a `plan`, and omits the stage-outs without results. It blocks.
Result<ResultIndex> build_result_index(Archive& archive, const StageOutPlan& plan);

/// Succeeds without a change if the store has an index.
Task<Status> store_result_index(FileSystem& file_system, const ResultIndex& index);

/// Returns an empty index if the store has none.
Task<Result<ResultIndex>> load_result_index(FileSystem& file_system);

}  // namespace mayfly::staging
