#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/executor/threaded_executor.h"

namespace mayfly {

/// A pool of threads for system calls that wait for the daemon's own mount.
///
/// Such a call waits, immune even to SIGKILL, for the daemon's replies. If the daemon dies
/// meanwhile, the thread keeps its descriptors open. So the pool has a descriptor table of its own
/// and is never joined: the daemon's other descriptors close, and the connection is aborted, which
/// frees the thread. Lacking those descriptors, the threads must never run executor callbacks.
///
/// Destroy it after the executor has stopped.
class PrivateThreads {
 public:
  /// Returns an errno value or 0. It must own its data, and make raw system calls, because
  /// ThreadSanitizer's wrappers assume one descriptor table.
  using Operation = std::function<int()>;

  /// Threads start on demand, so that a blocked operation does not delay those of other files.
  static constexpr size_t kMaxThreadCount = 32;
  /// These start at once, so that the pool also works while no thread can be created.
  static constexpr size_t kMinThreadCount = 3;

  explicit PrivateThreads(ThreadedExecutor& executor);
  ~PrivateThreads();

  /// Starts the first thread, whose table inherits only `kept_descriptors`, and waits until
  /// it has run `initialize`.
  Status start_threads(std::vector<int> kept_descriptors, Operation initialize);

  /// Returns the result of `operation`. Runs on the executor.
  Task<int> run_operation(Operation operation);

  /// Thread-safe.
  bool has_thread(pid_t thread) const;

 private:
  struct Job;
  struct State;

  static bool try_add_thread(const std::shared_ptr<State>& state);
  static void run_jobs(const std::shared_ptr<State>& state);
  bool receive_results();

  ThreadedExecutor& executor_;
  const std::shared_ptr<State> state_;
  FileDescriptor completion_event_;
  std::unique_ptr<DescriptorWatch> watch_;
};

}  // namespace mayfly
