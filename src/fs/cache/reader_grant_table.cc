#include "fs/cache/reader_grant_table.h"

#include "base/planted_bug.h"
#include "fs/api/client.h"
#include "metadata/files/reader_grants.h"

namespace mayfly {
namespace {

constexpr Duration kReleaseInterval = 500ms;
/// An interval ends early at this many files, which bounds the memory and the messages.
constexpr size_t kMaxIntervalFileCount = size_t{16} * 1024;

}  // namespace

void ReaderGrantTable::install_grant(const PendingGrant& pending, uint64_t release_count,
                                     FileState& file) {
  if (pending.is_valid_for(file.get_id()) &&
      (release_count == release_count_ || is_bug_planted("released_reader_grant_used"))) {
    file.reader_grant = ReaderGrantState::kValid;
  }
  schedule_release(file.get_id());
}

bool ReaderGrantTable::has_grant(const FileState& file) const {
  return file.reader_grant == ReaderGrantState::kValid && client_.cache.has_hold(file, Hold::kHeld);
}

bool ReaderGrantTable::may_get_grant(const FileState& file) const {
  const View& view = client_.node.get_view();
  const FailureDomains& domains = view.get_domains();
  const NodeId primary = view.get_assignment(file.get_shard()).primary.node;
  return file.inode.attributes.is_linked && !file.inode.attributes.has_writer &&
         domains.get_domain_id(primary) != domains.get_domain_id(client_.node.get_self());
}

void ReaderGrantTable::record_use(FileId file) {
  if (use_intervals_.contains(file)) schedule_release(file);
}

void ReaderGrantTable::schedule_release(FileId file) {
  if (std::exchange(use_intervals_[file], interval_) == interval_) return;
  current_files_.push_back(file);
  if (!std::exchange(has_release_task_, true)) client_.node.executor.spawn(run_releases());
  if (current_files_.size() == kMaxIntervalFileCount) batch_filled_.notify_all();
}

Task<> ReaderGrantTable::run_releases() {
  while (!current_files_.empty() || !previous_files_.empty()) {
    co_await batch_filled_.wait(client_.node.executor.get_time() + kReleaseInterval);
    // After an eviction, the primaries' replies name the lists that this node must leave.
    if (client_.node.membership.has_lease()) release_idle_grants();
  }
  has_release_task_ = false;
}

void ReaderGrantTable::release_idle_grants() {
  const std::vector<FileId> files =
      std::exchange(previous_files_, std::exchange(current_files_, {}));
  const uint64_t idle_interval = interval_++ - 1;
  absl::btree_map<NodeId, std::vector<FileId>> batches;
  for (const FileId file : files) {
    if (use_intervals_.at(file) != idle_interval) continue;
    if (client_.users.has_readers(file) && !is_bug_planted("open_reader_grant_released")) continue;
    use_intervals_.erase(file);
    client_.cache.get_file(file)->reader_grant = ReaderGrantState::kNone;
    const ShardAssignment& assignment =
        client_.node.get_view().get_assignment(get_inode_shard(file));
    if (assignment.is_served()) batches[assignment.primary.node].push_back(file);
  }
  if (!batches.empty()) ++release_count_;
  for (auto& [primary, batch] : batches)
    client_.node.executor.spawn(send_release(primary, std::move(batch)));
}

Task<> ReaderGrantTable::send_release(NodeId primary, std::vector<FileId> files) {
  const ReleaseReaderGrants request{client_.node.membership.get_lease_id(),
                                    client_.shards.get_next_serial(), std::move(files)};
  const auto listed_files = co_await client_.node.endpoint.call(primary, request);
  if (listed_files) {
    client_.users.remove_listings(*listed_files);
  } else {
    for (const FileId file : request.files) schedule_release(file);
  }
}

}  // namespace mayfly
