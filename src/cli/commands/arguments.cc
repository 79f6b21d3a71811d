#include "cli/commands/arguments.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include <CLI/CLI.hpp>

#include "cli/commands/option_values.h"
#include "cli/commands/staging_options.h"
#include "daemon/node_location.h"
#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr uint32_t kDefaultLocalNodeCount = 4;
constexpr uint32_t kMaxThreadCount = 64;
constexpr size_t kMaxDiskCount = 16;
constexpr uint32_t kMaxArchiveConcurrency = 1'000'000;

/// The variables for a task's rank and the task count. Slurm's are last, because they also reach
/// the tasks of another launcher inside an allocation.
constexpr std::array<std::pair<const char*, const char*>, 5> kRankVariables = {{
    {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
    {"FLUX_TASK_RANK", "FLUX_JOB_SIZE"},
    {"PMI_RANK", "PMI_SIZE"},
    {"PALS_RANKID", "PMI_SIZE"},
    {"SLURM_PROCID", "SLURM_NTASKS"},
}};

Result<NodeId> parse_rank(std::string_view text) {
  ASSIGN_OR_RETURN(const uint32_t rank, parse_integer(text, 0, kMaxNodeCount - 1));
  return NodeId{rank};
}

Result<uint32_t> parse_thread_count(std::string_view text) {
  return parse_integer(text, 1, kMaxThreadCount);
}

Result<uint32_t> parse_archive_concurrency(std::string_view text) {
  return parse_integer(text, 0, kMaxArchiveConcurrency);
}

Result<std::optional<Launcher>> parse_launcher(std::string_view text) {
  if (text == "auto") return std::nullopt;
  if (text == "slurm") return Launcher::kSlurm;
  if (text == "mpi") return Launcher::kMpi;
  if (text == "mpich") return Launcher::kCustom;
  if (text == "local") return Launcher::kLocal;
  return make_error(EINVAL, "'{}' is not auto, slurm, mpi, mpich or local", text);
}

Result<StagingMode> parse_staging_mode(std::string_view text) {
  if (text == "blocking") return StagingMode::kBlocking;
  if (text == "overlapped") return StagingMode::kOverlapped;
  return make_error(EINVAL, "'{}' is not blocking or overlapped", text);
}

template <typename Target, typename Parser>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, const std::string& type_name,
                               Target& target, Parser parse, const std::string& description) {
  const auto assign_value = [name, parse, &target](const std::string& text) {
    auto value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.get_error().to_string());
    target = *std::move(value);
  };
  return app.add_option_function<std::string>(name, assign_value, description)
      ->type_name(type_name);
}

void add_disk_directory_option(CLI::App& app, std::vector<std::filesystem::path>& directories) {
  const auto assign_values = [&directories](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const auto directory = parse_directory(text);
      if (!directory) throw CLI::ValidationError("--disk-dir", directory.get_error().to_string());
      if (std::ranges::count(directories, *directory) == 0) directories.push_back(*directory);
    }
    if (directories.size() > kMaxDiskCount)
      throw CLI::ValidationError("--disk-dir", fmt::format("more than {} values", kMaxDiskCount));
  };
  app.add_option_function<std::vector<std::string>>(
         "--disk-dir", assign_values,
         "Directory on each node's local SSD; repeat it for more (default: $TMPDIR or /tmp)")
      ->type_name("DIR")
      ->expected(1)
      ->allow_extra_args(false)
      ->take_all();
}

