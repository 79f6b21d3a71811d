#include "fs/cache/file_cache.h"

#include <algorithm>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// A `FileState`, its name and its two hash table slots.
constexpr uint64_t kBytesPerFile = sizeof(FileState) + 160;
constexpr size_t kMaxNotedRecalls = 1024;
constexpr uint32_t kMaxUseListCount = 4096;

uint64_t count_text_bytes(const FileState& file) {
  return file.inode.symlink_target.size() + file.inode.annotation.size();
}

/// Delays a recall for the reply to an `AddWriter` whose predecessors were overtaken by recalls.
/// The wait has a timeout, because that request may be queued behind the recall's sender.
Task<> wait_for_starved_writer(Executor& executor, FileRef file) {
  constexpr uint32_t kMaxTimeoutExponent = 9;
  FileActivity& activity = *file->activity;
  const TimePoint deadline =
      executor.get_time() +
      1ms * (1 << std::min(activity.overtaken_grant_count, kMaxTimeoutExponent));
  while (activity.overtaken_grant_count > 0 && activity.is_changing_registration) {
    if (!co_await activity.changed.wait(deadline)) break;
  }
}

}  // namespace

void FileReleaser::operator()(FileState* file) const { cache->remove_reference(*file); }

PendingGrant::PendingGrant(FileCache& cache, ShardId shard, LeaseId lease, bool creates_file)
    : cache_(cache),
      shard_(shard),
      lease_(lease),
      start_time_(cache.context_.executor.get_time()),
      creates_file_(creates_file),
      is_void_(lease != cache.lease_) {
  cache.pending_grants_[FileCache::get_grant_index(shard)].push_back(*this);
}

bool PendingGrant::is_valid_for(FileId file) const {
  return (!is_void_ && std::ranges::count(recalled_files_, file) == 0) ||
         is_bug_planted("overtaken_grant_used");
}

void PendingGrant::record_recall(FileId file) {
  is_void_ = is_void_ || recalled_files_.size() == kMaxNotedRecalls;
  if (!is_void_) recalled_files_.push_back(file);
}

FileCache::FileCache(const NodeContext& context)
    : context_(context),
      capacity_(context.budget.metadata_cache_bytes * 5 / 8 / kBytesPerFile),
      lease_(context.membership.get_lease_id()),
      files_in_use_(std::min(context.layout.shard_count, kMaxUseListCount)),
      groups_(context.get_view().get_node_count() + 1) {
  context.membership.add_observer(
      [this](const ViewChange&, std::span<const ShardId> changed) { apply_view_change(changed); });
  context.endpoint.handle_calls<Recall>(
      [this](CallContext&, Recall recall) { return serve_recall(std::move(recall)); });
  context.endpoint.handle_calls<FindDelegatedLock>(
      [this](CallContext&, FindDelegatedLock query) -> Task<Result<FindDelegatedLock::Reply>> {
        CO_RETURN_IF_ERROR(check_membership());
        co_return find_delegated_lock(query);
      });
  context.endpoint.handle_calls<EndDeferral>(
      [this](CallContext&, EndDeferral request) { return end_deferral(request); });
  context.endpoint.handle_calls<ReportHolds>([this](CallContext& call, ReportHolds request) {
    return report_holds(call.sender, request);
  });
}

FileRef FileCache::get_file(FileId id) {
  std::unique_ptr<FileState>& file = files_[id];
  if (!file) {
    file = std::make_unique<FileState>();
    file->inode.attributes.id = id;
    groups_[get_group_index(file->get_shard())].push_back(*file);
  }
  return add_reference(*file);
}

FileRef FileCache::find_name(const EntryName& name) {
  const auto found = names_.find({name.directory, name.name});
  if (found == names_.end() || !has_hold(*found->second, Hold::kNone)) return nullptr;
  return add_reference(*found->second);
}

bool FileCache::has_hold(const FileState& file, Hold minimum) const {
  return file.hold >= minimum &&
         (context_.membership.has_lease() || is_bug_planted("cache_skips_lease_check"));
}

