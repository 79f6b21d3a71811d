#include "metadata/files/holder_table.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "metadata/files/mount_updates.h"
#include "metadata/protocol/growth_messages.h"
#include "metadata/protocol/import_messages.h"

namespace mayfly {
namespace {

constexpr size_t kShrinkBatchSize = 256;

/// The tables take a quarter of the metadata cache budget.
constexpr uint64_t kBudgetBytesPerRow = uint64_t{4} * 56;

}  // namespace

HolderTable::HolderTable(const NodeContext& context, std::shared_ptr<PrimaryShard> shard,
                         size_t& node_total, const EvictionLog& evictions)
    : context_(context), shard_(std::move(shard)), node_total_(node_total), evictions_(evictions) {}

template <typename Request>
Task<Result<typename Request::Reply>> HolderTable::call_holder(LeasedNode holder,
                                                               const Request& request) {
  for (Backoff backoff(context_); !shard_->is_deposed();) {
    if (!context_.is_lease_current(holder.node, holder.lease)) co_return {};
    if (auto reply = co_await context_.endpoint.call(holder.node, request)) co_return reply;
    co_await backoff.wait();
  }
  co_return Error{kNotServing};
}

auto HolderTable::ask_members(FileId first_new_file) -> Task<std::vector<ReaderReport>> {
  first_new_file_ = first_new_file;
  std::vector<NodeId> members;
  if (context_.get_epoch() > Epoch{1} && !is_bug_planted("new_primary_skips_recovery")) {
    members = context_.get_view().get_members();
  }
  std::vector<ReaderReport> reports;
  const auto collect_report = [&](size_t index) -> Task<Status> {
    const LeasedNode member{members[index], context_.get_view().get_lease_id(members[index])};
    if (auto report = co_await ask_member(member)) reports.push_back(*std::move(report));
    co_return {};
  };
  std::ignore = co_await run_concurrently(members.size(), kCallConcurrency, collect_report);
  co_return reports;
}

auto HolderTable::ask_member(LeasedNode member) -> Task<std::optional<ReaderReport>> {
  const ReportHolds request{shard_->get_id(), context_.get_epoch()};
  Result<ReportHolds::Reply> reply = co_await call_holder(member, request);
  if (!reply || !context_.is_lease_current(member.node, member.lease)) co_return std::nullopt;
  for (const FileId file : reply->files) {
    add_holder(file, {member.node, member.lease}, false, Hold::kHeld);
    Row& row = rows_.at({file, member.node});
    row.is_recovered = row.may_have_locks = true;
  }
  co_return ReaderReport{member, std::move(reply->reader_files)};
}

void HolderTable::finish_recovery() {
  is_recovered_ = true;
  recovery_epoch_ = context_.get_epoch();
  recovered_.notify_all();
}

Task<Status> HolderTable::wait_for_recovery() {
  while (!is_recovered_) co_await recovered_.wait();
  co_return shard_->is_deposed() ? Status(Error{kNotServing}) : Status();
}

bool HolderTable::add_holder(FileId file, const RequestId& request, bool has_name, Hold hold) {
  if (!context_.is_lease_current(request.node, request.lease)) return false;
  // Only a new row starts a shrink, which could otherwise recall every retry of this very grant.
  if (node_total_ * kBudgetBytesPerRow > context_.budget.metadata_cache_bytes && !is_shrinking_ &&
      !rows_.contains({file, request.node})) {
    context_.executor.spawn(shrink_table());
  }
  const auto [position, is_new] = rows_.try_emplace({file, request.node});
  node_total_ += is_new ? 1 : 0;
  MAYFLY_CHECK(node_total_ >= rows_.size());
  Row& row = position->second;
  row.added_by = std::max(row.added_by, request.get_order());
  row.has_name |= has_name;
  row.has_attributes |= hold == Hold::kDelegated;
  row.may_have_locks |= hold == Hold::kDelegated;
  row.has_shared_hold |= hold == Hold::kShared;
  return true;
}

void HolderTable::add_lock_holder(FileId file, const RequestId& request) {
  const bool is_added = add_holder(file, request, false, Hold::kHeld);
  MAYFLY_CHECK(is_added);
  rows_.at({file, request.node}).may_have_locks = true;
}

void HolderTable::remove_holder(FileId file, const RequestId& request) {
  const auto row = rows_.find({file, request.node});
  if (row == rows_.end() || row->second.is_recovered) return;
  if (row->second.added_by > request.get_order()) return;
  rows_.erase(row);
  --node_total_;
}

void HolderTable::remove_reader(FileId file, const RequestId& request) {
  const auto row = rows_.find({file, request.node});
  if (row != rows_.end() && row->second.added_by < request.get_order())
    row->second.is_reader = false;
}

auto HolderTable::take_readers(NodeId node) -> ReaderReport {
  ReaderReport report{{node}};
  for (auto& [key, row] : rows_) {
    if (key.second != node || !std::exchange(row.is_reader, false)) continue;
    report.reader.lease = std::max(report.reader.lease, row.added_by.first);
    report.files.push_back(key.first);
  }
  return report;
}

bool HolderTable::has_holders(FileId file, size_t min_count) const {
  auto row = rows_.lower_bound({file, {}});
  while (row != rows_.end() && --min_count > 0) ++row;
  return row != rows_.end() && row->first.first == file;
}

std::vector<LeasedNode> HolderTable::select_holders(FileId file, RecallScope scope) const {
  std::vector<LeasedNode> holders;
  for (auto next = rows_.lower_bound({file, {}}); next != rows_.end(); ++next) {
    const auto& [key, row] = *next;
    if (key.first != file) break;
    if (scope == RecallScope::kAll || (scope == RecallScope::kName && row.has_name) ||
        (scope == RecallScope::kAttributes && row.has_attributes) ||
        (scope == RecallScope::kReader && row.is_reader) ||
        (scope == RecallScope::kSharedHold && row.has_shared_hold)) {
      holders.push_back({key.second, row.added_by.first});
    }
  }
  return holders;
}

Task<Status> HolderTable::recall_file(FileId file, RecallScope scope,
                                      std::optional<NodeId> exempt) {
  CO_RETURN_IF_ERROR(co_await wait_for_recovery());
  if (scope != RecallScope::kAll && is_bug_planted("mutation_skips_recall")) co_return {};
  std::vector<LeasedNode> holders = select_holders(file, scope);
  std::erase_if(holders, [&](LeasedNode holder) { return holder.node == exempt; });
  const auto recall_holder = [&](size_t index) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await send_recall(holders[index], {shard_->get_id(), {file}}));
    co_return {};
  };
  co_return co_await run_concurrently(holders.size(), kCallConcurrency, recall_holder);
}

