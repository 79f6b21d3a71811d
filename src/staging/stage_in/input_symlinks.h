#pragma once

#include "staging/archive/archive.h"
#include "staging/transfer/path_selection.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// Sets `Transfer::input_layout` of the normalized stage-ins among `transfers`. `file_list` is
/// the value of `--files-from`, or null. A layout that is already set stays.
void assign_input_layouts(std::vector<Transfer>& transfers,
                          const PathSelection* file_list = nullptr);

/// The same for a job. The checkpoints among its `stage_outs` count as staged in even if there is
/// nothing to restore, because a write through a symlink to their archive would bypass the commits.
void assign_job_input_layouts(std::vector<Transfer>& stage_ins,
                              const std::vector<Transfer>& stage_outs);

/// Returns the store's target for the symlink at `path`, which is relative to the staged directory
/// and has `target` in the archive. If `target` exists in the archive, but would not lead to a copy
/// of that file in the store, the result is anchored (see `anchor_symlink_target`). It blocks.
Result<std::string> get_store_symlink_target(Archive& archive, const InputLayout& layout,
                                             const PathFilter& filter, const std::string& path,
                                             const std::string& target);

}  // namespace mayfly::staging
