#include "cli/commands/staging_options.h"

#include <CLI/CLI.hpp>

#include "cli/commands/option_values.h"
#include "staging/archive/path_aliases.h"
#include "staging/transfer/path_selection.h"

namespace mayfly {
namespace {

using PathPair = std::pair<std::string, std::string>;

/// CLI11 takes the next option for the second path of `option_name` if that path is missing.
void reject_option_as_path(const std::string& option_name, const PathPair& paths) {
  for (const std::string& path : {paths.first, paths.second}) {
    if (!path.starts_with("--")) continue;
    throw CLI::ValidationError(option_name, fmt::format("needs two paths, but got '{}'", path));
  }
}

void add_filter_options(CLI::App& app, Arguments& arguments, std::string_view scope) {
  const auto add_option = [&](const std::string& name, const std::string& type_name,
                              const std::string& description, auto add_rules) {
    const auto apply_value = [name, add_rules, &arguments](const std::string& value) {
      if (arguments.transfers.empty()) {
        throw CLI::ValidationError(name,
                                   "must follow the --stage-in or --stage-out that it filters");
      }
      const Status status = add_rules(value, arguments.transfers.back().filter);
      if (!status) throw CLI::ValidationError(name, status.get_error().to_string());
    };
    app.add_option_function<std::string>(name, apply_value, description)
        ->type_name(type_name)
        ->trigger_on_parse();
  };
  for (const bool is_include : {true, false}) {
    const std::string name = is_include ? "--include" : "--exclude";
    add_option(name, "PATTERN", fmt::format("As in rsync: the first match decides{}", scope),
               [=](const std::string& text, PathFilter& filter) {
                 return filter.add_rule(is_include, text);
               });
    add_option(name + "-from", "FILE", fmt::format("Read one {} pattern from each line", name),
               [=](const std::string& path, PathFilter& filter) {
                 return read_filter_rules(path, is_include, filter);
               });
  }
}

void add_report_options(CLI::App& app, Direction direction, Arguments& arguments) {
  ReportPaths& paths = arguments.staging.report_paths;
  const bool is_stage_out = direction == Direction::kStageOut;
  app.add_option(
         "--report", paths.report,
         fmt::format("Write one JSON line for each {}file", is_stage_out ? "staged-out " : ""))
      ->type_name("FILE");
  if (!is_stage_out) return;
  CLI::Option* checksum =
      app.add_option_function<std::string>(
             "--checksum", [&arguments](const std::string&) { arguments.computes_sha256 = true; },
             "Write a list of the staged-out files for `sha256sum -c`")
          ->type_name("sha256")
          ->check(CLI::IsMember({"sha256"}, CLI::ignore_case).description(""));
  app.add_option("--checksum-file", paths.checksum_list,
                 "The list's path (default: REPORT.sha256, or mayfly.sha256 without --report)")
      ->type_name("FILE")
      ->needs(checksum);
}

void add_archive_fault_options(CLI::App& app, StageOutPolicy& policy) {
  policy.waits_until_job_end = true;
  const auto set_timeout = [&policy](const std::string& text) {
    const Result<Duration> timeout = parse_duration(text);
    if (!timeout) throw CLI::ValidationError("--archive-timeout", timeout.get_error().to_string());
    policy.archive_timeout_ns = timeout->count();
    policy.waits_until_job_end = false;
  };
  app.add_option_function<std::string>(
         "--archive-timeout", set_timeout,
         "How long the final stage-out waits for a failing archive (default: until the job ends, "
         "or 15min with --fallback-dir)")
      ->type_name("DURATION");
  const auto set_directory = [&policy](const std::string& text) {
    const auto directory = parse_directory(text);
    if (!directory) throw CLI::ValidationError("--fallback-dir", directory.get_error().to_string());
    policy.fallback_directory = *directory;
  };
  app.add_option_function<std::string>(
         "--fallback-dir", set_directory,
         "Shared directory for the results that the archive does not take")
      ->type_name("DIR");
}

void add_checkpoint_options(CLI::App& app, std::vector<Transfer>& transfers) {
  const auto add_checkpoint = [&transfers](const PathPair& paths) {
    reject_option_as_path("--checkpoint", paths);
    transfers.push_back({Direction::kStageOut, paths.second, paths.first});
    transfers.back().is_checkpoint = true;
  };
  app.add_option_function<PathPair>(
         "--checkpoint", add_checkpoint,
         "Restore a directory, and save it while COMMAND runs; repeatable")
      ->type_name("STORE_PATH ARCHIVE_DIR")
      ->trigger_on_parse();
  const auto add_modifier = [&](const std::string& name, const std::string& type_name,
                                const std::string& description, auto modify) {
    const auto apply_value = [name, modify, &transfers](const std::string& value) {
      if (transfers.empty() || !transfers.back().is_checkpoint)
        throw CLI::ValidationError(name, "must follow its --checkpoint");
      const Status status = modify(value, transfers.back());
      if (!status) throw CLI::ValidationError(name, status.get_error().to_string());
    };
    app.add_option_function<std::string>(name, apply_value,
                                         description + "; for the preceding --checkpoint")
        ->type_name(type_name)
        ->trigger_on_parse();
  };
  add_modifier("--checkpoint-marker", "PATTERN",
               "The file that COMMAND writes last in each generation",
               [](const std::string& pattern, Transfer& checkpoint) {
                 return checkpoint.marker.add_rule(false, pattern);
               });
  add_modifier("--checkpoint-interval", "DURATION",
               "Commit undeclared changes at least this often (default: 60s; 0: never)",
               [](const std::string& text, Transfer& checkpoint) -> Status {
                 ASSIGN_OR_RETURN(const Duration interval,
                                  text == "0" ? Duration::zero() : parse_duration(text));
                 checkpoint.checkpoint_interval_ns = interval.count();
                 return {};
               });
}

void add_unclosed_option(CLI::App& app, Arguments& arguments) {
  const auto add_pattern = [&arguments](const std::string& pattern) {
    const Status status = arguments.allowed_unclosed.add_rule(false, pattern);
    if (!status) throw CLI::ValidationError("--allow-unclosed", status.get_error().to_string());
  };
  app.add_option_function<std::string>(
         "--allow-unclosed", add_pattern,
         "Accept these checkpoint files and results although they are not closed; repeatable")
      ->type_name("PATTERN")
      ->trigger_on_parse();
}

/// Fails if ARCHIVE_DIR contains a directory of the store. Its files would be restored and
/// committed, and the restore would never end in the mount.
Status check_checkpoint_directory(const Transfer& checkpoint, const ClusterSettings& settings) {
  const auto check_option = [&](std::string_view option, const std::string& value,
                                const std::string& path) -> Status {
    if (path.empty() || !find_relative_path(path, checkpoint.archive_directory)) return {};
    return make_error(EINVAL, "{} {:?} must not be within the --checkpoint directory {:?}", option,
                      value, checkpoint.archive_directory);
  };
  RETURN_IF_ERROR(check_option("--log-dir", settings.log_directory, settings.log_directory));
  RETURN_IF_ERROR(check_option("--state-dir", settings.state_directory, settings.state_directory));
  // Resolving the mount itself would block on a paused daemon.
  return check_option("--mount", settings.mount_directory, settings.mount_directory.parent_path());
}

}  // namespace

void add_run_staging_options(CLI::App& app, Arguments& arguments) {
  std::vector<Transfer>& transfers = arguments.transfers;
  const auto add_stage_in = [&transfers](const PathPair& paths) {
    reject_option_as_path("--stage-in", paths);
    transfers.push_back({Direction::kStageIn, paths.first, paths.second});
  };
  const auto add_stage_out = [&transfers](const PathPair& paths) {
    reject_option_as_path("--stage-out", paths);
    transfers.push_back({Direction::kStageOut, paths.second, paths.first});
  };
  app.add_option_function<PathPair>("--stage-in", add_stage_in, "Copy a directory in; repeatable")
      ->type_name("ARCHIVE_DIR STORE_PATH")
      ->trigger_on_parse();
  app.add_option_function<PathPair>("--stage-out", add_stage_out,
                                    "Copy a directory out; repeatable")
      ->type_name("STORE_PATH ARCHIVE_DIR")
      ->trigger_on_parse();
  add_checkpoint_options(app, transfers);
  add_unclosed_option(app, arguments);
  add_filter_options(app, arguments, "; for the preceding --stage-in, --stage-out or --checkpoint");
  add_report_options(app, Direction::kStageOut, arguments);
  add_archive_fault_options(app, arguments.stage_out_policy);
}

void add_transfer_options(CLI::App& app, Direction direction, Arguments& arguments) {
  std::vector<Transfer>& transfers = arguments.transfers;
  app.preparse_callback([&transfers, direction](size_t) { transfers.push_back({direction}); });
  const auto add_path = [&](bool is_archive, const std::string& description) {
    const auto set_path = [&transfers, is_archive](const std::string& path) {
      (is_archive ? transfers.back().archive_directory : transfers.back().store_path) = path;
    };
    app.add_option_function<std::string>(is_archive ? "ARCHIVE_DIR" : "STORE_PATH", set_path,
                                         description)
        ->required();
  };
  add_path(direction == Direction::kStageIn, "Source directory");
  add_path(direction == Direction::kStageOut, "Destination directory; created if it is missing");
  if (direction == Direction::kStageOut) add_unclosed_option(app, arguments);
  add_filter_options(app, arguments, "");
  add_report_options(app, direction, arguments);

  StagingClientOptions& options = arguments.staging;
  CLI::Option* files_from =
      app.add_option(
             "--files-from", options.file_list_path,
             "Copy only these paths below the source, one on each line; - is standard input")
          ->type_name("FILE");
  app.add_flag_callback(
         "-0,--from0", [&options] { options.file_list_delimiter = '\0'; },
         "The paths of --files-from end with NUL")
      ->needs(files_from);
  app.add_option("--retry", options.retry_report_path, "Copy only what failed in this report")
      ->type_name("REPORT")
      ->excludes(files_from);
  app.add_flag("-n,--dry-run", options.is_dry_run, "Print what would be copied, and write nothing");
}

void add_recover_options(CLI::App& app, Arguments& arguments) {
  RecoveryOptions& options = arguments.recovery;
  app.add_option("ARCHIVE_DIR", arguments.recovered_directory,
                 "The destination of a --stage-out or a --checkpoint")
      ->required();
  app.add_flag_callback(
      "--replace,--overwrite", [&options] { options.replace_policy = ReplacePolicy::kAll; },
      "Replace existing files that differ");
  app.add_option("--report", options.report_path,
                 "Write the report here (default: the job's --report, or a file in ARCHIVE_DIR)")
      ->type_name("FILE");
  const auto select_commit = [&options](const std::string& name) {
    options.selected_commit = name == "previous" ? KeptCommit::kPrevious : KeptCommit::kLastClean;
  };
  app.add_option_function<std::string>("--commit", select_commit,
                                       "Revert a checkpoint to this earlier commit")
      ->type_name("previous|last-clean")
      ->check(CLI::IsMember({"previous", "last-clean"}).description(""));
  app.add_flag("--ignore-locks", options.ignores_locks,
               "Take the job for ended although a dead NFS client still has its lock");
}

Status complete_staging_options(Arguments& arguments) {
  for (Transfer& transfer : arguments.transfers) {
    transfer.allowed_unclosed = arguments.allowed_unclosed;
    const int64_t interval_ns = transfer.checkpoint_interval_ns;
    if (!transfer.marker.rules.empty() && interval_ns != 0 &&
        interval_ns != Transfer().checkpoint_interval_ns) {
      return make_error(
          EINVAL,
          "--checkpoint {:?} has a --checkpoint-marker, which excludes --checkpoint-interval",
          transfer.store_path);
    }
    if (transfer.is_checkpoint)
      RETURN_IF_ERROR(check_checkpoint_directory(transfer, arguments.launch.settings));
  }
  if (!arguments.computes_sha256) return {};
  for (Transfer& transfer : arguments.transfers) {
    transfer.computes_sha256 =
        transfer.direction == Direction::kStageOut && !transfer.is_checkpoint;
  }
  ReportPaths& paths = arguments.staging.report_paths;
  if (paths.checksum_list.empty()) {
    paths.checksum_list = (paths.report.empty() ? "mayfly" : paths.report) + ".sha256";
  }
  if (paths.checksum_list != paths.report) return {};
  return make_error(EINVAL, "--report and --checksum-file are both '{}'", paths.report);
}

}  // namespace mayfly
