#include "replication/rebalancing/migration.h"

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// Bounds the stall that a silent target adds to the shard's writers.
constexpr Duration kForwardTimeout = 1s;

}  // namespace

Migration::Migration(const NodeContext& context, ShardId shard, std::shared_ptr<Replica> backup,
                     CopyId target)
    : context_(context),
      backup_(std::move(backup)),
      target_(target),
      target_address_{shard, target.created, context.get_epoch()},
      start_sequence_(backup_->get_applied_sequence()) {}

Task<> Migration::copy_to_target(Reprotector& reprotector, std::stop_token stop) {
  const auto self = shared_from_this();
  if (!co_await backfill_and_seal(reprotector, stop) || state_ == State::kAborted) {
    co_return propose_abort();
  }
  state_ = State::kCommitProposed;
  context_.membership.propose_migration_step(
      {MigrationAction::kCommit, target_address_.shard, target_});
}

Task<Status> Migration::backfill_and_seal(Reprotector& reprotector, std::stop_token stop) {
  // A damaged copy stays where it is: on another node the damage would count as a second fault.
  const auto reject_range = [](FileRange) -> Task<Result<BlockList>> { co_return Error{EIO}; };
  CO_RETURN_IF_ERROR(co_await reprotector.backfill_target(backup_->get_store(), reject_range,
                                                          target_.node, target_address_, stop));
  // The pages may hold parts of mutations that the target has yet to receive.
  const SealMigration seal{target_address_, start_sequence_, backup_->get_applied_sequence(),
                           backup_->get_uncertain_changes().to_footprint()};
  for (Backoff backoff(context_); !stop.stop_requested(); co_await backoff.wait()) {
    const Status status = co_await context_.endpoint.call(target_.node, seal);
    if (status.get_code() != EAGAIN) co_return status;
  }
  co_return Error{ECANCELED};
}

Task<uint64_t> Migration::forward_mutation(Replicate request) {
  const auto self = shared_from_this();
  const uint64_t applied_sequence = backup_->get_applied_sequence();
  if (state_ == State::kAborted || is_bug_planted("migration_skips_forwarding")) {
    co_return applied_sequence;
  }
  request.copy = target_address_;
  request.position.committed = std::max(request.position.committed, start_sequence_);
  request.spent = {};
  const CallOptions options{context_.executor.get_time() + kForwardTimeout,
                            get_flow(target_address_.shard, kMinBulkBytes)};
  const auto reply = co_await context_.endpoint.call(target_.node, request, options);
  if (reply) {
    if (is_bug_planted("target_alone_acknowledges")) co_return reply->applied_sequence;
    // A mutation that arrived here out of order may have arrived at the target in order.
    co_return std::min(reply->applied_sequence, backup_->get_applied_sequence());
  }
  propose_abort();
  // A commit that was proposed may still win against the abort.
  const bool may_commit = state_ == State::kCommitProposed && !is_bug_planted("abort_is_assumed");
  co_return may_commit ? request.position.committed : applied_sequence;
}

void Migration::propose_abort() {
  if (state_ == State::kCopying) state_ = State::kAborted;
  context_.membership.propose_migration_step(
      {MigrationAction::kAbort, target_address_.shard, target_});
}

}  // namespace mayfly
