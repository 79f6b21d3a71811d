#pragma once

#include <filesystem>

#include "base/result.h"

namespace mayfly {

/// Implements `mayfly checkpoint`. Returns once the job's checkpoints have been cut.
Status declare_checkpoint(const std::filesystem::path& state_directory);

}  // namespace mayfly
