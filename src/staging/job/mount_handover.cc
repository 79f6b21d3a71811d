#include "staging/job/mount_handover.h"

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "staging/job/plan_holders.h"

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
  if (environment.membership.is_sole_survivor()) return get_participants(environment);
  return select_plan_holders(environment.membership.get_view());
}

MountHandover::MountHandover(const StagingEnvironment& environment, JobLocks& locks,
                             const HangDetector& hang_detector)
    : environment_(environment), locks_(locks), hang_detector_(hang_detector) {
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
  if (is_handing_over_ || is_bug_planted("unmounted_holder_keeps_its_role")) return;
  std::vector<ArchiveMount> mounts;
  for (const Transfer& transfer : plan.transfers) {
    if (transfer.mount) mounts.push_back(*transfer.mount);
  }
  Executor& executor = environment_.executor;
  if (hang_detector_.is_hung()) {
    executor.spawn(resign_for_successor(std::move(mounts), "the archive does not respond"));
  } else if (!is_polling_ && executor.get_time() >= next_poll_time_ && !mounts.empty()) {
    is_polling_ = true;
    executor.spawn(resign_if_unmounted(std::move(mounts)));
  }
}

/// Fails with EBUSY while an earlier check has not returned, as on a hung archive.
Task<Status> MountHandover::check_mounts(std::vector<ArchiveMount> mounts) {
  if (hang_detector_.is_hung() || std::exchange(is_checking_, true)) co_return Error{EBUSY};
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
  const Status status = co_await check_mounts(mounts);
  if (status.get_code() == ENOMEDIUM)
    co_await resign_for_successor(std::move(mounts), status.get_error().to_string());
  next_poll_time_ = environment_.executor.get_time() + kPollInterval;
  is_polling_ = false;
}

Task<> MountHandover::resign_for_successor(std::vector<ArchiveMount> mounts, std::string cause) {
  if (std::exchange(is_handing_over_, true)) co_return;
  const LeaseId lease = environment_.membership.get_lease_id();
  if (co_await find_successor(mounts)) {
    spdlog::warn("{}; another node takes over the stage-out", cause);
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
  is_handing_over_ = false;
}

}  // namespace mayfly::staging
