#pragma once

#include <initializer_list>

namespace mayfly {

/// Closes every descriptor of the calling thread except `kept_descriptors`. No other thread may
/// share its descriptor table.
void close_other_descriptors(std::initializer_list<int> kept_descriptors);

}  // namespace mayfly
