#pragma once

#include <map>
#include <stop_token>
#include <string>

#include "base/condition.h"
#include "metadata/protocol/file_lock.h"

namespace mayfly {

/// Orders the waiters for equal locks: the same file, kind, type and range. Whatever blocks the
/// first of them blocks the others too, so only the first tests for conflicts, and a release costs
/// the same for any number of waiters. Each node queues its processes, and a primary the nodes.
class LockQueues {
 public:
  class Waiter;

 private:
  using Queues = std::map<std::string, IntrusiveList<Waiter>>;
  using OwnerIndex = std::multimap<std::pair<FileId, uint64_t>, Waiter*>;

 public:
  /// An element of a queue, from its construction to its destruction.
  class Waiter : public ListHook {
   public:
    Waiter(LockQueues& queues, FileId file, const FileLock& lock,
           std::stop_token interruption = {});
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    bool is_first() const { return &queue_->second.front() == this; }

    /// Waits until this is the first, `deadline` has passed, or it is woken by a method below.
    Task<> wait_until_first(TimePoint deadline = kNoDeadline);

    /// Wakes all waiters of this one's queue.
    void wake_queue();

   private:
    friend class LockQueues;

    void wake_waiter();

    LockQueues& queues_;
    const Queues::iterator queue_;
    const OwnerIndex::iterator owner_entry_;
    const std::stop_token interruption_;
    bool is_woken_ = false;
    Condition changed_;
  };

  /// Wakes the waiters of `owner`, whose new lock may block those ahead of them.
  void wake_owner(FileId file, LockOwner owner);

 private:
  /// An interruption comes from another thread, and must not wait for the executor.
  Task<> poll_interruptions();

  Queues queues_;
  OwnerIndex waiters_by_owner_;
  bool is_polling_ = false;
};

}  // namespace mayfly
