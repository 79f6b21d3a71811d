#pragma once

#include <memory>
#include <string_view>

#include "frontend/ipc/context.h"
#include "frontend/ipc/loan_table.h"
#include "frontend/ipc/mirror_writer.h"
#include "frontend/ipc/session_budget.h"
#include "frontend/ipc/shared_memory.h"
#include "runtime/executor/threaded_executor.h"
#include "runtime/tcp/acceptor.h"

namespace mayfly::ipc {

/// Serves the client library to this user's processes on the node. It disconnects a client for
/// which it has no memory, and that client uses the mount.
///
/// Stop the executor before destroying the server, and destroy the server before the context.
class Server {
 public:
  /// Listens on the abstract socket `socket_name`, and shares at most `memory_bytes`
  /// (`MemoryBudget::ipc_bytes`) with clients. Call it from outside the executor.
  static Result<std::unique_ptr<Server>> create(ThreadedExecutor& executor, const Context& context,
                                                std::string_view socket_name,
                                                uint64_t memory_bytes);
  ~Server();

 private:
  Server(ThreadedExecutor& executor, const Context& context, SharedMemory mirror_memory,
         uint64_t session_bytes, std::unique_ptr<PolledDescriptor> listener);

  void accept_client(FileDescriptor socket);
  Status start_session(IoThread& thread, FileDescriptor socket);

  ThreadedExecutor& executor_;
  const Context context_;
  const SharedMemory mirror_memory_;
  MirrorWriter mirror_;
  RemainderSuspension remainder_suspension_;
  SessionBudget budget_;
  Acceptor acceptor_;
  size_t accepted_count_ = 0;
  std::atomic<bool> has_logged_refusal_ = false;
};

}  // namespace mayfly::ipc
