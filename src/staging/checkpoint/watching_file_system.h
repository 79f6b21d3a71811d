#pragma once

#include "staging/checkpoint/checkpoint_watch.h"

namespace mayfly::staging {

/// Returns the view of `file_system` for applications, which subjects their calls to `watches`.
/// The arguments must outlive its calls.
std::unique_ptr<FileSystem> create_watching_file_system(
    FileSystem& file_system, CheckpointWatches& watches,
    std::function<Task<Status>()> declare_checkpoints);

}  // namespace mayfly::staging
