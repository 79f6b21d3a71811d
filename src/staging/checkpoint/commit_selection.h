#pragma once

#include "staging/checkpoint/checkpoint_commit.h"

namespace mayfly::staging {

/// Commits the files of `options.selected_commit` again, if that is set, and updates `manifest`,
/// the applied one. The reverted commit becomes the previous one. The caller has the fence of
/// `directory`. It blocks.
Status select_kept_commit(Archive& archive, const CheckpointDirectory& directory,
                          std::optional<Manifest>& manifest, const RecoveryOptions& options);

}  // namespace mayfly::staging
