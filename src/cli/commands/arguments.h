#pragma once

#include "launcher/launch_commands.h"
#include "staging/job/job_ending.h"
#include "staging/precopy/recovery_options.h"
#include "staging/transfer/client.h"

namespace CLI {
class App;
}

namespace mayfly {

enum class Subcommand : uint8_t {
  kHelp,
  kRun,
  kExec,
  kUp,
  kStatus,
  kMetrics,
  kDoctor,
  kS3Environment,
  kStage,
  kCheckpoint,
  kRecover,
  kVerify,
  kDown,
  kDaemon
};

enum class StagingMode : uint8_t { kBlocking, kOverlapped };

/// A parsed command line, with all defaults applied.
struct Arguments {
  Subcommand subcommand = Subcommand::kHelp;
  std::string help_text;  ///< The answer to --help or --version.
  LaunchOptions launch;   ///< Its state directory is set for every subcommand.
  DaemonOptions daemon;
  std::vector<Transfer> transfers;
  StagingMode staging_mode = StagingMode::kOverlapped;
  StagingClientOptions staging;
  StageOutPolicy stage_out_policy;
  std::string recovered_directory;
  RecoveryOptions recovery;
  PathFilter allowed_unclosed;
  bool computes_sha256 = false;
  CommandLine command;
  bool disables_preload = false;
  std::optional<Duration> time_left;  ///< From the start of `mayfly run`.
  Duration owner_timeout = kDefaultOwnerTimeout;
  std::vector<std::string> summary_paths;
  bool prints_json = false;
  bool lists_all_nodes = false;
  bool measures_backlog = false;
  bool watches_status = false;
  Duration watch_interval = 1s;
  std::optional<NodeId> endpoint_rank;

  const std::filesystem::path& get_state_directory() const {
    return launch.settings.state_directory;
  }
};

/// Parses `words`, which exclude the program's name. An error names the option and its value.
Result<Arguments> parse_arguments(CommandLine words, const VariableLookup& get_value);

/// Returns the result of `visit` for the definitions of all subcommands and options.
Status visit_command_definitions(const std::function<Status(const CLI::App&)>& visit);

}  // namespace mayfly
