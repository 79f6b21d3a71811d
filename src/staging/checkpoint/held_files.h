#pragma once

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Keeps files of a checkpoint readable while they are copied, whatever the program does. An open
/// file may be replaced or deleted. One that is rewritten in place needs a *clone*: an unnamed copy
/// in the store, which is made far faster than the archive's.
class HeldFiles {
 public:
  /// Returns whether a file is known not to have been overwritten since its entry was scanned.
  using ProtectionCheck = std::function<bool(FileId)>;

  /// The references must outlive the object. Await `release_all` before destroying it.
  HeldFiles(WorkerContext& context, Attempt& attempt, ProtectionCheck is_protected = nullptr)
      : context_(context), attempt_(attempt), is_protected_(std::move(is_protected)) {}

  /// Opens each of `files` that is not held yet, or reads its target if it is a symlink. Fails with
  /// kFileNotClosed if one no longer exists.
  Task<Status> open_files(const Snapshot& files);

  /// Clones those of `files` that are held, if the store has space for clones of all held files.
  /// Fails with kFileNotClosed if one has changed.
  Task<Status> clone_files(const Snapshot& files);

  /// Returns the held entries of `file`.
  Snapshot find_entries(FileId file) const;

  std::optional<FileId> find_clone(const std::string& path, const SnapshotEntry& entry) const;

  /// Copies a held entry to `archive_path`, on the primary of its file. Fails with kFileNotClosed
  /// if the file has changed or a node was lost.
  Task<Result<VerifiedCopy>> copy_file(Attempt& attempt, const std::string& path,
                                       const SnapshotEntry& entry, std::string archive_path);

  Task<> release_file(const std::string& path, const SnapshotEntry& entry);
  Task<> release_all();

 private:
  using Key = std::pair<FileId, std::string>;
  struct Clone {
    FileHandle handle;
    FileId id;
    ContentVersion contents;
  };
  struct HeldFile {
    SnapshotEntry entry;
    std::optional<FileHandle> handle;  ///< Of a regular file.
    std::string symlink_target;
    std::optional<Clone> clone;
  };
  using FileFunction = std::function<Task<Status>(const std::string&, const SnapshotEntry&)>;

  Task<Status> visit_files(const Snapshot& files, FileFunction function);
  Task<Status> open_file(const std::string& path, const SnapshotEntry& entry);
  Task<Status> clone_file(Attempt& attempt, const std::string& path, const SnapshotEntry& entry);
  Task<Result<VerifiedCopy>> run_work(Attempt& attempt, SnapshotWork work);

  WorkerContext& context_;
  Attempt& attempt_;
  const ProtectionCheck is_protected_;
  FileSystem& file_system_ = context_.environment.file_system;
  std::map<Key, HeldFile> files_;
  std::optional<bool> has_space_for_clones_;
};

}  // namespace mayfly::staging
