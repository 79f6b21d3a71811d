#pragma once

#include "staging/transfer/work_queue.h"

namespace mayfly::staging {

/// Finds idle nodes for the work that waits on this node, in its queues or for its archive calls.
/// Its decisions cost only time: the `Scheduler` keeps an attempt from overlapping its successor.
///
/// The node that is late asks, because at the end of a job nearly every node that it asks is idle.
/// Time is counted in ticks, which stand still while the node is paused.
class TakeoverPlanner {
 public:
  /// The arguments must outlive the object.
  TakeoverPlanner(const StagingEnvironment& environment, const CreditPool& file_slots,
                  const CreditPool& chunk_slots);

  /// Ticks run while the result of any call exists.
  std::shared_ptr<void> start_ticking();

  WorkQueue& get_file_queue() { return file_queue_; }
  WorkQueue& get_chunk_queue() { return chunk_queue_; }

  /// Returns whether calls of the archive are running, and none has returned for 2 s.
  bool is_stalled() const;

  /// Returns whether one call of the archive has been the oldest running one for 2 s.
  bool has_overdue_call() const;

  /// Records that `attempt` begins its work now.
  void record_start(Attempt& attempt) const;

  /// Samples the progress of `attempt`. Returns whether it has made none, while one archive call of
  /// the node was running, for 2 s times 64 to the power of the number of its earlier takeovers.
  /// So a file that waits on every node, such as one on tape, moves only a few times. An active
  /// attempt must also have waited for as long as it has worked, which a repetition would lose.
  bool check_overdue(Attempt& attempt) const;

  /// Asks one random node, and returns it if it has a free slot and no old archive call.
  Task<std::optional<NodeId>> find_idle_node();

 private:
  struct GetFreeSlots;
  struct FreeSlots {
    NodeId node;
    WorkQueue::Vacancy files;
    WorkQueue::Vacancy chunks;
  };

  Task<> run_ticks();
  Task<> hand_over_backlog();
  Task<FreeSlots> query_random_node();
  Task<Result<FreeSlots>> serve_query() const;

  const StagingEnvironment& environment_;
  WorkQueue file_queue_;
  WorkQueue chunk_queue_;
  const std::shared_ptr<void> tick_token_ = std::make_shared<bool>();
  uint64_t tick_count_ = 0;
  uint64_t stalled_tick_count_ = 0;
  uint64_t oldest_call_tick_count_ = 0;
  bool is_ticking_ = false;
  bool is_handing_over_ = false;
};

}  // namespace mayfly::staging
