#include "cluster/membership/leases/lease_holder.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr Duration kReportDelay = 20ms;
/// Limits the early requests of all nodes together. Each new hint at the leader causes one, so
/// voters that disagree would otherwise be flooded until they cannot hear each other.
constexpr Duration kEarlyRequestIntervalPerNode = 1ms;
constexpr size_t kMaxReportedPeers = 32;

// Asking arbitrary nodes for the leader opens many connections, so the voters are asked first.
constexpr uint32_t kVoterOnlyAttempts = 8;

}  // namespace

LeaseHolder::LeaseHolder(MembershipContext& context, const ProcessorMonitor& processor)
    : context_(context), processor_(processor), search_rank_(context.self.value) {
  context_.endpoint.handle_messages<LeaderUpdate>(
      [this](NodeId sender, const LeaderUpdate& update) { receive_update(sender, update); });
  context_.endpoint.handle_calls<LinkProbe>(
      [](CallContext&, LinkProbe) -> Task<Status> { co_return Status(); });
  context_.leader_tracker.set_observer([this] { schedule_request(0ms); });
  context_.log.add_observer([this](const ViewChange&, std::span<const ShardId>) {
    // A later view could make a step applicable again that has already been applied.
    std::erase_if(migration_steps_,
                  [this](MigrationStep step) { return !context_.view.can_apply_step(step); });
    if (!has_lease()) schedule_request(0ms);
  });
  context_.executor.post([this] { context_.executor.spawn(run_requests()); });
}

TimePoint LeaseHolder::get_lease_expiry() const {
  return granted_lease_id_ == context_.log.get_lease_id() ? expiry_ : TimePoint::min();
}

void LeaseHolder::replace_backup(BackupReplacement replacement) {
  std::erase_if(replaced_, [&](BackupReplacement earlier) {
    return earlier.report.shard == replacement.report.shard;
  });
  replaced_.push_back(replacement);
  schedule_request(kReportDelay);
}

void LeaseHolder::propose_migration_step(MigrationStep step) {
  if (!context_.view.can_apply_step(step)) return;
  std::erase_if(migration_steps_, [&](MigrationStep other) { return other.shard == step.shard; });
  migration_steps_.push_back(step);
  schedule_request(kReportDelay);
}

void LeaseHolder::report_disk_health(DiskHealth health) {
  if (std::exchange(disk_health_, health).state < health.state) schedule_request(0ms);
}

void LeaseHolder::add_report(PendingReports& reports, ShardReport report) {
  Epoch& epoch = reports[report.shard];
  epoch = std::max(epoch, report.epoch);
  schedule_request(kReportDelay);
}

/// Removes the reports whose shard has changed, and returns the others.
std::vector<ShardReport> LeaseHolder::prune_reports(PendingReports& reports) const {
  absl::erase_if(reports, [&](const auto& entry) {
    return !context_.view.is_current({entry.first, entry.second});
  });
  std::vector<ShardReport> remaining;
  for (const auto& [shard, epoch] : reports) remaining.push_back({shard, epoch});
  return remaining;
}

void LeaseHolder::receive_update(NodeId sender, const LeaderUpdate& update) {
  ViewLog& log = context_.log;
  if (update.epoch < log.get_epoch()) return;
  // A voter follows only the ballots that it accepts, so a delayed update cannot depose a leader.
  if (!log.can_vote()) context_.leader_tracker.record_contact(sender);
  if (update.change) log.append_change(update.epoch, *update.change);
  log.request_changes(update.epoch, sender);
}

void LeaseHolder::schedule_request(Duration delay) {
  early_request_time_ = std::min(early_request_time_, context_.executor.get_time() + delay);
  schedule_changed_.notify_all();
}

TimePoint LeaseHolder::get_request_time() const {
  return std::min(periodic_request_time_, std::max(early_request_time_, min_early_request_time_));
}

Duration LeaseHolder::get_retry_interval() const {
  return get_timeout_factor(context_.view.get_node_count()) * kRetryInterval;
}

Task<> LeaseHolder::run_requests() {
  TimePoint notified_expiry;
  while (true) {
    const TimePoint now = context_.executor.get_time();
    if (now >= get_request_time()) {
      early_request_time_ = kNoDeadline;
      if (now >= periodic_request_time_) {
        periodic_request_time_ = now + get_retry_interval();
        ++attempt_count_;
      } else {
        min_early_request_time_ =
            now + context_.view.get_node_count() * kEarlyRequestIntervalPerNode;
      }
      send_requests();
    }
    // The expiry of the last lease can make this node the sole survivor.
    const TimePoint expiry = std::max(expiry_, context_.supported_lease_expiry);
    if (now >= expiry && std::exchange(notified_expiry, expiry) != expiry) {
      context_.log.get_change_condition().notify_all();
    }
    co_await schedule_changed_.wait(
        std::min(get_request_time(), now < expiry ? expiry : kNoDeadline));
  }
}

