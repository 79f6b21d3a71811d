#pragma once

#include "cli/commands/arguments.h"

namespace mayfly {

/// Implements `mayfly status`. With `--watch`, it returns when the store has been torn down.
Status print_status(const Arguments& arguments);

/// Implements `mayfly metrics`.
Status print_metrics(const Arguments& arguments);

}  // namespace mayfly
