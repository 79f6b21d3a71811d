#include "metadata/files/mount_updates.h"

#include <algorithm>

#include "base/byte_range_set.h"
#include "base/planted_bug.h"
#include "base/task_group.h"
#include "metadata/files/appends.h"
#include "metadata/files/users.h"
#include "metadata/writers/writer_syncs.h"

namespace mayfly {
namespace {

/// A round with fewer calls costs less than the delay that would let more closes share it.
constexpr size_t kMinBatchedCallCount = 4;

/// A shard's table holds the rows of two files that all nodes have open, and this many more.
constexpr size_t kSpareRowCount = 64;

/// Returns whether `node` is no member, and may not have dropped its pages yet.
bool is_dropping_pages(const MetadataShard& shard, NodeId node) {
  return !shard.get_context().get_view().is_member(node) &&
         shard.get_evictions().was_evicted_within(node, 2 * kMappedPageDropDelay) &&
         !is_bug_planted("page_drop_not_awaited");
}

/// Returns the nodes that `action` concerns, under their current lease ids.
std::vector<LeasedNode> select_nodes(const MetadataShard& shard, FileId file, const Inode& inode,
                                     MountAction action) {
  const NodeContext& context = shard.get_context();
  // The kernel's size also concerns a write-only descriptor: it resolves a lock from SEEK_END.
  Users nodes = action == MountAction::kApplyChanges ? inode.writers : list_reading_writers(inode);
  if (action != MountAction::kWriteBack && action != MountAction::kAnnounceWriter) {
    std::ranges::copy(load_users(shard, file), std::back_inserter(nodes));
    if (!is_bug_planted("granted_reader_not_updated")) {
      std::ranges::copy(shard.get_holders().select_holders(file, RecallScope::kReader),
                        std::back_inserter(nodes));
    }
    std::ranges::copy(shard.get_reader_grants().list_unknown_users(file),
                      std::back_inserter(nodes));
    if (!are_readers_listed(context.get_view())) {
      for (const NodeId member : context.get_view().get_members()) nodes.push_back({member});
    }
  }
  for (LeasedNode& node : nodes) node.lease = context.get_view().get_lease_id(node.node);
  std::erase_if(nodes, [&](LeasedNode node) {
    return !context.is_lease_current(node.node, node.lease) && !is_dropping_pages(shard, node.node);
  });
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

bool has_other_node(std::span<const LeasedNode> nodes, NodeId sender) {
  return std::ranges::any_of(nodes, [&](LeasedNode node) { return node.node != sender; });
}

Task<Status> call_mounts(MetadataShard& shard, FileId file, MountAction action) {
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(file));
  const UpdateMount request{.update = {file, action}};
  CO_ASSIGN_OR_RETURN(const auto replies, co_await shard.get_holders().call_writers(
                                              request, select_nodes(shard, file, inode, action)));
  if (action == MountAction::kFindReaders &&
      std::ranges::any_of(replies, &MountState::has_readers)) {
    co_return Error{EBUSY};
  }
  co_return {};
}

/// The changes that one round applies.
struct Round {
  FileId file;
  std::vector<MountTable::PendingChanges> pending;
  uint32_t truncate_count = 0;
  uint64_t min_size = 0;
  uint64_t published_size = 0;      ///< The part of `min_size` that any later open finds too.
  std::vector<LeasedNode> readers;  ///< The nodes that may have a readable descriptor, sorted.
};

Round plan_round(MetadataShard& shard, FileId file, const Inode& inode) {
  Round round{file,
              shard.get_mounts().pending_changes[file],
              static_cast<uint32_t>(inode.generation),
              inode.size,
              inode.size,
              select_nodes(shard, file, inode, MountAction::kResize)};
  for (const auto& [sender, changes] : round.pending) {
    if (changes.truncate_count != round.truncate_count) continue;
    round.min_size = std::max(round.min_size, changes.min_size);
    if (std::ranges::count(inode.deferring_writers, sender) > 0)
      round.published_size = std::max(round.published_size, changes.min_size);
  }
  return round;
}

/// Returns the ranges that overlap `extent`, and that nodes other than `node` have changed.
std::vector<ByteRange> list_changed_ranges(const Round& round, NodeId node, ByteRange extent) {
  ByteRangeSet ranges;
  if (extent.get_length() == 0) return {};
  for (const auto& [sender, changes] : round.pending) {
    if (sender.node == node) continue;
    for (const ByteRange range : changes.ranges)
      ranges.add_range({std::max(range.begin, extent.begin), std::min(range.end, extent.end)});
  }
  return ranges.get_ranges();
}

/// Calls the mount of `node`, unless its row shows that `round` does not concern it.
Task<Status> call_changed_mount(MetadataShard& shard, const Round& round, LeasedNode node) {
  auto& rows = shard.get_mounts().rows;
  const std::pair key(round.file, node.node);
  MountTable::Row row = rows[key];
  if (row.truncate_count != round.truncate_count) row = {};
  const bool ignores_size = row.ignores_size && !std::ranges::binary_search(round.readers, node);
  const bool has_size = row.page_extent && (round.min_size <= row.min_size || ignores_size);
  UpdateMount request{.update = {round.file, MountAction::kApplyChanges}};
  request.update.changes = {
      list_changed_ranges(round, node.node, row.page_extent.value_or(ByteRange{0, kMaxFileSize})),
      round.truncate_count, has_size ? 0 : round.min_size};
  if (has_size && request.update.changes.ranges.empty()) co_return {};
  rows[key] = {};
  const std::vector nodes = {node};
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await shard.get_holders().call_writers(request, nodes));
  while (is_dropping_pages(shard, node.node)) co_await sleep_for(kMappedPageDropDelay / 10);
  if (rows.contains(key) || is_bug_planted("overtaken_page_extent_used")) {
    rows[key] = {replies.front().page_extent, round.truncate_count,
                 std::max(row.min_size, has_size ? 0 : round.published_size),
                 replies.front().ignores_size};
  }
  co_return {};
}

void forget_outdated_rows(MetadataShard& shard) {
  const NodeContext& context = shard.get_context();
  MountTable& table = shard.get_mounts();
  const size_t member_count = context.get_view().get_members().size();
  // A sole survivor reads pages without an announcement.
  if (std::exchange(table.epoch, context.get_epoch()) != context.get_epoch() ||
      member_count <= kMinMemberCount || table.rows.size() > 2 * member_count + kSpareRowCount) {
    table.rows.clear();
  }
}

/// Returns the number of mounts that a round would call for a new size of `file`.
size_t count_size_users(MetadataShard& shard, FileId file) {
  const Result<Inode> inode = shard.load_inode(file);
  if (!inode) return 0;
  const auto readers = select_nodes(shard, file, *inode, MountAction::kResize);
  const auto& rows = shard.get_mounts().rows;
  return std::ranges::count_if(select_nodes(shard, file, *inode, MountAction::kApplyChanges),
                               [&](LeasedNode node) {
                                 const auto row = rows.find({file, node.node});
                                 return row == rows.end() || !row->second.ignores_size ||
                                        std::ranges::binary_search(readers, node);
                               });
}

Task<Status> apply_pending_changes(MetadataShard& shard, FileId file) {
  // Appends take turns, so each of their closes would otherwise cost a round of its own.
  if (shard.get_turn_queues().count_users(file) > 0 &&
      count_size_users(shard, file) >= kMinBatchedCallCount) {
    co_await wait_for_queued_appends(shard, file);
  }
  auto& pending_changes = shard.get_mounts().pending_changes;
  const Result<Inode> inode = shard.load_inode(file);
  if (!inode) pending_changes.erase(file);
  CO_RETURN_IF_ERROR(inode);
  forget_outdated_rows(shard);
  const Round round = plan_round(shard, file, *inode);
  const auto nodes = select_nodes(shard, file, *inode, MountAction::kApplyChanges);
  // After a failure the changes stay, since each request that has shared the round repeats it.
  CO_RETURN_IF_ERROR(co_await run_concurrently(nodes.size(), kCallConcurrency, [&](size_t index) {
    return call_changed_mount(shard, round, nodes[index]);
  }));
  auto& pending = pending_changes.at(file);
  pending.erase(pending.begin(), pending.begin() + std::ssize(round.pending));
  if (pending.empty()) pending_changes.erase(file);
  co_return {};
}

}  // namespace

