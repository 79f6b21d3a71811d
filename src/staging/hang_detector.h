#pragma once

#include "staging/attempt.h"

namespace mayfly::staging {

/// Notices that the archive hangs on this node alone, and then abandons the node's stage-out
/// attempts, so that other nodes repeat them. A wrong verdict costs only that repetition.
class HangDetector {
 public:
  /// The arguments must outlive the object. `attempts` are all that run on this node.
  HangDetector(const StagingEnvironment& environment, IntrusiveList<Attempt>& attempts);

  /// Watches the attempts for as long as there are any.
  void start_watching();

  /// Returns true from an abandonment until a call of the archive returns.
  bool is_hung() const { return is_hung_; }

 private:
  Task<> watch_attempts();
  /// Returns the coordinator, or each node in turn if that is this one.
  NodeId select_probed_node(const Job& job) const;
  Task<> abandon_attempts();
  Task<Status> probe_archive(std::string path);

  const StagingEnvironment& environment_;
  IntrusiveList<Attempt>& attempts_;
  size_t stalled_tick_count_ = 0;
  bool is_watching_ = false;
  bool is_probing_ = false;
  bool is_hung_ = false;
};

}  // namespace mayfly::staging
