#include "metadata/protocol/entry_condition.h"

#include "base/planted_bug.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

Task<Result<int64_t>> read_ctime(MetadataShard& shard, FileId file) {
  if (shard.has_inode_of(file)) {
    CO_ASSIGN_OR_RETURN(const Inode inode, co_await collect_flushes(shard, file));
    co_return inode.ctime_ns;
  }
  const ShardId inode_shard = get_inode_shard(file);
  CO_ASSIGN_OR_RETURN(const std::vector<InodeGrant> grants,
                      co_await shard.call_shards({&inode_shard, 1}, GetInode{file}));
  co_return grants.front().state.attributes.ctime_ns;
}

}  // namespace

Task<Status> check_condition(MetadataShard& shard, const std::optional<Entry>& entry,
                             const EntryCondition& condition) {
  if (condition.must_be_absent && entry) co_return Error{ECANCELED};
  if (!condition.file) co_return {};
  if (!entry || entry->file != condition.file) co_return Error{ECANCELED};
  if (!condition.ctime_ns) co_return {};
  // After the recall no node reaches the file by this name until the latch ends. So a later change
  // of the inode is one to a file that has already lost its name.
  CO_RETURN_IF_ERROR(co_await shard.get_holders().recall_file(entry->file, RecallScope::kName));
  CO_ASSIGN_OR_RETURN(const int64_t ctime_ns, co_await read_ctime(shard, entry->file));
  co_return ctime_ns == condition.ctime_ns ? Status() : Error{ECANCELED};
}

Task<Status> confirm_change(MetadataShard& shard, LeasedNode requester, uint64_t change_id,
                            const std::optional<Entry>& replaced) {
  HolderTable& holders = shard.get_holders();
  // A node that has cached the name could otherwise open `replaced` after the caller's timeout.
  if (replaced)
    CO_RETURN_IF_ERROR(co_await holders.recall_file(replaced->file, RecallScope::kName));
  CO_ASSIGN_OR_RETURN(const std::vector<bool> replies,
                      co_await holders.call_writers(IsChangeAwaited{change_id}, {requester}));
  const bool is_confirmed = shard.get_context().is_lease_current(requester.node, requester.lease)
                                ? replies.front() || is_bug_planted("abandoned_change_applied")
                                : is_bug_planted("evicted_requester_linked");
  co_return is_confirmed ? Status() : Error{kConflict};
}

}  // namespace mayfly