Task<Result<std::vector<LeasedNode>>> HolderTable::poll_holders(FileId file) {
  CO_RETURN_IF_ERROR(co_await wait_for_recovery());
  const std::vector<LeasedNode> holders = select_holders(file, RecallScope::kAll);
  std::vector<LeasedNode> users;
  const auto poll_holder = [&](size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Recall::Reply reply,
                        co_await send_recall(holders[index], {shard_->get_id(), {file}}));
    if (!reply.files_in_use.empty()) users.push_back(holders[index]);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(holders.size(), kCallConcurrency, poll_holder));
  co_return users;
}

Task<Result<HolderTable::RecallReplies>> HolderTable::drain_file(FileId file,
                                                                 std::vector<LeasedNode> writers) {
  CO_RETURN_IF_ERROR(co_await wait_for_recovery());
  std::ranges::sort(writers);
  std::vector<LeasedNode> nodes;
  std::ranges::set_union(select_holders(file, RecallScope::kAll), writers,
                         std::back_inserter(nodes));
  RecallReplies replies;
  const auto drain_node = [&](size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(Recall::Reply reply,
                        co_await send_recall(nodes[index], {shard_->get_id(), {file}, true}));
    replies[nodes[index]] = std::move(reply);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(nodes.size(), kCallConcurrency, drain_node));
  co_return replies;
}

template <typename Request>
Task<Result<std::vector<typename Request::Reply>>> HolderTable::call_writers(
    Request request, std::vector<LeasedNode> writers) {
  std::vector<typename Request::Reply> replies(writers.size());
  const auto ask_writer = [&](size_t index) -> Task<Status> {
    Request addressed = request;
    addressed.lease = writers[index].lease;
    CO_ASSIGN_OR_RETURN(replies[index], co_await call_holder(writers[index], addressed));
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(writers.size(), kCallConcurrency, ask_writer));
  co_return replies;
}

template Task<Result<std::vector<EndDeferral::Reply>>> HolderTable::call_writers(
    EndDeferral, std::vector<LeasedNode>);
template Task<Result<std::vector<ReportProgress::Reply>>> HolderTable::call_writers(
    ReportProgress, std::vector<LeasedNode>);
template Task<Result<std::vector<RecallAppendTurn::Reply>>> HolderTable::call_writers(
    RecallAppendTurn, std::vector<LeasedNode>);
template Task<Result<std::vector<UpdateMount::Reply>>> HolderTable::call_writers(
    UpdateMount, std::vector<LeasedNode>);
template Task<Result<std::vector<IsChangeAwaited::Reply>>> HolderTable::call_writers(
    IsChangeAwaited, std::vector<LeasedNode>);

void HolderTable::remember_evicted_holder(FileId file, NodeId node) {
  if (!evictions_.is_in_grace_period(node)) return;
  evicted_lockers_.emplace(file, node);
  evicted_lockers_expiry_ = context_.executor.get_time() + kGracePeriod;
}

