#pragma once

#include "staging/transfer/client.h"
#include "staging/transfer/session_messages.h"

namespace mayfly::staging {

/// Receives what a job reports, on the thread that runs it.
struct JobObserver {
  /// Each start of the job begins with a `Retraction` of everything.
  std::function<void(const ReportEvent&)> on_event = [](const ReportEvent&) {};
  std::function<void(const Progress&)> on_progress = [](const Progress&) {};
  std::function<void(std::string_view)> on_message = [](std::string_view) {};
};

/// Drives the job of `request`, whose ids it chooses, through as many coordinators as that takes.
/// Blocks until the job ends. Uses only `is_interrupted` and `runtime` of `options`.
Result<Totals> run_job(const DaemonConnector& connector, OpenJob request,
                       const StagingClientOptions& options, const JobObserver& observer = {});

}  // namespace mayfly::staging
