#include "metadata/files/reader_grants.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "metadata/files/users.h"

namespace mayfly {

Task<> ReaderGrants::begin_term(uint32_t first_domain_id) {
  const auto self = shard_.shared_from_this();
  const NodeContext& context = shard_.get_context();
  HolderTable& holders = shard_.get_holders();
  Mutation discarded;
  const FileId first_new_file{shard_.allocate_id(discarded)};
  const bool is_first_term = context.get_epoch() == Epoch{1};
  const bool has_grants = are_readers_listed(context.get_view());
  coverage_ = {first_domain_id, Epoch{1}};
  const auto reports = co_await holders.ask_members(first_new_file);
  if (has_grants && !is_first_term) {
    // These fail only if the term has ended, which `wait_for_recovery` reports.
    if (co_await shard_.get_primary().wait_until_open())
      std::ignore = record_recovery(reports, first_new_file);
  }
  holders.finish_recovery();
  is_recovered_ = has_grants;
  close_gaps();
  if (has_grants && !is_first_term) std::ignore = co_await shard_.get_primary().wait_for_commit();
  may_grant_ = has_grants && !shard_.get_primary().is_deposed();
}

Status ReaderGrants::record_recovery(std::span<const HolderTable::ReaderReport> reports,
                                     FileId first_new_file) {
  const NodeContext& context = shard_.get_context();
  const FailureDomains& domains = context.get_view().get_domains();
  coverage_ = load_record(shard_.get_store(), make_coverage_key()).value_or(coverage_);
  for (const LeasedNode user : shard_.get_evictions().list_silent_evictions(coverage_.epoch)) {
    if (domains.get_domain_id(user.node) == coverage_.domain_id ||
        is_bug_planted("lost_reader_grants_ignored")) {
      continue;
    }
    std::erase_if(coverage_.gaps, [&](const Gap& gap) { return gap.user.node == user.node; });
    coverage_.gaps.push_back({user, first_new_file});
  }
  coverage_.domain_id = domains.get_domain_id(context.get_self());
  if (is_bug_planted("reported_readers_not_listed")) reports = {};
  for (const HolderTable::ReaderReport& report : reports) {
    std::erase_if(coverage_.gaps,
                  [&](const Gap& gap) { return gap.user.node == report.reader.node; });
  }
  return submit_users(reports);
}

/// Replicates `reports` and `coverage_`, which then covers all evictions so far.
Status ReaderGrants::submit_users(std::span<const HolderTable::ReaderReport> reports) {
  if (shard_.get_primary().is_deposed()) return Error{kNotServing};
  absl::btree_map<FileId, Users> users_by_file;
  for (const auto& [reader, files] : reports) {
    for (const FileId file : files) users_by_file[file].push_back(reader);
  }
  Mutation mutation;
  for (const auto& [file, users] : users_by_file) {
    if (const Result<Inode> inode = shard_.load_inode(file))
      add_users(shard_, mutation, file, *inode, users);
  }
  coverage_.epoch = shard_.get_context().get_epoch();
  std::erase_if(coverage_.gaps,
                [&](const Gap& gap) { return shard_.get_evictions().is_dead(gap.user); });
  put_record(mutation, make_coverage_key(), coverage_);
  RETURN_IF_ERROR(shard_.get_primary().submit_mutation(std::move(mutation)));
  shard_.get_primary().mark_data_only();
  return {};
}

void ReaderGrants::apply_view_change(const ViewChange& change) {
  if (!is_recovered_) return;
  std::vector<HolderTable::ReaderReport> reports;
  for (const NodeId node : change.evicted) {
    if (std::ranges::count(change.exited, node) > 0) continue;
    reports.push_back(shard_.get_holders().take_readers(node));
    if (is_bug_planted("evicted_reader_not_listed")) reports.back().files.clear();
  }
  // It fails only if the term has ended, and the successor then records a gap.
  if (!reports.empty()) std::ignore = submit_users(reports);
  close_gaps();
}

void ReaderGrants::close_gaps() {
  const NodeContext& context = shard_.get_context();
  for (const Gap& gap : std::vector(coverage_.gaps)) {
    const LeasedNode member{gap.user.node, context.get_view().get_lease_id(gap.user.node)};
    if (context.is_lease_current(member.node, member.lease) && asked_members_.insert(member).second)
      context.executor.spawn(close_gap(member));
  }
}

Task<> ReaderGrants::close_gap(LeasedNode member) {
  const auto self = shard_.shared_from_this();
  const auto report = co_await shard_.get_holders().ask_member(member);
  asked_members_.erase(member);
  if (!report) co_return;
  std::erase_if(coverage_.gaps, [&](const Gap& gap) { return gap.user.node == member.node; });
  std::ignore = submit_users({&*report, 1});  // It fails only if the term has ended.
}

bool ReaderGrants::try_grant(FileId file, const Inode& inode, NodeId node) {
  // Each close or sync of a writer would have to call the nodes that have merely looked it up.
  if (!may_grant_ || inode.type != FileType::kRegular || inode.count_links() == 0 ||
      !inode.writers.empty() || is_bug_planted("reader_not_listed")) {
    return false;
  }
  if (shard_.get_context().get_view().get_domains().get_domain_id(node) == coverage_.domain_id &&
      !is_bug_planted("reader_grant_within_domain")) {
    return false;
  }
  shard_.get_holders().add_reader(file, node);
  return true;
}

bool ReaderGrants::release_grant(FileId file, const RequestId& request) {
  shard_.get_holders().remove_reader(file, request);
  return std::ranges::count(load_users(shard_, file), request.node, &LeasedNode::node) > 0;
}

std::vector<LeasedNode> ReaderGrants::list_unknown_users(FileId file) const {
  std::vector<LeasedNode> users;
  for (const Gap& gap : coverage_.gaps) {
    if ((file < gap.first_later_file || (file.value & kImportedIdBit) != 0) &&
        !shard_.get_evictions().is_dead(gap.user)) {
      users.push_back(gap.user);
    }
  }
  return users;
}

std::vector<LeasedNode> ReaderGrants::load_gap_users(const ShardStore& store) {
  const Coverage coverage = load_record(store, make_coverage_key()).value_or(Coverage());
  std::vector<LeasedNode> users(coverage.gaps.size());
  std::ranges::transform(coverage.gaps, users.begin(), &Gap::user);
  return users;
}

}  // namespace mayfly
