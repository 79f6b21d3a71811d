#include "staging/archive/path_aliases.h"

#include "staging/transfer/paths.h"

namespace mayfly {

std::string resolve_path(const std::string& path) {
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  std::filesystem::path resolved = std::filesystem::weakly_canonical(absolute_path, error);
  if (error) resolved = absolute_path.lexically_normal();
  return resolved.has_filename() ? resolved : resolved.parent_path();
}

std::optional<std::string> find_relative_path(const std::string& path,
                                              const std::string& directory) {
  const std::string resolved_path = resolve_path(path);
  const std::string resolved_directory = resolve_path(directory);
  const std::string existing_directory = find_existing_ancestor(resolved_directory);
  const std::string missing_part = strip_directory(resolved_directory, existing_directory);
  for (std::string ancestor = resolved_path;; ancestor = get_parent_path(ancestor)) {
    std::error_code error;
    if (ancestor == existing_directory ||
        std::filesystem::equivalent(ancestor, existing_directory, error)) {
      const std::string rest = strip_directory(resolved_path, ancestor);
      if (is_path_within(rest, missing_part)) return strip_directory(rest, missing_part);
    }
    if (ancestor.size() <= 1) return std::nullopt;
  }
}

std::vector<std::string> resolve_aliases(std::vector<std::string> directories) {
  for (std::string& directory : directories) directory = resolve_path(directory);
  // The second round covers a directory whose ancestor has got another path after it.
  for (int round_index = 0; round_index < 2; ++round_index) {
    for (const std::string& ancestor : directories) {
      for (std::string& directory : directories) {
        if (are_paths_nested(directory, ancestor)) continue;
        if (const auto rest = find_relative_path(directory, ancestor)) {
          directory = join_path(ancestor, *rest);
        }
      }
    }
  }
  return directories;
}

bool are_directories_nested(const std::string& first, const std::string& second) {
  return find_relative_path(first, second) || find_relative_path(second, first);
}

}  // namespace mayfly
