#include "staging/attempt.h"

namespace mayfly::staging {

bool is_node_available(const Membership& membership) {
  return membership.has_lease() || membership.is_sole_survivor();
}

std::vector<NodeId> get_participants(const StagingEnvironment& environment) {
  if (environment.membership.is_sole_survivor()) return {environment.endpoint.get_self()};
  return environment.membership.get_view().get_members();
}

Attempt::Attempt(const StagingEnvironment& environment, Job job, Lineage lineage)
    : environment_(environment),
      job_(std::move(job)),
      lineage_(std::move(lineage)),
      lease_(environment.membership.get_lease_id()) {}

std::string Attempt::get_archive_path(std::string_view path) const {
  return join_path(job_.transfer.archive_directory, path);
}

Status Attempt::check_active() const {
  const View& view = environment_.membership.get_view();
  const bool is_coordinator_evicted = view.get_epoch().value >= job_.coordinator_lease.value &&
                                      view.get_lease_id(job_.coordinator) != job_.coordinator_lease;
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

}  // namespace mayfly::staging