bool is_open_elsewhere(MetadataOperation operation, FileId file, const Inode& inode) {
  return !operation.shard.get_holders().is_recovered() ||
         has_other_node(select_nodes(operation.shard, file, inode, MountAction::kApplyChanges),
                        operation.get_sender().node);
}

Task<Status> serve_request(MetadataOperation operation, const UpdateMounts& request) {
  if (operation.attempt.is_read_only()) co_return {};  // A sole survivor reaches no other node.
  MetadataShard& shard = operation.shard;
  if (request.action == MountAction::kAnnouncePages) {
    shard.get_mounts().rows.erase({request.file, operation.get_sender().node});
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await shard.get_holders().wait_for_recovery());
  CO_ASSIGN_OR_RETURN(const Inode inode, shard.load_inode(request.file));
  if (!has_other_node(select_nodes(shard, request.file, inode, request.action),
                      operation.get_sender().node)) {
    co_return {};
  }
  if (request.action == MountAction::kFindReaders &&
      has_other_node(list_reading_writers(inode), operation.get_sender().node)) {
    co_return Error{EBUSY};
  }
  const bool has_changes = request.action == MountAction::kApplyChanges;
  if (has_changes) {
    shard.get_mounts().pending_changes[request.file].push_back(
        {operation.get_sender(), request.changes});
  }
  co_return co_await shard.get_coalescer().share_request(
      RequestCoalescer::make_key<UpdateMounts>(request.file, encode(request.action).bytes), {},
      [&] {
        return has_changes ? apply_pending_changes(shard, request.file)
                           : call_mounts(shard, request.file, request.action);
      });
}

}  // namespace mayfly
