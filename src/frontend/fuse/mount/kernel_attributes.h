#pragma once

// Attributes for the replies that the server encodes without libfuse.

#include <linux/fuse.h>

#include "metadata/protocol/attributes.h"

namespace mayfly {

/// The entry timeout of a name that never changes its meaning.
inline constexpr uint64_t kUnlimitedSeconds = INT32_MAX;

fuse_attr convert_attributes(const Attributes& attributes);

/// Returns the attributes of an empty `node` that only its owner may use. `type` is as S_IFDIR.
fuse_attr make_placeholder_attributes(uint64_t node, uint32_t type);

}  // namespace mayfly
