#pragma once

// How a command without --state-dir finds its state directory.

#include <filesystem>
#include <functional>
#include <string>

namespace mayfly {

/// Returns the value of an environment variable, or an empty string.
using VariableLookup = std::function<std::string(const char* name)>;

inline constexpr const char* kStateDirectoryVariable = "MAYFLY_STATE_DIR";

/// Sets that variable, and records for which batch job, unless it already has this value.
void export_state_directory(const std::filesystem::path& path);

/// Returns that variable, or an empty string if Mayfly has set it for another job. sbatch passes
/// the environment on to a job that COMMAND submits.
std::string get_state_directory_variable(const VariableLookup& get_value);

/// Returns the state directory of this user and batch job.
std::filesystem::path find_default_state_directory(const VariableLookup& get_value);

/// If `own_path` is a default state directory, calls `StateDirectory::resume_cleanup` for this
/// user's other ones. No later command would name those of a job that has ended.
void resume_cleanup_of_other_jobs(const std::filesystem::path& own_path);

}  // namespace mayfly
