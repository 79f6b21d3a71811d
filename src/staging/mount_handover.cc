#include "staging/mount_handover.h"

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kRolePollInterval = 20ms;

struct CheckArchiveMounts {
  static constexpr std::string_view kName = "staging.CheckArchiveMounts";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  std::vector<ArchiveMount> mounts;
};

struct AnnounceResignation {
  static constexpr std::string_view kName = "staging.AnnounceResignation";
  static constexpr Channel kChannel = Channel::kMetadata;

  LeaseId lease;
};

}  // namespace

std::vector<NodeId> get_plan_holders(const StagingEnvironment& environment) {
  std::vector<NodeId> holders = get_participants(environment);
  holders.resize(std::min(holders.size(), kPlanHolderCount));
  return holders;
}

MountHandover::MountHandover(const StagingEnvironment& environment, JobLocks& locks)
    : environment_(environment), locks_(locks) {
  environment.endpoint.handle_calls<CheckArchiveMounts>(
      [this](CallContext&, CheckArchiveMounts request) {
        return check_mounts(std::move(request.mounts));
      });
  environment.endpoint.handle_messages<AnnounceResignation>(
      [this](NodeId sender, AnnounceResignation message) {
        LeaseId& lease = resigned_leases_[sender];
        lease.value = std::max(lease.value, message.lease.value);
      });
}

bool MountHandover::has_resigned(NodeId node) const {
  const auto found = resigned_leases_.find(node);
  return found != resigned_leases_.end() &&
         found->second == environment_.membership.get_view().get_lease_id(node);
}

void MountHandover::poll_mounts(const StageOutPlan& plan) {
  if (is_polling_ || environment_.executor.get_time() < next_poll_time_ ||
      is_bug_planted("unmounted_holder_keeps_its_role")) {
    return;
  }
  std::vector<ArchiveMount> mounts;
  for (const Transfer& transfer : plan.transfers) {
    if (transfer.mount) mounts.push_back(*transfer.mount);
  }
  if (mounts.empty()) return;
  is_polling_ = true;
  environment_.executor.spawn(resign_if_unmounted(std::move(mounts)));
}

/// Fails with EBUSY while an earlier check has not returned, as on a hung archive.
Task<Status> MountHandover::check_mounts(std::vector<ArchiveMount> mounts) {
  if (std::exchange(is_checking_, true)) co_return Error{EBUSY};
  const Credit thread = co_await locks_.acquire_thread();
  const Status status = co_await environment_.runner.run_function([&]() -> Status {
    for (const ArchiveMount& mount : mounts) RETURN_IF_ERROR(environment_.check_mount(mount));
    return {};
  });
  is_checking_ = false;
  co_return status;
}

Task<bool> MountHandover::find_successor(const std::vector<ArchiveMount>& mounts) {
  for (const NodeId node : get_plan_holders(environment_)) {
    if (node == environment_.endpoint.get_self() || has_resigned(node)) continue;
    const CallOptions options{.deadline = environment_.executor.get_time() + kCallTimeout};
    if (co_await environment_.endpoint.call(node, CheckArchiveMounts{mounts}, options))
      co_return true;
  }
  co_return false;
}

Task<> MountHandover::resign_if_unmounted(std::vector<ArchiveMount> mounts) {
  const LeaseId lease = environment_.membership.get_lease_id();
  const Status status = co_await check_mounts(mounts);
  if (status.get_code() == ENOMEDIUM && co_await find_successor(mounts)) {
    spdlog::warn("{}; another node takes over the stage-out", status.get_error().to_string());
    is_resigning_ = true;
    while (role_token_.use_count() > 1) co_await sleep_for(kRolePollInterval);
    resigned_leases_[environment_.endpoint.get_self()] = lease;
    is_resigning_ = false;
    // Messages may be lost, and the set of holders may change.
    while (environment_.membership.get_lease_id() == lease) {
      for (const NodeId node : get_plan_holders(environment_)) {
        environment_.endpoint.send(node, AnnounceResignation{lease});
      }
      co_await sleep_for(kPollInterval);
    }
  }
  next_poll_time_ = environment_.executor.get_time() + kPollInterval;
  is_polling_ = false;
}

}  // namespace mayfly::staging
