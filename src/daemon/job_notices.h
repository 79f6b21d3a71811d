#pragma once

// What a supervisor does for its data process, which cannot fork, when `mayfly run` is silent.

#include "daemon/store_access.h"

namespace mayfly {

/// Tells the data processes of `nodes`. Those that do not answer within a second are skipped.
void report_job_event(const NodeTable& nodes, const Secret& secret, JobEvent event);

/// Blocks for as long as Slurm's clients take. `node` is the caller's.
void handle_notice(const SupervisorNotice& notice, const NodeDescription& node,
                   const StoreAccess& store);

}  // namespace mayfly
