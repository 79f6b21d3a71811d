#pragma once

#include <cstdio>
#include <functional>
#include <vector>

#include "staging/daemon_channel.h"
#include "staging/transfer.h"

namespace mayfly {

struct StagingClientOptions {
  std::string report_path;     ///< One report for all transfers. Empty for no report.
  std::FILE* output = stderr;  ///< Receives progress, the failed files and a summary.
  /// Is polled about once a second. Returning true cancels the job, which fails with ECANCELED.
  std::function<bool()> is_interrupted = [] { return false; };
};

/// Runs `transfers` in order and blocks until they end. A transfer is restarted on another daemon
/// if its coordinator dies or is paused. Relative archive paths start at the working directory.
/// Succeeds only if every file was copied; the caller prints the error.
Status run_transfers(const DaemonConnector& connector, std::vector<Transfer> transfers,
                     const StagingClientOptions& options);

}  // namespace mayfly
