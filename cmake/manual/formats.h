#pragma once

#include <string>

#include <CLI/CLI.hpp>

namespace mayfly {

/// Returns the roff source of mayfly(1), with every subcommand and option that --help shows.
std::string format_man_page(const CLI::App& program);

/// Returns a script that completes subcommands, options, and values whose type name lists choices,
/// as in "a|b". Other words complete as file names.
std::string format_bash_completion(const CLI::App& program);

}  // namespace mayfly
