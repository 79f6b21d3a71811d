#include "staging/transfer/node_queries.h"

#include <set>

#include "base/task_group.h"
#include "staging/job/mount_handover.h"

namespace mayfly::staging {
namespace {

constexpr size_t kMaxSurveyedMountCount = 16;

struct DescribeArchiveMount {
  static constexpr std::string_view kName = "staging.DescribeArchiveMount";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::optional<ArchiveMount>;

  std::string path;
};

struct GetHeldPlan {
  static constexpr std::string_view kName = "staging.GetHeldPlan";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = StageOutPlan;
};

void add_mount(std::vector<ArchiveMount>& mounts, const ArchiveMount& mount) {
  // Two of a kind show that the local file systems of the nodes differ.
  size_t similar_count = 0;
  for (const ArchiveMount& other : mounts) {
    if (other.mount_point != mount.mount_point || other.file_system_type != mount.file_system_type)
      continue;
    if (other.boot_id == mount.boot_id || ++similar_count == 2) return;
  }
  if (mounts.size() < kMaxSurveyedMountCount) mounts.push_back(mount);
}

Task<Result<DescribeArchiveMount::Reply>> describe_mount(const StagingEnvironment& environment,
                                                         std::string path) {
  const Result<ArchiveMount> mount =
      co_await environment.throttle.run_function({ArchivePriority::kForeground}, [&] {
        Result<ArchiveMount> mount = describe_archive_mount(path);
        if (mount) mount->inner_mount_points = list_inner_mount_points(path);
        return mount;
      });
  co_return mount ? std::optional(*mount) : std::nullopt;
}

Task<Result<StageOutPlan>> get_held_plan(const PlanGuard& plan_guard) {
  co_return plan_guard.get_plan().value_or(StageOutPlan());
}

}  // namespace

NodeQueries::NodeQueries(const StagingEnvironment& environment, const PlanGuard& plan_guard)
    : environment_(environment) {
  environment.endpoint.handle_calls<DescribeArchiveMount>(
      [&environment](CallContext&, DescribeArchiveMount request) {
        return describe_mount(environment, std::move(request.path));
      });
  environment.endpoint.handle_calls<GetHeldPlan>(
      [&plan_guard](CallContext&, GetHeldPlan) { return get_held_plan(plan_guard); });
}

Task<Result<SurveyArchiveMounts::Reply>> NodeQueries::survey_mounts(std::string path) const {
  const std::vector<NodeId> nodes = get_participants(environment_);
  const DescribeArchiveMount request{std::move(path)};
  const CallOptions options{.deadline = environment_.executor.get_time() + kImportRequestTimeout};
  SurveyArchiveMounts::Reply survey;
  std::set<std::vector<std::string>> inner_lists;
  std::ignore =
      co_await run_concurrently(nodes.size(), nodes.size(), [&](size_t index) -> Task<Status> {
        const auto reply = co_await environment_.endpoint.call(nodes[index], request, options);
        survey.has_silent_node |= !reply;
        survey.has_failed_node |= reply && !*reply;
        if (!reply || !*reply) co_return {};
        add_mount(survey.mounts, **reply);
        inner_lists.insert((*reply)->inner_mount_points);
        co_return {};
      });
  std::set<std::string> inner_paths;
  for (const auto& paths : inner_lists) inner_paths.insert(paths.begin(), paths.end());
  survey.inner_mount_points.assign(inner_paths.begin(), inner_paths.end());
  survey.has_failed_node |= inner_lists.size() > 1;
  co_return survey;
}

Task<Result<StageOutPlan>> NodeQueries::query_plan() const {
  const CallOptions options{.deadline = environment_.executor.get_time() + kImportRequestTimeout};
  for (const NodeId node : get_plan_holders(environment_)) {
    CO_ASSIGN_OR_RETURN(const StageOutPlan plan,
                        co_await environment_.endpoint.call(node, GetHeldPlan{}, options));
    // A holder may lack the latest plan.
    if (!plan.import_directories.empty() || !plan.transfers.empty() || !plan.reserved_paths.empty())
      co_return plan;
  }
  co_return StageOutPlan();
}

}  // namespace mayfly::staging