void add_settings_options(CLI::App& app, ClusterSettings& settings) {
  add_parsed_option(app, "--nodes", "N", settings.node_count, parse_node_count,
                    "Number of daemons (default: one for each node of the job; 4 if local)");
  add_parsed_option(app, "--min-nodes", "N", settings.min_node_count, parse_node_count,
                    "Continue without failed or late nodes while N remain (default: all nodes)");
  add_parsed_option(app, "--failure-domain", "RULE", settings.failure_domain_rule,
                    parse_domain_rule,
                    "Nodes that may die together: ranks:N, env:VARIABLE, file:PATH, or a daemon's "
                    "NAME (default: Slurm's leaf switches, else 8 blocks of ranks)");
  add_parsed_option(app, "--memory", "SIZE", settings.memory, parse_size,
                    "Limit of each daemon's resident memory (default: 50%)");
  add_parsed_option(app, "--disk", "SIZE", settings.disk, parse_disk_size,
                    "Each daemon's disk space, or 0 for none (default: 80% of the free space)");
  add_disk_directory_option(app, settings.disk_directories);
  add_parsed_option(app, "--mount", "DIR", settings.mount_directory, parse_directory,
                    "Mount point (default: mnt in the state directory)");
  add_parsed_option(app, "--deadline", "DURATION", settings.deadline, parse_duration,
                    "Time limit of bring-up (default: 30s)");
  add_parsed_option(app, "--io-timeout", "DURATION", settings.io_timeout, parse_duration,
                    "Time after which unreachable data gives EIO (default: 60s)");
  add_parsed_option(
      app, "--grace-period", "DURATION", settings.grace_period, parse_duration,
      "Time for applications after SIGTERM (default: 2/3 of KillWait, or 10s for run)");
  app.add_flag("--write-behind", settings.uses_write_behind,
               "Acknowledge writes without O_APPEND or O_SYNC only at close or fsync");
  app.add_option("--interface", settings.interface, "Network interface, such as ib0")
      ->type_name("NAME");
  add_parsed_option(app, "--ports", "FIRST[-LAST]", settings.ports, parse_port_range,
                    "TCP ports to listen on; each daemon needs 3 (default: any)");
  app.add_option("--s3-interface", settings.s3_interface,
                 "Network interface of the S3 endpoint (default: loopback)")
      ->type_name("NAME");
  add_parsed_option(app, "--s3-ports", "FIRST[-LAST]", settings.s3_ports, parse_port_range,
                    "Each S3 endpoint listens on the first free one (default: any)");
  add_parsed_option(app, "--threads", "N", settings.thread_count, parse_thread_count,
                    "Threads for small requests (default: a quarter of the cores, at most 8)");
  add_parsed_option(app, "--archive-bandwidth", "RATE", settings.archive_limits.bytes_per_second,
                    parse_bandwidth,
                    "Limit of all nodes' archive reads and writes (default: none)");
  add_parsed_option(app, "--archive-concurrency", "N", settings.archive_limits.concurrency,
                    parse_archive_concurrency,
                    "Limit of all nodes' concurrent archive operations (default: none)");
  add_parsed_option(app, "--log-dir", "DIR", settings.log_directory, parse_directory,
                    "Keep logs here (default: the state directory, until teardown)");
}

/// For a subcommand whose words after `--` are split off before CLI11 sees them.
class CommandUsageFormatter : public CLI::Formatter {
 public:
  std::string make_usage(const CLI::App* app, std::string name) const override {
    std::string usage = CLI::Formatter::make_usage(app, std::move(name));
    return usage.insert(usage.find('\n'), " -- COMMAND...");
  }
};

class ArgumentParser {
 public:
  explicit ArgumentParser(const VariableLookup& get_value) : get_value_(get_value) {
    app_.require_subcommand(0, 1);
    app_.option_defaults()->take_last();
    app_.set_version_flag("--version", "mayfly " MAYFLY_VERSION);
    add_state_option(app_);
    add_run_subcommand();
    add_launch_options(add_subcommand("up", Subcommand::kUp, "Start a store; return when ready"));
    add_operation_subcommands();
    add_s3_subcommand();
    add_staging_subcommands();
    add_subcommand("down", Subcommand::kDown, "Tear the store down, discarding its contents");
    add_daemon_subcommand();
  }

  Result<Arguments> parse_words(CommandLine words) {
    // CLI11 would interpret some of COMMAND's words, such as "[a,b]".
    if (const auto separator = std::ranges::find(words, "--"); separator != words.end()) {
      arguments_.command.assign(separator + 1, words.end());
      words.erase(separator, words.end());
    }
    std::ranges::reverse(words);
    try {
      app_.parse(words);
    } catch (const CLI::Success& request) {
      std::ostringstream text;
      app_.exit(request, text);
      return Arguments{.help_text = text.str()};
    } catch (const CLI::ExtrasError&) {
      return describe_unexpected_words();
    } catch (const CLI::ParseError& error) {
      return Error{EINVAL, error.what()};
    }
    RETURN_IF_ERROR(complete_arguments());
    return arguments_;
  }

  const CLI::App& get_definitions() const { return app_; }

  /// Returns an empty name if `parse_words` has found no subcommand.
  std::string get_subcommand_name() const {
    const std::vector<CLI::App*> subcommands = app_.get_subcommands();
    return subcommands.empty() ? "" : subcommands.front()->get_name();
  }

 private:
  ClusterSettings& get_settings() { return arguments_.launch.settings; }

