#pragma once

#include "cluster/membership/membership.h"
#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

/// A further cache of the kernel, which has no dirty pages.
class LeaseObserver {
 public:
  virtual ~LeaseObserver() = default;

  /// Starts dropping the pages, after the lease has expired.
  virtual void drop_all_pages() = 0;

  /// Follows a gap in the lease without an eviction.
  virtual Task<> revalidate_files() = 0;
};

/// Other nodes' closes do not update a mount whose node has no lease. So this drops the kernel's
/// pages soon after the lease has expired, and revalidates the open files after each gap in it. It
/// never returns.
Task<> monitor_lease(Executor& executor, Membership& membership, PageCache& page_cache,
                     LeaseObserver* observer = nullptr);

}  // namespace mayfly
