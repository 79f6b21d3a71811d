#include <algorithm>
#include <array>

#include "checker/checks.h"
#include "metadata/writers/eviction_log.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

/// Returns the unlock or close that follows `lock` on its handle, or null.
const Operation* find_release(const History& history, const Operation& lock) {
  const auto release = std::ranges::find_if(history.operations, [&](const Operation& operation) {
    return (operation.kind == kUnlock || operation.kind == kClose) &&
           operation.opener == lock.opener && operation.start.tick > lock.start.tick;
  });
  return release == history.operations.end() ? nullptr : &*release;
}

/// A sole survivor completes the release of a reader's lock once the store is writable again.
bool was_released_before(const History& history, const Operation& lock, const Operation& other) {
  const Operation* release = find_release(history, lock);
  return !lock.is_indeterminate() && release && release->has_succeeded() &&
         !release->end.is_sole_survivor && release->end.tick < other.start.tick;
}

/// Returns whether the daemon of `lock` was known to be dead in epoch `epoch`.
bool is_holder_dead(const History& history, const Operation& lock, Epoch epoch) {
  const auto end = history.daemon_ends.upper_bound({lock.node, lock.start.epoch});
  return end != history.daemon_ends.end() && *end <= std::pair(lock.node, epoch);
}

/// Returns whether a grace period of the holder of `lock` may have ended by the end of `request`.
bool has_grace_expired(const History& history, const Operation& lock, const Operation& request) {
  const std::optional<Epoch> eviction = history.find_eviction(lock, request);
  return eviction && history.get_earliest_grace_end(*eviction) <= request.end.time;
}

/// Returns whether the node of `lock` was evicted throughout `request`, and its grace period had
/// ended before on every node that may have served the request.
bool was_revocable_during(const History& history, const Operation& lock, const Operation& request) {
  if (request.node == lock.node ||
      !history.has_lease_ended(lock.node, lock.start.epoch, request.start.epoch)) {
    return false;
  }
  const auto eviction = std::prev(history.lease_ends.upper_bound({lock.node, request.start.epoch}));
  const auto rejoin = history.lease_starts.lower_bound(*eviction);
  if (rejoin != history.lease_starts.end() &&
      *rejoin <= std::pair(lock.node, request.end.latest_epoch)) {
    return false;
  }
  return std::ranges::none_of(history.epoch_times.at(eviction->second), [&](TimePoint time) {
    return time <= request.end.time && request.start.time < time + kGracePeriod * kMaxClockRate;
  });
}

/// A shared lock that the last node has granted alone ends with that node's lease id.
bool has_local_lock_ended(const History& history, const Operation& lock, const Operation& other) {
  return lock.end.is_sole_survivor && lock.lock.range.type == LockType::kShared &&
         history.find_eviction(lock, other);
}

bool is_subject_to_fence(const Operation& operation, const Operation& lock) {
  if (operation.opener == lock.opener && operation.transfers_data()) return true;
  if (lock.session == 0 || operation.session != lock.session) return false;
  constexpr std::array kOtherKinds{kOpen, kChmod, kSetMtime, kTruncate, kLock};
  return operation.transfers_data() || operation.is_entry_mutation() ||
         std::ranges::count(kOtherKinds, operation.kind) > 0;
}

/// Returns the successful create of `file` with O_EXCL, or null.
const Operation* find_exclusive_create(const History& history, FileId file) {
  const auto create = std::ranges::find_if(history.operations, [&](const Operation& operation) {
    return operation.kind == kCreate && operation.is_exclusive && operation.has_succeeded() &&
           operation.file == file;
  });
  return create == history.operations.end() ? nullptr : &*create;
}

/// Returns the unlinks, renames and links that may have changed a name of `file`.
std::vector<const Operation*> find_name_changes(const History& history, FileId file) {
  std::set<EntryKey> names;
  for (const Operation& operation : history.operations) {
    if (operation.is_on_entry() && operation.file == file) names.insert(operation.entry);
  }
  std::vector<const Operation*> changes;
  for (const Operation& change : history.operations) {
    const bool has_name = names.contains(change.entry);
    if (change.may_take_effect() &&
        ((change.kind == kUnlink && has_name) ||
         (change.kind == kMakeLink && change.file == file) ||
         (change.kind == kRename && (has_name || names.contains(change.new_entry))))) {
      changes.push_back(&change);
    }
  }
  return changes;
}

