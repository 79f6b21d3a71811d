#include <algorithm>

#include "simulator/checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

/// Returns the unlock or close that follows `lock` on its handle, or null.
const Operation* find_release(const FileHistory& file, const Operation& lock) {
  const auto release = std::ranges::find_if(file.operations, [&](const Operation* operation) {
    return (operation->kind == kUnlock || operation->kind == kClose) &&
           operation->opener == lock.opener && operation->start.tick > lock.start.tick;
  });
  return release == file.operations.end() ? nullptr : *release;
}

/// Returns whether `lock` may have been held at some time during `request`.
bool may_be_held_during(const FileHistory& file, const Operation& lock, const Operation& request) {
  if (!lock.may_take_effect() || lock.start.tick > request.end.tick) return false;
  if (lock.is_indeterminate()) return true;
  const Operation* release = find_release(file, lock);
  if (release && release->has_succeeded() && release->end.tick < request.start.tick) return false;
  return !file.history->has_lease_ended(lock.node, lock.end.epoch, request.start.epoch);
}

/// `first` and `second` conflict, and returned successfully in that order.
Status check_exclusion(const FileHistory& file, const Operation& first, const Operation& second) {
  const Operation* release = find_release(file, first);
  if (release && release->start.tick < second.end.tick) return {};
  const History& history = *file.history;
  // `second` may have been granted first, and lost before its paused node saw the reply.
  if (second.start.tick < first.end.tick &&
      history.has_lease_ended(second.node, second.start.epoch, first.end.latest_epoch)) {
    return {};
  }
  if (!history.has_lease_ended(first.node, first.start.epoch, second.end.latest_epoch)) {
    return make_error(EINVAL, "lock: {} while {} is held", second.to_string(), first.to_string());
  }
  for (const Operation* io : file.operations) {
    if (io->held_lock == &first && io->transfers_data() && io->has_succeeded() &&
        io->start.tick > second.end.tick) {
      return make_error(EINVAL, "lock: {} after its lock was lost to {}", io->to_string(),
                        second.to_string());
    }
  }
  return {};
}

}  // namespace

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
