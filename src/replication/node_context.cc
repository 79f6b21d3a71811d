#include "replication/node_context.h"

#include <algorithm>

namespace mayfly {

Task<Status> NodeContext::catch_up(NodeId sender, Epoch epoch, ShardId shard) const {
  constexpr Duration kTimeout = 1s;
  if (shard.value >= layout.shard_count) co_return make_error(EINVAL, "unknown shard {}", shard);
  if (epoch > get_epoch() &&
      !co_await membership.wait_for_epoch(epoch, sender, executor.get_time() + kTimeout)) {
    co_return Error{kNotServing};
  }
  co_return {};
}

Task<> Backoff::wait() {
  const Duration delay = context_.executor.get_random_duration(delay_ / 2, delay_);
  delay_ = std::min(2 * delay_, maximum_);
  co_await context_.membership.get_change_condition().wait(context_.executor.get_time() + delay);
}

}  // namespace mayfly
