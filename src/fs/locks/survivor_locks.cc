#include "fs/locks/survivor_locks.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// The sender notices a read-only store this soon.
constexpr Duration kQueryTimeout = 1s;
/// Leaves a margin for the drift of the clocks.
constexpr Duration kAnswerLifetime = kReadOnlyDelay / 2;

}  // namespace

SurvivorLocks::SurvivorLocks(const NodeContext& node, ShardClient& shards, FileCache& cache)
    : node_(node), shards_(shards), cache_(cache) {
  record_view();
  node.membership.add_observer([this](const auto&...) { record_view(); });
  node.endpoint.handle_calls<FindLocalLock>(
      [this](CallContext& call, FindLocalLock query) -> Task<Result<FindLocalLock::Reply>> {
        co_return serve_query(call.sender, query);
      });
}

void SurvivorLocks::record_view() {
  const View& view = node_.get_view();
  absl::erase_if(possible_holders_, [&](const auto& entry) {
    return view.get_lease_id(entry.first) != entry.second.lease;
  });
  if (view.get_member_count() != kMinMemberCount) return;
  for (const NodeId member : view.get_members()) {
    possible_holders_[member] = {view.get_lease_id(member), view.get_epoch()};
    if (node_.membership.get_lease_id() == LeaseId{}) {
      leases_with_other_peer_[member] = view.get_lease_id(member);
    }
  }
}

std::optional<NodeId> SurvivorLocks::find_silent_peer() const {
  for (const NodeId member : node_.get_view().get_members()) {
    if (member != node_.get_self() && !node_.membership.has_exited(member)) return member;
  }
  return std::nullopt;
}

bool SurvivorLocks::had_other_peer(NodeId peer) const {
  const auto found = leases_with_other_peer_.find(peer);
  return found != leases_with_other_peer_.end() && node_.is_lease_current(peer, found->second);
}

Result<FindLocalLock::Reply> SurvivorLocks::serve_query(NodeId sender, const FindLocalLock& query) {
  if (!node_.membership.has_lease()) return Error{kNotServing};
  FindLocalLock::Reply reply{find_own_conflict(sender, query.file, query.lock, false)};
  if (grant_.use_count() == 1 && node_.get_view().get_member_count() > kMinMemberCount) {
    reply.finished_epoch = node_.get_epoch();
  }
  return reply;
}

std::optional<FileLock> SurvivorLocks::find_own_conflict(NodeId requester, FileId file,
                                                         const FileLock& lock,
                                                         bool includes_stored_locks) {
  if (grant_.use_count() == 1 && !includes_stored_locks) return std::nullopt;
  const FileRef state = cache_.get_file(file);
  for (const FileActivity::LockHolder& holder : state->get_activity().lock_holders) {
    const bool is_requester = requester == node_.get_self() && holder.owner == lock.owner;
    if ((!holder.local_grant && !includes_stored_locks) || holder.is_revoked || is_requester ||
        holder.owner.kind != lock.owner.kind) {
      continue;
    }
    for (const LockRange& range : holder.held_ranges) {
      if (range.overlaps(lock.range) &&
          std::max(range.type, lock.range.type) == LockType::kExclusive) {
        return FileLock{holder.owner, range, holder.process_id};
      }
    }
  }
  return std::nullopt;
}

Task<Result<SurvivorLocks::Conflict>> SurvivorLocks::find_conflict(FileId file, FileLock lock,
                                                                   RequestScope scope) {
  if (is_bug_planted("local_locks_ignored")) co_return std::nullopt;
  for (const auto& [member, holder] : absl::btree_map(possible_holders_)) {
    const CallOptions options{
        std::min(scope.deadline.get_earliest_time(), node_.executor.get_time() + kQueryTimeout)};
    const auto reply = co_await node_.endpoint.call(member, FindLocalLock{file, lock}, options);
    if (!reply) co_return make_error(kConflict, "node {} did not report its local locks", member);
    if (reply->conflict) co_return SetLock::Conflict{member, *reply->conflict};
    const auto current = possible_holders_.find(member);
    if (current != possible_holders_.end() && reply->finished_epoch > current->second.epoch) {
      possible_holders_.erase(current);
    }
  }
  co_return std::nullopt;
}

Task<Status> SurvivorLocks::confirm_exclusive_lock(FileId file, FileLock lock, TimePoint query_time,
                                                   Epoch query_epoch, RequestScope scope) {
  if (is_bug_planted("late_exclusive_lock_trusted")) co_return {};
  const Membership& membership = node_.membership;
  const bool is_answer_current =
      node_.executor.get_time() < query_time + kAnswerLifetime && node_.get_epoch() == query_epoch;
  for (Backoff backoff(node_);; co_await backoff.wait()) {
    // Without a lease, this node may have missed a view of two.
    if (membership.has_lease()) {
      if (is_answer_current) co_return {};
      const Result<Conflict> conflict = co_await find_conflict(file, lock, scope);
      if (conflict && !*conflict) co_return {};
    }
    if (scope.deadline.has_passed() || shards_.is_store_read_only()) {
      co_return make_error(ETIMEDOUT, "a last node may have a shared lock on file {}", file);
    }
  }
}

Task<Result<SurvivorLocks::Conflict>> SurvivorLocks::test_as_survivor(FileId file, FileLock lock,
                                                                      bool is_range_reserved,
                                                                      RequestScope scope) {
  CO_ASSIGN_OR_RETURN(const Conflict stored,
                      co_await shards_.call(get_inode_shard(file), TestLock{file, lock}, scope));
  if (!shards_.is_store_read_only()) co_return Error{kConflict};
  // The unlock of an exclusive lock is not acknowledged in a read-only store.
  if (stored && stored->lock.range.type == LockType::kExclusive &&
      !is_bug_planted("survivor_ignores_stored_locks")) {
    co_return stored;
  }
  if (const std::optional<FileLock> own = find_own_conflict(node_.get_self(), file, lock, true)) {
    co_return SetLock::Conflict{node_.get_self(), *own};
  }
  if (lock.range.type != LockType::kExclusive || (is_range_reserved && !stored))
    co_return std::nullopt;
  if (is_bug_planted("survivor_guesses_shared_locks")) co_return stored;
  if (const std::optional<NodeId> peer = find_silent_peer()) {
    co_return make_error(EROFS, "silent node {} may have taken or released a shared lock", *peer);
  }
  co_return std::nullopt;
}

}  // namespace mayfly
