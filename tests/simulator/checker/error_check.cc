#include "simulator/checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

/// A node's clock runs at most this much faster than the true time.
constexpr double kMaxClockRate = 1.02;

bool needs_space(const Operation& operation) {
  switch (operation.kind) {
    case kCreate:
    case kMakeDirectory:
    case kMakeSymlink:
    case kRename:
    case kChmod:
    case kTruncate:
    case kWrite:
    case kAppend:
      return true;
    default:
      return operation.is_writable;
  }
}

bool is_mutation(const Operation& operation) {
  if (operation.kind == kFlush || operation.kind == kClose) return operation.opener->is_writable;
  return needs_space(operation) || operation.kind == kUnlink || operation.kind == kRemoveDirectory;
}

/// The refusing node may be ahead of the caller by a view that it has accepted.
bool had_too_few_nodes(const History& history, const Operation& operation) {
  const auto epoch = history.two_member_epochs.lower_bound(operation.start.epoch);
  return epoch != history.two_member_epochs.end() && epoch->value <= operation.end.epoch.value + 1;
}

bool has_cause(const History& history, const Operation& operation) {
  switch (operation.error) {
    case EIO:
      // For an evicted handle, `check_namespace` verifies that the file had lost its name.
      return is_unavailability_justified(history, operation) ||
             (operation.opener &&
              history.has_lease_ended(operation.node, operation.opener->start.epoch,
                                      operation.end.epoch));
    case ENOSPC:
      return history.is_space_limited && needs_space(operation);
    case EROFS:
      return is_mutation(operation) && had_too_few_nodes(history, operation);
    // `check_namespace` verifies the remaining errors.
    case ESTALE:
      return !operation.opener;
    case ENOENT:
      return operation.is_on_entry() || operation.kind == kList;
    default:
      return operation.is_on_entry();
  }
}

}  // namespace

bool is_unavailability_justified(const History& history, const Operation& operation) {
  if (operation.end.tick >= history.data_loss_tick) return true;
  const auto earliest_timeout = operation.start.time + history.io_timeout / kMaxClockRate;
  return earliest_timeout <= operation.end.time && earliest_timeout <= history.recovery_deadline;
}

Status check_errors(const History& history) {
  for (const Operation& operation : history.operations) {
    if (operation.error != 0 && !has_cause(history, operation)) {
      return make_error(EINVAL, "error without a cause: {} after {} ms", operation.to_string(),
                        (operation.end.time - operation.start.time) / 1ms);
    }
  }
  return {};
}

}  // namespace mayfly::checker
