#include "metadata/namespace/intents.h"

#include "base/planted_bug.h"
#include "metadata/namespace/entry_removal.h"
#include "metadata/namespace/links.h"
#include "metadata/namespace/orphans.h"
#include "metadata/namespace/rename.h"

namespace mayfly {
namespace {

void end_first_poll(MetadataShard& shard, TransactionId transaction) {
  if (shard.get_unpolled_orphans().erase(transaction) > 0)
    shard.get_release_condition().notify_all();
}

Task<> run_stages(std::shared_ptr<MetadataShard> shard, TransactionId transaction) {
  PrimaryShard& primary = shard->get_primary();
  Backoff backoff(shard->get_context(), 1s);
  std::optional<OrphanPolling> polling;
  while (co_await primary.wait_until_open() && co_await primary.wait_for_commit()) {
    const std::optional<Intent> intent =
        load_record(shard->get_store(), make_intent_key(transaction));
    if (!intent) co_return end_first_poll(*shard, transaction);
    const auto run_stage = [&](const auto& stage) {
      return run_intent(*shard, transaction, stage);
    };
    const Status status = co_await std::visit(run_stage, *intent);
    end_first_poll(*shard, transaction);
    if (status) {
      shard->get_release_condition().notify_all();
    } else {
      if (std::holds_alternative<OrphanIntent>(*intent)) {
        if (!polling) polling.emplace(*shard);
        co_await polling->wait_for_poll();
      }
      co_await backoff.wait();
    }
  }
  shard->get_release_condition().notify_all();
}

}  // namespace

TransactionId add_intent(MetadataShard& shard, Mutation& mutation, const Intent& intent) {
  const TransactionId transaction{shard.allocate_id(mutation)};
  put_record(mutation, make_intent_key(transaction), intent);
  return transaction;
}

void start_intent(MetadataShard& shard, std::optional<TransactionId> transaction) {
  if (!transaction) return;
  if (!shard.get_possible_survivors().list_nodes().empty()) {
    const std::optional<Intent> intent =
        load_record(shard.get_store(), make_intent_key(*transaction));
    if (intent && std::holds_alternative<OrphanIntent>(*intent))
      shard.get_unpolled_orphans().insert(*transaction);
  }
  shard.get_context().executor.spawn(run_stages(shard.shared_from_this(), *transaction));
}

Task<> wait_for_first_polls(MetadataShard& shard) {
  // A poll also waits for the writes in flight of a file that is still open.
  constexpr Duration kTimeout = 1s;
  const absl::btree_set<TransactionId>& orphans = shard.get_unpolled_orphans();
  if (orphans.empty() || is_bug_planted("unlink_precedes_first_poll")) co_return;
  const TransactionId last = *orphans.rbegin();
  const TimePoint deadline = shard.get_context().executor.get_time() + kTimeout;
  while (!orphans.empty() && *orphans.begin() <= last && !shard.get_primary().is_deposed()) {
    if (!co_await shard.get_release_condition().wait(deadline)) break;
  }
}

std::vector<TransactionId> list_intents(const MetadataShard& shard) {
  std::vector<TransactionId> transactions;
  const std::string first_key = make_intent_key({}).bytes;
  shard.get_store().scan_records(first_key, [&](std::string_view key, std::string_view) {
    if (key.front() != first_key.front()) return false;
    transactions.push_back({get_key_id(key)});
    return true;
  });
  return transactions;
}

void resume_intents(MetadataShard& shard) {
  for (const TransactionId transaction : list_intents(shard)) start_intent(shard, transaction);
}

Status erase_intent(MetadataShard& shard, TransactionId transaction) {
  Mutation mutation;
  erase_record(mutation, make_intent_key(transaction));
  return shard.get_primary().submit_mutation(std::move(mutation));
}

}  // namespace mayfly
