#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// Joins the parts with a slash. An empty part stands for the staged directory itself.
std::string join_path(std::string_view directory, std::string_view name);

std::string get_last_component(std::string_view path);

/// Returns `path` without its last component, which is "" for a single name and "/" at the root.
std::string get_parent_path(std::string_view path);

/// Returns what `path`, which lies within `directory`, is relative to that.
std::string strip_directory(std::string_view path, std::string_view directory);

/// Returns the components of `path`, without empty ones and ".".
std::vector<std::string> split_path(std::string_view path);

/// Returns whether the relative `path` is `directory` or lies below it.
bool is_path_within(std::string_view path, std::string_view directory);

/// Returns whether one of the absolute paths is, or lies within, the other.
bool are_paths_nested(std::string_view first, std::string_view second);

/// Resolves `path` against the working directory, which the daemons do not share.
Result<std::string> make_absolute_path(const std::string& path);

/// Returns the absolute `path` if it exists, or else its nearest ancestor that does.
std::filesystem::path find_existing_ancestor(std::filesystem::path path);

/// Checks the paths of `transfers` and makes them absolute.
Status normalize_transfers(std::vector<Transfer>& transfers);

std::string get_local_host_name();

}  // namespace mayfly
