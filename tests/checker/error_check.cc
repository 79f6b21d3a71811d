#include <algorithm>
#include <cstring>

#include "base/buffer.h"
#include "checker/checks.h"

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

/// The last node gives up the mutations in flight once it has been alone for `kReadOnlyDelay`. It
/// refuses later ones with EROFS, apart from a close or unlock, which takes effect if the other
/// node returns.
bool has_met_read_only_store(const History& history, const Operation& operation) {
  return std::ranges::any_of(history.sole_survivals, [&](const SoleSurvival& survival) {
    const bool was_in_flight = operation.start.time <= survival.read_only_time;
    return survival.node == operation.node && operation.start.time <= survival.end &&
           (was_in_flight || operation.kind == kClose || operation.kind == kUnlock) &&
           survival.begin + kReadOnlyDelay / kMaxClockRate <=
               std::min(survival.end, operation.end.time);
  });
}

/// A handle keeps its file alive, unless a sole survivor could not record the open and was evicted.
bool was_handle_unprotected(const History& history, const Operation& operation) {
  return operation.opener != nullptr && operation.opener->end.is_sole_survivor &&
         history.was_evicted_during(*operation.opener, operation);
}

/// Returns whether `later_append` may have cut `append`. The stored part of an append ends at a
/// chunk boundary, where the next one then begins, unless a write or truncate has moved the end.
bool may_follow_partial_append(const History& history, const Operation& append,
                               const Operation& later_append) {
  return std::ranges::any_of(history.operations, [&](const Operation& other) {
    const bool may_begin_at_boundary =
        other.kind == kAppend && (!other.has_succeeded() || other.offset % history.chunk_size == 0);
    return (may_begin_at_boundary || other.kind == kWrite || other.kind == kTruncate) &&
           &other != &append && other.file == append.file &&
           other.start.tick < later_append.end.tick && !is_ordered_before(other, append);
  });
}

/// Such an append cannot start again, because a part of its first attempt may remain.
bool is_append_cut_after_eviction(const History& history, const Operation& append) {
  const std::optional<Epoch> eviction = history.find_eviction(append, append);
  if (append.kind != kAppend || !eviction) return false;
  return std::ranges::any_of(history.operations, [&](const Operation& other) {
    if (other.file != append.file || other.start.tick >= append.end.tick ||
        is_ordered_before(other, append)) {
      return false;
    }
    return (other.kind == kTruncate && other.offset > 0) || other.kind == kWrite ||
           (other.kind == kAppend && other.node != append.node &&
            other.end.time >= history.get_earliest_grace_end(*eviction) &&
            may_follow_partial_append(history, append, other));
  });
}

/// Returns whether all of `extent` occurs in sectors that were damaged at or after `first_tick`:
/// within one sector, or split between the end of one and the start of another.
bool occurs_in_damaged_sectors(const History& history, std::string_view extent, Tick first_tick) {
  const auto has_matching_sector = [&](const auto& predicate) {
    return std::ranges::any_of(history.damaged_sectors, [&](const auto& damage) {
      return damage.second >= first_tick && predicate(damage.first);
    });
  };
  for (size_t split_index = 1; split_index < extent.size(); ++split_index) {
    const std::string_view prefix = extent.substr(0, split_index);
    const std::string_view suffix = extent.substr(split_index);
    if (has_matching_sector([&](std::string_view sector) { return sector.ends_with(prefix); }) &&
        has_matching_sector([&](std::string_view sector) { return sector.starts_with(suffix); })) {
      return true;
    }
  }
  return has_matching_sector(
      [&](std::string_view sector) { return sector.find(extent) != std::string_view::npos; });
}

/// Returns whether a disk failed to return some of `data` at or after `first_tick`.
bool is_damaged(const History& history, std::string_view data, Tick first_tick) {
  // Shorter data need not contain an aligned word.
  if (data.size() < 2 * sizeof(uint64_t) - 1) {
    return occurs_in_damaged_sectors(history, data, first_tick);
  }
  for (size_t index = 0; index + sizeof(uint64_t) <= data.size(); ++index) {
    uint64_t word = 0;
    std::memcpy(&word, data.data() + index, sizeof(word));
    const auto damage = history.damaged_words.find(word);
    if (damage != history.damaged_words.end() && damage->second >= first_tick) return true;
  }
  return false;
}

/// Returns whether `read` needs a block that a disk failed to return, when that disk may have held
/// the only copy in reach. A refused write counts too, since another shard may have stored a part.
bool needs_lost_block(const History& history, const Operation& read) {
  if (read.kind != kRead || read.end.tick < history.block_loss_tick) return false;
  const Tick first_tick = std::min(history.block_loss_tick, read.start.tick);
  const uint64_t begin = read.offset / kBlockSize * kBlockSize;
  const uint64_t end = divide_rounding_up(read.offset + read.length, kBlockSize) * kBlockSize;
  return std::ranges::any_of(history.operations, [&](const Operation& write) {
    if ((write.kind != kWrite && write.kind != kAppend) || write.file != read.file ||
        write.start.tick > read.end.tick || write.data.empty()) {
      return false;
    }
    const std::string_view data = write.data;
    const bool has_offset = write.kind == kWrite || write.has_succeeded();
    if (!has_offset) return is_damaged(history, data, first_tick);
    // The write's part of each block is stored separately, and can be damaged separately.
    const uint64_t overlap_end = std::min(end, write.offset + data.size());
    for (uint64_t offset = std::max(begin, write.offset); offset < overlap_end;) {
      const uint64_t length = std::min(overlap_end - offset, kBlockSize - offset % kBlockSize);
      // Unrelated damage would match a head or tail of 1 or 2 bytes by chance.
      if ((length > 2 || length == data.size()) &&
          is_damaged(history, data.substr(offset - write.offset, length), first_tick)) {
        return true;
      }
      offset += length;
    }
    return false;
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
      return needs_space(operation) &&
             history.was_space_short({operation.start.time, operation.end.time});
    case EROFS:
      return is_mutation(operation) && history.was_alone_during(operation);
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
  if (history.is_fault_free && !history.has_slow_source) return false;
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
