#pragma once

#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Sends a `PinInodes` to the primaries and the backups of `files`. Fails if `attempt` ends first.
Task<Status> pin_inodes(const StagingEnvironment& environment, const Attempt& attempt,
                        PinOwner owner, std::vector<FileId> files);

/// Keeps files of a checkpoint readable while they are copied, whatever the program does. A pinned
/// file may be replaced or deleted. One that is rewritten in place needs a *clone*: an unnamed copy
/// in the store, which is made far faster than the archive's. Each call concerns a batch of files.
class HeldFiles {
 public:
  /// Returns whether a file is known not to have been overwritten since its entry was scanned.
  using ProtectionCheck = std::function<bool(FileId)>;

  struct Copy {
    std::string path;
    SnapshotEntry entry;
    std::string archive_path;
    Result<VerifiedCopy> result;
  };

  /// The references must outlive the object. Await `release_all` before destroying it.
  HeldFiles(WorkerContext& context, Attempt& attempt, ProtectionCheck is_protected = nullptr)
      : context_(context), attempt_(attempt), is_protected_(std::move(is_protected)) {}

  ~HeldFiles();

  /// Pins each of `files` that is not held yet. Fails with kFileNotClosed if one no longer exists,
  /// which needs no check if `is_locked`.
  Task<Status> hold_files(const Snapshot& files, bool is_locked = false);

  /// Returns whether a shard may have got a copy without the pins. `renew_pins` then sends them.
  bool has_outdated_pins() const;
  Task<> renew_pins();

  /// Has `node` clone those of `files` that are held, if the store has space for clones of all held
  /// files. Fails with kFileNotClosed if one has changed.
  Task<Status> clone_files(const Snapshot& files, NodeId node);

  /// Returns the held entries of `file`.
  Snapshot find_entries(FileId file) const;

  std::optional<FileId> find_clone(const std::string& path, const SnapshotEntry& entry) const;

  /// Returns whether the entry is held, and an overwrite would destroy it.
  bool needs_clone(const std::string& path, const SnapshotEntry& entry) const;

  /// Divides the held entries `files` into the arguments of `copy_files`, without `archive_path`.
  Task<std::vector<std::vector<Copy>>> divide_into_batches(const Snapshot& files) const;

  /// Sets the `result` of each of `copies`, which is kFileNotClosed if the file has changed or a
  /// node was lost. Releases those that succeed.
  Task<> copy_files(Attempt& attempt, std::vector<Copy>& copies);

  Task<> release_all();

 private:
  using Key = std::pair<FileId, std::string>;
  struct Clone {
    FileId id;
    ContentVersion contents;
  };
  struct HeldFile {
    SnapshotEntry entry;
    std::optional<Clone> clone;
  };

  Task<Status> check_existence(std::vector<FileId> files);
  Task<std::vector<Result<SnapshotCopy>>> run_work(Attempt& attempt, WorkTarget target,
                                                   std::vector<SnapshotFile> files);
  Task<Status> clone_batch(Attempt& attempt, Snapshot files, NodeId node);
  void release_file(const std::string& path, const SnapshotEntry& entry);
  Task<> unpin_released_files();

  WorkerContext& context_;
  Attempt& attempt_;
  const ProtectionCheck is_protected_;
  const StagingEnvironment& environment_ = context_.environment;
  const PinOwner owner_{environment_.endpoint.get_self(), attempt_.get_lease(),
                        environment_.executor.get_random()};
  std::map<Key, HeldFile> files_;
  std::optional<Epoch> pin_epoch_;      ///< The oldest view for which pins have been sent.
  uint64_t pinned_bytes_ = 0;           ///< Of all files that have been held.
  std::vector<FileId> released_files_;  ///< They are still pinned.
  uint64_t released_bytes_ = 0;
  std::optional<bool> has_space_for_clones_;
};

}  // namespace mayfly::staging
