#pragma once

#include <cstdio>
#include <functional>
#include <vector>

#include "staging/daemon_channel.h"
#include "staging/transfer.h"

namespace mayfly {

/// The client's sources of time and randomness, which the simulator replaces.
struct ClientRuntime {
  std::function<TimePoint()> get_time;
  std::function<void(Duration)> sleep_for;
  std::function<uint64_t()> get_random;
};

ClientRuntime make_system_client_runtime();

struct StagingClientOptions {
  std::string report_path;     ///< One report for all transfers. Empty for no report.
  std::FILE* output = stderr;  ///< Receives progress, the failed files and a summary.
  /// Is polled about once a second. Returning true cancels the job, which fails with ECANCELED.
  std::function<bool()> is_interrupted = [] { return false; };
  ClientRuntime runtime = make_system_client_runtime();
};

/// Runs `transfers` in order and blocks until they end. A transfer is restarted on another daemon
/// if its coordinator dies or is paused. Relative archive paths start at the working directory.
/// Succeeds only if every file was copied; the caller prints the error.
Status run_transfers(const DaemonConnector& connector, std::vector<Transfer> transfers,
                     const StagingClientOptions& options);

}  // namespace mayfly
