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
    if (--queue.count == 0) queues_.erase(key);
  }

 private:
  struct Queue {
    size_t count = 0;  ///< Of the holders and the waiters.
    Condition released;
  };

  const size_t limit_;
  std::map<Key, Queue> queues_;
};

}  // namespace mayfly
