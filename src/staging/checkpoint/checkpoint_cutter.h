#pragma once

#include <list>

#include "base/task_group.h"
#include "staging/checkpoint/change_order.h"
#include "staging/checkpoint/directory_lock.h"
#include "staging/checkpoint/held_files.h"
#include "staging/checkpoint/marker_policy.h"
#include "staging/job/drain_context.h"
#include "staging/precopy/result_drain.h"

namespace mayfly::staging {

/// The results that were closed before a marker. The cuts that amend its cut share them.
struct MarkedResults {
  enum class State : uint8_t { kUnsaved, kSaved, kLost };

  State state = State::kUnsaved;
  uint64_t serial = 0;  ///< Of the marker's round, or 0 if an earlier leader ran that.
  std::optional<TimePoint> deadline;               ///< Until when removals wait, once one does.
  std::map<std::string, CommittedResults> passes;  ///< See `Manifest::results`.
};

/// A cut with the files that the last commit lacks.
struct Cut : CutState {
  Cut(CutState state, WorkerContext& context, Attempt& attempt);

  /// Ends the protection if a node has joined since the cut.
  void check_membership();

  const Membership& membership;
  const uint64_t join_count = get_join_count(membership.get_view());
  HeldFiles files;
  uint64_t serial = 0;  ///< Of its round.
  std::optional<uint32_t> directory_mode;
  /// The files that were open or had a dead writer, which `entries` may lack.
  std::set<std::string> unclosed_paths;
  std::set<FileId> cloning_files;
  std::shared_ptr<MarkedResults> results = std::make_shared<MarkedResults>();
  bool is_in_use = false;  ///< It is being committed, so a later cut does not release it.
  bool is_replicated = false;
  bool is_intact = true;  ///< Its files are held, and none has been overwritten without a clone.
};

/// Runs the rounds of one checkpoint directory while this node leads the drain, and keeps their
/// cuts readable until they are committed or superseded. It never waits for the archive.
class CheckpointCutter final : public CutListener {
 public:
  /// The references must outlive the cutter.
  CheckpointCutter(DrainContext& context, const Transfer& checkpoint, const Manifest& committed,
                   std::list<ResultDrain>& results);

  /// Serves the nodes until `stop_rounds`, or until the context is no longer active.
  Task<Status> run_rounds();
  void stop_rounds();

  /// Returns whether all nodes watch the directory.
  bool has_started() const { return has_started_; }

  ChangeOrder& get_change_order() { return change_order_; }
  const Snapshot& get_committed() const { return committed_; }
  void set_committed(Snapshot entries);

  /// Returns the `CutState::retained_files` that the committed cut `committed_serial` supersedes,
  /// and that the next cut lacks.
  std::vector<std::string> list_removable_paths(uint64_t committed_serial) const;

  /// Returns why the latest round has yielded no cut, or "".
  const std::string& get_obstacle() const { return obstacle_; }

  /// Runs a round that cuts the current state: without declared markers in any case, and otherwise
  /// if the `MarkerPolicy` allows it. Returns that state. Without declared markers, an unsynced
  /// file keeps its committed version, unless it has only been appended to and `includes_logs` is
  /// set.
  Task<Result<CheckpointScan>> cut_current_state(bool includes_logs = false);

  /// Returns the latest cut that may be committed, or null.
  std::shared_ptr<Cut> find_ready_cut() const;

  /// Returns whether that cut follows `cut`, and all its uncommitted files can still be read.
  bool has_intact_successor(const Cut& cut) const;
  Task<> wait_for_round(Duration timeout);

  /// Forgets `cut`, which has been committed or never can be.
  void release_cut(std::shared_ptr<Cut> cut);

  /// Saves the results that are closed now, and sets `next.results`. Those include the results of
  /// `marked`, which may be null. Fails with kFileNotClosed if these are lost.
  Task<Status> save_results(std::shared_ptr<MarkedResults> marked, Manifest& next);

  void request_round(const RequestRound& request) override;
  bool preserve_file(FileId file) override;
  bool preserve_results(const PreserveResults& request) override;
  void record_change(const AnnounceChange& change) override;

 private:
  bool has_declared_marker() const { return !checkpoint_.marker.rules.empty(); }
  Task<> adopt_replica();
  TimePoint get_next_round_time() const;
  Task<Result<CheckpointScan>> run_round(bool cuts_any_state);
  Task<Result<CheckpointScan>> cut_locked_directory(DirectoryLock& lock, bool cuts_any_state);
  std::vector<WatchedInode> list_inodes(const CheckpointScan& scan, bool cuts_any_state) const;
  Result<std::shared_ptr<Cut>> choose_cut(const MarkerPolicy::Round& round, bool has_succeeded);
  Task<Status> save_before_removal(std::shared_ptr<MarkedResults> marked);
  void abandon_results(MarkedResults& marked, std::string_view cause);
  Task<Status> revoke_cut(uint64_t serial);
  Task<> add_cut(std::shared_ptr<Cut> cut);
  void release_superseded_cuts();
  Task<Status> clone_file(std::shared_ptr<Cut> cut, FileId file);

  DrainContext& context_;
  const Transfer& checkpoint_;
  std::list<ResultDrain>& results_;
  WorkerContext& worker_context_ = context_.worker.get_context();
  Executor& executor_ = context_.environment.executor;
  Attempt attempt_;
  MemoryCharge charge_{context_.environment};
  MarkerPolicy policy_{checkpoint_.marker};
  ChangeOrder change_order_{
      worker_context_.watches.get_watch(checkpoint_.store_path).get_recent_changes(),
      executor_.get_time()};
  Snapshot committed_;
  /// By path, with the serial of the cut that has superseded each.
  std::map<std::string, std::pair<SnapshotEntry, uint64_t>> retained_files_;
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
  size_t revocation_count_ = 0;  ///< Removals wait for the running `revoke_cut` calls.
  std::string obstacle_;
  bool is_confirming_ = false;  ///< A cut has been scanned, and is not among `cuts_` yet.
  bool includes_logs_ = false;  ///< Of the running `cut_current_state`.
  bool has_started_ = false;
  bool is_stopped_ = false;
};

}  // namespace mayfly::staging
