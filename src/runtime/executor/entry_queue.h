#pragma once

#include <atomic>
#include <condition_variable>
#include <vector>

#include "base/executor.h"
#include "base/spinning_mutex.h"

namespace mayfly {

class IoThread;

/// A thread that waits until the executor's owner has run its entry, or has made it the owner.
class EntryWaiter {
 public:
  enum class Outcome : uint8_t { kPending, kExecuted, kOwner };

  Outcome wait_for_outcome();
  void set_outcome(Outcome outcome);

  /// What the entry has passed to `post_unlocked`.
  std::vector<Callback> unlocked_callbacks;

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<Outcome> outcome_ = Outcome::kPending;
};

/// A callback that enters the executor from outside. It has either `origin` or `waiter`.
struct ExecutorEntry {
  Callback callback;
  IoThread* origin = nullptr;  ///< Runs the entry's unlocked callbacks.
  EntryWaiter* waiter = nullptr;
  /// Another partition has posted it. `origin` then serves only a home thread.
  bool is_from_partition = false;
};

/// Decides which thread *owns* an executor, and queues the entries of the others. Thread-safe.
class EntryQueue {
 public:
  enum class Release : uint8_t {
    kRefused,    ///< Entries are queued, and the caller is still the owner.
    kComplete,   ///< The queue is empty, or has another owner.
    kAbandoned,  ///< Entries have no owner. The caller must have a thread call `try_acquire`.
  };

  /// Queues `entry`. Returns true if there was no owner: the caller is then the owner.
  bool push_entry(ExecutorEntry entry);

  /// Queues `entry`. Returns false if there is no owner: the caller must then have a thread call
  /// `try_acquire`.
  bool push_for_owner(ExecutorEntry entry);

  /// Returns whether the caller has become the owner.
  bool try_acquire();

  /// Returns as the owner, after the current owner's next batch at the latest.
  void acquire();

  /// For the owner. Swaps the queued entries with the empty `batch`.
  void take_batch(std::vector<ExecutorEntry>& batch);

  /// For the owner, between batches. With `may_refuse`, queued entries keep it the owner unless a
  /// thread is in `acquire`.
  Release release(bool may_refuse);

  /// Counts the queued entries and the threads in `acquire`. It may be outdated.
  size_t get_size() const { return size_.load(std::memory_order_relaxed); }

 private:
  void update_size() {
    size_.store(entries_.size() + successors_.size(), std::memory_order_relaxed);
  }

  SpinningMutex mutex_;  ///< Guards changes to the members below.
  bool has_owner_ = false;
  std::atomic<size_t> size_ = 0;
  std::vector<ExecutorEntry> entries_;
  std::vector<EntryWaiter*> successors_;
};

}  // namespace mayfly
