#pragma once

#include "staging/checkpoint_commit.h"
#include "staging/worker_context.h"

namespace mayfly::staging {

/// Writes generations of one checkpoint directory to the archive, within one attempt. After any
/// error but kFileNotClosed, only a new writer knows what is committed.
///
/// The writer keeps the files of a snapshot open, so that they may be replaced or deleted while it
/// copies them. A program that rewrites its files in place would outrun a slow archive for ever. So
/// after that has happened once, each changed file is first *cloned* within the store.
class CheckpointWriter {
 public:
  /// The arguments must outlive the writer.
  CheckpointWriter(WorkerContext& context, Attempt& attempt, bool& clones_files);

  /// Creates the directory if it is missing, fences off earlier writers, and completes their
  /// commit. Returns the last committed manifest, if there is one.
  Task<Result<std::optional<Manifest>>> take_over(uint64_t owner, bool may_replace_owner);

  bool has_created_directory() const { return has_created_directory_; }

  /// Commits `manifest`, whose entries the archive already has.
  Task<Status> commit_unchanged(Manifest manifest);

  const Manifest& get_committed() const { return committed_; }

  /// Copies what `snapshot` has changed to hidden names, and returns the number of bytes. Fails
  /// with kFileNotClosed if a file has changed since, or once `is_superseded` returns true.
  Task<Result<uint64_t>> copy_snapshot(const Snapshot& snapshot,
                                       std::function<bool()> is_superseded);

  /// Commits the snapshot that has just been copied, and applies it.
  Task<Status> commit_snapshot(Snapshot snapshot, std::string marker_pattern,
                               std::optional<uint32_t> directory_mode);

  /// Leaves only the manifest of all that is hidden.
  Task<Status> finish_directory();

 private:
  /// An entry of the next generation that has a hidden name in the archive.
  struct HiddenEntry {
    SnapshotEntry entry;
    std::string archive_path;
    ArchivedCopy copy;
  };
  struct ChangedFile {
    std::string path;
    SnapshotEntry entry;
    std::optional<FileHandle> handle;  ///< Of the clone, if there is one.
    std::optional<FileId> clone;
  };

  Task<Status> apply_manifest(const Manifest& manifest);
  Task<Status> open_file(ChangedFile& file);
  Task<Status> clone_file(Attempt& attempt, ChangedFile& file);
  Task<Status> preserve_files(std::vector<ChangedFile>& files);
  Task<Status> create_directories(const Snapshot& snapshot);
  std::string get_location(const std::string& directory) const;
  Task<Status> copy_file(const ChangedFile& file);
  Task<Status> copy_files(const Snapshot& snapshot, std::vector<ChangedFile>& files,
                          const std::function<bool()>& is_superseded);
  Task<Result<VerifiedCopy>> run_work(Attempt& attempt, SnapshotWork work);
  Task<Status> complete_import(const SnapshotEntry& entry);
  Task<Status> set_directory_mode(uint32_t store_mode);
  Task<> close_handle(std::optional<FileHandle>& handle);

  WorkerContext& context_;
  Attempt& attempt_;
  FileSystem& file_system_;
  bool& clones_files_;
  const std::string& path_;
  const CheckpointDirectory directory_;
  bool has_created_directory_ = false;
  Manifest committed_;
  std::map<std::string, HiddenEntry> hidden_entries_;  ///< A failed snapshot leaves some for reuse.
};

}  // namespace mayfly::staging
