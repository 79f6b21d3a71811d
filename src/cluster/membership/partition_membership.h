#pragma once

#include <memory>

#include "cluster/membership/membership.h"

namespace mayfly {

/// Returns `source`, which runs on `control`, for use on the client or the server partition. Its
/// observers run on `control`, and must be added there. See base/partitions.h.
std::unique_ptr<Membership> create_partition_membership(Membership& source, Executor& control);

}  // namespace mayfly
