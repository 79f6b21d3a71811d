#include "fs/io/hedged_read.h"

#include <memory>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

/// A late read checks this often whether it may be duplicated now.
constexpr Duration kRetryInterval = 100ms;

struct HedgedRead {
  MonitoredTransfer first;  ///< Its condition is also notified at the end of each task.
  MonitoredTransfer duplicate;
  std::optional<Result<BlockList>> result;
  uint32_t running_count = 0;
  uint64_t reserved_bytes = 0;

  bool is_complete() const { return running_count == 0 || (result && *result); }
};

Task<> run_transfer(TransferMonitor& monitor, std::shared_ptr<HedgedRead> state,
                    MonitoredTransfer& transfer, ReadTask read) {
  ++state->running_count;
  monitor.begin_transfer(transfer);
  Result<BlockList> blocks = co_await read;
  monitor.end_transfer(transfer, static_cast<bool>(blocks));
  --state->running_count;
  if (!blocks) monitor.add_duplicate_budget(std::exchange(state->reserved_bytes, 0));
  if (!blocks && &transfer == &state->duplicate && is_bug_planted("refused_duplicate_is_hole"))
    blocks = BlockList();
  const bool has_data = state->result && *state->result;
  if (!has_data && (blocks || &transfer == &state->first)) state->result = std::move(blocks);
  state->first.changed.notify_all();
}

}  // namespace

ReadTask read_with_hedging(TransferMonitor& monitor, NodeId peer, uint64_t byte_count,
                           ReadTask read, std::optional<AlternativeRead> alternative) {
  Executor& executor = co_await CurrentExecutor();
  const auto state = std::make_shared<HedgedRead>();
  state->first.peer = peer;
  state->first.byte_count = state->duplicate.byte_count = byte_count;
  executor.spawn(run_transfer(monitor, state, state->first, std::move(read)));
  while (!state->is_complete()) {
    if (!alternative || !state->first.is_late || is_bug_planted("late_read_not_repeated")) {
      co_await state->first.changed.wait();
    } else if (monitor.get_peer_state(alternative->node) != PeerState::kLate &&
               monitor.try_reserve_duplicate(state->first)) {
      state->reserved_bytes = byte_count;
      state->duplicate.peer = alternative->node;
      executor.spawn(run_transfer(monitor, state, state->duplicate, std::move(alternative->task)));
      alternative.reset();
    } else {
      co_await state->first.changed.wait(executor.get_time() + kRetryInterval);
    }
  }
  co_return std::move(*state->result);
}

}  // namespace mayfly
