#include "checker/checks.h"

namespace mayfly::checker {

Status check_history(const History& history) {
  for (const auto check : {check_errors, check_namespace, check_symlinks, check_directory_times}) {
    RETURN_IF_ERROR(check(history));
  }
  for (const FileHistory& file : split_by_file(history)) {
    for (const auto check : {check_locks, check_appends, check_sizes, check_contents, check_holes,
                             check_syncs, check_versions, check_modes}) {
      RETURN_IF_ERROR(check(file));
    }
  }
  return {};
}

}  // namespace mayfly::checker
