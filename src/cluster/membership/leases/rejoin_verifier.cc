#include "cluster/membership/leases/rejoin_verifier.h"

#include "base/planted_bug.h"
#include "cluster/membership/health/path_messages.h"

namespace mayfly {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryInterval = 500ms;
/// One measurement takes milliseconds, so a node that stalls intermittently can pass it by chance.
constexpr uint32_t kSuspectPassCount = 4;

}  // namespace

RejoinVerifier::RejoinVerifier(MembershipContext& context) : context_(context) {
  context_.log.add_observer([this](const ViewChange& change, std::span<const ShardId>) {
    for (const JoinedNode& joined : change.joined) {
      clear_witness(joined.node);
      records_[joined.node].verified_until = {};
      records_[joined.node].pass_count = 0;
    }
  });
}

bool RejoinVerifier::poll_verification(NodeId node) {
  const TimePoint now = context_.executor.get_time();
  const Record& record = records_[node];
  if (now < record.verified_until || is_bug_planted("rejoin_not_verified")) return true;
  if (now >= record.next_start_time) context_.executor.spawn(verify_node(node));
  return false;
}

Task<> RejoinVerifier::verify_node(NodeId node) {
  records_[node].next_start_time = kNoDeadline;
  const std::optional<NodeId> witness = records_[node].witness;
  const NodeId verifier = witness && context_.view.is_member(*witness) ? *witness : context_.self;
  const PathVerificationRequest request{.peer = node, .was_suspect = witness.has_value()};
  const CallOptions options{.deadline = context_.executor.get_time() + kCallTimeout};
  const auto reply = co_await context_.endpoint.call(verifier, request, options);
  const TimePoint now = context_.executor.get_time();
  Record& record = records_[node];
  record.next_start_time = now + kRetryInterval;
  const bool has_passed = reply && reply->is_healthy && !context_.view.is_member(node);
  record.pass_count = has_passed ? record.pass_count + 1 : 0;
  const bool needs_repeats = witness && !is_bug_planted("one_verification_suffices");
  if (record.pass_count >= (needs_repeats ? kSuspectPassCount : 1)) {
    record.verified_until = now + context_.options.lease_duration;
  }
}

}  // namespace mayfly
