#include "staging/job/attempt.h"

#include "base/planted_bug.h"

namespace mayfly::staging {

bool is_node_available(const Membership& membership) {
  return membership.has_lease() || membership.is_sole_survivor();
}

std::vector<NodeId> get_participants(const StagingEnvironment& environment) {
  if (environment.membership.is_sole_survivor()) return {environment.endpoint.get_self()};
  return environment.membership.get_view().get_members();
}

bool is_participant(const StagingEnvironment& environment, NodeId node) {
  return environment.membership.is_sole_survivor()
             ? node == environment.endpoint.get_self()
             : environment.membership.get_view().is_member(node);
}

Attempt::Attempt(const StagingEnvironment& environment, Job job, Lineage lineage)
    : environment_(environment),
      job_(std::move(job)),
      lineage_(std::move(lineage)),
      lease_(environment.membership.get_lease_id()),
      lease_term_(environment.lease_gate != nullptr ? environment.lease_gate->refresh_term() : 0) {}

void Attempt::fence_archive_changes(ChangeFence::Confirmation confirm) {
  if (environment_.lease_gate == nullptr || change_fence_) return;
  change_fence_ = std::make_unique<ChangeFence>(environment_.executor, *environment_.lease_gate,
                                                lease_term_, std::move(confirm));
}

std::string Attempt::get_archive_path(std::string_view path) const {
  return join_path(job_.transfer.archive_directory, path);
}

Status Attempt::check_mount() const {
  const std::optional<ArchiveMount>& mount = job_.transfer.mount;
  return mount && !is_bug_planted("staging_ignores_missing_mount")
             ? environment_.check_mount(*mount)
             : Status();
}

/// The mount can vanish during a call, which then fails with an error such as ENOENT.
Error Attempt::classify_error(const Error& error) const {
  if (job_.transfer.direction != Direction::kStageOut) return error;
  if (is_archive_fault(error.code)) {
    if (error.code != ENOSPC && error.code != EDQUOT) has_found_archive_broken_ = true;
    return {kArchiveFault, error.to_string()};
  }
  // An NFS server that has withdrawn its export refuses everything, while the mount stays cached.
  if (error.code == EACCES && job_.transfer.mount)
    environment_.invalidate_mount(*job_.transfer.mount);
  const Status status = check_mount();
  return status ? error : Error{kArchiveFault, status.get_error().to_string()};
}

Status Attempt::check_active() const {
  const View& view = environment_.membership.get_view();
  const bool is_coordinator_evicted = view.get_epoch().value >= job_.coordinator_lease.value &&
                                      view.get_lease_id(job_.coordinator) != job_.coordinator_lease;
  // A sole survivor evicts nobody. If the coordinator returns, it repeats the work.
  if (environment_.membership.is_sole_survivor() &&
      job_.coordinator != environment_.endpoint.get_self()) {
    is_revoked_ = true;
  }
  if (is_revoked_ || has_lease_ended() || is_coordinator_evicted) return Error{ECANCELED};
  return {};
}

Task<Status> Attempt::confirm_lease() const {
  while (check_active() && !is_node_available(environment_.membership)) {
    co_await environment_.membership.get_change_condition().wait(environment_.executor.get_time() +
                                                                 kCancellationPollInterval);
  }
  co_return check_active();
}

Task<Status> Attempt::change_name(Task<Status> change) {
  CO_RETURN_IF_ERROR(check_active());
  ++name_change_count_;
  const Status status = co_await change;
  --name_change_count_;
  co_return status;
}

Task<Status> Attempt::close_handle(FileHandle handle) {
  if (handles_.erase(handle) == 0) co_return Error{ECANCELED};
  ++store_change_count_;
  const std::shared_ptr<FileSystem> file_system = file_system_.lock();
  const Status status = co_await file_system->close_file(handle);
  --store_change_count_;
  co_return status;
}

Task<> Attempt::abandon_stage_in() {
  mark_revoked();
  const bool keeps_handles = is_bug_planted("abandoned_attempt_keeps_handles") ||
                             is_bug_planted("abandoned_attempt_changes_store");
  while (true) {
    if (name_change_count_ + store_change_count_ != 0) {
      co_await sleep_for(kCancellationPollInterval);
    } else if (!handles_.empty() && !keeps_handles) {
      std::ignore = co_await close_handle(*handles_.begin());
    } else {
      co_return mark_abandoned();
    }
  }
}

// A `kArchiveFault`, which may come from another node, has its errno value only as text.
bool is_space_fault(const Error& error) {
  return error.code == kArchiveFault && (error.message.ends_with(Error{ENOSPC}.to_string()) ||
                                         error.message.ends_with(Error{EDQUOT}.to_string()));
}

}  // namespace mayfly::staging