void FileCache::install_name(const PendingGrant& pending, FileState& file, const EntryName& name) {
  if (!pending.is_valid_for(file.get_id())) return;
  drop_name(file);
  if (names_.contains({name.directory, name.name})) return;
  file.name = name;
  names_[{name.directory, file.name->name}] = &file;
  if (observer_ != nullptr) observer_->publish_name(name, file.get_id());
  if (get_group_index(pending.shard_) != get_group_index(file.get_shard())) {
    file.group_hook.unlink();
    groups_.back().push_back(file);
  }
}

void FileCache::install_inode(const PendingGrant& pending, FileState& file, InodeGrant grant) {
  file.update_inode(std::move(grant.state));
  if (pending.is_valid_for(file.get_id())) {
    file.hold = std::max(file.hold, grant.hold);
    if (grant.hold == Hold::kDelegated) file.backup_reads = grant.backup_reads;
  }
  // A sole survivor's reply omits the writers, so an earlier delegation must not keep it cached.
  if (grant.hold == Hold::kNone) file.hold = std::min(file.hold, Hold::kHeld);
  if (file.inode.attributes.type == FileType::kDirectory) {
    file.times_expiry = std::max(file.times_expiry, pending.start_time_ + kDirectoryTimesTimeout);
  } else {
    file.times_expiry = TimePoint::max();
  }
  if (!pending.cache_.export_attributes(file)) file.withdraw_attributes();
}

bool FileCache::has_pending_create(ShardId shard) const {
  return std::ranges::any_of(pending_grants_[get_grant_index(shard)],
                             [&](const PendingGrant& pending) {
                               return pending.creates_file_ && pending.shard_ == shard;
                             });
}

FileId FileCache::release_file(FileState* file, ShardId shard) {
  if (file == nullptr) return {};
  file->withdraw_attributes();
  if (file->reference_count > 1) return {};
  take_back(file->get_id(), shard, true);
  return file->get_id();
}

std::vector<FileRef> FileCache::get_files_in_use() {
  std::vector<FileRef> files;
  for (IntrusiveList<FileState>& list : files_in_use_) {
    for (FileState& file : list) files.push_back(add_reference(file));
  }
  return files;
}

bool FileCache::export_file(FileId id) {
  const auto found = files_.find(id);
  if (found == files_.end() || observer_ == nullptr) return false;
  FileState& file = *found->second;
  if (file.name) observer_->publish_name(*file.name, id);
  return export_attributes(file);
}

bool FileCache::export_attributes(FileState& file) {
  // After an eviction the inode no longer counts this node's writable handles.
  const bool has_writer = file.inode.attributes.has_writer ||
                          (file.activity && file.activity->writable_handle_count > 0);
  if (observer_ == nullptr || !has_hold(file, Hold::kDelegated) || has_writer ||
      file.may_have_exclusive_flock() || file.is_damaged() || file.inode.needs_read_report) {
    return false;
  }
  file.observer = observer_;
  observer_->publish_attributes(file);
  return true;
}

std::optional<LockOwner> FileCache::find_delegated_lock(const FindDelegatedLock& query) {
  const FileRef file = get_file(query.file);
  for (const FileActivity::LockHolder& holder : file->get_activity().lock_holders) {
    if (holder.is_delegated && !holder.is_revoked && holder.owner != query.ignored_owner) {
      return holder.owner;
    }
  }
  return std::nullopt;
}

void FileCache::set_observer(CacheObserver* observer) {
  for (const auto& [id, file] : files_) file->withdraw_attributes();
  observer_ = observer;
}

std::optional<EntryLease> FileCache::begin_entry_lease(const EntryName& name, FileId id) {
  FileRef file = find_name(name);
  FileRef parent = get_file(name.directory);
  if (!file || file->get_id() != id || !has_hold(*parent, Hold::kDelegated) ||
      context_.membership.get_lease_expiry() < context_.executor.get_time()) {
    return std::nullopt;
  }
  const uint64_t serial = entry_leases_.add_lease({get_entry_shard(context_.layout, name), id},
                                                  {parent->get_shard(), name.directory});
  return EntryLease{serial, std::move(file), std::move(parent)};
}

