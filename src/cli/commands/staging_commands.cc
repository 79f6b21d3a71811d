#include "cli/commands/staging_commands.h"

#include <unistd.h>

#include <algorithm>
#include <climits>
#include <set>

#include "cli/commands/log_files.h"
#include "daemon/state_directory.h"
#include "daemon/system.h"
#include "staging/archive/path_aliases.h"
#include "staging/precopy/publication_journal.h"
#include "staging/precopy/replaced_results.h"
#include "staging/report/job_report.h"
#include "staging/stage_in/overlapped_stage_in.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// Returns an empty string unless `path` is a symbolic link. `std::filesystem::read_symlink` calls
/// lstat first, which blocks on the mount of a paused node.
std::string read_link_target(const std::filesystem::path& path) {
  std::string target(PATH_MAX, '\0');
  target.resize(std::max<ssize_t>(::readlink(path.c_str(), target.data(), target.size()), 0));
  return target;
}

/// Resolving the mount itself would block on a paused node. After a restart it can be a symlink.
std::string resolve_mount(const std::filesystem::path& mount) {
  const std::string target = read_link_target(mount);
  const std::filesystem::path mount_path = target.empty() ? mount : mount.parent_path() / target;
  return join_path(resolve_path(mount_path.parent_path()), mount_path.filename().native());
}

/// Fails if `path`, taken as a path on this host, names another directory of the store.
Status check_store_path(const std::string& path, const std::set<std::filesystem::path>& mounts) {
  const Result<std::string> host_path = make_absolute_path(path);
  if (!host_path) return {};
  for (const std::filesystem::path& mount : mounts) {
    if (!is_path_within(*host_path, mount.native())) continue;
    const std::string suffix = host_path->substr(mount.native().size());
    if (split_path(suffix) == split_path(path)) continue;
    return make_error(EINVAL, "STORE_PATH {:?} must be relative to the mount {:?}; use {:?}", path,
                      mount.native(), suffix.empty() ? "/" : suffix);
  }
  return {};
}

/// Teardown would destroy a destination in the store. A stage-in replaces files before it reads
/// them, so it would destroy a source in the store.
Status check_outside_mount(const Transfer& transfer, const std::filesystem::path& mount) {
  const std::string directory = resolve_path(transfer.archive_directory);
  const std::string resolved_mount = resolve_mount(mount);
  if (is_path_within(directory, resolved_mount)) {
    return make_error(EINVAL, "the archive directory {} is inside the store's mount {}",
                      transfer.archive_directory, mount.string());
  }
  if (transfer.direction == Direction::kStageIn &&
      (directory == "/" || is_path_within(resolved_mount, directory))) {
    return make_error(EINVAL, "the archive directory {} contains the store's mount {}",
                      transfer.archive_directory, mount.string());
  }
  return {};
}

std::vector<std::string> list_report_paths(const Arguments& arguments) {
  const ReportPaths& reports = arguments.staging.report_paths;
  std::vector<std::string> paths = arguments.summary_paths;
  paths.insert(paths.end(), {reports.report, reports.checksum_list});
  if (arguments.subcommand == Subcommand::kRun && !reports.report.empty())
    paths.insert(paths.end(), {reports.report + ".carried", reports.report + ".carried-index"});
  std::erase(paths, "");
  for (std::string& path : paths) {
    if (Result<std::string> absolute_path = make_absolute_path(path))
      path = *std::move(absolute_path);
  }
  return paths;
}

}  // namespace

Result<StoreAccess> connect_to_store(const std::filesystem::path& state_directory) {
  ASSIGN_OR_RETURN(StoreAccess store, load_store(state_directory));
  const Status status = store.refresh_nodes();
  if (status.get_code() == EACCES || status.get_code() == EPROTONOSUPPORT)
    return status.get_error();
  return store;
}

DaemonConnector make_daemon_connector(const StoreAccess& store) {
  const auto open_channel = [&store](NodeId node, Duration) -> Result<DaemonChannel> {
    ControlConnection connection(store.get_current_nodes()[node.value].get_control_address(),
                                 ControlService::kDataProcess, store.secret);
    return DaemonChannel(
        [connection = std::move(connection)](std::string request, Duration timeout) mutable {
          return connection.call(CallStaging{std::move(request)}, {.connect = timeout});
        });
  };
  return {static_cast<uint32_t>(store.nodes.size()), store.get_nearest_node().rank, open_channel};
}

Status check_transfer_paths(const StoreAccess& store, const std::vector<Transfer>& transfers) {
  std::set<std::filesystem::path> mounts;
  for (const NodeDescription& node : store.nodes) {
    if (!node.is_excluded()) mounts.insert(node.mount);
  }
  for (const Transfer& transfer : transfers) {
    RETURN_IF_ERROR(check_store_path(transfer.store_path, mounts));
    for (const std::filesystem::path& mount : mounts) {
      RETURN_IF_ERROR(check_outside_mount(transfer, mount));
    }
  }
  return {};
}