  bool needs_command() const {
    return get_subcommand_name() == "run" || get_subcommand_name() == "exec";
  }

  /// Replaces CLI11's message, which lists the words in reverse order.
  Error describe_unexpected_words() const {
    const std::string word = app_.remaining(/*recurse=*/true).at(0);
    if (word.starts_with('-')) return make_error(EINVAL, "unknown option '{}'", word);
    if (get_subcommand_name().empty()) return make_error(EINVAL, "unknown subcommand '{}'", word);
    std::string_view advice;
    if (needs_command() && arguments_.command.empty()) {
      advice = "; put -- before COMMAND";
    } else if (is_size_unit(word)) {
      advice = "; write a number and its unit as one word";
    }
    return make_error(EINVAL, "unexpected argument '{}'{}", word, advice);
  }

  void add_state_option(CLI::App& app) {
    add_parsed_option(app, "--state-dir", "DIR", get_settings().state_directory, parse_directory,
                      "Identifies the store (default: $MAYFLY_STATE_DIR or /tmp/mayfly-UID-JOB)");
  }

  CLI::App& add_subcommand(const std::string& name, Subcommand subcommand,
                           const std::string& description) {
    CLI::App& app = *app_.add_subcommand(name, description);
    app.callback([this, subcommand] { arguments_.subcommand = subcommand; });
    add_state_option(app);
    return app;
  }

  void add_launch_options(CLI::App& app) {
    app.option_defaults()->group("Launch");
    add_parsed_option(app, "--launcher", "auto|slurm|mpi|mpich|local", launcher_, parse_launcher,
                      "What starts the daemons (default: auto)");
    app.add_option("--launcher-command", arguments_.launch.launcher_command,
                   "Shell text that starts the words after it on each node; {nodes} is --nodes")
        ->type_name("TEXT");
    app.add_option("--launcher-arg", arguments_.launch.launcher_arguments,
                   "One more argument for the launcher; repeatable")
        ->type_name("WORD")
        ->take_all()
        ->allow_extra_args(false);
    app.add_flag("--allow-unguarded-hosts", arguments_.launch.allows_unguarded_hosts,
                 "Continue although the mount path may lead to the disk of an excluded host");
    app.option_defaults()->group("Store");
    add_settings_options(app, get_settings());
  }

  void add_run_subcommand() {
    CLI::App& app = add_subcommand("run", Subcommand::kRun,
                                   "Start a store, stage in, run -- COMMAND, stage out, tear down");
    add_launch_options(app);
    app.option_defaults()->group("Staging and checkpoints");
    add_run_staging_options(app, arguments_);
    add_parsed_option(app, "--staging", "blocking|overlapped", arguments_.staging_mode,
                      parse_staging_mode,
                      "Whether staging runs during COMMAND (default: overlapped)");
    app.option_defaults()->group("Job");
    add_parsed_option(app, "--time-left", "DURATION", arguments_.time_left, parse_duration,
                      "Time until the scheduler ends the job (default: from Slurm)");
    add_parsed_option(app, "--silence-timeout", "DURATION", arguments_.owner_timeout,
                      parse_duration,
                      "End the job if this host is silent and no node has I/O (default: 300s)");
    app.add_flag("--no-preload", arguments_.disables_preload,
                 "Run COMMAND without the preload library, through FUSE alone");
    app.add_option("--summary", arguments_.summary_paths,
                   "Save the job's summary: a page if FILE ends in .html, else JSON; repeatable")
        ->type_name("FILE")
        ->take_all()
        ->allow_extra_args(false);
    app.formatter(std::make_shared<CommandUsageFormatter>());
    add_subcommand("exec", Subcommand::kExec, "Run -- COMMAND with the preload library")
        .formatter(app.get_formatter());
  }

  void add_operation_subcommands() {
    CLI::App& app =
        add_subcommand("status", Subcommand::kStatus, "Show the state of the store and its nodes");
    app.add_flag("--json", arguments_.prints_json, "Print one JSON object");
    app.add_flag("--all", arguments_.lists_all_nodes, "List every node of a large store");
    CLI::Option* watch =
        app.add_flag("--watch", arguments_.watches_status, "Repeat until the store is torn down");
    app.add_flag("--backlog", arguments_.measures_backlog,
                 "List the job's results, and count those that are not yet in the archive")
        ->excludes(watch);
    add_parsed_option(app, "--interval", "DURATION", arguments_.watch_interval, parse_duration,
                      "Time between two updates (default: 1s)")
        ->needs(watch);
    add_subcommand("metrics", Subcommand::kMetrics, "Print metrics in Prometheus's text format");
    add_launch_options(
        add_subcommand("doctor", Subcommand::kDoctor, "Check whether this node can run a store"));
  }

