#pragma once

#include <list>

#include <absl/container/flat_hash_set.h>

#include "base/task_group.h"
#include "staging/checkpoint/directory_lock.h"
#include "staging/checkpoint/held_files.h"
#include "staging/checkpoint/marker_matcher.h"
#include "staging/job/drain_context.h"
#include "staging/precopy/result_drain.h"

namespace mayfly::staging {

/// The results that were closed before a cut.
struct MarkedResults {
  enum class State : uint8_t { kUnsaved, kSaved, kLost };

  State state = State::kUnsaved;
  uint64_t serial = 0;                ///< Of the cut's round, or 0 if an earlier leader ran that.
  std::optional<TimePoint> deadline;  ///< Until when removals wait, once one does.
  std::map<std::string, CommittedResults> passes;  ///< See `Manifest::results`.
};

/// A cut with the files that the last commit lacks.
struct Cut {
  Cut(SharedSnapshot entries, bool is_clean, WorkerContext& context, Attempt& attempt);

  /// Returns whether `file` is known to begin with the bytes that it has in the cut. A node that
  /// has joined since the cut would not ask before an overwrite.
  bool is_protected(FileId file) const {
    return has_protection && join_count == get_join_count(membership.get_view()) &&
           !overwritten_files.contains(file);
  }

  const SharedSnapshot shared_entries;
  const Snapshot& entries = *shared_entries;
  const bool is_clean;
  const Membership& membership;
  uint64_t join_count = get_join_count(membership.get_view());
  HeldFiles files;
  uint64_t serial = 0;  ///< Of its round.
  std::optional<uint32_t> directory_mode;
  absl::flat_hash_set<FileId> overwritten_files;
  absl::flat_hash_set<FileId> cloning_files;
  std::shared_ptr<MarkedResults> results = std::make_shared<MarkedResults>();
  bool is_declared = false;     ///< By a marker or `mayfly checkpoint`.
  bool has_protection = false;  ///< Every node asks before it overwrites a file.
  bool is_in_use = false;       ///< It is being committed, so a later cut does not release it.
  bool is_intact = true;  ///< Its files are held, and none has been overwritten without a clone.
};

/// Runs the rounds of one checkpoint directory while this node leads the drain, and keeps their
/// cuts readable until they are committed or superseded. It never waits for the archive.
class CheckpointCutter final : public CutListener {
 public:
  /// Decides whether a state that the program has not declared becomes a cut.
  using CutCondition = std::function<Task<bool>(const CheckpointScan&)>;

  /// The references must outlive the cutter. `entries` are those of `committed`.
  CheckpointCutter(DrainContext& context, const Transfer& checkpoint, const Manifest& committed,
                   SharedSnapshot entries, std::list<ResultDrain>& results);

  /// Serves the nodes until `stop_rounds`, or until the context is no longer active.
  Task<Status> run_rounds();
  void stop_rounds();

  /// Returns whether all nodes watch the directory.
  bool has_started() const { return has_started_; }

  SharedSnapshot get_committed() const { return committed_; }
  void set_committed(SharedSnapshot entries) { committed_ = std::move(entries); }

  /// Returns the entries of the latest uncommitted cut, or else of the last commit.
  SharedSnapshot get_latest_entries() const {
    return cuts_.empty() ? committed_ : cuts_.back()->shared_entries;
  }

  uint64_t get_latest_serial() const { return latest_cut_->serial; }

  /// Returns whether the closed `entry` is known to begin with the committed bytes of `path`.
  bool extends_commit(const std::string& path, const SnapshotEntry& entry) const;

  /// See `Manifest::has_declarations`.
  bool has_declarations() const { return has_declarations_; }

  /// Returns whether the program chooses the instants.
  bool is_declared_only() const {
    return has_declarations_ || !checkpoint_.marker.rules.empty() ||
           checkpoint_.checkpoint_interval_ns == 0;
  }

  /// Runs a round, and returns the state that it has found. That becomes a cut if the program has
  /// declared it, or if `accepts_state` is set and returns true.
  Task<Result<CheckpointScan>> run_round(CutCondition accepts_state);

