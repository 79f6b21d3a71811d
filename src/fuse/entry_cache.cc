#include "fuse/entry_cache.h"

namespace mayfly {
namespace {

/// The kernel rounds the timeout up to a tick of at most 10 ms, includes the last tick, and may
/// count a tick late.
constexpr Duration kTickMargin = 40ms;

constexpr Duration kMaxLookupInterval = 100ms;
constexpr size_t kMaxUsageCount = 1024;
constexpr size_t kMaxLeaseCount = 256;

}  // namespace

Duration EntryCache::grant_timeout(Caller caller, const EntryName& name, FileId directory) {
  // Threads outside the daemon's PID namespace all have the id 0.
  if (caller.thread == 0 || !count_lookup(directory) || lease_count_ == kMaxLeaseCount) return {};
  std::optional<EntryLease> lease =
      file_cache_.begin_entry_lease(name, directory, kMaxReplyDelay + kEntryTimeout + kTickMargin);
  if (!lease) return {};
  ++lease_count_;
  unconfirmed_serials_[caller.thread] = lease->serial;
  executor_.spawn(hold_lease(caller.thread, *std::move(lease)));
  return kEntryTimeout;
}

void EntryCache::confirm_replies(Caller caller) {
  if (unconfirmed_serials_.erase(caller.thread) > 0) confirmed_.notify_all();
}

bool EntryCache::count_lookup(FileId directory) {
  if (usage_.size() == kMaxUsageCount) usage_.clear();
  Usage& usage = usage_[directory];
  const TimePoint now = executor_.get_time();
  if (now - std::exchange(usage.last_lookup_time, now) > kMaxLookupInterval) usage.lookup_count = 0;
  usage.lookup_count = std::min(usage.lookup_count + 1, kMinLookupCount);
  return usage.lookup_count == kMinLookupCount;
}

Task<> EntryCache::hold_lease(pid_t thread, EntryLease lease) {
  const auto is_unconfirmed = [&] {
    const auto found = unconfirmed_serials_.find(thread);
    return found != unconfirmed_serials_.end() && found->second == lease.serial;
  };
  const TimePoint deadline = executor_.get_time() + kMaxReplyDelay;
  while (is_unconfirmed() && executor_.get_time() < deadline) co_await confirmed_.wait(deadline);
  if (is_unconfirmed()) unconfirmed_serials_.erase(thread);
  co_await sleep_for(kEntryTimeout + kTickMargin);
  file_cache_.end_entry_lease(lease);
  --lease_count_;
}

}  // namespace mayfly
