// The part of `PageCache` that acts while no other node's sync reaches this one. See
// lease_monitor.h.

#include <algorithm>

#include "base/kernel_version.h"
#include "base/task_group.h"
#include "cluster/membership/membership.h"
#include "frontend/fuse/mount/task_timeout.h"
#include "frontend/fuse/page_cache/page_cache.h"
#include "frontend/fuse/page_cache/unlocked_pages.h"
#include "fs/api/client.h"

namespace mayfly {
namespace {

/// The default `dirty_expire_centisecs` and `dirty_writeback_centisecs` together.
constexpr Duration kMaxDirtyTime = 35s;

constexpr Duration kWaiterPollInterval = 250ms;
constexpr size_t kRevalidationConcurrency = 16;

/// A file on an unavailable shard must not block the calls for all others.
constexpr Duration kCatchUpProgressTimeout = 5s;

}  // namespace

struct PageCache::CatchUp {
  absl::btree_set<FileId> pending_files;
  Condition file_finished;
  bool is_abandoned = false;
};

std::vector<FileId> PageCache::list_readable_files() const {
  std::vector<FileId> files;
  for (const auto& [file, cached] : files_) {
    if (has_readers(file)) files.push_back(file);
  }
  return files;
}

void PageCache::drop_all_pages(bool keeps_writable_mappings) {
  std::vector<FileId> files = list_readable_files();
  // An invalidation of dirty pages may keep its thread until their writeback has ended.
  std::ranges::partition(files, [this](FileId file) { return !may_be_mapped(file); });
  for (const FileId file : files) {
    if (keeps_writable_mappings && may_be_mapped(file)) break;
    if (may_be_mapped(file)) writeback_resume_time_ = executor_.get_time() + kMaxDirtyTime;
    if (files_.at(file)->has_pages) executor_.spawn(drop_pages(files_.at(file)));
  }
}

/// An invalidation takes the pages in order, and stops at one that is locked or dirty until its
/// request has a reply. So such pages go last. Failures mean that the mount is gone.
///
/// It takes no update lock, whose holder may be waiting for the network. It needs none, because it
/// changes neither the size nor a record, like the kernel's own invalidations.
Task<> PageCache::drop_pages(FilePointer cached) {
  const FileId file = cached->validated.id;
  if (may_be_mapped(file)) {
    const Result<std::vector<FileRange>> clean = co_await descriptors_.find_clean_ranges(file);
    for (size_t index = 0; clean && index < clean->size(); ++index)
      co_await drop_unlocked_pages(pages_, (*clean)[index], cached->pending_reads);
    // The kernel queues copies of the dirty pages, which are clean from then on.
    if (does_munmap_queue_writebacks()) std::ignore = co_await descriptors_.start_writeback(file);
    if (!find_file(file)) descriptors_.close_file(file);
  }
  co_await drop_unlocked_pages(pages_, {file, 0, kMaxFileSize}, cached->pending_reads);
  std::ignore = co_await pages_.invalidate_pages({file, 0, kMaxFileSize}, 0);
}

Task<> PageCache::delay_writeback(FileId file, std::function<Task<bool>()> is_awaited) {
  const auto is_delayed = [&] {
    return executor_.get_time() < writeback_resume_time_ && files_.at(file)->write_back_count == 0;
  };
  while (is_delayed()) {
    if (co_await is_awaited()) co_return;
    if (is_delayed()) co_await writebacks_resumed_.wait(executor_.get_time() + kWaiterPollInterval);
  }
}

void PageCache::resume_writebacks() {
  writeback_resume_time_ = {};
  writebacks_resumed_.notify_all();
}

Task<> PageCache::revalidate_readable_files() {
  const std::vector<FileId> files = list_readable_files();
  const auto revalidate = [&](size_t index) -> Task<Status> {
    co_await update_mount({files[index], MountAction::kRevalidate});
    co_return {};
  };
  std::ignore = co_await run_concurrently(files.size(), kRevalidationConcurrency, revalidate);
}

void PageCache::track_lease(const Membership& membership) {
  membership_ = &membership;
  caught_up_lease_ = membership.get_lease_id();
}

bool PageCache::is_catching_up() const {
  if (membership_ == nullptr) return false;
  const LeaseId lease = membership_->get_lease_id();
  if (membership_->has_lease()) return lease != caught_up_lease_;
  // One of two members is not evicted while it runs.
  return !membership_->is_sole_survivor() &&
         (lease == LeaseId{} || membership_->get_view().get_member_count() > kMinMemberCount);
}

Task<> PageCache::catch_up() {
  // Without a lease, a round covers only the syncs before its start.
  const uint64_t needed_count = started_catch_up_count_ + 1;
  while (finished_catch_up_count_ < needed_count && is_catching_up()) {
    if (finished_catch_up_count_ == started_catch_up_count_) {
      ++started_catch_up_count_;
      executor_.spawn(run_catch_up());
    }
    if (finished_catch_up_count_ < started_catch_up_count_) co_await catch_up_finished_.wait();
  }
}

Task<> PageCache::run_catch_up() {
  const bool has_lease = membership_->has_lease();
  const LeaseId lease = membership_->get_lease_id();
  const auto state = std::make_shared<CatchUp>();
  for (const FileId file : list_readable_files()) {
    // Without a lease each reply costs a round, so that omits the files that no mapping has used.
    if (has_lease || has_pages(file)) state->pending_files.insert(file);
  }
  executor_.spawn(update_missed_files(state));
  const auto wait_for_file = [](std::shared_ptr<CatchUp> shared, size_t count) -> Task<> {
    while (shared->pending_files.size() == count) co_await shared->file_finished.wait();
  };
  while (!state->pending_files.empty() &&
         co_await wait_with_timeout(executor_, wait_for_file(state, state->pending_files.size()),
                                    kCatchUpProgressTimeout)) {
  }
  const auto join_drops = [](std::shared_ptr<TaskGroup> group) -> Task<> {
    std::ignore = co_await group->join();  // They do not fail.
  };
  const auto drops = std::make_shared<TaskGroup>(executor_);
  for (const FileId file : absl::btree_set(state->pending_files))
    drops->spawn(drop_missed_file(file));
  // Only locked and dirty pages delay a drop. Their requests wait for an unavailable shard.
  co_await wait_with_timeout(executor_, join_drops(drops), kCatchUpProgressTimeout);
  state->is_abandoned = true;
  if (has_lease) caught_up_lease_ = lease;
  ++finished_catch_up_count_;
  catch_up_finished_.notify_all();
}

/// A file that cannot be updated loses its pages, so that an access waits or fails like a `read`.
/// Without a lease, `drop_all_pages` does that, and delays the writebacks.
Task<Status> PageCache::drop_missed_file(FileId file) {
  if (has_pages(file) && membership_->has_lease()) co_await drop_pages(files_.at(file));
  co_return {};
}

Task<> PageCache::update_missed_files(std::shared_ptr<CatchUp> state) {
  const std::vector<FileId> files(state->pending_files.begin(), state->pending_files.end());
  const auto update = [&](size_t index) -> Task<Status> {
    const FileId file = files[index];
    if (state->is_abandoned) co_return Error{ECANCELED};
    if (!co_await update_missed_file(file)) CO_RETURN_IF_ERROR(co_await drop_missed_file(file));
    state->pending_files.erase(file);
    state->file_finished.notify_all();
    co_return {};
  };
  std::ignore = co_await run_concurrently(files.size(), kRevalidationConcurrency, update);
}

/// Its request also makes the primary call this mount for later syncs.
Task<Status> PageCache::update_missed_file(FileId file) {
  if (!has_readers(file)) co_return {};
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system_.measure_attributes(file));
  // A writer may have deferred the flush that changes the version.
  if (attributes.has_writer && is_file_open(file)) mark_outdated(file);
  const FilePointer cached = find_file(file);
  if (!cached) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_updated, co_await try_update(*cached, attributes));
  if (is_updated) co_return {};
  // A call whose reply waits for this round may hold the inode lock, and so prevent every load. An
  // extension needs none, and a READ corrects a size that is too large.
  CO_ASSIGN_OR_RETURN(const Attributes latest, co_await file_system_.measure_attributes(file));
  CO_RETURN_IF_ERROR(co_await apply_external_write({file, latest.size, latest.size}));
  executor_.spawn(discard_status(revalidate_file(latest)));  // The next `read` reports a failure.
  co_return {};
}

}  // namespace mayfly