FileRef FileCache::add_reference(FileState& file) {
  if (file.reference_count++ == 0) {
    MAYFLY_CHECK(unused_text_bytes_ >= count_text_bytes(file));
    unused_text_bytes_ -= count_text_bytes(file);
    file.unlink();
    files_in_use_[get_use_index(file.get_shard())].push_back(file);
    ++used_file_count_;
  }
  return {&file, FileReleaser{this}};
}

void FileCache::remove_reference(FileState& file) {
  MAYFLY_CHECK(file.reference_count > 0);
  if (--file.reference_count > 0) return;
  // A draining recall would not wait for that mutation.
  MAYFLY_CHECK(!file.activity || file.activity->mutation_count == 0);
  file.activity.reset();
  file.unlink();
  --used_file_count_;
  if (file.hold == Hold::kNone && !file.name) {
    MAYFLY_CHECK(file.observer == nullptr);  // No recall could withdraw the observer's copy.
    files_.erase(file.get_id());
    return;
  }
  unused_files_.push_back(file);
  unused_text_bytes_ += count_text_bytes(file);
  // Open files have their own charge. If they counted here, they could displace every directory.
  while (files_.size() - used_file_count_ + unused_text_bytes_ / kBytesPerFile > capacity_ &&
         !unused_files_.empty()) {
    FileState& oldest = unused_files_.front();
    oldest.withdraw_attributes();
    drop_name(oldest);
    unused_text_bytes_ -= count_text_bytes(oldest);
    files_.erase(oldest.get_id());
  }
}

void FileCache::drop_name(FileState& file) {
  if (!file.name) return;
  const size_t erased_count = names_.erase({file.name->directory, file.name->name});
  MAYFLY_CHECK(erased_count == 1);
  if (observer_ != nullptr) observer_->withdraw_name(*file.name);
  file.name.reset();
}

void FileCache::end_hold(FileState& file) {
  file.hold = Hold::kNone;
  ++file.hold_serial;
  if (file.reader_grant == ReaderGrantState::kValid) file.reader_grant = ReaderGrantState::kEnded;
  file.entry_shards = {};
  if (file.activity) file.activity->suspend_writing();
}

void FileCache::take_back(FileId id, ShardId shard, bool ends_hold, uint64_t last_granted_serial) {
  for (PendingGrant& pending : pending_grants_[get_grant_index(shard)]) {
    const bool may_be_granted =
        pending.serial_ <= last_granted_serial || is_bug_planted("recall_voids_queued_request");
    if (pending.shard_ == shard && may_be_granted) pending.record_recall(id);
  }
  const FileRef file = get_file(id);
  if (file->name && get_entry_shard(context_.layout, *file->name) == shard) drop_name(*file);
  if (file->get_shard() != shard) return;
  file->withdraw_attributes();
  file->hold = std::min(file->hold, Hold::kHeld);
  if (ends_hold || file->reference_count == 1) end_hold(*file);
}

void FileCache::apply_view_change(std::span<const ShardId> changed) {
  const LeaseId lease = context_.membership.get_lease_id();
  const bool has_lease_changed = std::exchange(lease_, lease) != lease;
  const auto has_moved = [&](ShardId shard) {
    const ShardAssignment& assignment = context_.get_view().get_assignment(shard);
    // Nobody recalls the delegations of a lost shard, although its files can still lose names.
    const bool is_lost =
        assignment.state == ShardState::kLost && !is_bug_planted("lost_shard_stays_cached");
    return has_lease_changed || assignment.primary_since == context_.get_epoch() || is_lost;
  };
  if (!has_lease_changed && std::ranges::none_of(changed, has_moved)) return;
  if (is_bug_planted("moved_delegations_kept")) return;
  for (IntrusiveList<PendingGrant>& grants : pending_grants_) {
    for (PendingGrant& pending : grants) pending.is_void_ |= has_moved(pending.shard_);
  }
  std::vector<bool> is_affected(groups_.size(), has_lease_changed);
  is_affected.back() = true;
  for (const ShardId shard : changed) {
    if (has_moved(shard)) is_affected[get_group_index(shard)] = true;
  }
  for (size_t index = 0; index < groups_.size(); ++index) {
    if (!is_affected[index]) continue;
    for (FileState& file : groups_[index]) {
      if (file.name && has_moved(get_entry_shard(context_.layout, *file.name))) drop_name(file);
      if (!has_moved(file.get_shard())) continue;
      file.withdraw_attributes();
      end_hold(file);
    }
  }
}

