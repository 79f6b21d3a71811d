#pragma once

#include <memory>

#include "base/executor.h"
#include "base/file_descriptor.h"
#include "base/result.h"

namespace mayfly {

class Poller;

/// A source of events that can be checked without a system call.
class PolledSource {
 public:
  virtual ~PolledSource() = default;

  /// Handles the pending events, and returns whether there were any.
  virtual bool poll_events() = 0;

  /// From now on the source must signal its events through a descriptor.
  virtual void end_polling() = 0;
};

/// A thread that runs an event loop. Its callbacks run outside the executor and must not block.
/// All methods are thread-safe.
class IoThread {
 public:
  /// Starts a thread that polls for `poll_duration` after each request before it sleeps. The thread
  /// inherits the caller's signal mask.
  static Result<std::unique_ptr<IoThread>> create(Duration poll_duration,
                                                  size_t allocation_cache_bytes = 0);
  ~IoThread();

  /// Returns the calling thread's object, or null if the caller is no I/O thread.
  static IoThread* get_current();

  /// Makes the calling I/O thread poll for a while. Timers and lease traffic do not call it, so
  /// that an idle daemon sleeps.
  static void record_request();

  /// Runs `callback` on this thread, never inside the call. Drops it if the thread has stopped.
  void post(Callback callback);
  void post_after(Duration delay, Callback callback);

  /// The two halves of `post`. If the first returns true, some thread must call the second, which
  /// is a system call.
  bool post_without_waking(Callback callback);
  void wake() const;

  /// Polls `source` until this thread next sleeps. Only this thread may call it.
  void poll_until_idle(std::shared_ptr<PolledSource> source);

  /// Runs the callbacks posted so far, joins the thread and destroys all waiting callbacks.
  /// Only one other thread may call it.
  void stop();

 private:
  friend class PolledDescriptor;
  struct State;

  IoThread(std::unique_ptr<Poller> poller, Duration poll_duration, size_t allocation_cache_bytes);
  void run_loop(Duration poll_duration);
  void sleep_until_event();
  /// Returns whether there were posted callbacks.
  bool run_callbacks(TimePoint now);
  /// Returns false if polling ended because the core is busy.
  bool poll_while_active(Duration poll_duration);
  bool poll_events(TimePoint now);

  std::unique_ptr<State> state_;
};

/// A descriptor that is registered with an I/O thread. Only that thread may start waits. Any thread
/// may create or destroy it, while the `IoThread` exists; destruction drops waiting callbacks.
class PolledDescriptor {
 public:
  static Result<std::unique_ptr<PolledDescriptor>> create(IoThread& thread,
                                                          FileDescriptor descriptor);
  ~PolledDescriptor();

  int get() const { return descriptor_.get(); }

  /// Run `callback` once, when the descriptor is ready (it may be already) or has an error.
  /// Each direction can have one waiting callback.
  void wait_readable(Callback callback);
  void wait_writable(Callback callback);

 private:
  PolledDescriptor(Poller& poller, uint64_t watch_id, FileDescriptor descriptor)
      : poller_(poller), watch_id_(watch_id), descriptor_(std::move(descriptor)) {}

  Poller& poller_;
  const uint64_t watch_id_;
  const FileDescriptor descriptor_;
};

}  // namespace mayfly