/// Returns whether an unlink or rename that started before `tick` may have removed a name of
/// `file`.
bool may_have_lost_name(const History& history, FileId file, Tick tick) {
  const std::set<EntryKey> names = find_possible_names(history, file);
  return std::ranges::any_of(history.operations, [&](const Operation& removal) {
    return removal.may_take_effect() && removal.start.tick < tick &&
           ((removal.kind == kUnlink && names.contains(removal.entry)) ||
            (removal.kind == kRename && names.contains(removal.new_entry)));
  });
}

bool may_be_revoked(const History& history, const Operation& lock, const Operation& operation) {
  const std::optional<Epoch> eviction = history.find_eviction(lock, operation);
  if (!eviction) return false;
  if (has_local_lock_ended(history, lock, operation)) return true;
  const bool may_end_with_file = lock.opener->end.is_sole_survivor;
  if (may_end_with_file && may_have_lost_name(history, lock.file, operation.end.tick)) return true;
  return has_grace_expired(history, lock, operation) &&
         std::ranges::any_of(history.operations, [&](const Operation& other) {
           return other.kind == kLock && other.file == lock.file && other.may_take_effect() &&
                  are_conflicting_locks(lock, other) && other.start.tick < operation.end.tick &&
                  (other.is_indeterminate() || has_grace_expired(history, lock, other));
         });
}

/// Returns whether `lock` may have excluded `request` at some time during it.
bool may_be_held_during(const FileHistory& file, const Operation& lock, const Operation& request) {
  if (!lock.may_take_effect() || lock.start.tick > request.end.tick) return false;
  return !was_released_before(*file.history, lock, request) &&
         !is_holder_dead(*file.history, lock, request.start.epoch) &&
         !was_revocable_during(*file.history, lock, request);
}

/// `first` and `second` conflict, and returned successfully in that order.
Status check_exclusion(const FileHistory& file, const Operation& first, const Operation& second) {
  const History& history = *file.history;
  const Operation* release = find_release(history, first);
  if (release && release->start.tick < second.end.tick) return {};
  // `second` may have been granted first, and lost before its paused node saw the reply.
  if (second.start.tick < first.end.tick &&
      history.has_lease_ended(second.node, second.start.epoch, first.end.latest_epoch)) {
    return {};
  }
  if (!is_holder_dead(history, first, second.end.latest_epoch) &&
      !second.end.exited_peers.contains(first.node) && !has_grace_expired(history, first, second) &&
      !has_local_lock_ended(history, first, second)) {
    return make_error(EINVAL, "lock: {} while {} is held", second.to_string(), first.to_string());
  }
  for (const Operation& operation : history.operations) {
    if (is_subject_to_fence(operation, first) && operation.has_succeeded() &&
        operation.start.tick > second.end.tick &&
        (!release || operation.start.tick < release->start.tick)) {
      return make_error(EINVAL, "lock: {} after its lock was lost to {}", operation.to_string(),
                        second.to_string());
    }
  }
  return {};
}

}  // namespace

bool may_be_fenced(const History& history, const Operation& operation) {
  return std::ranges::any_of(history.operations, [&](const Operation& lock) {
    return lock.kind == kLock && lock.may_take_effect() && lock.start.tick < operation.start.tick &&
           is_subject_to_fence(operation, lock) && !was_released_before(history, lock, operation) &&
           may_be_revoked(history, lock, operation);
  });
}

bool was_unnamed_before(const History& history, const Operation& opener, Epoch epoch) {
  const std::vector<const Operation*> changes = find_name_changes(history, opener.file);
  const auto is_unlink = [](const Operation* change) { return change->kind == kUnlink; };
  // Only the entry that created a file is certain to be in the shard of its inode.
  const Operation* create = find_exclusive_create(history, opener.file);
  return create && std::ranges::all_of(changes, is_unlink) &&
         std::ranges::any_of(changes, [&](const Operation* unlink) {
           return unlink->entry == create->entry && unlink->has_succeeded() &&
                  unlink->start.tick > std::min(create->end.tick, opener.end.tick) &&
                  unlink->end.latest_epoch < epoch;
         });
}

Status check_locks(const FileHistory& file) {
  for (const Operation* request : file.operations) {
    if (request->kind != kLock) continue;
    bool may_conflict = false;
    for (const Operation* other : file.operations) {
      if (other->kind != kLock || !are_conflicting_locks(*request, *other)) continue;
      may_conflict = may_conflict || may_be_held_during(file, *other, *request);
      if (request->has_succeeded() && other->has_succeeded() &&
          other->end.tick < request->end.tick) {
        RETURN_IF_ERROR(check_exclusion(file, *other, *request));
      }
    }
    if (request->error == EAGAIN && !may_conflict) {
      return make_error(EINVAL, "lock: nothing conflicts with {}", request->to_string());
    }
  }
  return {};
}

}  // namespace mayfly::checker
