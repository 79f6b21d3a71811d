#include "metadata/locks/locks.h"

#include <algorithm>
#include <array>

#include "base/planted_bug.h"
#include "base/verify.h"

namespace mayfly {
namespace {

/// The sender checks for an interruption this often.
constexpr Duration kMaxWait = 100ms;
/// A node releases a delegated lock without a message.
constexpr Duration kDelegatedLockPollInterval = 20ms;
constexpr size_t kMaxRangesPerOwner = 4096;

struct OwnerLocks {
  LeasedNode holder;
  LockOwner owner;
  uint32_t process_id = 0;
  std::vector<LockRange> ranges;
};

/// Owners with an exclusive range have their own prefix, so a shared request skips the others.
std::string make_group_prefix(FileId file, LockKind kind, bool has_exclusive) {
  return make_lock_prefix(file) + encode(kind, has_exclusive).bytes;
}

RecordKey<OwnerLocks> make_owner_key(FileId file, NodeId node, LockOwner owner,
                                     bool has_exclusive) {
  return {make_group_prefix(file, owner.kind, has_exclusive) + encode(node, owner.id).bytes};
}

/// The epoch of the last exclusive `flock` lock, which has revoked the shared ones that nodes had
/// granted themselves under lease ids that had ended by then.
RecordKey<Epoch> make_exclusive_epoch_key(FileId file) { return {make_lock_prefix(file) + 'x'}; }

bool is_exclusive(const LockRange& range) { return range.type == LockType::kExclusive; }

/// Returns whether `ranges` are locked, disjoint and ascending, as `overlay_lock_range` requires.
bool are_ranges_ordered(std::span<const LockRange> ranges) {
  uint64_t previous_end = 0;
  return std::ranges::all_of(ranges, [&](const LockRange& range) {
    return range.type != LockType::kUnlocked && range.is_valid() &&
           std::exchange(previous_end, range.end) <= range.begin;
  });
}

/// Returns a lock that conflicts with `request`. With `revocations`, it skips the revocable locks
/// and makes that mutation erase them.
std::optional<SetLock::Conflict> find_conflict(MetadataOperation operation, const SetLock& request,
                                               Mutation* revocations,
                                               bool is_for_survivor = false) {
  const FileLock& lock = request.lock;
  const EvictionLog& evictions = operation.shard.get_evictions();
  std::optional<SetLock::Conflict> conflict;
  const auto check_group = [&](bool has_exclusive) {
    const auto check_owner = [&](std::string_view, std::string_view value) {
      const auto other = Decoder(value).read_value<OwnerLocks>();
      const NodeId node = other.holder.node;
      const bool is_requester = node == operation.get_sender().node && other.owner == lock.owner;
      if (is_requester || evictions.is_dead(other.holder)) return true;
      if (is_for_survivor && (node == operation.get_sender().node ||
                              operation.shard.get_context().membership.has_exited(node))) {
        return true;
      }
      const auto range = std::ranges::find_if(other.ranges, [&](const LockRange& held) {
        return held.overlaps(lock.range) && (is_exclusive(held) || is_exclusive(lock.range));
      });
      if (range == other.ranges.end()) return true;
      if (revocations != nullptr && evictions.has_grace_expired(other.holder)) {
        if (is_bug_planted("revocation_not_stored")) return true;
        erase_record(*revocations, make_owner_key(request.file, node, other.owner, has_exclusive));
        return true;
      }
      conflict = {node, {other.owner, *range, other.process_id}};
      return false;
    };
    scan_prefix(operation.shard.get_store(),
                make_group_prefix(request.file, lock.owner.kind, has_exclusive), {}, check_owner);
  };
  if (lock.range.type != LockType::kUnlocked) check_group(true);
  if (!conflict && is_exclusive(lock.range)) check_group(false);
  return conflict;
}

/// Returns the conflict that remains. Without one, `latch` keeps the file from being delegated, and
/// `revocations` must be submitted before the task suspends.
Task<Result<std::optional<SetLock::Conflict>>> wait_for_conflicts(MetadataOperation operation,
                                                                  const SetLock& request,
                                                                  FileLatch& latch,
                                                                  Mutation& revocations) {
  MetadataShard& shard = operation.shard;
  const Executor& executor = shard.get_context().executor;
  const TimePoint deadline = executor.get_time() + kMaxWait;
  const auto find_stored_conflict = [&] {
    revocations = {};
    return find_conflict(operation, request, &revocations);
  };
  std::optional<LockQueues::Waiter> waiter;
  if (request.mode == LockMode::kWait) {
    co_await waiter.emplace(shard.get_lock_queues(), request.file, request.lock)
        .wait_until_first(deadline);
  }
  while (true) {
    std::optional<SetLock::Conflict> conflict = find_stored_conflict();
    const bool asks_holders = !conflict && request.lock.is_flock(LockType::kExclusive) &&
                              !is_bug_planted("delegated_locks_ignored");
    if (asks_holders) {
      latch = co_await shard.latch_file(request.file);
      CO_ASSIGN_OR_RETURN(conflict, co_await shard.get_holders().find_delegated_lock(
                                        operation.get_sender().node, request));
      if (!conflict) conflict = find_stored_conflict();
    }
    if (!conflict || request.mode != LockMode::kWait || executor.get_time() >= deadline)
      co_return conflict;
    if (asks_holders) {
      latch = {};
      co_await sleep_for(kDelegatedLockPollInterval);
    } else {
      co_await shard.get_release_condition().wait(deadline);
    }
  }
}

/// Returns the locks of the request's owner, and makes `mutation` erase their record.
OwnerLocks take_owner_locks(MetadataOperation operation, const SetLock& request,
                            Mutation& mutation) {
  const LeasedNode sender = operation.get_sender();
  for (const bool has_exclusive : {false, true}) {
    const auto key = make_owner_key(request.file, sender.node, request.lock.owner, has_exclusive);
    if (std::optional<OwnerLocks> locks = load_record(operation.shard.get_store(), key)) {
      erase_record(mutation, key);
      if (!operation.shard.get_evictions().is_dead(locks->holder)) return *std::move(locks);
    }
  }
  return {};
}

}  // namespace

std::vector<LockRange> overlay_lock_range(std::span<const LockRange> ranges, LockRange change) {
  std::vector<LockRange> result;
  const auto append_range = [&](LockRange range) {
    if (range.type == LockType::kUnlocked || range.begin >= range.end) return;
    if (!result.empty() && result.back().type == range.type && result.back().end == range.begin) {
      result.back().end = range.end;
    } else {
      result.push_back(range);
    }
  };
  for (const auto& [type, begin, end] : ranges)
    append_range({type, begin, std::min(end, change.begin)});
  append_range(change);
  for (const auto& [type, begin, end] : ranges)
    append_range({type, std::max(begin, change.end), end});
  return result;
}

Task<Result<SetLock::Reply>> serve_request(MetadataOperation operation, const SetLock& request) {
  const NodeContext& context = operation.shard.get_context();
  FileLatch latch;
  SetLock::Reply reply;
  Mutation mutation;
  CO_ASSIGN_OR_RETURN(reply.conflict,
                      co_await wait_for_conflicts(operation, request, latch, mutation));
  CO_ASSIGN_OR_RETURN(const Inode inode, operation.shard.load_inode(request.file));
  // A test that reports no conflict revokes too: its caller may rely on the answer.
  if (request.mode == LockMode::kTest && !reply.conflict && !mutation.is_empty()) {
    CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::exchange(mutation, {})));
  }

  OwnerLocks locks = take_owner_locks(operation, request, mutation);
  locks.holder = operation.get_sender();
  locks.owner = request.lock.owner;
  // Linux sends no process id with an unlock.
  if (request.lock.range.type != LockType::kUnlocked) locks.process_id = request.lock.process_id;
  const bool takes_effect = !reply.conflict && request.mode != LockMode::kTest;
  if (takes_effect) locks.ranges = overlay_lock_range(locks.ranges, request.lock.range);
  reply.owner_has_locks = !locks.ranges.empty();
  reply.epoch = context.get_epoch();
  if (!takes_effect) co_return reply;
  if (locks.ranges.size() > kMaxRangesPerOwner) co_return Error{ENOLCK};
  CO_RETURN_IF_ERROR(MAYFLY_VERIFY(are_ranges_ordered(locks.ranges)));
  if (request.lock.owner.kind != LockKind::kPosix) {  // These cover the file, so the scan is short.
    Mutation revocations;
    CO_RETURN_IF_ERROR(MAYFLY_VERIFY(!find_conflict(operation, request, &revocations)));
  }
  if (reply.owner_has_locks) {
    const bool has_exclusive = std::ranges::any_of(locks.ranges, is_exclusive);
    put_record(mutation,
               make_owner_key(request.file, locks.holder.node, locks.owner, has_exclusive), locks);
  }
  if (request.lock.is_flock(LockType::kExclusive) && inode.type == FileType::kRegular &&
      operation.shard.get_evictions().has_silent_eviction() &&
      !is_bug_planted("delegated_revocation_not_stored")) {
    put_record(mutation, make_exclusive_epoch_key(request.file), reply.epoch);
  }
  operation.shard.get_release_condition().notify_all();
  co_return operation.attempt.submit_with_reply(std::move(mutation), reply);
}

