#pragma once

// The rules of a path walk, which a client begins in the mirror and its daemon completes.
// Header-only.

#include <algorithm>
#include <string_view>

#include "client/protocol/mirror_layout.h"

namespace mayfly::ipc {

/// What the caller needs of the file at the end of a path.
// NOLINTNEXTLINE(performance-enum-size): it is the value of `Request::flags`.
enum class ResolvePurpose : uint32_t {
  kTraversal,  ///< Only its id, type and mode.
  kStatus,     ///< All attributes.
  kReading,    ///< The attributes of an entry of the mirror. A read follows.
};

/// Removes the first name from `path` and returns it, or an empty string at the end.
constexpr std::string_view take_path_name(std::string_view& path) {
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  const std::string_view name(path.begin(), std::ranges::find(path, '/'));
  path.remove_prefix(name.size());
  return name;
}

/// Returns whether the walk may look `name` up in `directory`. Otherwise the kernel must follow a
/// symlink or "..", or report the error.
inline bool can_look_up(uid_t user, const Attributes& directory, std::string_view name) {
  return directory.type == FileType::kDirectory && is_access_granted(user, directory, X_OK) &&
         name != ".." && name.size() <= kMaxNameLength;
}

}  // namespace mayfly::ipc
