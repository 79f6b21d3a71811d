#pragma once

// Result lists and reports have absolute paths. So that results can move together with their
// checkpoint, its control directory has their paths relative to itself. The functions block.

#include <map>

#include "staging/archive/archive.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// Records the archive directories of the stage-outs of `plan`.
Status write_result_locations(Archive& archive, const std::string& control_directory,
                              const StageOutPlan& plan);

/// Maps each recorded directory that has moved together with `control_directory` to the archive
/// directory of its stage-out in `plan`.
Result<std::map<std::string, std::string>> find_moved_results(Archive& archive,
                                                              const std::string& control_directory,
                                                              const StageOutPlan& plan);

}  // namespace mayfly::staging
