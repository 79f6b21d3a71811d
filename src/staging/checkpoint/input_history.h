#pragma once

// The control directory of a checkpoint names the inputs that the attempts have staged out again,
// so that a later attempt with other input recognizes their copies. The functions block.

#include "staging/archive/archive.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// Returns `inputs`, followed by those of the earlier attempts that differ from them.
Result<std::vector<StagedInput>> add_earlier_inputs(Archive& archive,
                                                    const std::string& control_directory,
                                                    std::vector<StagedInput> inputs);

/// Replaces the history with `inputs`.
Status write_input_history(Archive& archive, const std::string& control_directory,
                           const std::vector<StagedInput>& inputs);

}  // namespace mayfly::staging
