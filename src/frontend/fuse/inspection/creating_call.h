#pragma once

#include <sys/types.h>

#include <string_view>

#include "metadata/protocol/attributes.h"

namespace mayfly {

/// Returns whether /proc shows `thread` in a call that creates the entry `name` without using an
/// existing one of `type`: `mkdir`, an `open` that creates with O_TRUNC or O_EXCL, or a rename to
/// that name. It blocks.
bool is_creating_entry(pid_t thread, std::string_view name, FileType type);

}  // namespace mayfly
