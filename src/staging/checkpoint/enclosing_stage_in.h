#pragma once

// A restart gets exactly one commit, so no stage-in may supply files of a checkpoint's directory.

#include "staging/report/report_format.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// The error code for a stage-in that supplies such files.
inline constexpr int kSuppliesCheckpointFiles = 1110;

/// Returns the directory of `checkpoint` relative to that of `stage_in`, if that would copy it.
std::optional<std::string> find_enclosed_checkpoint(const Transfer& stage_in,
                                                    const Transfer& checkpoint);

/// Makes `stage_in`, which encloses `checkpoint`, leave out what the checkpoint's rules select.
/// `files` are the records of its dry run for that directory. Fails with that code if that omits a
/// file that is neither in the checkpoint's ARCHIVE_DIR nor a copy that one of its attempts has
/// staged out. It blocks.
Status exclude_enclosed_checkpoint(Transfer& stage_in, const Transfer& checkpoint,
                                   const std::vector<FileRecord>& files, bool is_restored);

}  // namespace mayfly
