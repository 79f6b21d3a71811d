#pragma once

// A *control directory* describes the precopies of one stage-out, or a checkpoint directory. The
// files and directories that wait for their own names have hidden names that derive from its name.

#include <cstdint>
#include <string>
#include <string_view>

namespace mayfly::staging {

inline constexpr std::string_view kCheckpointControlName = ".mayfly-checkpoint";
/// See staging/archive/archive_directories.h.
inline constexpr std::string_view kProvisionalMarkerName = ".mayfly-provisional";

std::string make_precopy_directory_name(uint64_t id);
bool is_precopy_directory_name(std::string_view name);

std::string make_hidden_name(std::string_view control_directory, uint64_t id);

/// Returns a text with which exactly the results of `make_hidden_name` start.
std::string get_hidden_name_prefix(std::string_view control_directory);

/// Returns whether `name` is that of a control directory or a partial directory, or any hidden
/// name.
bool is_hidden_name(std::string_view name);

}  // namespace mayfly::staging