  void add_staging_subcommands() {
    add_transfer_options(
        add_subcommand("stage-in", Subcommand::kStage, "Copy a directory into the store"),
        Direction::kStageIn, arguments_);
    add_transfer_options(
        add_subcommand("stage-out", Subcommand::kStage, "Copy a directory out and verify it"),
        Direction::kStageOut, arguments_);
    add_subcommand("checkpoint", Subcommand::kCheckpoint,
                   "Declare that the job's --checkpoint directories are consistent now");
    add_recover_options(add_subcommand("recover", Subcommand::kRecover,
                                       "Publish what a killed job had saved in the archive"),
                        arguments_);
    add_subcommand("verify", Subcommand::kVerify, "Check the archive against a report")
        .add_option("REPORT", arguments_.staging.report_paths.report, "Written by --report")
        ->required();
  }

  void add_s3_subcommand() {
    CLI::App& app = add_subcommand("s3-env", Subcommand::kS3Environment,
                                   "Print the environment variables for S3 clients");
    app.add_flag("--json", arguments_.prints_json, "Print one JSON object");
    add_parsed_option(app, "--rank", "R", arguments_.endpoint_rank, parse_rank,
                      "The endpoint's node (default: the first live one on this host)");
  }

  void add_daemon_subcommand() {
    CLI::App& app = add_subcommand("daemon", Subcommand::kDaemon, "Run one node of a store");
    DaemonOptions& daemon = arguments_.daemon;
    add_launch_options(app);
    // A script can pass the same options to `up` and `daemon`, where these have no effect.
    for (const char* name :
         {"--launcher", "--launcher-command", "--launcher-arg", "--allow-unguarded-hosts"})
      app.get_option(name)->group("");
    app.option_defaults()->group("Node");
    CLI::Option* rendezvous =
        add_parsed_option(app, "--rendezvous", "HOST:PORT", daemon.rendezvous, parse_address,
                          "Where rank 0 listens; for a restart, the address of any live node");
    add_parsed_option(app, "--launch-monitor", "HOST:PORT", daemon.launch_monitor, parse_address,
                      "Set by `mayfly up` and `mayfly run`")
        ->excludes(rendezvous);
    app.add_flag("--detach", daemon.is_detached,
                 "Outlive the launcher while `mayfly run` has a stage-out pending");
    app.add_option("--secret-file", daemon.secret_file, "File with the job's secret")
        ->type_name("FILE");
    app.add_option("--first-start-file", daemon.first_start_file,
                   "--min-nodes applies only if rank 0 can remove this file")
        ->type_name("FILE");
    add_parsed_option(app, "--rank", "R", rank_, parse_rank,
                      "This node's rank (default: from the launcher's environment)");
  }

  template <typename Parser>
  auto parse_variable(const char* name, Parser parse) const -> decltype(parse("")) {
    auto value = parse(get_value_(name));
    if (!value) return make_error(EINVAL, "{}: {}", name, value.get_error().to_string());
    return value;
  }

  Status complete_arguments() {
    const Subcommand subcommand = arguments_.subcommand;
    if (subcommand == Subcommand::kHelp) return Error{EINVAL, "a subcommand is required"};
    if (needs_command() && arguments_.command.empty()) {
      return make_error(EINVAL, "{} needs a COMMAND after --", get_subcommand_name());
    }
    if (!needs_command() && !arguments_.command.empty()) {
      return make_error(EINVAL, "unexpected argument '{}' after --", arguments_.command.front());
    }
    RETURN_IF_ERROR(complete_directories());
    RETURN_IF_ERROR(complete_staging_options(arguments_));
    if (subcommand == Subcommand::kDaemon) RETURN_IF_ERROR(complete_daemon_options());
    if (subcommand == Subcommand::kRun || subcommand == Subcommand::kUp ||
        subcommand == Subcommand::kDoctor) {
      RETURN_IF_ERROR(complete_launch_options());
    }
    const ClusterSettings& settings = get_settings();
    if (settings.node_count == 0 || settings.min_node_count <= settings.node_count) return {};
    return make_error(EINVAL, "--min-nodes {} exceeds the node count {}", settings.min_node_count,
                      settings.node_count);
  }

