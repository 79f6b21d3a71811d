#pragma once

// The options of `run`, `stage-in` and `stage-out` that describe transfers. Each function adds
// options to `app` that fill `arguments` during parsing, so `arguments` must outlive `app`.

#include <CLI/App.hpp>

#include "cli/commands/arguments.h"

namespace mayfly {

/// Adds `--stage-in` and `--stage-out`, and the options that modify them.
void add_run_staging_options(CLI::App& app, Arguments& arguments);

/// Adds the paths and options of the subcommand for `direction`.
void add_transfer_options(CLI::App& app, Direction direction, Arguments& arguments);

/// Applies the defaults that depend on other options, after parsing.
Status complete_staging_options(Arguments& arguments);

void add_recover_options(CLI::App& app, Arguments& arguments);

}  // namespace mayfly