Task<Result<bool>> serve_request(MetadataOperation operation, const ConfirmLocks& request) {
  MetadataShard& shard = operation.shard;
  const LeasedNode sender = operation.get_sender();
  // An exclusive request that has already passed over the sender holds the latch.
  const FileLatch latch = co_await shard.latch_file(request.file);
  if (!shard.get_context().is_lease_current(sender.node, sender.lease))
    co_return Error{kLeaseEnded};
  if (!shard.load_inode(request.file)) co_return false;
  if (request.delegation_end) {
    if (operation.attempt.is_read_only()) co_return Error{kConflict};
    const auto exclusive_epoch =
        load_record(shard.get_store(), make_exclusive_epoch_key(request.file));
    if (exclusive_epoch < request.delegation_end) {
      shard.get_holders().add_lock_holder(request.file, operation.get_request_id());
      co_return true;
    }
  }
  co_return std::ranges::any_of(std::array{false, true}, [&](bool has_exclusive) {
    const auto locks = load_record(
        shard.get_store(), make_owner_key(request.file, sender.node, request.owner, has_exclusive));
    return locks && !shard.get_evictions().is_dead(locks->holder);
  });
}

Task<Result<TestLock::Reply>> serve_request(MetadataOperation operation, const TestLock& request) {
  CO_RETURN_IF_ERROR(operation.shard.load_inode(request.file));
  co_return find_conflict(operation, {request.file, request.lock}, nullptr,
                          /*is_for_survivor=*/true);
}

