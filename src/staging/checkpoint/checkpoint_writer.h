#pragma once

#include "staging/archive/counting_archive.h"
#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/checkpoint/held_files.h"

namespace mayfly::staging {

/// Writes generations of one checkpoint directory to the archive, within one attempt. After any
/// error but kFileNotClosed, only a new writer knows what is committed.
class CheckpointWriter {
 public:
  /// The arguments must outlive the writer. `step_count` grows whenever this node makes progress.
  CheckpointWriter(WorkerContext& context, Attempt& attempt, std::atomic<uint64_t>& step_count);
  ~CheckpointWriter();

  /// Creates the directory if it is missing, fences off earlier writers, and completes their
  /// commit. Returns the last committed manifest, if there is one.
  Task<Result<std::optional<Manifest>>> take_over(const LockOwner& owner, bool may_replace_owner);

  bool has_created_directory() const { return has_created_directory_; }

  /// Commits `manifest`, whose entries the archive already has.
  Task<Status> commit_unchanged(Manifest manifest);

  const Manifest& get_committed() const { return committed_; }

  /// Copies what `snapshot` has changed to hidden names, through `held_files`, and returns the
  /// number of bytes. Fails with kFileNotClosed if a file has changed, or once `is_superseded` is
  /// true.
  Task<Result<uint64_t>> copy_snapshot(const Snapshot& snapshot, HeldFiles& held_files,
                                       std::function<bool()> is_superseded);

  /// Commits `next`, whose entries have just been copied, and applies it. Fills its `copies`.
  /// Calls `on_irreversible` with the error if it cannot keep the previous commit.
  Task<Status> commit_snapshot(Manifest next, bool is_declared,
                               std::function<void(const Error&)> on_irreversible);

  Task<Status> remove_previous_commit();

  /// Makes the next commit keep no previous one, which may have filled the archive.
  void skip_previous_commit() { skips_previous_commit_ = true; }

  /// Leaves only the manifest of all that is hidden.
  Task<Status> finish_directory();

 private:
  /// An entry of the next generation that has a hidden name in the archive.
  struct HiddenEntry {
    SnapshotEntry entry;
    std::string archive_path;
    ArchivedCopy copy;
  };

  /// As `Attempt::call_archive`, and counts each call of the archive as a step.
  template <typename Function>
  auto call_archive(Function function) {
    return attempt_.call_archive([this, function = std::move(function)](Archive& archive) {
      CountingArchive counting_archive(archive, step_count_);
      return function(counting_archive);
    });
  }

  Task<Status> keep_previous_commit(const Manifest& next, bool is_declared);
  Task<Status> run_step(const ArchiveStep& step);
  Task<Status> run_steps(std::vector<ArchiveStep> steps);
  Task<Status> remove_uncommitted_entries();
  Task<Status> apply_manifest(const Manifest& manifest);
  Snapshot select_uncopied_files(const Snapshot& snapshot) const;
  Task<Status> remove_obsolete_entries(const Snapshot& snapshot);
  /// Fails with EEXIST if the archive would take two paths of `snapshot` for one.
  Task<Status> check_case_collisions(const Snapshot& snapshot);
  Task<Status> create_directories(const Snapshot& snapshot);
  Task<Status> create_hidden_directory(const std::string& path, const SnapshotEntry& entry);
  Task<Status> make_parents_writable(const Snapshot& files);
  std::string get_location(const std::string& directory) const;
  std::string make_hidden_path(const std::string& path) const;
  Task<Status> copy_batch(HeldFiles& held_files, std::vector<HeldFiles::Copy>& copies);
  Task<Status> complete_import(const SnapshotEntry& entry);
  Task<Status> restrict_directory(std::string path, uint32_t old_mode, uint32_t mode);
  Task<Status> restrict_directories(const Manifest& next);
  std::vector<std::string> plan_commit(Manifest& next) const;

  WorkerContext& context_;
  Attempt& attempt_;
  std::atomic<uint64_t>& step_count_;
  const StagingEnvironment& environment_ = context_.environment;
  FileSystem& file_system_;
  const std::string& path_;
  const CheckpointDirectory directory_;
  bool has_created_directory_ = false;
  bool skips_previous_commit_ = false;
  Manifest committed_;
  std::map<std::string, HiddenEntry> hidden_entries_;  ///< A failed snapshot leaves some for reuse.
};

}  // namespace mayfly::staging
