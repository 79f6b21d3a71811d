#pragma once

#include <memory>

#include "runtime/executor/io_thread.h"

namespace mayfly {

/// Calls a handler on an I/O thread for as long as a descriptor is readable or has an error.
///
/// Other events get a turn between two calls, so the handler should do a bounded amount of work
/// and need not read until EAGAIN. It runs outside the executor, and enters it on the same thread
/// with `Executor::post`. An event wakes every sleeping thread that watches the descriptor.
class DescriptorWatch {
 public:
  /// Returns whether to continue watching.
  using Handler = absl::AnyInvocable<bool()>;

  /// Watches a duplicate of `descriptor`, which must be non-blocking. Thread-safe.
  static Result<std::unique_ptr<DescriptorWatch>> create(IoThread& thread, int descriptor,
                                                         Handler handler);

  /// Waits for a running handler; none starts afterwards. Call it outside the handler and the
  /// executor, while the `IoThread` exists (running or stopped).
  ~DescriptorWatch();

 private:
  struct State;

  explicit DescriptorWatch(std::shared_ptr<State> state);
  static void continue_watching(const std::shared_ptr<State>& state, bool is_readable);

  std::shared_ptr<State> state_;
};

}  // namespace mayfly
