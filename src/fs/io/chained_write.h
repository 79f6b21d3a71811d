#pragma once

#include <memory>
#include <optional>

#include "base/condition.h"
#include "replication/requests/request.h"

namespace mayfly {

/// One piece of a long write whose pieces are in flight together. A piece is stored only if its
/// predecessor is, so a fault leaves a prefix. See journal/pipelined-writes.md.
///
/// A piece copies its bytes at once. It follows a predecessor in the same shard without waiting for
/// the reply, since the primary checks the order. Methods run on the executor.
class ChainedWrite {
 public:
  enum class State : uint8_t { kStarted, kAdmitted, kSent, kStored, kFailed };

  /// `predecessor` is null for the first piece.
  explicit ChainedWrite(std::shared_ptr<ChainedWrite> predecessor)
      : predecessor_(std::move(predecessor)) {}

  /// Precedes `FileSystem::write_file`, so that a piece holds nothing that its predecessor still
  /// needs. Returns false if that has failed.
  Task<bool> wait_for_turn() const {
    while (get_predecessor_state() == State::kStarted) co_await wait_for_predecessor();
    co_return get_predecessor_state() != State::kFailed;
  }

  /// The creator calls it once the outcome is known. Only the first call counts.
  void finish(bool is_stored) {
    if (state_ < State::kStored) advance_state(is_stored ? State::kStored : State::kFailed);
    predecessor_ = nullptr;
  }

  /// Records that the piece has its memory, and its node the registration as a writer.
  void record_admission() { advance_state(State::kAdmitted); }

  void record_request(ShardId shard, const RequestId& request) {
    shard_ = shard;
    request_ = request;
    advance_state(State::kSent);
  }

  State get_predecessor_state() const {
    return predecessor_ ? predecessor_->state_ : State::kStored;
  }

  /// Returns the predecessor's request, if that is in flight to `shard`.
  std::optional<RequestId> find_predecessor_request(ShardId shard) const {
    if (get_predecessor_state() != State::kSent || predecessor_->shard_ != shard)
      return std::nullopt;
    return predecessor_->request_;
  }

  /// Waits for a change of the state of a predecessor that has not finished.
  Condition::Awaiter wait_for_predecessor(TimePoint deadline = kNoDeadline) const {
    return predecessor_->changed_.wait(deadline);
  }

 private:
  void advance_state(State state) {
    state_ = std::max(state_, state);
    changed_.notify_all();
  }

  std::shared_ptr<ChainedWrite> predecessor_;
  State state_ = State::kStarted;
  ShardId shard_;
  RequestId request_;
  Condition changed_;
};

}  // namespace mayfly
