#pragma once

#include "staging/worker_context.h"

namespace mayfly::staging {

/// Keeps files of a checkpoint readable while they are copied, whatever the program does. An open
/// file may be replaced or deleted. One that is rewritten in place needs a *clone*: an unnamed copy
/// in the store, which is made far faster than the archive's.
class HeldFiles {
 public:
  /// The arguments must outlive the object. Await `release_all` before destroying it.
  HeldFiles(WorkerContext& context, Attempt& attempt) : context_(context), attempt_(attempt) {}

  /// Opens each of `files` that is not held yet. Returns the paths of those that no longer exist.
  Task<Result<std::vector<std::string>>> open_files(const Snapshot& files);

  /// Clones `files`, which are open, if the store has space for that. Returns the paths of those
  /// that have changed.
  Task<Result<std::vector<std::string>>> clone_files(const Snapshot& files);

  std::optional<FileId> find_clone(const std::string& path, const SnapshotEntry& entry) const;

  Task<> release_file(const std::string& path, const SnapshotEntry& entry);
  Task<> release_all();

 private:
  using Key = std::pair<std::string, FileId>;
  struct HeldFile {
    FileHandle handle;  ///< Of the clone, if there is one.
    std::optional<FileId> clone;
  };
  using FileFunction = std::function<Task<Status>(const std::string&, const SnapshotEntry&)>;

  Task<Result<std::vector<std::string>>> find_changed_paths(const Snapshot& files,
                                                            FileFunction function);
  Task<Status> open_file(const std::string& path, const SnapshotEntry& entry);
  Task<Status> clone_file(Attempt& attempt, const std::string& path, const SnapshotEntry& entry);

  WorkerContext& context_;
  Attempt& attempt_;
  FileSystem& file_system_ = context_.environment.file_system;
  std::map<Key, HeldFile> files_;
};

/// Runs `work` on the primary of its file. Fails with kFileNotClosed if the file has changed or a
/// node was lost.
Task<Result<VerifiedCopy>> run_snapshot_work(WorkerContext& context, Attempt& attempt,
                                             SnapshotWork work);

}  // namespace mayfly::staging