/// A restarted daemon must not answer for its predecessor, which may still run under its lease.
/// The primary repeats the call until it learns of the eviction.
Status FileCache::check_membership() const {
  return lease_ == LeaseId{} ? Status(Error{kNotServing}) : Status();
}

/// Returns whether a create in `shard` awaits its reply, and its lease id may have ended. The
/// writer's registration then no longer protects the new file, whose id this node does not know
/// yet.
bool FileCache::has_interrupted_create(ShardId shard) const {
  if (is_bug_planted("interrupted_create_forgotten")) return false;
  return std::ranges::any_of(
      pending_grants_[get_grant_index(shard)], [&](const PendingGrant& pending) {
        return pending.creates_file_ && pending.shard_ == shard &&
               (pending.lease_ != lease_ || !context_.membership.has_lease());
      });
}

Task<Result<Recall::Reply>> FileCache::serve_recall(Recall recall) {
  const auto found = recall.files.size() == 1 ? files_.find(recall.files.front()) : files_.end();
  if (found != files_.end() && found->second->activity &&
      !is_bug_planted("recalls_starve_writer")) {
    co_await wait_for_starved_writer(context_.executor, add_reference(*found->second));
  }
  for (const FileId id : recall.files) {
    if (cached_handles_ != nullptr && get_inode_shard(id) == recall.shard)
      co_await cached_handles_->close_idle_handles(id);
  }
  CO_RETURN_IF_ERROR(check_membership());
  Recall::Reply reply;
  reply.may_be_writing = has_pending_create(recall.shard);
  for (const FileId id : recall.files) {
    take_back(id, recall.shard, recall.drains, recall.last_granted_serial);
    const FileRef file = get_file(id);
    if (FileActivity* activity = file->activity.get()) {
      while (recall.drains && activity->mutation_count > 0) co_await activity->changed.wait();
      reply.may_be_writing = reply.may_be_writing || activity->writable_handle_count > 0 ||
                             activity->has_pending_marks();
      reply.sync = activity->syncs.make_report();
      reply.sync.has_unsynced_writes |= activity->has_pending_marks();
    }
    const bool may_be_in_use = file->reference_count > 1 || has_interrupted_create(recall.shard);
    if (may_be_in_use && file->get_shard() == recall.shard) reply.files_in_use.push_back(id);
  }
  for (const FileId id : recall.files) co_await entry_leases_.wait_for_leases(recall.shard, id);
  co_return reply;
}

Task<Result<EndDeferral::Reply>> FileCache::end_deferral(EndDeferral request) {
  if (request.lease != lease_) co_return Error{kNotServing};
  const FileRef file = get_file(request.file);
  if (!is_bug_planted("collection_keeps_deferral")) file->get_activity().end_deferral();
  co_return EndDeferral::Reply{file->get_activity().unpublished,
                               file->get_activity().syncs.make_report()};
}

Task<Result<ReportHolds::Reply>> FileCache::report_holds(NodeId primary, ReportHolds request) {
  CO_RETURN_IF_ERROR(co_await context_.catch_up(primary, request.epoch, request.shard));
  CO_RETURN_IF_ERROR(check_membership());
  co_await entry_leases_.wait_for_leases(request.shard, std::nullopt);
  ReportHolds::Reply reply;
  for (const FileState& file : files_in_use_[get_use_index(request.shard)]) {
    if (file.get_shard() != request.shard) continue;
    reply.files.push_back(file.get_id());
    if (file.read_only_handle_count > 0 && file.reader_grant != ReaderGrantState::kNone)
      reply.reader_files.push_back(file.get_id());
  }
  co_return reply;
}

}  // namespace mayfly
