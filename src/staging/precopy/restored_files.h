#pragma once

// What stage-outs know about the files that staging/precopy/result_restorer.h has restored. Their
// data stays in the archive until it is demanded. A *note* is a symlink of `kHiddenDirectory` whose
// target is a file id. Each `path` is a file below `transfer.archive_directory`.

#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// Returns the entry that has the absolute `store_path`. It follows no symlink.
Task<Result<Attributes>> look_up_store_path(FileSystem& file_system, std::string store_path);

/// Fails with EEXIST if the note exists.
Task<Status> create_note(FileSystem& file_system, std::string name, FileId file);

/// Fails with ENOENT if the note does not exist.
Task<Result<FileId>> find_note(FileSystem& file_system, std::string name);

Task<Status> record_restoration(FileSystem& file_system, std::string_view source_path, FileId file);

/// Returns the file that was restored from `source_path`, which may have been freed. Fails with
/// ENOENT if there is none.
Task<Result<FileId>> find_restored_file(FileSystem& file_system, std::string_view source_path);

Task<Result<bool>> was_result_restored(const StagingEnvironment& environment,
                                       const Transfer& transfer, std::string path);

/// Notes that a rename gives `file` the path of the earlier result or directory `source_path`.
Task<Status> record_replacement(FileSystem& file_system, std::string_view source_path, FileId file);

/// Returns whether that has happened to `path` or to one of its ancestors.
Task<Result<bool>> was_result_replaced(const StagingEnvironment& environment,
                                       const Transfer& transfer, std::string path);

/// Names the note which says that the job has written the first byte of `file`, which it may have
/// created in place of an unsaved result.
std::string get_rewrite_note_name(FileId file);

/// Returns whether `source` was restored from `path`, and neither has changed since. It then needs
/// no copy. A file whose data has all arrived does not count: a stage-out may have replaced `path`.
Task<Result<bool>> is_unchanged_result(const StagingEnvironment& environment,
                                       const Transfer& transfer, const std::string& path,
                                       const Attributes& source);

/// Waits until no file of the store has yet to import data from `path`, which the caller may then
/// replace.
Task<Status> wait_for_restored_data(const StagingEnvironment& environment, const Transfer& transfer,
                                    std::string path);

}  // namespace mayfly::staging
