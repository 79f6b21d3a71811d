#include "staging/stage_in/symlink_targets.h"

#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr std::string_view kAnchorSeparator = "/.//.//./";

}  // namespace

std::string anchor_symlink_target(const std::string& archive_directory, const std::string& target) {
  return fmt::format("{}{}{}", target.starts_with('/') ? "" : archive_directory, kAnchorSeparator,
                     target);
}

std::optional<std::string> find_original_target(std::string_view target) {
  const size_t index = target.find(kAnchorSeparator);
  if (!target.starts_with('/') || index == std::string_view::npos ||
      index + kAnchorSeparator.size() == target.size())
    return std::nullopt;
  return std::string(target.substr(index + kAnchorSeparator.size()));
}

std::string relocate_symlink_target(const Transfer& transfer, const std::string& directory_path,
                                    const std::string& target) {
  if (const auto original = find_original_target(target))
    return transfer.is_checkpoint ? target : *original;
  for (const std::string& mount : transfer.store_mounts) {
    if (!is_path_within(target, mount)) continue;
    const std::string path =
        fmt::to_string(fmt::join(split_path(strip_directory(target, mount)), "/"));
    if (!transfer.is_checkpoint && !is_path_within(path, strip_directory(transfer.store_path, "")))
      break;
    return std::filesystem::path("/" + path)
        .lexically_relative(join_path(transfer.store_path, directory_path));
  }
  return target;
}

}  // namespace mayfly::staging