bool is_locked_by_other_node(MetadataOperation operation, FileId file) {
  const auto conflict =
      find_conflict(operation, {file, {{LockKind::kFlock}, {LockType::kShared}}}, nullptr);
  return conflict && conflict->node != operation.get_sender().node &&
         !is_bug_planted("locked_file_delegated");
}

bool has_exclusive_flock(const MetadataShard& shard, FileId file) {
  bool is_found = false;
  scan_prefix(shard.get_store(), make_group_prefix(file, LockKind::kFlock, true), {},
              [&](std::string_view, std::string_view) {
                is_found = true;
                return false;
              });
  return is_found;
}

std::vector<LeasedNode> list_evicted_lock_holders(const MetadataShard& shard, FileId file) {
  std::vector<LeasedNode> holders;
  const std::string prefix = make_lock_prefix(file);
  scan_prefix(shard.get_store(), prefix, {}, [&](std::string_view suffix, std::string_view value) {
    if (prefix + std::string(suffix) == make_exclusive_epoch_key(file).bytes) return true;
    const LeasedNode holder = Decoder(value).read_value<OwnerLocks>().holder;
    if (!shard.get_context().is_lease_current(holder.node, holder.lease) &&
        !shard.get_evictions().is_dead(holder)) {
      holders.push_back(holder);
    }
    return true;
  });
  return holders;
}

void erase_locks(const MetadataShard& shard, Mutation& mutation, FileId file) {
  const std::string prefix = make_lock_prefix(file);
  scan_prefix(shard.get_store(), prefix, {}, [&](std::string_view suffix, std::string_view) {
    mutation.records.push_back({prefix + std::string(suffix)});
    return true;
  });
}

}  // namespace mayfly
