#pragma once

#include <list>
#include <variant>

#include "staging/job/attempt.h"

namespace mayfly::staging {

/// The order in which the waiting attempts of a node may take slots of one pool. One attempt at a
/// time has the *turn*, so the others have done nothing yet, and another node can run them.
class WorkQueue {
 public:
  /// `slots` must outlive the queue.
  explicit WorkQueue(const CreditPool& slots) : slots_(slots) {}

  struct TurnReleaser {
    void operator()(WorkQueue* queue) const { queue->pass_turn(); }
  };

  /// Destroying it passes the turn on.
  using Turn = std::unique_ptr<WorkQueue, TurnReleaser>;

  /// Returns the turn, or the node that is to run `attempt` instead. The latter needs `is_movable`.
  /// `slot_count` is the number of slots that `attempt` will take. Fails if it is cancelled.
  Task<Result<std::variant<Turn, NodeId>>> wait_for_turn(const Attempt& attempt, size_t slot_count,
                                                         bool is_movable);

  struct Vacancy {
    uint64_t slot_count = 0;  ///< Those that new work would get at once.
    bool has_all_slots = false;
  };

  Vacancy get_vacancy() const;

  /// Counts a tick for each waiting attempt, and ends the wait of those that are cancelled.
  void add_tick();

  /// Returns whether a movable attempt has waited for three ticks. A shorter wait is not worth the
  /// further round trips of a copy on another node.
  bool has_backlog() const;

  /// If there is a backlog, gives `successor` the newest movable attempts that fit into its
  /// `vacancy`, or one that is larger. Returns whether it got any.
  bool hand_over(NodeId successor, Vacancy vacancy);

 private:
  struct Waiter {
    const Attempt& attempt;
    const size_t slot_count;
    const bool is_movable;
    const uint64_t arrival_tick;
    bool has_turn = false;
    std::optional<NodeId> successor;
    Condition dequeued;
  };

  void pass_turn();

  const CreditPool& slots_;
  std::list<std::shared_ptr<Waiter>> waiters_;
  uint64_t tick_count_ = 0;
  bool is_turn_taken_ = false;
};

}  // namespace mayfly::staging
