#pragma once

#include <sys/types.h>

#include <string_view>

#include "metadata/protocol/attributes.h"

namespace mayfly {

/// Returns whether /proc shows `thread` in a call that creates the store path `path` without using
/// an existing entry of `type`: `mkdir`, an `open` that creates with O_TRUNC or O_EXCL, or a rename
/// to it. It is false if the lookup may be that of an ancestor or of a rename's source. It blocks.
bool is_creating_entry(pid_t thread, std::string_view path, FileType type);

}  // namespace mayfly