  Status complete_directories() {
    ClusterSettings& settings = get_settings();
    if (settings.state_directory.empty()) {
      ASSIGN_OR_RETURN(settings.state_directory, get_default_state_directory());
    }
    if (settings.mount_directory.empty())
      settings.mount_directory = settings.state_directory / "mnt";
    return {};
  }

  Result<std::filesystem::path> get_default_state_directory() const {
    if (get_state_directory_variable(get_value_).empty())
      return find_default_state_directory(get_value_);
    return parse_variable(kStateDirectoryVariable, parse_directory);
  }

  Status select_launcher() {
    Launcher& launcher = arguments_.launch.launcher;
    std::string& command = arguments_.launch.launcher_command;
    const uint32_t node_count = get_settings().node_count;
    launcher = launcher_.value_or(detect_launcher(get_value_));
    if (command.empty() && launcher == Launcher::kCustom) {
      command = make_hydra_command("mpiexec", node_count);
    } else if (command.empty() && launcher == Launcher::kMpi &&
               is_mpirun_hydra(get_value_("PATH"))) {
      command = make_hydra_command("mpirun", node_count);
    }
    if (!command.empty()) launcher = Launcher::kCustom;
    if (node_count != 0 || command.find(kNodeCountPlaceholder) == std::string::npos) return {};
    return make_error(EINVAL, "--launcher-command has {}, so it needs --nodes",
                      kNodeCountPlaceholder);
  }

  Status complete_launch_options() {
    if (const std::string& rule = get_settings().failure_domain_rule;
        !rule.empty() && is_domain_name(rule)) {
      return make_error(EINVAL,
                        "--failure-domain {} would put all daemons into one domain; use ranks:N, "
                        "env:VARIABLE or file:PATH",
                        rule);
    }
    RETURN_IF_ERROR(select_launcher());
    const Launcher launcher = arguments_.launch.launcher;
    uint32_t& node_count = get_settings().node_count;
    if (node_count != 0) return {};
    arguments_.launch.uses_all_job_nodes = true;
    if (launcher == Launcher::kLocal) node_count = kDefaultLocalNodeCount;
    if (launcher != Launcher::kSlurm) return {};
    if (get_value_("SLURM_JOB_NUM_NODES").empty()) {
      return Error{EINVAL, "--launcher slurm needs --nodes outside a Slurm allocation"};
    }
    ASSIGN_OR_RETURN(node_count, parse_variable("SLURM_JOB_NUM_NODES", parse_node_count));
    return {};
  }

  Status complete_daemon_options() {
    DaemonOptions& daemon = arguments_.daemon;
    if (!daemon.launch_monitor && (!daemon.rendezvous || daemon.secret_file.empty())) {
      return Error{EINVAL, "daemon needs --rendezvous and --secret-file"};
    }
    uint32_t& node_count = get_settings().node_count;
    for (const auto& [rank_name, count_name] : kRankVariables) {
      if (get_value_(rank_name).empty()) continue;
      if (!rank_) {
        ASSIGN_OR_RETURN(rank_, parse_variable(rank_name, parse_rank));
      }
      if (node_count == 0 && !get_value_(count_name).empty()) {
        ASSIGN_OR_RETURN(node_count, parse_variable(count_name, parse_node_count));
      }
    }
    if (!rank_ || node_count == 0) {
      return Error{EINVAL, "daemon needs --rank and --nodes unless a known launcher starts it"};
    }
    if (rank_->value >= node_count) {
      return make_error(EINVAL, "--rank {} is not below --nodes {}", *rank_, node_count);
    }
    daemon.rank = *rank_;
    daemon.settings = get_settings();
    return {};
  }

  const VariableLookup& get_value_;
  CLI::App app_{"A file store for one batch job, in the memory and disks of its nodes", "mayfly"};
  Arguments arguments_;
  std::optional<Launcher> launcher_;
  std::optional<NodeId> rank_;
};

}  // namespace

Result<Arguments> parse_arguments(CommandLine words, const VariableLookup& get_value) {
  ArgumentParser parser(get_value);
  Result<Arguments> arguments = parser.parse_words(std::move(words));
  if (arguments) return arguments;
  const std::string name = parser.get_subcommand_name();
  return make_error(EINVAL, "{} (see mayfly {}--help)", arguments.get_error().message,
                    name.empty() ? "" : name + " ");
}

Status visit_command_definitions(const std::function<Status(const CLI::App&)>& visit) {
  return visit(ArgumentParser(get_variable).get_definitions());
}

}  // namespace mayfly
