#pragma once

#include "cli/commands/arguments.h"

namespace mayfly {

/// Implements `mayfly run`: prints its errors, and returns its exit code.
int run_job(const Arguments& arguments);

}  // namespace mayfly
