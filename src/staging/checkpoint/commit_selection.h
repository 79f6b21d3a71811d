#pragma once

#include "staging/checkpoint/checkpoint_commit.h"

namespace mayfly::staging {

/// Commits the files of `options.selected_commit` again, if that is set, and updates `manifest`,
/// the applied one. The reverted commit becomes the previous one. The caller has the fence of
/// `directory`. It blocks.
Status select_kept_commit(Archive& archive, const CheckpointDirectory& directory,
                          std::optional<Manifest>& manifest, const RecoveryOptions& options);

/// Ends a successful command. Until then, `select_kept_commit` takes the same selection for a
/// repetition of that command, and does not undo it. It blocks.
Status finish_selection(Archive& archive, const std::string& checkpoint_path);

}  // namespace mayfly::staging
