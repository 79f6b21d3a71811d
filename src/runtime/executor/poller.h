#pragma once

#include <sys/epoll.h>

#include <array>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "base/executor.h"
#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/spinning_mutex.h"

namespace mayfly {

/// One-shot waits for descriptors, on a level-triggered epoll instance. A direction stays
/// registered until an event finds no waiter, so a callback that waits again makes no system call.
/// Only one thread may call `wait_for_events` and `run_callbacks`. The rest is thread-safe.
class Poller {
 public:
  using WatchId = uint64_t;
  enum class Direction : uint8_t { kRead, kWrite };

  static Result<std::unique_ptr<Poller>> create();

  Result<WatchId> add_descriptor(int descriptor);
  /// Drops the waiting callbacks. Call it before closing the descriptor.
  void remove_descriptor(WatchId id);

  /// Runs `callback` once, when the descriptor is ready or has an error. Each direction can have
  /// one waiter.
  void start_wait(WatchId id, Direction direction, Callback callback);

  /// Returns whether there are events. A negative `timeout_ms` is infinite.
  bool wait_for_events(int timeout_ms);
  /// Runs the callbacks of those events.
  void run_callbacks();

  /// Ends the current or the next `wait_for_events`.
  void interrupt_wait() const;

  void drop_callbacks();

 private:
  static constexpr WatchId kInterruptId = 0;
  static constexpr size_t kMaxEventCount = 64;

  struct Watch {
    int descriptor = -1;
    uint32_t registered_events = 0;
    std::array<Callback, 2> callbacks;  ///< By direction.
  };

  Poller() = default;

  Callback take_callback(WatchId id, Direction direction);
  void register_events(WatchId id, Watch& watch, uint32_t events) const;

  FileDescriptor epoll_;
  FileDescriptor interrupt_event_;
  std::array<epoll_event, kMaxEventCount> events_{};
  size_t event_count_ = 0;

  SpinningMutex mutex_;  ///< Guards the members below.
  WatchId last_id_ = kInterruptId;
  absl::flat_hash_map<WatchId, Watch> watches_;
};

}  // namespace mayfly
