#pragma once

// What can be done in the archive, without a store, for a job that was killed. Both functions
// block, and fail with EBUSY for a job that is still running.

#include "staging/precopy/recovery_options.h"

namespace mayfly {

/// Publishes the precopies that jobs have left for the absolute `archive_directory`, and writes a
/// report for each job. If it is a checkpoint directory, completes and checks its last commit
/// instead, and publishes the results of its job.
Status recover_archive_directory(Archive& archive, const std::string& archive_directory,
                                 const RecoveryOptions& options);

/// Does the second of those before a job restores `checkpoint_directory`. Returns whether that has
/// anything to restore.
Result<bool> prepare_checkpoint_restore(Archive& archive, const std::string& checkpoint_directory,
                                        RecoveryOptions options);

}  // namespace mayfly
