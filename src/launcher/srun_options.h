#pragma once

#include "daemon/spawned_process.h"

namespace mayfly {

struct SrunOption {
  std::string name;  ///< With its dashes, and possibly abbreviated.
  std::string value;

  /// `long_name` has its dashes. getopt accepts any prefix that is not ambiguous.
  bool matches(char letter, std::string_view long_name) const {
    return name.starts_with("--") ? name.size() > 2 && long_name.starts_with(name)
                                  : name.back() == letter;
  }
};

/// Returns the options, and removes all other words from `words` to `command`.
std::vector<SrunOption> split_off_command(const std::string& srun, CommandLine& words,
                                          CommandLine& command);

}  // namespace mayfly
