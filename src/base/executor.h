#pragma once

#include <compare>
#include <cstdint>

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include "base/task.h"
#include "base/units.h"

namespace mayfly {

using Callback = absl::AnyInvocable<void()>;

/// An intrusive list whose elements derive from `ListHook` and leave the list when destroyed.
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

struct TimerId {
  TimePoint deadline;
  uint64_t sequence = 0;

  friend auto operator<=>(const TimerId&, const TimerId&) = default;
};

/// One node's source of time, randomness and scheduling. Protocol code uses no other.
///
/// At most one callback of an executor runs at a time, so protocol code ("on the executor") needs
/// no locks. The daemon runs callbacks on whichever thread owns the executor at that moment,
/// and does system calls, copies and checksums outside it. The simulator runs all nodes in one
/// thread. Methods must be called on the executor unless they say otherwise. A node may have
/// several executors: see base/partitions.h.
class Executor {
 public:
  virtual ~Executor() = default;

  /// Returns the monotonic time, which advances while the process is paused. Thread-safe.
  virtual TimePoint get_time() const = 0;

  /// Returns nanoseconds since the Unix epoch, for timestamps only. Thread-safe.
  virtual int64_t get_wall_time_ns() const = 0;

  /// Returns 64 random bits that are not suitable for secrets.
  virtual uint64_t get_random() = 0;

  /// Runs `callback` on the executor, in posting order. Thread-safe. When called from outside every
  /// executor it may run callbacks before it returns, so the caller must hold no mutex.
  virtual void post(Callback callback) = 0;

  /// Runs `callback` on the current thread once the thread has left the executor. It may run
  /// concurrently with protocol code, and must not block.
  virtual void post_unlocked(Callback callback) = 0;

  /// As `post_unlocked`, for long work, which an executor may move to another thread.
  virtual void post_bulk(Callback callback) { post_unlocked(std::move(callback)); }

  /// Runs `callback` on the executor at or after `deadline`.
  virtual TimerId start_timer(TimePoint deadline, Callback callback) = 0;

  /// Guarantees that the timer's callback does not start. Does nothing if it already has.
  virtual void cancel_timer(TimerId timer) = 0;

  /// Runs `function` on this executor and the calling thread, once the running callback has ended.
  /// Call it on the client or control partition, for the server partition. See `call_locked`.
  virtual void run_locked(absl::FunctionRef<void()> function) { function(); }

  /// Returns false if the caller is another partition that may not use this one's state.
  virtual bool is_accessible() const { return true; }

  /// Runs `task` up to its first suspension, and owns it until it completes.
  void spawn(Task<> task);

  /// Returns a uniformly distributed duration from `minimum` to `maximum`.
  Duration get_random_duration(Duration minimum, Duration maximum);

 protected:
  /// Destroys all suspended tasks, newest first. No callback may run afterwards. Call it before
  /// destroying the objects that the tasks refer to.
  void destroy_tasks();

  /// Makes `owner` destroy this executor's tasks. One thread must run both.
  void share_tasks(Executor& owner) { tasks_ = owner.tasks_; }

 private:
  struct RootTask;
  struct RootHook : ListHook {
    std::coroutine_handle<> handle;
  };

  static RootTask run_root(Task<> task);

  IntrusiveList<RootHook> own_tasks_;
  IntrusiveList<RootHook>* tasks_ = &own_tasks_;
};

/// `co_await RunUnlocked(function)` calls `function` outside the executor, on the same thread.
/// Use it for copies and checksums of bulk data; `function` must touch no protocol state.
template <typename Function>
class [[nodiscard]] RunUnlocked : public std::suspend_always {
 public:
  /// With `is_bulk`, it uses `Executor::post_bulk`.
  explicit RunUnlocked(Function function, bool is_bulk = false)
      : function_(std::move(function)), is_bulk_(is_bulk) {}

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> handle) {
    const auto post_method = is_bulk_ ? &Executor::post_bulk : &Executor::post_unlocked;
    (handle.promise().executor->*post_method)([this, handle] {
      function_();
      handle.promise().executor->post([handle] { handle.resume(); });
    });
  }

 private:
  Function function_;
  bool is_bulk_;
};

}  // namespace mayfly
