#pragma once

#include <set>

#include "staging/transfer/client.h"

namespace mayfly {

/// Fails if the normalized `transfers` would let a stage-out or another checkpoint write the files
/// of a checkpoint, or a stage-in write into one.
Status check_checkpoint_paths(const std::vector<Transfer>& transfers);

inline uint64_t make_drain_id(const ClientRuntime& runtime) { return runtime.get_random() | 1; }

/// Gives `plan` a drain, and each of its normalized transfers a control directory. Creates nothing.
void enable_drain(StageOutPlan& plan, const ClientRuntime& runtime);

/// Returns the stage-in that restores `checkpoint`.
Transfer make_restore_transfer(const Transfer& checkpoint);

/// Makes `stage_in` leave out the ARCHIVE_DIR of each checkpoint of `stage_outs`, if another of
/// those would copy its outdated files back.
void exclude_checkpoint_sources(Transfer& stage_in, const std::vector<Transfer>& stage_outs);

}  // namespace mayfly
