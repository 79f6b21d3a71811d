#include "metadata/namespace/entry_removal.h"

#include "base/planted_bug.h"
#include "metadata/namespace/entries.h"
#include "metadata/namespace/intents.h"
#include "metadata/namespace/links.h"

namespace mayfly {
namespace {

/// Returns the entry that a rename puts in the place of the prepared entry `name`, if any.
std::optional<Entry> find_replacement(const MetadataShard& shard, const EntryName& name) {
  for (const TransactionId transaction : list_intents(shard)) {
    const Intent intent = *load_record(shard.get_store(), make_intent_key(transaction));
    const auto* removal = std::get_if<RemoveEntryIntent>(&intent);
    if (removal == nullptr || removal->name != name) continue;
    if (const auto* replacement = std::get_if<Entry>(&removal->purpose)) return *replacement;
  }
  return std::nullopt;
}

}  // namespace

bool needs_removal_transaction(const MetadataShard& shard, const Entry& entry) {
  return entry.type == FileType::kDirectory ||
         (!shard.has_inode_of(entry.file) && !is_bug_planted("link_dropped_after_reply"));
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const RemoveEntryIntent& intent) {
  const Entry entry = *shard.load_entry(intent.name);
  const TransactionId transaction = entry.preparation->transaction;
  const ShardId inode_shard = get_inode_shard(entry.file);
  Task<Status> decision =
      entry.type == FileType::kDirectory
          ? shard.call_shard(inode_shard,
                             FreeDirectory{entry.file, transaction, intent.refuses_annotated})
          : shard.update_shard(inode_shard, DropLink{entry.get_link()});
  const Status outcome = co_await decision;

  Mutation mutation;
  if (const auto* replacement = std::get_if<Entry>(&intent.purpose)) {
    resolve_entry(mutation, intent.name, outcome ? *replacement : entry);
    put_record(mutation, make_decision_key(transaction), outcome);
  } else {
    resolve_entry(mutation, intent.name, outcome ? std::nullopt : std::optional(entry));
    store_outcome(shard, mutation, std::get<RequestId>(intent.purpose), outcome);
  }
  erase_record(mutation, make_intent_key(id));
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

Task<Result<bool>> is_entry_linked(MetadataShard& shard, const Entry& entry) {
  const ShardId inode_shard = get_inode_shard(entry.file);
  if (entry.type != FileType::kDirectory) {
    co_return co_await shard.call_shard(inode_shard, HasLink{entry.get_link()});
  }
  const auto directory = co_await shard.call_shard(inode_shard, GetDirectory{entry.file});
  if (!directory && directory.get_code() != ESTALE) co_return directory.get_error();
  co_return directory.is_ok();
}

Task<Result<std::optional<Entry>>> derive_prepared_entry(MetadataShard& shard,
                                                         const EntryName& name,
                                                         const Entry& entry) {
  const TransactionId transaction = entry.preparation->transaction;
  const auto intent = load_record(shard.get_store(), make_intent_key(transaction));
  const auto* rename = intent ? std::get_if<RenameIntent>(&*intent) : nullptr;
  if (rename != nullptr && rename->source == name) {
    const ShardId target_shard = get_entry_shard(shard.get_context().layout, rename->target);
    CO_ASSIGN_OR_RETURN(
        const bool is_moved,
        co_await shard.call_shard(target_shard, IsRenameCommitted{transaction, rename->target}));
    co_return is_moved ? std::nullopt : std::optional(entry);
  }
  const std::optional<Entry> replacement = find_replacement(shard, name);
  CO_ASSIGN_OR_RETURN(const bool is_linked, co_await is_entry_linked(shard, entry));
  co_return is_linked ? entry : replacement;
}

}  // namespace mayfly
