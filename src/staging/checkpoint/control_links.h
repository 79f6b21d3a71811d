#pragma once

// The control directory of a checkpoint and the precopy directories of its job have *links* to each
// other. The checkpoint's link is removed once the precopies have been published. So a restart can
// tell published results from those that it cannot reach. All functions block.

#include "staging/archive/archive.h"

namespace mayfly::staging {

struct ControlLink {
  std::string path;    ///< Of the link's own file.
  std::string target;  ///< The other control directory, when the link was created.
  std::optional<std::string> found_target;  ///< Where that is now.
};

/// Durably links the two existing directories, unless they are linked.
Status link_control_directories(Archive& archive, const std::string& checkpoint_control_directory,
                                const std::string& precopy_directory);

/// Returns the links of `control_directory`. A target is also found if both have moved together.
Result<std::vector<ControlLink>> read_control_links(Archive& archive,
                                                    const std::string& control_directory);

/// Removes the links to `precopy_directory` from the checkpoints that can be reached.
void unlink_from_checkpoints(Archive& archive, const std::string& precopy_directory);

}  // namespace mayfly::staging
