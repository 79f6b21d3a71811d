#include <algorithm>
#include <cstring>

#include "base/buffer.h"
#include "simulator/checker/checks.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

bool needs_space(const Operation& operation) {
  switch (operation.kind) {
    case kCreate:
    case kMakeDirectory:
    case kMakeSymlink:
    case kMakeLink:
    case kRename:
    case kChmod:
    case kSetMtime:
    case kTruncate:
    case kWrite:
    case kAppend:
      return true;
    default:
      return operation.is_writable;
  }
}

bool is_mutation(const Operation& operation) {
  if (operation.kind == kClose || operation.kind == kFlush) return operation.opener->is_writable;
  if (operation.kind == kUnlock) return operation.opener->is_writable;
  return needs_space(operation) || operation.kind == kUnlink ||
         operation.kind == kRemoveDirectory || operation.kind == kLock;
}

/// The refusing node may have accepted a view that is not yet known to be decided.
bool had_too_few_nodes(const History& history, const Operation& operation) {
  const auto epoch = history.two_member_epochs.lower_bound(operation.start.epoch);
  return epoch != history.two_member_epochs.end() &&
         epoch->value <= operation.end.latest_epoch.value + 1;
}

/// The last node gives up the mutations in flight once it has been alone for 5 s.
bool has_met_read_only_store(const History& history, const Operation& operation) {
  return std::ranges::any_of(history.sole_survivals, [&](const SoleSurvival& survival) {
    return survival.node == operation.node && operation.start.time <= survival.end &&
           survival.begin + 5s / kMaxClockRate <= std::min(survival.end, operation.end.time);
  });
}

/// A handle keeps a file alive that is unlinked while its node has had a lease since the open.
/// After an eviction it does so unless space is short.
bool was_handle_unprotected(const History& history, const Operation& operation) {
  const Operation* opener = operation.opener;
  if (opener == nullptr) return false;
  if (opener->end.is_sole_survivor) return true;
  if (!history.was_evicted_during(*opener, operation)) return false;
  const Epoch eviction =
      history.lease_ends.upper_bound({opener->node, opener->start.epoch})->second;
  return history.is_space_limited || !was_unnamed_before(history, *opener, eviction);
}

/// Such an append cannot start again, because a part of its first attempt may remain.
bool is_append_cut_after_eviction(const History& history, const Operation& append) {
  if (append.kind != kAppend || !history.was_evicted_during(append, append)) return false;
  return std::ranges::any_of(history.operations, [&](const Operation& truncate) {
    return truncate.kind == kTruncate && truncate.file == append.file && truncate.offset > 0 &&
           truncate.start.tick < append.end.tick && !is_ordered_before(truncate, append);
  });
}

/// Returns whether a disk failed to return some of `data` at or after `first_tick`.
bool is_damaged(const History& history, std::string_view data, Tick first_tick) {
  // Shorter data need not contain an aligned word, and cannot be identified.
  if (data.size() < 2 * sizeof(uint64_t) - 1) return !history.damaged_words.empty();
  for (size_t index = 0; index + sizeof(uint64_t) <= data.size(); ++index) {
    uint64_t word = 0;
    std::memcpy(&word, data.data() + index, sizeof(word));
    const auto damage = history.damaged_words.find(word);
    if (damage != history.damaged_words.end() && damage->second >= first_tick) return true;
  }
  return false;
}

/// Returns whether `read` needs a block that a disk failed to return, when that disk may have held
/// the only copy in reach.
bool needs_lost_block(const History& history, const Operation& read) {
  if (read.kind != kRead || read.end.tick < history.block_loss_tick) return false;
  const Tick first_tick = std::min(history.block_loss_tick, read.start.tick);
  const uint64_t begin = read.offset / kBlockSize * kBlockSize;
  const uint64_t end = divide_rounding_up(read.offset + read.length, kBlockSize) * kBlockSize;
  return std::ranges::any_of(history.operations, [&](const Operation& write) {
    if ((write.kind != kWrite && write.kind != kAppend) || write.file != read.file ||
        write.start.tick > read.end.tick || write.data.empty() || !write.may_take_effect()) {
      return false;
    }
    const std::string_view data = write.data;
    const bool has_offset = write.kind == kWrite || write.has_succeeded();
    if (!has_offset) return is_damaged(history, data, first_tick);
    const uint64_t overlap_begin = std::max(begin, write.offset);
    const uint64_t overlap_end = std::min(end, write.offset + data.size());
    return overlap_begin < overlap_end &&
           is_damaged(history,
                      data.substr(overlap_begin - write.offset, overlap_end - overlap_begin),
                      first_tick);
  });
}

bool has_cause(const History& history, const Operation& operation) {
  switch (operation.error) {
    case EIO:
      // In the second case, `check_namespace` verifies that the file had lost its name.
      return is_io_error_justified(history, operation) ||
             was_handle_unprotected(history, operation);
    case EAGAIN:
    case EINTR:
      return operation.kind == kLock && (operation.lock_timeout > 0s) == (operation.error == EINTR);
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

bool is_io_error_justified(const History& history, const Operation& operation) {
  if (operation.end.tick >= history.data_loss_tick) return true;
  if (needs_lost_block(history, operation)) return true;
  if (may_be_fenced(history, operation)) return true;
  if (is_mutation(operation) && has_met_read_only_store(history, operation)) return true;
  if (is_append_cut_after_eviction(history, operation)) return true;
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
