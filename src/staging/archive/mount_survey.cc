#include "staging/archive/mount_survey.h"

#include <linux/magic.h>

#include "staging/transfer/paths.h"
#include "staging/transfer/rotating_channel.h"

namespace mayfly {
namespace {

using staging::SurveyArchiveMounts;

constexpr Duration kReplyTimeout = staging::kImportRequestTimeout + 2s;
constexpr Duration kSilenceTimeout = 60s;
constexpr Duration kRetryDelay = 100ms;

/// Returns whether a node that sees `other` has a mount that one that sees `mount` lacks.
bool is_covered_by(const ArchiveMount& mount, const ArchiveMount& other) {
  if (is_node_local(other.file_system_type) && other.boot_id != mount.boot_id) return false;
  if (is_node_local(mount.file_system_type) && !is_node_local(other.file_system_type)) return true;
  const auto get_depth = [](const ArchiveMount& view) {
    return std::tuple(split_path(view.mount_point).size(), view.layer_count,
                      view.file_system_type != AUTOFS_SUPER_MAGIC);
  };
  return get_depth(other) > get_depth(mount);
}

Result<SurveyArchiveMounts::Reply> query_nodes(const DaemonConnector& connector,
                                               const SurveyArchiveMounts& request,
                                               bool needs_all_nodes,
                                               const StagingClientOptions& options) {
  staging::RotatingChannel channel(connector);
  const TimePoint deadline = options.runtime.get_time() + kSilenceTimeout;
  while (!options.is_interrupted()) {
    auto reply = channel.call_daemon(request, kReplyTimeout);
    if ((reply && !(needs_all_nodes && reply->has_silent_node)) || channel.has_no_daemon() ||
        options.runtime.get_time() > deadline) {
      // The job reports a store without daemons, for each of its paths.
      return reply ? *std::move(reply) : SurveyArchiveMounts::Reply();
    }
    options.runtime.sleep_for(kRetryDelay);
  }
  return Error{ECANCELED, "staging was interrupted"};
}

}  // namespace

Result<MountSurvey> survey_archive_mount(const DaemonConnector& connector,
                                         const std::string& archive_directory,
                                         const std::optional<ArchiveMount>& local_mount,
                                         const StagingClientOptions& options) {
  const bool may_lack_mount = !local_mount || is_node_local(local_mount->file_system_type);
  ASSIGN_OR_RETURN(const auto reply,
                   query_nodes(connector, {archive_directory}, may_lack_mount, options));
  MountSurvey survey{local_mount};
  for (const ArchiveMount& other : reply.mounts) {
    if (survey.mount && !is_covered_by(*survey.mount, other)) continue;
    // This host may export the file system, and need no mount for it.
    if (local_mount) RETURN_IF_ERROR(MountChecker().check_mount(other));
    if (!local_mount) survey.mount = other;
  }
  if (survey.mount && !reply.inner_mount_points.empty()) {
    survey.mount->inner_mount_points = reply.inner_mount_points;
    if (local_mount) RETURN_IF_ERROR(MountChecker().check_mount(*survey.mount));
  }
  survey.is_missing_on_a_node = (survey.mount && reply.has_failed_node) ||
                                std::ranges::any_of(reply.mounts, [&](const ArchiveMount& other) {
                                  return !compare_archive_mounts(*survey.mount, other);
                                });
  return survey;
}

}  // namespace mayfly
