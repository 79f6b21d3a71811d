#pragma once

#include "staging/client.h"

namespace mayfly {

/// Fails if the normalized `transfers` would let a stage-out or another checkpoint write the files
/// of a checkpoint, or a stage-in write into one.
Status check_checkpoint_paths(const std::vector<Transfer>& transfers);

inline uint64_t make_drain_id(const ClientRuntime& runtime) { return runtime.get_random() | 1; }

/// Gives `plan` a drain, and each of its normalized transfers a control directory. Creates nothing.
void enable_drain(StageOutPlan& plan, const ClientRuntime& runtime);

/// Returns the stage-in that restores `checkpoint`.
Transfer make_restore_transfer(const Transfer& checkpoint);

}  // namespace mayfly
