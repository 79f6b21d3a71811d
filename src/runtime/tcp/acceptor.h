#pragma once

#include <memory>

#include "runtime/executor/io_thread.h"

namespace mayfly {

/// Accepts the connections of a listening socket on an I/O thread. Destroy it after the thread has
/// stopped.
class Acceptor {
 public:
  using Handler = absl::AnyInvocable<void(FileDescriptor)>;

  Acceptor(IoThread& thread, std::unique_ptr<PolledDescriptor> listener)
      : thread_(thread), listener_(std::move(listener)) {}

  /// Passes each connection to `handler`, on the I/O thread. Call it once, on any thread.
  void start(Handler handler);

 private:
  void wait_for_connections();
  void accept_connections();

  IoThread& thread_;
  std::unique_ptr<PolledDescriptor> listener_;
  Handler handler_;
  bool has_logged_error_ = false;
};

}  // namespace mayfly
