#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "base/partitions.h"
#include "runtime/executor/descriptor_watch.h"
#include "runtime/executor/entry_queue.h"
#include "runtime/executor/io_thread.h"

namespace mayfly {

struct ExecutorOptions {
  size_t thread_count = 1;
  /// How long those threads poll after an event before they sleep. Polling saves a wake-up for each
  /// message that arrives meanwhile, and yields to other threads. See journal/data-path.md.
  Duration poll_duration = 0us;
  /// Further I/O threads for large transfers, which never poll. With 0, the others do that work.
  size_t bulk_thread_count = 0;
  /// Adds a thread that owns the executor while several others enter it, so that the protocol's
  /// state stays in one core's cache. See journal/executor-ownership.md.
  bool has_home_thread = false;
  size_t allocation_cache_bytes = 0;  ///< The capacity of each thread's `AllocationCache`.
  /// Makes it the client partition of three that share the I/O threads. The server partition has a
  /// home thread of its own. See journal/partitions.md.
  bool is_partitioned = false;
};

/// The executor of a daemon. A thread that posts a callback becomes its *owner* and runs the
/// callback itself, because waking another would cost more than most callbacks do. If there is an
/// owner, that runs the callback: an I/O thread then goes on with its descriptors, and any other
/// thread waits. The unlocked callbacks always run on the posting thread.
///
/// Code on one executor must reach another through `post_unlocked`, unless both are `Partitions` of
/// one node.
/// To shut down: call `stop`, destroy the objects that use the executor, then the executor.
class ThreadedExecutor final : public Executor {
 public:
  /// Starts the I/O threads, which inherit the caller's signal mask.
  static Result<std::unique_ptr<ThreadedExecutor>> create(const ExecutorOptions& options = {});
  ~ThreadedExecutor() override;

  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;
  uint64_t get_random() override { return random_(); }
  void post(Callback callback) override;
  void post_unlocked(Callback callback) override;
  void post_bulk(Callback callback) override;
  TimerId start_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  void run_locked(absl::FunctionRef<void()> function) override;
  bool is_accessible() const override;

  Partitions get_partitions();

  /// Thread-safe. `index` is taken modulo the thread count.
  IoThread& get_thread(size_t index) const { return *threads_[index % thread_count_]; }
  IoThread& get_bulk_thread(size_t index) const;
  size_t get_thread_count() const { return thread_count_; }

  /// Runs `callback` on this thread with all partitions locked, for example to construct protocol
  /// objects. Returns false if the executor has stopped. Call it from outside every executor.
  bool run_callback(Callback callback);

  /// Blocks until `task` completes. Returns ECANCELED if the executor stops first. Call it from
  /// outside the executor, and not on an I/O thread.
  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    Result<T> result = Error{ECANCELED};
    std::promise<void> lifetime;
    const std::future<void> destroyed = lifetime.get_future();
    post([&, lifetime = std::move(lifetime)]() mutable {
      spawn(store_result(std::move(task), result, std::move(lifetime)));
    });
    destroyed.wait();
    return result;
  }

  /// Waits for running callbacks, joins the I/O threads, and destroys all tasks and pending
  /// callbacks. Later posts are dropped. Call it from outside the executor, and not on an I/O
  /// thread. First join other threads that use the memory of a task, such as disk workers.
  void stop();

 private:
  /// `client` is null for the client partition itself.
  explicit ThreadedExecutor(ThreadedExecutor* client);

  bool is_partitioned() const { return client_.control_ != nullptr; }
  bool is_control() const { return client_.control_.get() == this; }
  /// Returns the client, server and control partitions, or only this executor.
  absl::InlinedVector<ThreadedExecutor*, 3> list_partitions() const;

  void post_from_partition(Callback callback);
  void run_ownerless_entries();

  /// Destroying the coroutine abandons the promise, which makes its future ready.
  template <typename T>
  static Task<> store_result(Task<T> task, T& result, std::promise<void> /*lifetime*/) {
    result = co_await Task<T>(std::move(task));
  }

  /// These are for the owner. `run_entries` also ends the ownership.
  void run_entries();
  void run_batch();
  void run_entry(ExecutorEntry entry);
  /// Makes the calling thread run this partition's code, with the locks that it needs.
  void enter_partition(IoThread* origin);
  void leave_partition();
  void run_ready_callbacks();
  /// As `run_ready_callbacks`, and in the control partition also those of the others.
  void run_all_ready_callbacks();
  /// Returns false if the caller is still the owner. See `EntryQueue::release`.
  bool release_ownership(bool may_refuse);

  void request_home_thread();
  /// Owns the executor until it is idle. Returns false if it has ended because the core is busy.
  bool run_home_loop();

  Status create_system_timer();
  void run_due_timers();
  void request_wakeup(TimePoint deadline);
  void arm_system_timer();

  // Only the client partition sets this group.
  std::vector<std::unique_ptr<IoThread>> threads_;  ///< The bulk threads come last.
  size_t thread_count_ = 0;
  std::unique_ptr<ThreadedExecutor> server_;
  std::unique_ptr<ThreadedExecutor> control_;

  ThreadedExecutor& client_;
  std::unique_ptr<IoThread> home_thread_;
  /// The earliest time of its next start, or `kNoDeadline` while it is requested or runs.
  std::atomic<TimePoint> home_start_time_;
  FileDescriptor system_timer_;
  std::unique_ptr<DescriptorWatch> system_timer_watch_;
  std::mutex system_timer_mutex_;
  std::atomic<TimePoint> wakeup_time_ = kNoDeadline;  ///< No later than the earliest timer.
  alignas(64) std::atomic<size_t> unlocked_callback_count_ = 0;  ///< Queued or running, anywhere.

  alignas(64) EntryQueue entries_;  ///< Its owner has the following group of members.
  alignas(64) std::vector<ExecutorEntry> batch_;
  IoThread* entry_origin_ = nullptr;          ///< Of the running entry.
  std::vector<Callback> unlocked_callbacks_;  ///< Of the running entry.

  /// Guards the members below and the protocol state, if there are several partitions. The owner
  /// locks it for each entry. The order is client, then server; control locks both instead.
  FairMutex state_mutex_;
  bool is_stopped_ = false;
  std::deque<Callback> ready_callbacks_;
  absl::btree_map<TimerId, Callback> timers_;
  uint64_t next_timer_sequence_ = 1;
  size_t next_bulk_thread_ = 0;
  std::mt19937_64 random_;
};

}  // namespace mayfly
