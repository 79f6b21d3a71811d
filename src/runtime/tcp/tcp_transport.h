#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rpc/transport.h"
#include "runtime/executor/threaded_executor.h"
#include "runtime/tcp/secret.h"

namespace mayfly {

struct TcpTransportOptions {
  NodeId self;
  std::vector<std::string> addresses;         ///< The numeric HOST:PORT of each rank.
  uint64_t request_bytes = 16 * kMiB;         ///< `MemoryBudget::request_bytes`.
  uint64_t replication_bytes = 16 * kMiB;     ///< `MemoryBudget::replication_bytes`.
  uint64_t backfill_bytes = 0;                ///< `MemoryBudget::backfill_receive_bytes`.
  uint32_t data_connection_count = 1;         ///< To each peer, 1 to 16, and as many for bulk.
  uint32_t replication_connection_count = 1;  ///< To each peer, 1 to 16, and as many for bulk.
  Duration handshake_timeout = 10s;
  /// A peer that transfers no byte for this long, in the middle of a request's payload or of a
  /// reply, loses the connection, because the frame holds credit that other peers need.
  Duration stall_timeout = 2500ms;

  /// Returns the number of sockets when all connections to and from all peers are open, apart from
  /// those for backfill and the further ones for control and echoes, which lead to few peers.
  uint64_t count_sockets() const {
    return 2 * addresses.size() * (3 + 2 * (data_connection_count + replication_connection_count));
  }
};

/// Returns a transport over authenticated TCP connections (docs/wire-format.md), which it opens on
/// first use, except for those for metadata to other hosts. It opens these, and accepts connections
/// on `listener`, from the first call of `set_receiver`.
///
/// Thread-safe. Destroy the transport after `executor.stop()` and before the executor.
Result<std::unique_ptr<Transport>> create_tcp_transport(ThreadedExecutor& executor,
                                                        FileDescriptor listener,
                                                        const Secret& secret,
                                                        TcpTransportOptions options);

}  // namespace mayfly
