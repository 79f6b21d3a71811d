#include "metadata/orphans.h"

#include "base/planted_bug.h"
#include "metadata/chunks.h"
#include "metadata/damaged_files.h"
#include "metadata/intents.h"
#include "metadata/locks.h"
#include "metadata/writers.h"

namespace mayfly {
namespace {

bool is_in_use(const MetadataShard& shard, FileId file, const Inode& inode) {
  if (is_bug_planted("open_file_freed")) return false;
  return !inode.writers.empty() || shard.get_holders().has_holders(file) ||
         (inode.is_importing && shard.get_imports().has_running_steps(file));
}

/// Erases what this shard holds of `file`. Returns the intent for its chunks in other shards.
std::optional<Intent> erase_inode(const MetadataShard& shard, Mutation& mutation, FileId file,
                                  const Inode& inode) {
  erase_record(mutation, make_inode_key(file));
  erase_locks(shard, mutation, file);
  update_damage_index(mutation, file, inode.is_damaged, false);
  if (inode.is_importing) erase_import(shard.get_store(), mutation, file);
  add_trim(mutation, file, 0);
  if (!has_remote_chunks(inode)) return std::nullopt;
  return EraseChunksIntent{{file, inode.chunk_limit, inode.local_range}};
}

}  // namespace

std::optional<TransactionId> free_or_orphan_inode(MetadataShard& shard, Mutation& mutation,
                                                  FileId file, Inode& inode) {
  if (is_in_use(shard, file, inode)) {
    put_inode(mutation, file, inode);
    return add_intent(shard, mutation, OrphanIntent{file});
  }
  const std::optional<Intent> intent = erase_inode(shard, mutation, file, inode);
  if (!intent) return std::nullopt;
  return add_intent(shard, mutation, *intent);
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const OrphanIntent& intent) {
  const FileLatch latch = co_await shard.latch_file(intent.file);
  if (!load_record(shard.get_store(), make_intent_key(id))) co_return {};  // See `LinkFile`.
  CO_RETURN_IF_ERROR(co_await poll_writers(shard, intent.file));
  CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(intent.file, RecallScope::kAll));
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(intent.file));
  // Closing a file sends no message, so this stage is repeated until the file is closed.
  if (is_in_use(shard, intent.file, inode)) co_return Error{EBUSY};
  Mutation mutation;
  if (const std::optional<Intent> next = erase_inode(shard, mutation, intent.file, inode)) {
    put_record(mutation, make_intent_key(id), *next);
  } else {
    erase_record(mutation, make_intent_key(id));
  }
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const EraseChunksIntent& intent) {
  CO_RETURN_IF_ERROR(co_await trim_chunks(shard, intent.chunks, 0));
  co_return erase_intent(shard, id);
}

}  // namespace mayfly