  /// Returns the cut that is to be committed next, or null.
  std::shared_ptr<Cut> find_next_cut();

  /// Returns whether a later cut can replace `cut`, and all its uncommitted files are readable.
  bool has_intact_successor(const Cut& cut) const;
  Task<> wait_for_round(Duration timeout);

  /// Forgets `cut`, which has been committed or never can be.
  void release_cut(std::shared_ptr<Cut> cut);

  /// Saves the results that are closed now, and sets `next.results`. Those include the results of
  /// `marked`, which may be null. Fails with kFileNotClosed if these are lost.
  Task<Status> save_results(std::shared_ptr<MarkedResults> marked, Manifest& next);

  void request_round(const RequestRound& request) override;
  std::vector<FileId> preserve_files(NodeId sender, const PreserveFiles& request) override;
  bool preserve_results(const PreserveResults& request) override;

 private:
  Task<> adopt_replica();
  TimePoint get_next_round_time() const;
  Task<Result<CheckpointScan>> cut_locked_directory(DirectoryLock& lock,
                                                    const CutCondition& accepts_state);
  Task<Result<std::shared_ptr<Cut>>> confirm_cut(DirectoryLock& lock, CheckpointScan& scan,
                                                 const std::vector<CutTrigger>& triggers,
                                                 const CutCondition& accepts_state);
  Task<std::shared_ptr<Cut>> make_cut(SharedSnapshot entries);
  Task<std::vector<WatchedInode>> list_inodes(DirectoryLock& lock,
                                              const CheckpointScan& scan) const;
  Task<> complete_entries(CheckpointScan& scan, std::set<FileId> unclosed_files) const;
  void warn(std::string_view topic, std::string_view text);
  Task<Status> save_before_removal(std::shared_ptr<MarkedResults> marked);
  void abandon_results(MarkedResults& marked, std::string_view cause);
  Task<Status> revoke_cut(uint64_t serial);
  Task<> add_cut(std::shared_ptr<Cut> cut);
  void release_superseded_cuts();
  std::vector<FileId> select_preserved_files(std::vector<FileId> files);
  Task<Status> clone_files(std::shared_ptr<Cut> cut, NodeId sender, PreserveFiles request);

  DrainContext& context_;
  const Transfer& checkpoint_;
  std::list<ResultDrain>& results_;
  const StagingEnvironment& environment_ = context_.environment;
  WorkerContext& worker_context_ = context_.worker.get_context();
  Executor& executor_ = context_.environment.executor;
  Attempt attempt_;
  MemoryCharge charge_{context_.environment};
  MarkerMatcher markers_{checkpoint_};
  SharedSnapshot committed_;
  std::vector<std::shared_ptr<Cut>> cuts_;  ///< The uncommitted ones, oldest first.
  std::shared_ptr<Cut> latest_cut_;         ///< Also if it has been committed.
  TaskGroup tasks_{executor_};
  CreditPool round_mutex_{1};
  Condition changed_;
  uint64_t serial_ = 0;
  uint64_t finished_serial_ = 0;                 ///< No round up to this one adds a cut any more.
  uint64_t watched_join_count_ = 0;              ///< That of the last round that reached all nodes.
  TimePoint requested_time_ = TimePoint::max();  ///< When the nodes expect the next round.
  Duration marker_wait_duration_{};              ///< Of the latest round.
  size_t conflict_count_ = 0;                    ///< Of the latest rounds in a row.
  size_t revocation_count_ = 0;  ///< Removals wait for the running `revoke_cut` calls.
  bool has_declarations_ = false;
  bool is_confirming_ = false;  ///< A cut has been scanned, and is not among `cuts_` yet.
  bool has_started_ = false;
  bool is_stopped_ = false;
};

/// Shows `text`, unless `checkpoint` has recently had a message about `topic`.
void warn_about_checkpoint(DrainContext& context, const Transfer& checkpoint,
                           std::string_view topic, std::string_view text);

}  // namespace mayfly::staging
