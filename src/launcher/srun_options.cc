#include "launcher/srun_options.h"

#include <algorithm>
#include <filesystem>

#include "daemon/slurm_client.h"

namespace mayfly {
namespace {

/// `word` is a long option, or a group of short ones such as -lDDIR. The result's value is the rest
/// of the group.
std::optional<SrunOption> find_option_with_value(const std::string& srun, const std::string& word) {
  if (word.starts_with("--")) {
    return does_srun_option_need_value(srun, word) ? std::optional(SrunOption{word}) : std::nullopt;
  }
  for (size_t index = 1; index < word.size(); ++index) {
    const std::string name{'-', word[index]};
    if (does_srun_option_need_value(srun, name)) return SrunOption{name, word.substr(index + 1)};
  }
  return std::nullopt;
}

}  // namespace

bool can_wrap_command(const std::vector<SrunOption>& options, const CommandLine& command) {
  const auto replaces_command = [](const SrunOption& option) {
    return option.name.starts_with("--multi") || option.name.starts_with("--bc");
  };
  return std::ranges::none_of(options, replaces_command) && std::ranges::count(command, ":") == 0 &&
         command.front().find('=') == std::string::npos;
}

std::string make_job_name_option(const CommandLine& command) {
  return "--job-name=" + std::filesystem::path(command.front()).filename().string();
}

std::vector<SrunOption> split_off_command(const std::string& srun, CommandLine& words,
                                          CommandLine& command) {
  std::vector<SrunOption> options;
  auto word = words.begin();
  for (; word != words.end() && word->starts_with('-') && *word != "--"; ++word) {
    const size_t separator = word->starts_with("--") ? word->find('=') : std::string::npos;
    if (separator != std::string::npos) {
      options.push_back({word->substr(0, separator), word->substr(separator + 1)});
    } else if (std::optional<SrunOption> option = find_option_with_value(srun, *word)) {
      if (option->value.empty() && word + 1 != words.end()) option->value = *++word;
      options.push_back(*std::move(option));
    } else if (word->starts_with("--")) {
      options.push_back({*word});
    }
  }
  command.assign(word != words.end() && *word == "--" ? word + 1 : word, words.end());
  words.erase(word, words.end());
  return options;
}

}  // namespace mayfly
