#pragma once

#include <array>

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

struct SrunStreamVariable {
  const char* variable;
  const char* option;
};

/// The environment variables that srun reads as options for its tasks' standard streams.
inline constexpr std::array<SrunStreamVariable, 6> kSrunStreamVariables = {{
    {"SLURM_STDINMODE", "--input"},
    {"SLURM_STDOUTMODE", "--output"},
    {"SLURM_STDERRMODE", "--error"},
    {"SRUN_INPUT", "--input"},
    {"SRUN_OUTPUT", "--output"},
    {"SRUN_ERROR", "--error"},
}};

/// Returns whether each task runs exactly `command`, so that another program can start it.
bool can_wrap_command(const std::vector<SrunOption>& options, const CommandLine& command);

/// Returns the option with which a step has the name that it would get from `command`.
std::string make_job_name_option(const CommandLine& command);

/// Returns the options, and removes all other words from `words` to `command`.
std::vector<SrunOption> split_off_command(const std::string& srun, CommandLine& words,
                                          CommandLine& command);

}  // namespace mayfly
