#pragma once

#include <filesystem>

#include "cli/commands/arguments.h"
#include "daemon/store_access.h"
#include "staging/archive/mount_survey.h"
#include "staging/transfer/client.h"

namespace mayfly {

/// Reads `state_directory`, and asks the store for the addresses of restarted nodes.
Result<StoreAccess> connect_to_store(const std::filesystem::path& state_directory);

/// `store` must outlive the result.
DaemonConnector make_daemon_connector(const StoreAccess& store);

/// Fails if an archive directory is inside the store, if a stage-in's source contains a mount, or
/// if a store path is given as a path on this host instead of relative to the mount.
Status check_transfer_paths(const StoreAccess& store, const std::vector<Transfer>& transfers);

/// Fails unless the user can write to `archive_directory` on this host, or could create it.
Status check_destination(const std::string& archive_directory);

/// Returns the file system that `archive_directory` is on now. Returns nothing if this host is no
/// node, since only nodes have to mount the archive, or if the path has an error that the stage-out
/// reports.
std::optional<ArchiveMount> find_destination_mount(const StoreAccess& store,
                                                   const std::string& archive_directory);

/// As `survey_archive_mount`, with the result of `find_destination_mount`.
Result<MountSurvey> survey_store_nodes(const StoreAccess& store,
                                       const std::string& archive_directory,
                                       const StagingClientOptions& options);

/// Returns `Transfer::store_mounts`.
std::vector<std::string> list_store_mounts(const StoreAccess& store);

/// Returns the absolute paths of the reports and summaries that the command of `arguments` writes,
/// and those of `log_files` that are outside `store`.
std::vector<std::string> list_reserved_paths(const Arguments& arguments, const StoreAccess& store,
                                             std::vector<std::string> log_files);

/// Makes `stage_in` leave out the command's reports and its own output, and `other_logs`. These can
/// be input too, so with `prints_messages` it names each one that exists.
void exclude_job_files(Transfer& stage_in, const Arguments& arguments, const StoreAccess& store,
                       const std::vector<std::string>& other_logs, bool prints_messages);

/// Implements `mayfly stage-in` and `mayfly stage-out`.
Status run_staging_command(const Arguments& arguments);

}  // namespace mayfly
