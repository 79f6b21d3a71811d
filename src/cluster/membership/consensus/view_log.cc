#include "cluster/membership/consensus/view_log.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "cluster/membership/messages.h"

namespace mayfly {
namespace {

constexpr size_t kPageBytes = 64 * kKiB;
constexpr size_t kMaxConcurrentFetches = 4;
constexpr Duration kFetchTimeout = 2s;
constexpr Duration kFetchRetryInterval = 100ms;
/// TCP doubles its retransmission timeout throughout a link's fault, so a connection from that time
/// can stay silent for as long again.
constexpr Duration kLongAbsence = 5s;
constexpr size_t kVoterCountBesideAbsentVoter = kMaxVoterCount + 1;

std::optional<NodeId> select_absent_voter(const View& view, std::span<const NodeId> voters,
                                          std::span<const NodeId> exited_nodes) {
  absl::btree_map<uint32_t, size_t> member_counts;
  for (const NodeId node : view.get_members())
    ++member_counts[view.get_domains().get_domain_id(node)];
  if (member_counts.size() != 2 || is_bug_planted("paused_domain_loses_its_vote"))
    return std::nullopt;
  // It may be dead, so the members alone must survive as many crashes as they would without it.
  const auto [smaller, larger] =
      std::minmax(member_counts.begin()->second, member_counts.rbegin()->second);
  if (smaller < kVoterCountBesideAbsentVoter / 2 && !(smaller == 2 && larger == 2))
    return std::nullopt;
  const auto found = std::ranges::find_if(voters, [&](NodeId voter) {
    return !member_counts.contains(view.get_domains().get_domain_id(voter)) &&
           std::ranges::count(exited_nodes, voter) == 0;
  });
  return found == voters.end() ? std::nullopt : std::optional(*found);
}

}  // namespace

void update_voters(const View& view, std::vector<NodeId>& voters,
                   std::span<const NodeId> exited_nodes) {
  const std::optional<NodeId> absent_voter = select_absent_voter(view, voters, exited_nodes);
  std::erase_if(voters, [&](NodeId voter) { return !view.is_member(voter); });
  const auto get_domain_id = [&](NodeId node) {
    return is_bug_planted("voters_ignore_domains") ? 0 : view.get_domains().get_domain_id(node);
  };
  const auto count_domain_voters = [&](NodeId node) {
    return std::ranges::count(voters, get_domain_id(node), get_domain_id);
  };
  const auto get_sort_key = [&](NodeId node) {
    return std::tuple(std::ranges::count(voters, node), count_domain_voters(node),
                      view.get_lease_id(node));
  };
  const auto select_candidate = [&] {
    return std::ranges::min(view.get_members(), {}, get_sort_key);
  };
  const auto has_half_of_voters = [&](NodeId node) {
    return 2 * count_domain_voters(node) >= std::ssize(voters);
  };
  const size_t max_count = absent_voter ? kVoterCountBesideAbsentVoter : kMaxVoterCount;
  while (voters.size() < std::min<size_t>(max_count, view.get_member_count())) {
    voters.push_back(select_candidate());
  }
  while (voters.size() > max_count) {
    const auto last =
        std::ranges::max_element(voters.rbegin(), voters.rend(), {}, count_domain_voters);
    voters.erase(std::prev(last.base()));
  }
  // A domain that has rejoined takes its voters back. The last ones yield, since the first leads.
  for (auto index = std::ssize(voters) - 1; index >= 0; --index) {
    if (!has_half_of_voters(voters[index])) continue;
    const NodeId candidate = select_candidate();
    if (std::ranges::count(voters, candidate) == 0 &&
        count_domain_voters(candidate) + 1 < count_domain_voters(voters[index])) {
      voters.erase(voters.begin() + index);
      voters.push_back(candidate);
    }
  }
  if (absent_voter) voters.push_back(*absent_voter);
  absl::btree_set<uint32_t> domain_ids;
  for (const NodeId voter : voters) domain_ids.insert(get_domain_id(voter));
  for (auto index = std::ssize(voters) - 1; index >= 0 && domain_ids.size() >= 3; --index) {
    if (has_half_of_voters(voters[index])) voters.erase(voters.begin() + index);
  }
}

ViewLog::ViewLog(Executor& executor, Endpoint& endpoint, const MembershipOptions& options)
    : executor_(executor),
      endpoint_(endpoint),
      incarnation_(options.incarnation),
      view_(options.domain_ids, options.shard_count),
      addresses_(options.first_addresses) {
  addresses_.resize(view_.get_node_count());
  update_voters(view_, voters_);
  endpoint_.handle_calls<HistoryRequest>(
      [this](CallContext& call, HistoryRequest request) -> Task<Result<HistoryRequest::Reply>> {
        co_return HistoryRequest::Reply{get_epoch(), read_page(call.sender, request.epoch)};
      });
}

bool ViewLog::is_voter(NodeId node) const {
  return view_.is_member(node) && std::ranges::count(voters_, node) > 0;
}

bool ViewLog::is_absent_voter() const {
  const NodeId self = endpoint_.get_self();
  return voters_.back() == self && !view_.is_member(self) &&
         (view_.get_incarnation(self) == incarnation_ || is_bug_planted("vote_after_restart"));
}

bool ViewLog::can_vote() const {
  return is_voter(endpoint_.get_self()) &&
         (get_lease_id() != LeaseId{} || is_bug_planted("vote_after_restart"));
}

void ViewLog::append_change(Epoch epoch, const ViewChange& change) {
  if (epoch.value != get_epoch().value + 1) return;
  if (const Status status = view_.validate_change(change); !status) {
    spdlog::error("ignoring the change of epoch {}: {}", epoch, status.get_error().to_string());
    return;
  }
  update_connections(change);
  changes_.push_back(change);
  release_last_change();
  const std::vector<ShardId> changed_shards = view_.apply_change(change);
  update_voters(view_, voters_, change.exited);
  for (const auto& observer : observers_) observer(change, changed_shards);
  changed_.notify_all();
}

void ViewLog::request_changes(Epoch epoch, NodeId source) {
  if (epoch <= get_epoch() || fetch_sources_.size() >= kMaxConcurrentFetches) return;
  if (fetch_sources_.insert(source).second) executor_.spawn(fetch_changes(source));
}

LeaseId ViewLog::get_lease_id() const {
  const NodeId self = endpoint_.get_self();
  return view_.get_incarnation(self) == incarnation_ ? view_.get_lease_id(self) : LeaseId{};
}

void ViewLog::add_observer(Membership::ViewObserver observer) {
  observers_.push_back(std::move(observer));
}

Task<bool> ViewLog::wait_for_epoch(Epoch epoch, NodeId source, TimePoint deadline) {
  while (get_epoch() < epoch && executor_.get_time() < deadline) {
    request_changes(epoch, source);
    co_await changed_.wait(std::min(deadline, executor_.get_time() + kFetchRetryInterval));
  }
  co_return get_epoch() >= epoch;
}

std::vector<ViewChange> ViewLog::read_page(NodeId reader, Epoch known_epoch) const {
  const size_t end_index =
      changes_.size() - (is_last_change_withheld_ && !view_.is_member(reader) ? 1 : 0);
  std::vector<ViewChange> page;
  size_t byte_count = 0;
  for (size_t index = known_epoch.value - 1; index < end_index && byte_count < kPageBytes;
       ++index) {
    page.push_back(changes_[index]);
    byte_count += encode(page.back()).bytes.size();
  }
  return page;
}

Task<> ViewLog::fetch_changes(NodeId source) {
  // The changes of an early page can give `source` the address of an earlier incarnation, so none
  // is applied before the last page has arrived.
  const Epoch first_epoch = get_epoch();
  std::vector<ViewChange> changes;
  for (Epoch epoch = first_epoch;;) {
    auto reply = co_await endpoint_.call(source, HistoryRequest{epoch},
                                         {.deadline = executor_.get_time() + kFetchTimeout});
    if (!reply) changes.clear();
    if (!reply || reply->changes.empty()) break;
    epoch.value += reply->changes.size();
    std::ranges::move(reply->changes, std::back_inserter(changes));
    if (epoch >= reply->epoch) break;
  }
  for (Epoch epoch = first_epoch; const ViewChange& change : changes) {
    append_change({++epoch.value}, change);
  }
  fetch_sources_.erase(source);
}

/// Peers know a connection only by its rank, so this daemon's would displace its successor's.
void ViewLog::disconnect_replaced_daemon() {
  spdlog::error("another daemon has replaced this one as rank {}; calls on this node will fail",
                endpoint_.get_self());
  endpoint_.stop_sending();
  for (NodeId peer; peer.value < view_.get_node_count(); ++peer.value) {
    endpoint_.disconnect_peer(peer);
  }
}

void ViewLog::update_connections(const ViewChange& change) {
  const TimePoint now = executor_.get_time();
  for (const NodeId node : change.evicted) {
    endpoint_.disconnect_peer(node);
    eviction_times_[node.value] = now;
  }
  for (const auto& [node, incarnation, address, domain_id] : change.joined) {
    const bool has_restarted = incarnation != view_.get_incarnation(node);
    addresses_[node.value] = address;
    if (node == endpoint_.get_self()) {
      if (incarnation > incarnation_) disconnect_replaced_daemon();
      // The peers' resets may have been lost, and a pause hides how long this node was away.
      if (has_restarted || incarnation != incarnation_) continue;
      for (const NodeId member : view_.get_members()) endpoint_.disconnect_peer(member);
      continue;
    }
    if (has_restarted || now - eviction_times_[node.value] >= kLongAbsence) {
      endpoint_.disconnect_peer(node);
    }
    if (has_restarted) endpoint_.set_address(node, address);
  }
}

}  // namespace mayfly
