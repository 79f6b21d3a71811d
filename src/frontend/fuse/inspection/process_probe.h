#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "base/file_descriptor.h"
#include "base/task.h"
#include "base/units.h"

namespace mayfly {

enum class ThreadState : uint8_t {
  kUnknown,  ///< /proc does not have the thread.
  kRunning,
  kExecuting,   ///< It is in `execve`, and holds a lock that parts of /proc need.
  kExited,      ///< It is exiting or has exited, not because of a signal.
  kTerminated,  ///< The same, because of SIGTERM, SIGINT, SIGHUP or SIGPIPE.
  kCrashed,     ///< The same, because of any other signal. It is the maximum of several deaths.
};

constexpr bool is_killed(ThreadState state) { return state >= ThreadState::kTerminated; }

/// Reads the state of `thread` from /proc. Call it outside the executor.
ThreadState read_thread_state(pid_t thread);

/// Returns whether `thread` of `process`, whose state is `kTerminated`, ends as part of a program
/// that works: from SIGPIPE, as in `sort | head`, or without an `execve` since its `fork`, as a
/// pool's worker does. Call it outside the executor.
bool is_routine_termination(pid_t process, pid_t thread);

/// Reads the state of a process that has mappings of the mount. Use it outside the executor.
class MapperProbe {
 public:
  /// With `is_forked`, `process` has not called `execve` since its `fork`.
  MapperProbe(pid_t process, bool is_forked);

  /// Before Linux 6.15, the state of a process that has been reaped is unknown. So is the state
  /// after a detected `execve`, which has ended the mappings.
  ThreadState read_mapper_state() const;

  pid_t get_process_id() const { return process_; }
  bool is_forked() const { return is_forked_; }

  /// For a forked process. /proc shows its `execve` only until it is reaped. Thread-safe.
  void record_execve() const { has_executed_ = true; }
  bool has_executed() const { return has_executed_; }

 private:
  const pid_t process_;
  const FileDescriptor process_descriptor_;
  const bool is_forked_;
  mutable std::atomic<bool> has_executed_ = false;
};

/// Answers questions about the callers of FUSE requests from /proc. For a thread that it has seen
/// recently, `get_process_id` makes no system call and `get_state` makes one. Methods run on the
/// executor.
class ProcessProbe {
 public:
  /// Returns 0 if `thread` is unknown, as it is in a PID namespace that the daemon cannot see.
  Task<pid_t> get_process_id(pid_t thread);
  Task<ThreadState> get_state(pid_t thread);

 private:
  struct Thread {
    pid_t process = 0;
    FileDescriptor memory_statistics;
  };

  Task<std::shared_ptr<const Thread>> load_thread(pid_t thread);

  absl::flat_hash_map<pid_t, std::shared_ptr<const Thread>> threads_;
  TimePoint expiry_time_;
};

}  // namespace mayfly
