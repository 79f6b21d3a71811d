#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include <fmt/format.h>

namespace mayfly {

/// An integer identifier that does not convert to identifiers with another `Tag`.
template <typename Tag, typename Integer>
struct Id {
  Integer value = 0;

  friend auto operator<=>(const Id&, const Id&) = default;

  template <typename State>
  friend State AbslHashValue(State state, const Id& id) {
    return State::combine(std::move(state), id.value);
  }
};

/// A node's rank, from 0 to the node count minus 1. It stays the same across restarts.
using NodeId = Id<struct NodeTag, uint32_t>;

/// One run of a node's daemon. The daemons of bring-up have 0; each restart has a higher value.
using Incarnation = Id<struct IncarnationTag, uint64_t>;

/// The number of a view. The first view has epoch 1.
using Epoch = Id<struct EpochTag, uint32_t>;

/// One uninterrupted membership of a node: the epoch in which the node joined. 0 is never valid.
using LeaseId = Id<struct LeaseTag, uint32_t>;

using ShardId = Id<struct ShardTag, uint32_t>;

/// An inode number. It is never reused.
using FileId = Id<struct FileTag, uint64_t>;

}  // namespace mayfly

template <typename Tag, typename Integer>
struct fmt::formatter<mayfly::Id<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(mayfly::Id<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
