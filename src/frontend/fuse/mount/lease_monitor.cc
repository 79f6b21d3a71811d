#include "frontend/fuse/mount/lease_monitor.h"

#include <algorithm>

namespace mayfly {
namespace {

constexpr Duration kPollInterval = 10ms;

/// Returns once the lease may have expired, even if it has been renewed since.
Task<> wait_for_expiry(Executor& executor, const Membership& membership) {
  TimePoint expiry;
  do {
    const TimePoint now = executor.get_time();
    expiry = std::max(now, membership.get_lease_expiry());
    co_await sleep_for(std::max(kPollInterval, (expiry - now) / 2));
  } while (executor.get_time() < expiry);
}

}  // namespace

Task<> monitor_lease(Executor& executor, Membership& membership, PageCache& page_cache,
                     LeaseObserver* observer) {
  page_cache.track_lease(membership);
  while (true) {
    const LeaseId lease = membership.get_lease_id();
    co_await wait_for_expiry(executor, membership);
    if (!membership.has_lease()) page_cache.drop_all_pages(/*keeps_writable_mappings=*/true);
    if (!membership.has_lease() && observer != nullptr) observer->drop_all_pages();
    TimePoint deadline = executor.get_time() + kMappedPageDropDelay;
    while (!membership.has_lease()) {
      if (executor.get_time() >= deadline) {
        // A read-only store would refuse the writeback of dirty pages.
        const bool may_be_read_only = membership.is_sole_survivor() ||
                                      membership.get_view().get_members().size() <= kMinMemberCount;
        page_cache.drop_all_pages(/*keeps_writable_mappings=*/may_be_read_only);
        deadline = kNoDeadline;
      }
      co_await membership.get_change_condition().wait(deadline);
    }
    page_cache.resume_writebacks();
    // After an eviction, the restoration of each hold revalidates its file. Replies do not rely on
    // that, but wait for `PageCache::catch_up`.
    if (membership.get_lease_id() != lease) continue;
    executor.spawn(page_cache.revalidate_readable_files());
    if (observer != nullptr) executor.spawn(observer->revalidate_files());
  }
}

}  // namespace mayfly