std::vector<NodeId> HolderTable::list_possible_lockers(FileId file) {
  if (context_.executor.get_time() > evicted_lockers_expiry_) evicted_lockers_.clear();
  std::vector<NodeId> nodes;
  if (file < first_new_file_ || (file.value & kImportedIdBit) != 0) {
    nodes = evictions_.list_nodes_in_grace_period(recovery_epoch_);
  }
  for (const NodeId node : evictions_.list_nodes_in_grace_period(context_.get_epoch())) {
    const auto row = rows_.find({file, node});
    if (evicted_lockers_.contains({file, node}) ||
        (row != rows_.end() && row->second.may_have_locks)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

Task<Result<std::optional<SetLock::Conflict>>> HolderTable::find_delegated_lock(
    NodeId sender, const SetLock& request) {
  const FileId file = request.file;
  CO_RETURN_IF_ERROR(co_await recall_file(file, RecallScope::kAttributes, sender));
  std::vector<LeasedNode> holders = select_holders(file, RecallScope::kAll);
  std::erase_if(holders, [&](LeasedNode holder) {
    return holder.node == sender ? !request.sender_has_delegated_locks
                                 : !rows_.at({file, holder.node}).may_have_locks;
  });
  // A node that has rejoined may not have confirmed its locks yet.
  for (const NodeId node : list_possible_lockers(file)) {
    const LeasedNode holder{node, context_.get_view().get_lease_id(node)};
    if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
  }
  std::optional<SetLock::Conflict> conflict;
  absl::btree_set<LeasedNode> answered;
  const auto ask_holder = [&](size_t index) -> Task<Status> {
    const NodeId node = holders[index].node;
    FindDelegatedLock query{file};
    if (node == sender) query.ignored_owner = request.lock.owner;
    CO_ASSIGN_OR_RETURN(const auto owner, co_await call_holder(holders[index], query));
    if (!context_.is_lease_current(node, holders[index].lease)) co_return {};
    answered.insert(holders[index]);
    if (owner) {
      conflict = {node, {*owner, {LockType::kShared}}};
    } else if (const auto row = rows_.find({file, node}); row != rows_.end()) {
      row->second.may_have_locks = row->second.has_attributes;
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(holders.size(), kCallConcurrency, ask_holder));
  if (conflict || is_bug_planted("delegated_lock_has_no_grace")) co_return conflict;
  for (const NodeId node : list_possible_lockers(file)) {
    if (answered.contains({node, context_.get_view().get_lease_id(node)})) continue;
    if (request.mode != LockMode::kWait) co_return Error{kConflict};
    co_return SetLock::Conflict{node, {{LockKind::kFlock}, {LockType::kShared}}};
  }
  co_return std::nullopt;
}

Task<Result<Recall::Reply>> HolderTable::send_recall(LeasedNode holder, Recall recall) {
  // The node discards the grants of all requests up to this one.
  RequestId::Order latest_grant;
  for (const FileId file : recall.files) {
    const auto row = rows_.find({file, holder.node});
    if (row != rows_.end()) latest_grant = std::max(latest_grant, row->second.added_by);
  }
  latest_grant = std::min(latest_grant, {holder.lease, UINT64_MAX});
  recall.last_granted_serial = latest_grant.second;
  CO_ASSIGN_OR_RETURN(Recall::Reply reply, co_await call_holder(holder, recall));
  for (const FileId file : recall.files) {
    const auto row = rows_.find({file, holder.node});
    if (row == rows_.end() || row->second.added_by > latest_grant) continue;
    if (std::ranges::count(reply.files_in_use, file) > 0) {
      row->second.has_name = row->second.has_attributes = row->second.has_shared_hold = false;
    } else {
      if (row->second.may_have_locks && !context_.is_lease_current(holder.node, holder.lease)) {
        remember_evicted_holder(file, holder.node);
      }
      rows_.erase(row);
      --node_total_;
    }
  }
  co_return reply;
}

Task<> HolderTable::shrink_table() {
  const auto self = shared_from_this();
  is_shrinking_ = true;
  absl::btree_map<LeasedNode, std::vector<FileId>> files_by_holder;
  auto row = rows_.upper_bound(shrink_cursor_);
  if (row == rows_.end()) row = rows_.begin();
  const size_t batch_size = std::min(kShrinkBatchSize, divide_rounding_up(rows_.size(), 4));
  for (size_t count = 0; count < batch_size && row != rows_.end(); ++count, ++row) {
    shrink_cursor_ = row->first;
    files_by_holder[{row->first.second, row->second.added_by.first}].push_back(row->first.first);
  }
  TaskGroup recalls(context_.executor);
  const auto recall_files = [&](LeasedNode holder, std::vector<FileId> files) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await send_recall(holder, {shard_->get_id(), std::move(files)}));
    co_return {};
  };
  for (auto& [holder, files] : files_by_holder)
    recalls.spawn(recall_files(holder, std::move(files)));
  if (co_await recalls.join()) is_shrinking_ = false;
}

}  // namespace mayfly
