#include "manual/formats.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace mayfly {
namespace {

constexpr std::string_view kManPage = R"(.TH MAYFLY 1 "" "{version}" "User Commands"
.SH NAME
mayfly \- {description}
.SH SYNOPSIS
.B mayfly
\fISUBCOMMAND\fR [\fIOPTION\fR]... [\fB\-\-\fR \fICOMMAND\fR...]
.SH DESCRIPTION
A store keeps two copies of every file in the memory and disks of one job's nodes.
Programs reach it through a FUSE mount, a preload library, a C API or an S3 endpoint.
In a batch script, one command starts it, copies the input in, runs the job, copies the results out
and removes it:
.PP
.EX
mayfly run \-\-stage\-in /archive/scan /raw \-\-stage\-out /results /archive/results \e
  \-\- sh \-c \(aqsrun reconstruct "$MAYFLY_ROOT/raw" "$MAYFLY_ROOT/results"\(aq
.EE
.PP
\fISTORE_PATH\fR is a directory relative to the mount. A stage-out also accepts a regular file.
\fIARCHIVE_DIR\fR is a directory on durable storage, with the same path on every node.
.SH OPTIONS
{options}.SH SUBCOMMANDS
{subcommands}.SH SEE ALSO
The manual is in
.I share/doc/mayfly/docs
below the installation prefix.
Its page
.I command\-line.md
has the value formats, environment variables and exit codes.
)";

constexpr std::string_view kBashCompletion = R"script(# shellcheck shell=bash
_complete_mayfly() {{
  local word subcommand='' candidates='' subcommands='{subcommands}'
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ $word == -- ]] && return
    [[ -z $subcommand && " $subcommands " == *" $word "* ]] && subcommand=$word
  done
  case $subcommand:$3 in
{cases}  esac
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$2")
}}
complete -o default -F _complete_mayfly mayfly
)script";

std::vector<const CLI::Option*> get_visible_options(const CLI::App& command) {
  return command.get_options(
      [](const CLI::Option* option) { return !option->get_group().empty(); });
}

std::vector<const CLI::App*> get_visible_subcommands(const CLI::App& program) {
  return program.get_subcommands(
      [](const CLI::App* command) { return !command->get_group().empty(); });
}

std::string escape_roff(const std::string& text) {
  // The zero-width prefix keeps a leading period from starting a request.
  return "\\&" +
         absl::StrReplaceAll(
             text, {{"\\", "\\e"}, {"-", "\\-"}, {"`", "\\(ga"}, {"'", "\\(aq"}, {"\n", " "}});
}

std::string format_man_options(const CLI::App& command) {
  std::string text;
  for (const CLI::Option* option : get_visible_options(command)) {
    if (command.get_parent() != nullptr && option == command.get_help_ptr()) continue;
    text += fmt::format(".TP\n\\fB{}\\fR",
                        escape_roff(option->get_name(/*positional=*/false, /*all_options=*/true)));
    if (option->nonpositional() && option->get_items_expected_max() > 0) {
      text += fmt::format(" \\fI{}\\fR", escape_roff(option->get_type_name()));
    }
    text += fmt::format("\n{}\n", escape_roff(option->get_description()));
  }
  return text;
}

/// Returns the branches of a `case` on "SUBCOMMAND:PREVIOUS_WORD". `operands` are the candidates
/// for a word that is neither an option nor its value.
std::string format_completion_cases(const CLI::App& command, std::string_view subcommand_name,
                                    std::string_view operands) {
  std::string text;
  std::vector<std::string> option_names;
  for (const CLI::Option* option : get_visible_options(command)) {
    if (!option->nonpositional()) continue;
    option_names.push_back(option->get_name());
    if (option->get_items_expected_max() == 0) continue;
    const std::string type_name = option->get_type_name();
    // Placeholders are in upper case, and literal values in lower case.
    const std::string choices =
        absl::ascii_islower(type_name[0]) ? absl::StrReplaceAll(type_name, {{"|", " "}}) : "";
    text += fmt::format("    {}:{}) candidates='{}' ;;\n", subcommand_name, option->get_name(),
                        choices);
  }
  return text +
         fmt::format(
             "    {}:*) if [[ $2 == -* ]]; then candidates='{}'; else candidates={}; fi ;;\n",
             subcommand_name, fmt::join(option_names, " "), operands);
}

}  // namespace

std::string format_man_page(const CLI::App& program) {
  std::string subcommands;
  for (const CLI::App* command : get_visible_subcommands(program)) {
    subcommands +=
        fmt::format(".SS mayfly {}\n{}\n{}", escape_roff(command->get_name()),
                    escape_roff(command->get_description()), format_man_options(*command));
  }
  return fmt::format(kManPage, fmt::arg("version", program.version()),
                     fmt::arg("description", escape_roff(program.get_description())),
                     fmt::arg("options", format_man_options(program)),
                     fmt::arg("subcommands", subcommands));
}

std::string format_bash_completion(const CLI::App& program) {
  std::string cases = format_completion_cases(program, "", "$subcommands");
  std::vector<std::string> names;
  for (const CLI::App* command : get_visible_subcommands(program)) {
    names.push_back(command->get_name());
    cases += format_completion_cases(*command, command->get_name(), "''");
  }
  return fmt::format(kBashCompletion,
                     fmt::arg("subcommands", fmt::to_string(fmt::join(names, " "))),
                     fmt::arg("cases", cases));
}

}  // namespace mayfly
