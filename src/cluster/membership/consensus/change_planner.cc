#include "cluster/membership/consensus/change_planner.h"

#include <algorithm>
#include <iterator>

#include "base/planted_bug.h"
#include "cluster/membership/health/path_messages.h"

namespace mayfly {
namespace {

constexpr Duration kStarvedRejoinDelay = 30s;

}  // namespace

ChangePlanner::Term::Term(const MembershipContext& context, RejoinVerifier& verifier,
                          SuspicionBudget& budget)
    : leases(context.view.get_node_count(), context.options.lease_duration,
             context.executor.get_time()),
      links(context.view, leases),
      suspects(context, leases, links, verifier, budget),
      disks(context.view),
      processors(context.view) {}

ChangePlanner::ChangePlanner(MembershipContext& context)
    : context_(context),
      startup_deadline_(context.executor.get_time() + context.options.startup_grace) {
  context_.log.add_observer(
      [this](const ViewChange& change, std::span<const ShardId>) { record_change(change); });
  context_.endpoint.handle_messages<DegradedPathReport>(
      [this](NodeId reporter, DegradedPathReport report) { record_report(reporter, report); });
  // A retirement does not end the waits for a node's dirty pages and appends, which need its link.
  context_.endpoint.handle_messages<BlockedCallReport>([this](NodeId reporter,
                                                              BlockedCallReport report) {
    if (term_ && context_.view.is_retired(report.peer) &&
        verifier_.has_degraded_path(report.peer) && !term_->processors.is_starved(report.peer) &&
        !is_bug_planted("slow_link_blocks_calls")) {
      record_report(reporter, {report.peer, report.peer_lease_id, /*has_failed=*/true});
    }
  });
  context_.endpoint.handle_messages<RelayedRenewal>([this](NodeId, RelayedRenewal renewal) {
    if (term_ && context_.view.is_member(renewal.node)) {
      term_->leases.record_relayed_renewal(renewal.node);
    }
  });
}

void ChangePlanner::start_term(Duration min_lease_age) {
  term_.emplace(context_, verifier_, budget_);
  const NodeId previous_leader = context_.leader_tracker.get_leader();
  if (previous_leader == context_.self) return;
  // Its silence counts against it alone, since the others could not renew. Any silence beyond the
  // election timeout may be a pause of the voters themselves.
  term_->leases.backdate_lease(previous_leader, std::min(min_lease_age, kElectionTimeout));
}

GrantedLeases ChangePlanner::grant_leases(const RenewalRequests& requests) {
  const TimePoint now = context_.executor.get_time();
  LeaseTable& leases = term_->leases;
  leases.advance_time(now);
  if (now < startup_deadline_) {
    for (const NodeId node : context_.processes.get_unstarted_nodes()) leases.reset_lease(node);
  }
  GrantedLeases granted;
  for (const auto& [node, request] : requests) {
    const bool is_current =
        context_.view.is_member(node) && request.lease_id == context_.view.get_lease_id(node);
    if (!is_current || !leases.renew_lease(node)) continue;
    granted.emplace(node, request.lease_id);
    term_->links.record_report(node, request.unreachable_peers);
  }
  return granted;
}

ViewChange ChangePlanner::plan_change(const RenewalRequests& requests,
                                      const absl::btree_set<NodeId>& responsive_voters) {
  const View& view = context_.view;
  if (view.get_member_count() > kMinMemberCount) revoke_leases(requests);
  ViewChange change;
  term_->suspects.plan_change(change);
  absl::btree_set<NodeId> slow_joiners;
  for (const auto& [node, request] : requests) {
    const PathState state = classify_join(node, request);
    if (state != PathState::kUnverified) {
      change.joined.push_back({node, request.incarnation, request.address, request.domain_id});
    }
    if (state == PathState::kSlow && !view.is_retired(node)) slow_joiners.insert(node);
    std::ranges::copy_if(request.synced, std::back_inserter(change.synced),
                         [&](ShardReport report) { return view.can_apply_synced(report); });
    std::ranges::copy_if(request.merged, std::back_inserter(change.merged),
                         [&](ShardReport report) { return view.can_apply_merged(report); });
    std::ranges::copy_if(request.replaced, std::back_inserter(change.replaced),
                         [&](BackupReplacement entry) { return view.can_apply_replaced(entry); });
    std::ranges::copy_if(request.migration_steps, std::back_inserter(change.migration_steps),
                         [&](MigrationStep step) { return view.can_apply_step(step); });
  }
  plan_retirements(change, requests);
  change.evicted = select_evictions(view.get_member_count() - kMinMemberCount);
  std::ranges::copy_if(change.evicted, std::back_inserter(change.exited),
                       [&](NodeId node) { return context_.processes.has_exited(node); });
  if (!is_bug_planted("quorum_needs_joined_nodes")) limit_joins(change, responsive_voters);
  for (const JoinedNode& joined : change.joined) {
    if (slow_joiners.contains(joined.node)) change.retired.push_back(joined.node);
  }
  return change;
}

ViewChange ChangePlanner::plan_replacement(NodeId node, const RenewalRequest& request) const {
  const View& view = context_.view;
  const bool is_member = view.is_member(node) && request.incarnation == view.get_incarnation(node);
  if (is_member || !has_caught_up(node, request)) return {};
  ViewChange change{view.get_members(),
                    {{node, request.incarnation, request.address, request.domain_id}}};
  std::erase_if(change.evicted,
                [&](NodeId member) { return !context_.processes.has_exited(member); });
  change.exited = change.evicted;
  return view.validate_change(change) ? change : ViewChange();
}

void ChangePlanner::record_report(NodeId reporter, const DegradedPathReport& report) {
  if (term_ && context_.leader_tracker.get_leader() == context_.self &&
      context_.view.get_lease_id(report.peer) == report.peer_lease_id) {
    term_->links.record_degraded_path(reporter, report);
  }
}

void ChangePlanner::record_change(const ViewChange& change) {
  for (const NodeId node : change.evicted) {
    backoff_.record_eviction(node, context_.executor.get_time());
  }
  if (!term_) return;
  for (const NodeId node : change.reinstated) term_->disks.clear_health(node);
  for (const JoinedNode& joined : change.joined) {
    term_->leases.reset_lease(joined.node);
    term_->links.clear_report(joined.node);
    term_->disks.clear_health(joined.node);
    term_->processors.record_health(joined.node, {});
  }
  // The last members cannot be evicted, so a revocation would never end.
  if (context_.view.get_member_count() == kMinMemberCount) {
    for (const NodeId node : context_.view.get_members()) term_->leases.cancel_revocation(node);
  }
}

void ChangePlanner::revoke_leases(const RenewalRequests& requests) {
  // A new incarnation does not prove that the old one has exited, so its lease has to expire.
  for (const auto& [node, request] : requests) {
    if (request.incarnation > context_.view.get_incarnation(node)) term_->leases.revoke_lease(node);
  }
}

void ChangePlanner::plan_retirements(ViewChange& change, const RenewalRequests& requests) {
  const View& view = context_.view;
  for (const auto& [node, request] : requests) {
    if (!view.is_member(node) || request.lease_id != view.get_lease_id(node)) continue;
    term_->disks.record_health(node, request.disk_health);
    term_->processors.record_health(node, request.processor_health);
    if (!view.is_retired(node) || request.processor_health.is_starved) continue;
    // A retired node probes its disk for 30 s, so the budget cannot wait for its reinstatement.
    const bool is_disk_healthy = request.disk_health.state == DiskState::kHealthy;
    if ((is_disk_healthy || verifier_.has_witness(node)) &&
        verifier_.poll_verification(node) == PathState::kHealthy) {
      budget_.record_recovery(node, context_.executor.get_time());
      if (is_disk_healthy && has_caught_up(node, request)) change.reinstated.push_back(node);
    }
  }
  slow_node_.reset();
  const std::optional<NodeId> disk_node = term_->disks.select_node_to_retire();
  const std::optional<NodeId> starved_node = term_->processors.select_node_to_retire();
  const std::optional<Suspect> suspect = term_->suspects.select_slow_node();
  if (!disk_node && !starved_node && !suspect) {
    term_->retirement_request_time.reset();
  } else if (poll_member_renewals()) {
    if (!disk_node) slow_node_ = starved_node ? *starved_node : suspect->node;
    change.retired.push_back(disk_node ? *disk_node : *slow_node_);
    if (suspect && slow_node_ == suspect->node) term_->suspects.record_retirement(*suspect);
  }
  change.resumes_withdrawal = view.is_withdrawal_deferred();
}

/// A retirement withdraws a copy of each of the node's shards. If the other holder is dead but not
/// yet evicted, that was the last one.
bool ChangePlanner::poll_member_renewals() {
  std::optional<Duration>& request_time = term_->retirement_request_time;
  if (!request_time) request_time = term_->leases.get_service_time();
  const bool are_all_alive = std::ranges::all_of(context_.view.get_members(), [&](NodeId node) {
    return term_->leases.has_requested_after(node, *request_time) &&
           term_->leases.is_responsive(node) && !context_.processes.has_exited(node);
  });
  if (!are_all_alive && !is_bug_planted("retirement_precedes_eviction")) return false;
  request_time.reset();
  return true;
}

std::vector<NodeId> ChangePlanner::select_evictions(size_t max_count) const {
  std::vector<NodeId> nodes = context_.view.get_members();
  std::erase_if(nodes, [&](NodeId node) {
    return !context_.processes.has_exited(node) && !term_->leases.is_expired(node);
  });
  if (nodes.size() < max_count) return nodes;
  // Two members need each other for every change, so leaving a dead node as one of them would stop
  // the store for good.
  const auto is_silent = [&](NodeId node) {
    return context_.processes.has_exited(node) || !term_->leases.is_responsive(node);
  };
  std::ranges::partition(nodes, is_silent);
  nodes.resize(max_count);
  const bool leaves_silent_member = std::ranges::count_if(context_.view.get_members(), is_silent) >
                                    std::ranges::count_if(nodes, is_silent);
  if (leaves_silent_member && !nodes.empty() && !is_bug_planted("silent_member_kept")) {
    nodes.pop_back();
  }
  return nodes;
}

/// A request may be seconds old, and its sender dead. Nodes therefore join as voters only while
/// `responsive_voters` remain a quorum without them, and can evict them again.
void ChangePlanner::limit_joins(ViewChange& change,
                                absl::btree_set<NodeId> responsive_voters) const {
  for (const NodeId node : change.evicted) responsive_voters.erase(node);
  absl::erase_if(responsive_voters, [&](NodeId node) { return !context_.view.is_member(node); });
  const size_t remaining_count = context_.view.get_member_count() - change.evicted.size();
  while (!change.joined.empty() && remaining_count < kMaxVoterCount &&
         std::min(remaining_count + change.joined.size(), kMaxVoterCount) >=
             2 * responsive_voters.size()) {
    change.joined.pop_back();
  }
}

bool ChangePlanner::has_caught_up(NodeId node, const RenewalRequest& request) const {
  const View& view = context_.view;
  return request.epoch == view.get_epoch() && request.incarnation >= view.get_incarnation(node);
}

PathState ChangePlanner::classify_join(NodeId node, const RenewalRequest& request) {
  using enum PathState;
  const View& view = context_.view;
  const TimePoint now = context_.executor.get_time();
  if (view.is_member(node) || !has_caught_up(node, request)) return kUnverified;
  const bool has_failed_link = std::ranges::any_of(request.unreachable_peers, [&](NodeId peer) {
    return view.is_member(peer) && term_->leases.is_renewing(peer);
  });
  if (view.is_awaited(node)) return kHealthy;
  if (has_failed_link || !backoff_.can_rejoin(node, now)) return kUnverified;
  // It would pass the measurement while it is idle, and lose its lease again under load. A
  // retired node gets no such load, and its applications need the lease.
  const bool is_starved = term_->processors.is_outlier(request.processor_health) &&
                          !is_bug_planted("starved_node_rejoins");
  if (is_starved && !backoff_.can_rejoin(node, now, kStarvedRejoinDelay)) return kUnverified;
  // The members learn the address of a new incarnation only from its join.
  const PathState state = request.incarnation != view.get_incarnation(node)
                              ? kHealthy
                              : verifier_.poll_verification(node);
  return is_starved ? std::min(state, kSlow) : state;
}

}  // namespace mayfly
