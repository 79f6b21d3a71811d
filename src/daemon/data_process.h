#pragma once

#include "daemon/control_messages.h"
#include "daemon/data_server.h"
#include "frontend/fuse/mount/mount.h"

namespace mayfly {

/// The supervisor's handle of the child that holds the node's data. The child is killed when the
/// handle is destroyed or the supervisor dies. Not thread-safe.
class DataProcess {
 public:
  /// Forks, so the caller must have no threads. The child calls `close_inherited_sockets` first.
  static Result<std::unique_ptr<DataProcess>> start(
      DataServerOptions options, const Secret& secret, Mount& mount, const FileDescriptor& log,
      absl::FunctionRef<void()> close_inherited_sockets);

  /// Waits until the child has exited.
  ~DataProcess();

  pid_t get_pid() const { return pid_; }

  /// Waits until the child serves.
  Status wait_until_started(TimePoint deadline, int interrupt_descriptor) const;

  /// Writes and removes a file through `mount`. Kills the child if that does not end in time.
  Status check_replicated_write(const std::filesystem::path& mount, NodeId rank, TimePoint deadline,
                                int interrupt_descriptor) const;

  /// Becomes readable when the child has died or has sent a message.
  int get_event_descriptor() const { return pipe_.get_descriptor(); }

  /// Blocks for that event. Fails if the child has died.
  Result<DataProcessMessage> receive_message() const;

  void kill_process() const;

 private:
  DataProcess(pid_t pid, MessagePipe pipe) : pid_(pid), pipe_(std::move(pipe)) {}

  const pid_t pid_;
  const MessagePipe pipe_;
};

}  // namespace mayfly
