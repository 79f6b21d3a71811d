#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "base/executor.h"

namespace mayfly {

/// The callbacks that one thread runs after leaving an executor.
class UnlockedQueue {
 public:
  /// Returns the queue of the calling thread.
  static UnlockedQueue& get_current();

  /// Empties `callbacks`. `count` includes each until it has run and is destroyed.
  void push_callbacks(std::vector<Callback>& callbacks, std::atomic<size_t>& count);

  /// A nested call returns at once and leaves the new entries to the outer one.
  void run_callbacks();

 private:
  struct Entry {
    Callback callback;
    std::atomic<size_t>* count;
  };

  std::deque<Entry> entries_;
  bool is_running_ = false;
  bool is_continuation_posted_ = false;
};

}  // namespace mayfly
