#include "cluster/membership/leases/exit_notice.h"

#include <algorithm>

#include "base/task_group.h"
#include "cluster/membership/messages.h"

namespace mayfly {
namespace {

// The supervisor has no view, so it calls several nodes at once: some of them may be dead.
// They are spread over the ranks, because the next ranks may be in the same failure domain.
constexpr uint32_t kPeersPerAttempt = 8;
constexpr Duration kMinAttemptTimeout = 250ms;
constexpr Duration kMaxAttemptTimeout = 2s;

}  // namespace

Task<Status> announce_exit(Endpoint& endpoint, uint32_t node_count, Incarnation incarnation,
                           TimePoint deadline) {
  const Executor& executor = co_await CurrentExecutor();
  const NodeId self = endpoint.get_self();
  const uint32_t call_count = std::min(kPeersPerAttempt, node_count - 1);
  const uint32_t stride = divide_rounding_up(node_count - 1, call_count);
  uint32_t peer_index = 0;
  bool is_delivered = false;
  for (Duration timeout = kMinAttemptTimeout; executor.get_time() < deadline;
       timeout = std::min(2 * timeout, kMaxAttemptTimeout)) {
    const CallOptions options{std::min(deadline, executor.get_time() + timeout)};
    const auto notify_next_peer = [&](size_t) -> Task<Status> {
      const uint32_t offset = peer_index % call_count * stride + peer_index / call_count % stride;
      ++peer_index;
      const NodeId peer{(self.value + 1 + offset % (node_count - 1)) % node_count};
      const auto reply = co_await endpoint.call(peer, ExitNotice{incarnation}, options);
      is_delivered |= reply && reply->is_final;
      co_return Status();
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(call_count, call_count, notify_next_peer));
    if (is_delivered) co_return Status();
    co_await sleep_for(options.deadline - executor.get_time());
  }
  co_return make_error(ETIMEDOUT, "no member acknowledged the exit notice of node {}", self);
}

}  // namespace mayfly
