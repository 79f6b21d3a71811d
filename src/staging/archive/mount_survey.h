#pragma once

#include "staging/transfer/client.h"

namespace mayfly {

struct MountSurvey {
  std::optional<ArchiveMount> mount;  ///< Absent if the path has an error, which a copy reports.
  bool is_missing_on_a_node = false;
};

/// Decides which file system is that of the absolute `archive_directory`. `local_mount` is what
/// this host has there, if it is a node. No host is trusted, since any can lack the mount: fails
/// with ENOMEDIUM if this one does. It blocks.
Result<MountSurvey> survey_archive_mount(const DaemonConnector& connector,
                                         const std::string& archive_directory,
                                         const std::optional<ArchiveMount>& local_mount,
                                         const StagingClientOptions& options);

}  // namespace mayfly
