#pragma once

#include <map>

#include "base/condition.h"

namespace mayfly {

/// A counting semaphore for each key, for tasks of one executor. Waiters are served in order.
template <typename Key>
class KeyedSemaphore {
 public:
  explicit KeyedSemaphore(size_t limit) : limit_(limit) {}

  Task<> acquire(Key key) {
    Queue& queue = queues_[key];
    if (++queue.count > limit_) co_await queue.released.wait();
  }

  void release(const Key& key) {
    Queue& queue = queues_.at(key);
    queue.released.notify_one();
    queue.advanced.notify_all();
    if (--queue.count == 0) queues_.erase(key);
  }

  /// Returns the number of the holders and waiters of `key`.
  size_t count_users(const Key& key) const {
    const auto found = queues_.find(key);
    return found == queues_.end() ? 0 : found->second.count;
  }

  /// Yields true at the next `release` of `key`, which must have a user, or false at `deadline`.
  Condition::Awaiter wait_for_release(const Key& key, TimePoint deadline) {
    return queues_.at(key).advanced.wait(deadline);
  }

 private:
  struct Queue {
    size_t count = 0;  ///< Of the holders and the waiters.
    Condition released;
    Condition advanced;
  };

  const size_t limit_;
  std::map<Key, Queue> queues_;
};

}  // namespace mayfly
