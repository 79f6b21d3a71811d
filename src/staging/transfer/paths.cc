#include "staging/transfer/paths.h"

#include <sys/utsname.h>

#include <algorithm>

namespace mayfly {
namespace {

std::string make_rooted_path(std::string_view path) {
  return fmt::format("/{}", fmt::join(split_path(path), "/"));
}

/// Returns the absolute `path` without "..". The symlinks after the last one stay.
Result<std::string> resolve_parent_components(const std::string& path) {
  constexpr std::string_view kParent = "/../";
  const size_t index = (path + "/").rfind(kParent);
  if (index == std::string::npos) return path;
  const size_t length = index + kParent.size() - 1;
  std::error_code error;
  const auto prefix = std::filesystem::weakly_canonical(path.substr(0, length), error);
  if (error) return make_system_error(error.value(), fmt::format("path {:?}", path));
  return make_rooted_path(prefix.native() + path.substr(length));
}

}  // namespace

std::string join_path(std::string_view directory, std::string_view name) {
  const bool needs_slash = !directory.empty() && !name.empty() && !directory.ends_with('/');
  return fmt::format("{}{}{}", directory, needs_slash ? "/" : "", name);
}

std::string get_last_component(std::string_view path) {
  return std::string(path.substr(path.rfind('/') + 1));
}

std::string get_parent_path(std::string_view path) {
  const size_t slash_index = path.rfind('/');
  if (slash_index == std::string_view::npos) return "";
  return std::string(path.substr(0, std::max<size_t>(slash_index, 1)));
}

std::string strip_directory(std::string_view path, std::string_view directory) {
  path.remove_prefix(directory.size());
  return std::string(path.substr(path.starts_with('/') ? 1 : 0));
}

std::vector<std::string> split_path(std::string_view path) {
  std::vector<std::string> components;
  for (const auto& component : std::filesystem::path(path).relative_path()) {
    if (!component.empty() && component != ".") components.push_back(component);
  }
  return components;
}

bool is_path_within(std::string_view path, std::string_view directory) {
  return directory.empty() || path == directory ||
         (path.starts_with(directory) && path[directory.size()] == '/');
}

bool are_paths_nested(std::string_view first, std::string_view second) {
  first.remove_prefix(1);  // The leading slash.
  second.remove_prefix(1);
  return is_path_within(first, second) || is_path_within(second, first);
}

Result<std::string> make_absolute_path(const std::string& path) {
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  if (error) return make_system_error(error.value(), fmt::format("path {:?}", path));
  return make_rooted_path(absolute_path.native());
}

std::filesystem::path find_existing_ancestor(std::filesystem::path path) {
  std::error_code error;
  while (!std::filesystem::exists(path, error) && path.has_relative_path())
    path = path.parent_path();
  return path;
}

Status normalize_transfers(std::vector<Transfer>& transfers) {
  for (Transfer& transfer : transfers) {
    if (std::ranges::count(split_path(transfer.store_path), "..") != 0) {
      return make_error(EINVAL, "store path {:?} contains \"..\"", transfer.store_path);
    }
    if (transfer.archive_directory.empty()) {
      return make_error(EINVAL, "ARCHIVE_DIR is empty for the store path {:?}",
                        transfer.store_path);
    }
    transfer.store_path = make_rooted_path(transfer.store_path);
    ASSIGN_OR_RETURN(transfer.archive_directory, make_absolute_path(transfer.archive_directory));
    ASSIGN_OR_RETURN(transfer.archive_directory,
                     resolve_parent_components(transfer.archive_directory));
  }
  return {};
}

std::string get_local_host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

}  // namespace mayfly