void LeaseHolder::send_requests() {
  std::erase_if(replaced_, [this](BackupReplacement replacement) {
    return !context_.view.can_apply_replaced(replacement);
  });
  const NodeId leader = context_.leader_tracker.get_leader();
  const RenewalRequest request{.epoch = context_.log.get_epoch(),
                               .lease_id = context_.log.get_lease_id(),
                               .is_urgent = !has_lease(),
                               .is_leader = leader == context_.self,
                               .incarnation = context_.options.incarnation,
                               .exited_predecessor = get_exited_predecessor(),
                               .address = context_.options.address,
                               .unreachable_peers = probe_unreachable_members(),
                               .synced = prune_reports(synced_),
                               .merged = prune_reports(merged_),
                               .replaced = replaced_,
                               .migration_steps = migration_steps_,
                               .disk_health = disk_health_,
                               .processor_health = processor_.get_health(),
                               .abstention = abstention_,
                               .domain_id = context_.options.own_domain_id};
  // A retry on the same connection would wait for the retransmission of the first request.
  const bool is_retry = attempt_count_ > 1;
  const uint32_t flow =
      is_retry && !is_bug_planted("one_renewal_connection") ? attempt_count_ - 1 : 0;
  context_.executor.spawn(request_lease(leader, flow, request));
  if (!is_retry) return;
  const NodeId alternative = select_alternative_target();
  if (alternative != leader) context_.executor.spawn(request_lease(alternative, 0, request));
}

NodeId LeaseHolder::select_alternative_target() {
  if (attempt_count_ > kVoterOnlyAttempts && attempt_count_ % 2 == 0) {
    search_rank_ = (search_rank_ + 1) % context_.view.get_node_count();
    return {search_rank_};
  }
  const std::vector<NodeId>& voters = context_.log.get_voters();
  return voters[context_.executor.get_random() % voters.size()];
}

/// Returns the unreachable members. The probes keep that list current without other traffic.
std::vector<NodeId> LeaseHolder::probe_unreachable_members() {
  std::vector<NodeId> peers = context_.endpoint.get_unreachable_peers();
  std::erase_if(peers, [&](NodeId peer) { return !context_.view.is_member(peer); });
  peers.resize(std::min(peers.size(), kMaxReportedPeers));
  // On a lossy link, any one connection can wait for retransmissions for many seconds.
  for (const NodeId peer : peers) {
    for (uint32_t flow = 0; flow < kControlConnectionCount; ++flow)
      context_.executor.spawn(probe_link(peer, flow));
  }
  return peers;
}

Task<> LeaseHolder::probe_link(NodeId peer, uint32_t flow) {
  const TimePoint deadline = context_.executor.get_time() + get_retry_interval();
  std::ignore =
      co_await context_.endpoint.call(peer, LinkProbe{}, {.deadline = deadline, .flow = flow});
}

Task<> LeaseHolder::request_lease(NodeId target, uint32_t flow, RenewalRequest request) {
  ViewLog& log = context_.log;
  TimePoint request_time = context_.executor.get_time();
  const TimePoint deadline = request_time + context_.options.lease_duration;
  const auto reply =
      co_await context_.endpoint.call(target, request, {.deadline = deadline, .flow = flow});
  if (!reply || !co_await log.wait_for_epoch(reply->epoch, target, deadline)) co_return;
  if (is_bug_planted("count_lease_from_reply")) request_time = context_.executor.get_time();
  if (reply->is_granted) extend_lease(request.lease_id, request_time);
  if (reply->predecessor) probe_predecessor(*reply->predecessor);
  if (reply->abstention) begin_abstention(*reply->abstention);
  if (log.can_vote() || !reply->leader || !log.is_voter(*reply->leader)) co_return;
  if (reply->is_granted) {
    context_.leader_tracker.record_contact(*reply->leader);
  } else {
    context_.leader_tracker.set_leader(*reply->leader);
  }
}

/// `MembershipOptions::exited_predecessor` can be older than the member, or may never have joined.
void LeaseHolder::probe_predecessor(const JoinedNode& predecessor) {
  const auto& has_exited = context_.options.has_predecessor_exited;
  if (exited_member_ < predecessor.incarnation && has_exited && has_exited(predecessor.address) &&
      !is_bug_planted("predecessor_not_probed")) {
    exited_member_ = predecessor.incarnation;
  }
}

std::optional<Incarnation> LeaseHolder::get_exited_predecessor() const {
  const bool is_current = exited_member_ == context_.view.get_incarnation(context_.self);
  return is_current ? exited_member_ : context_.options.exited_predecessor;
}

void LeaseHolder::begin_abstention(const AbstentionToken& token) {
  if (token.epoch != context_.log.get_epoch()) return;  // This node may have voted already.
  abstention_ = token;
  if (is_bug_planted("abstaining_node_votes")) return;
  // The margin covers the drift of the clocks.
  context_.abstention_end = context_.executor.get_time() + context_.options.lease_duration * 9 / 8;
}

void LeaseHolder::extend_lease(LeaseId lease_id, TimePoint request_time) {
  const Duration duration = context_.options.lease_duration;
  if (lease_id != context_.log.get_lease_id() || request_time + duration <= expiry_) return;
  if (!has_lease()) context_.log.get_change_condition().notify_all();
  granted_lease_id_ = lease_id;
  expiry_ = request_time + duration;
  attempt_count_ = 0;
  periodic_request_time_ =
      request_time + context_.executor.get_random_duration(duration / 5, duration / 4);
  schedule_changed_.notify_all();
}

}  // namespace mayfly
