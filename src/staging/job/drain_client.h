#pragma once

#include "staging/transfer/client.h"
#include "staging/transfer/rotating_channel.h"

namespace mayfly {

/// The side of `mayfly run` of the drain. The methods block; call one at a time.
class DrainClient {
 public:
  DrainClient(DaemonConnector connector, StagingClientOptions options)
      : channel_(std::move(connector)), options_(std::move(options)) {}

  /// Starts the drain of the plan that the daemons have, once the checkpoint directories have been
  /// restored. Returns when COMMAND may start.
  Status start_drain(bool has_checkpoints);

  /// Makes one try to reach the leader, and prints its new messages. Fails with ENOTCONN if no
  /// daemon is running.
  Result<staging::DrainState> advance_drain(staging::DrainPhase phase, uint64_t path_offset = 0);

 private:
  Status wait_for_phase(staging::DrainPhase phase);

  staging::RotatingChannel channel_;
  const StagingClientOptions options_;
  uint64_t last_message_id_ = 0;
};

}  // namespace mayfly
