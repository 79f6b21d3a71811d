// The part of `PageCache` that repairs the link count in the kernel's inode.
//
// An inode that ignores all attributes misses the names that other nodes add, and still counts down
// those that this node removes. At 0, the kernel refuses `link` without a request.

#include "fuse/page_cache.h"

namespace mayfly {
namespace {

constexpr Duration kRepairTimeout = 5s;

/// A waiting GETATTR may hold the inode lock that the repair needs.
constexpr Duration kMaxRepairWait = 10ms;

}  // namespace

Task<> PageCache::repair_link_count(Attributes attributes) {
  const FilePointer cached = find_file(attributes.id);
  const auto needs_repair = [&] {
    return !cached->handles.empty() && (cached->links.minimum < attributes.link_count ||
                                        cached->links.removal_count != removal_count_);
  };
  if (!cached || !cached->must_ignore(attributes)) co_return;
  while (cached->links.is_repairing) co_await link_repair_finished_.wait();
  if (!needs_repair()) co_return;

  cached->links.is_repairing = true;
  const uint64_t removal_count = removal_count_;
  const TimePoint deadline = executor_.get_time() + kRepairTimeout;
  // Each concurrent reply for the file makes the kernel ignore an attempt.
  Result<bool> is_repaired = false;
  while (is_repaired && !*is_repaired && executor_.get_time() < deadline) {
    is_repaired = co_await descriptors_.raise_link_count(attributes);
  }
  // Otherwise `link` may fail, and the next lookup tries again.
  if (is_repaired && *is_repaired) cached->links = {attributes.link_count, removal_count};
  cached->links.is_repairing = false;
  link_repair_finished_.notify_all();
  // An open descriptor would keep the file's direct writes from running in parallel.
  if (!cached->has_pages || !find_file(attributes.id)) descriptors_.close_file(attributes.id);
}

Task<> PageCache::wait_for_link_repair(const CachedFile& cached) {
  const TimePoint deadline = executor_.get_time() + kMaxRepairWait;
  while (cached.links.is_repairing) {
    if (!co_await link_repair_finished_.wait(deadline)) break;
  }
}

}  // namespace mayfly
