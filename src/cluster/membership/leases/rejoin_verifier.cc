#include "cluster/membership/leases/rejoin_verifier.h"

#include "base/planted_bug.h"
#include "cluster/membership/health/path_messages.h"

namespace mayfly {
namespace {

constexpr Duration kCallTimeout = 9s;
constexpr Duration kRetryInterval = 500ms;
/// The echoes take the processor time and the bandwidth of a slow member's applications.
constexpr Duration kMemberRetryInterval = 5s;
/// One measurement takes milliseconds, so a node that stalls intermittently can pass it by chance.
constexpr uint32_t kSuspectPassCount = 4;

}  // namespace

RejoinVerifier::RejoinVerifier(MembershipContext& context) : context_(context) {
  context_.log.add_observer([this](const ViewChange& change, std::span<const ShardId>) {
    for (const JoinedNode& joined : change.joined) reset_results(joined.node);
    for (const auto* nodes : {&change.evicted, &change.retired, &change.reinstated}) {
      for (const NodeId node : *nodes) reset_results(node);
    }
  });
}

void RejoinVerifier::reset_results(NodeId node) {
  Record& record = records_[node];
  record = {.witness = context_.view.is_storage_member(node) ? std::nullopt : record.witness,
            .next_start_time = record.next_start_time == kNoDeadline ? kNoDeadline : TimePoint()};
}

PathState RejoinVerifier::poll_verification(NodeId node) {
  if (is_bug_planted("rejoin_not_verified")) return PathState::kHealthy;
  const TimePoint now = context_.executor.get_time();
  const Record& record = records_[node];
  if (now < record.state_expiry) return record.state;
  if (now >= record.next_start_time) context_.executor.spawn(verify_node(node));
  return PathState::kUnverified;
}

bool RejoinVerifier::has_degraded_path(NodeId node) {
  const Record& record = records_[node];
  return record.healthy_count == 0 && (record.witness || record.usable_count > 0);
}

NodeId RejoinVerifier::select_verifier(NodeId node) {
  const std::optional<NodeId> witness = records_[node].witness;
  if (witness && context_.view.is_member(*witness)) return *witness;
  if (node != context_.self) return context_.self;
  std::vector<NodeId> members = context_.view.get_members();
  std::erase(members, node);
  return members[context_.executor.get_random() % members.size()];
}

Task<> RejoinVerifier::verify_node(NodeId node) {
  records_[node].next_start_time = kNoDeadline;
  const bool was_suspect = records_[node].witness.has_value();
  const LeaseId lease_id = context_.view.get_lease_id(node);
  const PathVerificationRequest request{node, was_suspect};
  const CallOptions options{.deadline = context_.executor.get_time() + kCallTimeout};
  const auto reply = co_await context_.endpoint.call(select_verifier(node), request, options);
  const TimePoint now = context_.executor.get_time();
  Record& record = records_[node];
  const bool is_current = reply && context_.view.get_lease_id(node) == lease_id;
  record.healthy_count = is_current && reply->is_healthy ? record.healthy_count + 1 : 0;
  record.usable_count = is_current && reply->is_usable ? record.usable_count + 1 : 0;
  const bool is_slow_member = is_current && !reply->is_healthy && lease_id != LeaseId{};
  record.next_start_time = now + (is_slow_member ? kMemberRetryInterval : kRetryInterval);
  const bool needs_repeats = was_suspect && !is_bug_planted("one_verification_suffices");
  if (record.healthy_count >= (needs_repeats ? kSuspectPassCount : 1)) {
    record.state = PathState::kHealthy;
  } else if (record.healthy_count == 0 && record.usable_count >= kSuspectPassCount &&
             !is_bug_planted("slow_node_kept_out")) {
    record.state = PathState::kSlow;
  } else {
    co_return;
  }
  record.state_expiry = now + context_.options.lease_duration;
}

}  // namespace mayfly