Status check_destination(const std::string& archive_directory) {
  ASSIGN_OR_RETURN(const std::string path, make_absolute_path(archive_directory));
  const std::filesystem::path ancestor = find_existing_ancestor(path);
  // The "." gives ENOTDIR for a file.
  if (::access((ancestor / ".").c_str(), W_OK | X_OK) == 0) return {};
  const int code = errno;
  return make_system_error(code,
                           fmt::format("cannot stage out to {:?}: {:?}", path, ancestor.native()));
}

std::optional<ArchiveMount> find_destination_mount(const StoreAccess& store,
                                                   const std::string& archive_directory) {
  if (store.get_local_nodes().empty()) return std::nullopt;
  const Result<std::string> path = make_absolute_path(archive_directory);
  if (!path) return std::nullopt;
  Result<ArchiveMount> mount = describe_archive_mount(*path);
  return mount ? std::optional(*std::move(mount)) : std::nullopt;
}

Result<MountSurvey> survey_store_nodes(const StoreAccess& store,
                                       const std::string& archive_directory,
                                       const StagingClientOptions& options) {
  return survey_archive_mount(make_daemon_connector(store), archive_directory,
                              find_destination_mount(store, archive_directory), options);
}

std::vector<std::string> list_store_mounts(const StoreAccess& store) {
  // Every call of a job carries them. Only nodes that share a host have different ones.
  constexpr size_t kMaxMountCount = 16;
  std::set<std::string> mounts;
  const auto add_mount = [&](const std::string& mount) {
    if (mounts.size() < kMaxMountCount && !mount.empty() && mounts.insert(mount).second)
      mounts.insert(resolve_mount(mount));
  };
  add_mount(store.get_nearest_node().mount);
  for (const NodeDescription& node : store.nodes) add_mount(node.mount);
  return {mounts.begin(), mounts.end()};
}

// Slurm puts the job's log into the directory of submission, where it would be a changing input.
// After a stage-out had replaced it, the job's output would go to an unlinked file.
std::vector<std::string> list_reserved_paths(const Arguments& arguments, const StoreAccess& store,
                                             std::vector<std::string> log_files) {
  std::vector<std::string> paths = std::move(log_files);
  // Examining such a log would block on a paused node.
  for (const std::string& mount : list_store_mounts(store))
    std::erase_if(paths, [&](const std::string& path) { return is_path_within(path, mount); });
  std::ranges::copy(list_report_paths(arguments), std::back_inserter(paths));
  return paths;
}

void exclude_job_files(Transfer& stage_in, const Arguments& arguments, const StoreAccess& store,
                       const std::vector<std::string>& other_logs, bool prints_messages) {
  reserve_report_paths(stage_in, list_reserved_paths(arguments, store, list_own_log_files()));
  const std::vector<std::string>& excluded_paths = stage_in.filter.excluded_paths;
  for (const std::string& log : other_logs) {
    const size_t earlier_count = excluded_paths.size();
    reserve_report_paths(stage_in, {log});
    const bool is_new = excluded_paths.size() > earlier_count &&
                        std::ranges::count(excluded_paths, excluded_paths.back()) == 1;
    if (prints_messages && is_new && ::access(log.c_str(), F_OK) == 0) {
      const std::string message = fmt::format(
          "mayfly: the stage-in leaves out {:?}, which receives the job's output\n", log);
      std::fputs(message.c_str(), stderr);
    }
  }
}

Status run_staging_command(const Arguments& arguments) {
  StagingClientOptions options = arguments.staging;
  // No failure may leave an earlier report, which would verify.
  if (!options.retry_report_path && !options.is_dry_run) {
    std::ignore = set_earlier_report_aside(options.report_paths);
  }
  ASSIGN_OR_RETURN(const StoreAccess store, connect_to_store(arguments.get_state_directory()));
  RETURN_IF_ERROR(check_transfer_paths(store, arguments.transfers));
  const TerminationSignals signals;
  const DaemonConnector connector = make_daemon_connector(store);
  options.is_interrupted = [&] { return signals.is_pending(); };
  options.prepare_transfer = [&](Transfer& transfer) -> Status {
    transfer.store_mounts = list_store_mounts(store);
    const std::string& directory = transfer.archive_directory;
    ASSIGN_OR_RETURN(const MountSurvey survey, survey_store_nodes(store, directory, options));
    transfer.mount = survey.mount;
    OverlappedStageIn stage_in(connector, {}, options);
    ASSIGN_OR_RETURN(const StageOutPlan plan, stage_in.query_plan());
    if (transfer.direction == Direction::kStageIn) {
      exclude_job_files(transfer, arguments, store, plan.reserved_paths, /*prints_messages=*/true);
      return {};
    }
    reserve_report_paths(transfer, list_reserved_paths(arguments, store, list_log_files()));
    reserve_report_paths(transfer, plan.reserved_paths);
    if (options.is_dry_run) return {};
    staging::add_publication_scopes(transfer, plan);
    if (survey.mount && survey.mount->existing_directory != directory) return {};  // It is new.
    staging::inherit_result_protection(transfer, plan);
    ASSIGN_OR_RETURN(const bool is_replaceable,
                     stage_in.wait_until_replaceable(directory, plan.import_directories));
    transfer.keeps_existing_files = !is_replaceable;
    return {};
  };
  return run_transfers(connector, arguments.transfers, options);
}

}  // namespace mayfly
