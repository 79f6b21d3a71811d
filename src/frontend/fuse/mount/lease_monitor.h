#pragma once

#include "cluster/membership/membership.h"
#include "frontend/fuse/page_cache/page_cache.h"

namespace mayfly {

/// Other nodes' closes do not update a mount whose node has no lease. So this drops the kernel's
/// pages soon after the lease has expired, and revalidates the open files after each gap in it. It
/// never returns.
Task<> monitor_lease(Executor& executor, Membership& membership, PageCache& page_cache);

}  // namespace mayfly
