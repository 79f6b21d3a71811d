#pragma once

#include <cstdio>
#include <functional>
#include <optional>
#include <vector>

#include "staging/transfer/daemon_channel.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// The client's sources of time and randomness, which the simulator replaces.
struct ClientRuntime {
  std::function<TimePoint()> get_time;
  std::function<void(Duration)> sleep_for;
  std::function<uint64_t()> get_random;
  std::function<int64_t()> get_wall_time_ns = [] {
    return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
  };
};

ClientRuntime make_system_client_runtime();

struct StagingClientOptions {
  ReportPaths report_paths;                   ///< Cover all transfers.
  std::optional<std::string> file_list_path;  ///< Only the paths in this file are copied.
  char file_list_delimiter = '\n';
  /// If present, there is one transfer, and only its failed paths in this report are copied. The
  /// new report also has the other lines.
  std::optional<std::string> retry_report_path;
  bool is_dry_run = false;  ///< Copies nothing, and prints the paths to `dry_run_output`.
  std::FILE* dry_run_output = stdout;
  std::FILE* output = stderr;  ///< Receives progress, the failed files and a summary.
  /// Is polled about once a second. Returning true cancels the job, which fails with ECANCELED.
  std::function<bool()> is_interrupted = [] { return false; };
  /// See `StageOutDriver`. Only the final stage-out calls it.
  std::function<bool()> has_termination_signal = [] { return false; };
  /// Is called before the jobs of each normalized transfer. An error fails all of its paths.
  std::function<Status(Transfer&)> prepare_transfer = [](Transfer&) { return Status(); };
  ClientRuntime runtime = make_system_client_runtime();
};

/// Runs `transfers` in order and blocks until they end. A transfer is restarted on another daemon
/// if its coordinator dies or is paused. Relative archive paths start at the working directory.
/// Succeeds only if every file was copied; the caller prints the error.
Status run_transfers(const DaemonConnector& connector, std::vector<Transfer> transfers,
                     const StagingClientOptions& options);

}  // namespace mayfly
