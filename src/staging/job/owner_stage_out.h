#pragma once

#include "staging/job/drain_client.h"
#include "staging/job/final_stage_out.h"

namespace mayfly {

/// Runs `staging::run_final_stage_out` in the process that owns the store, and blocks until it
/// ends. Uses only `output`, `is_interrupted` and `runtime` of `options`. `get_remaining_time` is
/// as in `StageOutDriver`.
staging::StageOutOutcome run_stage_out_as_owner(
    const DaemonConnector& connector, DrainClient& drain, StageOutPlan plan,
    const StagingClientOptions& options,
    std::function<std::optional<Duration>()> get_remaining_time);

}  // namespace mayfly
