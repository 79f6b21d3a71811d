#pragma once

#include "staging/job/attempt.h"

namespace mayfly::staging {

/// Notices that the archive hangs on this node alone, and then abandons the node's stage-out
/// attempts, so that other nodes repeat them. A wrong verdict costs only that repetition.
///
/// A probe that syncs data may wait behind the node's own writeback, which each repetition would
/// cause again. So only a very old call gets one, and each such verdict doubles that age on all
/// nodes.
class HangDetector {
 public:
  /// The arguments must outlive the object. `attempts` are all that run on this node.
  HangDetector(const StagingEnvironment& environment, IntrusiveList<Attempt>& attempts);

  /// Watches the attempts for as long as there are any.
  void start_watching();

  /// Returns true from a verdict until the archive responds again.
  bool is_hung() const { return is_hung_; }

  /// Abandons the passes and commits that this node coordinates, which no client restarts.
  void abandon_drain();

 private:
  Task<> run_probe(Job job, bool syncs_data);
  bool start_own_probe(bool syncs_data);
  Task<> watch_attempts();
  /// Returns the coordinator, or each node in turn if that is this one.
  NodeId select_probed_node(const Job& job) const;
  bool may_abandon(const Attempt& attempt) const;
  Task<> abandon_attempts();
  Task<Status> probe_archive(Job job, bool syncs_data);

  const StagingEnvironment& environment_;
  IntrusiveList<Attempt>& attempts_;
  size_t stalled_tick_count_ = 0;
  size_t probe_tick_count_ = 0;
  uint64_t sync_probe_tick_;                     ///< The age of a call from which probes sync data.
  std::atomic<bool> has_probe_started_ = false;  ///< It no longer waits for a thread.
  bool is_watching_ = false;
  bool is_probing_ = false;
  bool is_probe_syncing_ = false;
  bool is_hung_ = false;
};

/// Returns where a node tests whether it can write to the archive of `job`.
const std::string& get_probe_directory(const Job& job);

}  // namespace mayfly::staging
