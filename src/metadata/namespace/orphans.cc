#include "metadata/namespace/orphans.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/appends.h"
#include "metadata/files/chunks.h"
#include "metadata/files/damaged_files.h"
#include "metadata/files/inode_pins.h"
#include "metadata/files/users.h"
#include "metadata/locks/locks.h"
#include "metadata/namespace/intents.h"
#include "metadata/writers/writers.h"

namespace mayfly {
namespace {

/// Beyond this many orphans, a shard polls its old ones once in `kShardPollInterval`.
constexpr size_t kFewOrphansCount = 8;
constexpr Duration kShardPollInterval = 200ms;
/// How often a waiting orphan checks the count and its primary's term.
constexpr Duration kDelayCheckInterval = 1s;

/// Returns the holders and writers of `file`, and `others`: sorted, and each node at most once.
Users collect_users(const MetadataShard& shard, FileId file, const Inode& inode, Users others) {
  std::ranges::copy(inode.writers, std::back_inserter(others));
  std::ranges::copy(shard.get_holders().select_holders(file, RecallScope::kAll),
                    std::back_inserter(others));
  std::erase_if(others, [&](LeasedNode user) { return shard.get_evictions().is_dead(user); });
  std::ranges::sort(others);
  others.erase(std::ranges::unique(others, {}, &LeasedNode::node).begin(), others.end());
  return others;
}

/// Recalls `file`, also from those of `users` that have rejoined. Returns the users that it missed,
/// and the nodes that use `file`.
Task<Result<Users>> recall_users(MetadataShard& shard, FileId file, Users users) {
  const NodeContext& context = shard.get_context();
  Users asked;
  for (const LeasedNode user : users) {
    const RequestId request{user.node, context.get_view().get_lease_id(user.node)};
    if (shard.get_holders().add_holder(file, request, false, Hold::kHeld)) {
      asked.push_back({user.node, request.lease});
    }
  }
  CO_ASSIGN_OR_RETURN(const Users active, co_await shard.get_holders().poll_holders(file));
  std::erase_if(users, [&](LeasedNode user) {
    const LeasedNode member{user.node, context.get_view().get_lease_id(user.node)};
    return std::ranges::count(asked, member) > 0 || is_bug_planted("evicted_user_forgotten");
  });
  // A sole survivor opens without a request, so its earlier release may have erased its hold since.
  if (!is_bug_planted("late_release_ends_use"))
    std::ranges::copy(active, std::back_inserter(users));
  co_return users;
}

bool is_in_use(const MetadataShard& shard, FileId file, const Inode& inode) {
  if (is_bug_planted("open_file_freed")) return false;
  return !inode.writers.empty() || shard.get_holders().has_holders(file) ||
         shard.get_pins().is_pinned(file) ||
         (inode.is_importing && shard.get_imports().has_running_steps(file));
}

/// Erases what this shard holds of `file`. Returns the intent for its chunks in other shards.
std::optional<Intent> erase_inode(const MetadataShard& shard, Mutation& mutation, FileId file,
                                  const Inode& inode) {
  erase_record(mutation, make_inode_key(file));
  erase_locks(shard, mutation, file);
  erase_append_state(shard, mutation, file);
  if (const auto key = make_users_key(file); load_record(shard.get_store(), key)) {
    erase_record(mutation, key);
  }
  erase_damage_record(mutation, file, inode);
  if (inode.is_importing) erase_import(shard.get_store(), mutation, file);
  add_trim(mutation, file, 0);
  if (!has_remote_chunks(inode)) return std::nullopt;
  return EraseChunksIntent{{file, inode.chunk_limit, inode.local_range}};
}

}  // namespace

std::optional<TransactionId> free_or_orphan_inode(MetadataShard& shard, Mutation& mutation,
                                                  FileId file, Inode& inode) {
  Users unasked = list_evicted_users(shard, file);
  std::ranges::copy(list_evicted_lock_holders(shard, file), std::back_inserter(unasked));
  std::ranges::copy(shard.get_released_handles().list_evicted_closers(inode),
                    std::back_inserter(unasked));
  // A sole survivor can open the file until the unlink is committed, so only a later poll tells.
  if (inode.type == FileType::kRegular) {
    std::ranges::copy(shard.get_possible_survivors().list_nodes(), std::back_inserter(unasked));
  }
  if (is_in_use(shard, file, inode) || !unasked.empty()) {
    put_inode(mutation, file, inode);
    put_record(mutation, make_users_key(file),
               collect_users(shard, file, inode, std::move(unasked)));
    return add_intent(shard, mutation, OrphanIntent{file});
  }
  const std::optional<Intent> intent = erase_inode(shard, mutation, file, inode);
  if (!intent) return std::nullopt;
  return add_intent(shard, mutation, *intent);
}

OrphanPolling::OrphanPolling(MetadataShard& shard)
    : shard_(shard), start_time_(shard.get_context().executor.get_time()) {
  ++shard.get_polled_orphan_count();
}

Task<> OrphanPolling::wait_for_poll() const {
  if (is_bug_planted("orphan_polls_not_spaced")) co_return;
  const Duration age = shard_.get_context().executor.get_time() - start_time_;
  for (Duration delay{}; !shard_.get_primary().is_deposed(); delay += kDelayCheckInterval) {
    const size_t count = shard_.get_polled_orphan_count();
    const Duration max_delay = static_cast<int64_t>(count) * kShardPollInterval;
    if (count <= kFewOrphansCount || delay > std::min(age, max_delay)) co_return;
    co_await sleep_for(kDelayCheckInterval);
  }
}

Task<Status> run_intent(MetadataShard& shard, TransactionId id, const OrphanIntent& intent) {
  const FileLatch latch = co_await shard.latch_file(intent.file);
  if (!load_record(shard.get_store(), make_intent_key(id))) co_return {};  // See `LinkFile`.
  const std::optional<Users> stored = load_record(shard.get_store(), make_users_key(intent.file));
  Users users = stored.value_or(Users());
  CO_ASSIGN_OR_RETURN(Inode inode, shard.load_inode(intent.file));
  // A node may have opened the file since the last poll, and be evicted during this one.
  if (stored && !is_bug_planted("late_user_forgotten")) {
    users = collect_users(shard, intent.file, inode, std::move(users));
  }
  if (!stored) {
    // The creator of an unnamed file is no holder if its reply was repeated by a new primary, and
    // the poll removes it from `inode.writers` once it has begun to link the file.
    std::ranges::copy_if(inode.writers, std::back_inserter(users),
                         [&](LeasedNode writer) { return !is_evicted(shard, writer); });
  }
  CO_RETURN_IF_ERROR(co_await poll_writers(shard, intent.file));
  CO_ASSIGN_OR_RETURN(users, co_await recall_users(shard, intent.file, std::move(users)));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(intent.file));
  MAYFLY_CHECK(inode.count_links() == 0);
  if (stored) users = collect_users(shard, intent.file, inode, std::move(users));
  Mutation mutation;
  // Closing a file sends no message, so this stage is repeated until the file is closed.
  if (is_in_use(shard, intent.file, inode) || !users.empty()) {
    if (stored && users != stored) {
      put_record(mutation, make_users_key(intent.file), users);
      CO_RETURN_IF_ERROR(shard.get_primary().submit_mutation(std::move(mutation)));
    }
    co_return Error{EBUSY};
  }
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
