#pragma once

#include <atomic>
#include <thread>

#include "staging/client.h"

namespace mayfly {

/// Precopies the closed files of stage-out transfers from a background thread, pass after pass, so
/// that the final stage-out only has to rename them. A failure here only costs time.
class BackgroundStageOut {
 public:
  /// Gives each of the normalized `transfers` a precopy directory, but creates nothing yet.
  BackgroundStageOut(DaemonConnector connector, std::vector<Transfer> transfers);

  /// Cancels the current pass, and removes the precopy directories that no stage-out has removed.
  ~BackgroundStageOut();

  /// Returns the transfers that the final stage-out must run to use and remove the precopies.
  const std::vector<Transfer>& get_transfers() const { return transfers_; }

  /// Creates the precopy directories and starts the thread, or fails and starts nothing.
  Status start_passes();

  /// Starts no further pass and waits for the current one, whose copies the final stage-out would
  /// otherwise repeat. Fails with ECANCELED as soon as `is_interrupted` returns true.
  Status finish_passes(const std::function<bool()>& is_interrupted);

 private:
  void run_passes(const std::stop_token& stop);
  Duration run_pass(const Transfer& transfer) const;

  const DaemonConnector connector_;
  const ClientRuntime runtime_ = make_system_client_runtime();
  std::vector<Transfer> transfers_;
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::jthread thread_;
};

}  // namespace mayfly
