#include "fs/locks/lock_deadlocks.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <map>

#include "base/planted_bug.h"
#include "fs/api/client.h"

namespace mayfly {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kCallTimeout = 5s;

/// Every 2^k-th probe of a wait follows 2^k times this many edges. So a cycle of any length is
/// found, and a chain of n waits without a cycle does not cost n^2 calls a second.
constexpr size_t kMinEdgeCount = 16;

/// A wait on `node`, and the lock that blocks it.
struct ProbeStep {
  NodeId node;
  FindLockWait::Edge edge;
};

/// Also returns nothing if `node` does not answer, which a later probe makes up for.
Task<std::optional<ProbeStep>> request_step(Client& client, NodeId node, uint64_t owner_id) {
  if (!client.node.get_view().is_member(node)) co_return std::nullopt;
  const Result<FindLockWait::Reply> edge = co_await client.node.endpoint.call(
      node, FindLockWait{owner_id}, {client.node.executor.get_time() + kCallTimeout});
  if (!edge || !*edge) co_return std::nullopt;
  co_return ProbeStep{node, **edge};
}

/// Returns the cycle that the waits from the local `owner_id` on end in, or no steps.
Task<std::vector<ProbeStep>> find_cycle(Client& client, uint64_t owner_id, size_t max_edge_count) {
  std::vector<ProbeStep> steps;
  std::map<std::pair<NodeId, uint64_t>, ptrdiff_t> step_indexes;
  std::pair owner(client.node.endpoint.get_self(), owner_id);
  while (step_indexes.try_emplace(owner, std::ssize(steps)).second) {
    if (steps.size() == max_edge_count) co_return {};
    const std::optional<ProbeStep> step = co_await request_step(client, owner.first, owner.second);
    if (!step) co_return {};
    steps.push_back(*step);
    owner = {step->edge.holder_node, step->edge.holder_id};
  }
  steps.erase(steps.begin(), steps.begin() + step_indexes.at(owner));
  co_return steps;
}

/// Returns whether each wait of `cycle` is still blocked by the same owner.
Task<bool> confirm_cycle(Client& client, std::span<const ProbeStep> cycle) {
  if (is_bug_planted("lock_cycle_not_confirmed")) co_return true;
  for (const auto& [node, edge] : cycle) {
    const std::optional<ProbeStep> step = co_await request_step(client, node, edge.wait.owner_id);
    if (!step || step->edge != edge) co_return false;
  }
  co_return true;
}

}  // namespace

LockWait::LockWait(Client& client, FileId file, const FileLock& lock)
    : client_(client),
      file_(file),
      lock_(lock),
      id_{lock.owner.id, client.node.executor.get_wall_time_ns(), ++client.lock_waits.wait_count},
      next_probe_time_(client.node.executor.get_time() + kProbeInterval) {
  client.lock_waits.waits.emplace(id_, this);
}

LockWait::~LockWait() { client_.lock_waits.waits.erase(id_); }

void LockWait::handle_probes(Client& client) {
  client.node.endpoint.handle_calls<FindLockWait>([&client](CallContext&, FindLockWait request) {
    return find_edge(client, request.owner_id);
  });
  client.node.endpoint.handle_messages<AbortLockWait>([&client](NodeId, AbortLockWait message) {
    LockWait* wait = find_wait(client, message.wait);
    if (wait == nullptr) return;
    wait->is_aborted_ = true;
    client.lock_queues.wake_owner(wait->file_, wait->lock_.owner);
  });
}

void LockWait::poll_probe() {
  if (client_.node.executor.get_time() < next_probe_time_) return;
  next_probe_time_ = kNoDeadline;
  const size_t max_edge_count = kMinEdgeCount << std::countr_zero(++probe_count_);
  client_.node.executor.spawn(run_probe(client_, id_, max_edge_count));
}

LockWait* LockWait::find_wait(Client& client, LockWaitId id) {
  const auto entry = client.lock_waits.waits.find(id);
  return entry == client.lock_waits.waits.end() ? nullptr : entry->second;
}

Task<Result<FindLockWait::Reply>> LockWait::find_edge(Client& client, uint64_t owner_id) {
  const auto& waits = client.lock_waits.waits;
  const auto oldest = waits.lower_bound({owner_id, std::numeric_limits<int64_t>::min()});
  if (oldest == waits.end() || oldest->first.owner_id != owner_id) co_return std::nullopt;
  const LockWaitId id = oldest->first;
  // A queued wait has sent no request, so only the primary knows what blocks it.
  const SetLock request{oldest->second->file_, oldest->second->lock_, LockMode::kTest};
  const RequestScope scope{client.node.membership.get_lease_id(),
                           client.shards.make_deadline(kCallTimeout)};
  CO_ASSIGN_OR_RETURN(SetLock::Reply reply,
                      co_await client.shards.call(get_inode_shard(request.file), request, scope));
  if (!reply.conflict && request.lock.range.type == LockType::kExclusive) {
    CO_ASSIGN_OR_RETURN(reply.conflict, co_await client.survivor_locks.find_conflict(
                                            request.file, request.lock, scope));
  }
  if (!reply.conflict || find_wait(client, id) == nullptr) co_return std::nullopt;
  co_return FindLockWait::Edge{id, reply.conflict->node, reply.conflict->lock.owner.id};
}

Task<> LockWait::run_probe(Client& client, LockWaitId id, size_t max_edge_count) {
  std::vector<ProbeStep> cycle = co_await find_cycle(client, id.owner_id, max_edge_count);
  if (!cycle.empty()) {
    // The abort checks the newest wait after the edge that leads to it.
    std::ranges::rotate(cycle, std::ranges::max_element(cycle, {}, [](const ProbeStep& step) {
                          const LockWaitId& wait = step.edge.wait;
                          return std::tuple(wait.start_time_ns, step.node, wait.serial);
                        }));
    if (co_await confirm_cycle(client, cycle)) {
      client.node.endpoint.send(cycle.front().node, AbortLockWait{cycle.front().edge.wait});
    }
  }
  if (LockWait* wait = find_wait(client, id)) {
    wait->next_probe_time_ = client.node.executor.get_time() + kProbeInterval;
  }
}

}  // namespace mayfly
