#pragma once

#include <vector>

namespace mayfly {

/// Closes every descriptor of the calling thread except `kept_descriptors`. No other thread may
/// share its descriptor table.
void close_other_descriptors(const std::vector<int>& kept_descriptors);

}  // namespace mayfly
