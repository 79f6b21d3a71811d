#pragma once

// One directory can have several paths: through "..", symlinks and bind mounts. All functions
// block, and accept paths that do not exist yet.

#include <optional>
#include <string>
#include <vector>

namespace mayfly {

/// Returns the absolute form of `path`, with its symlinks resolved as far as it can be accessed.
std::string resolve_path(const std::string& path);

/// Returns what `path` is relative to `directory`, or nothing if it is not within that.
std::optional<std::string> find_relative_path(const std::string& path,
                                              const std::string& directory);

/// Returns other paths for `directories`, which are nested as text if the directories are nested.
std::vector<std::string> resolve_aliases(std::vector<std::string> directories);

/// Returns whether one of the directories is, or lies within, the other.
bool are_directories_nested(const std::string& first, const std::string& second);

}  // namespace mayfly
