#include "staging/stage_in/symlink_targets.h"

#include "staging/transfer/paths.h"

namespace mayfly::staging {

std::string relocate_symlink_target(const Transfer& transfer, const std::string& directory_path,
                                    const std::string& target) {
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
