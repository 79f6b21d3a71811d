#include "staging/transfer/takeover.h"

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

constexpr Duration kTickInterval = 100ms;
/// Longer than `ArchiveFile::get_settled_attributes` waits.
constexpr uint64_t kMinStalledTickCount = 2s / kTickInterval;
/// Work that is overdue on a second node probably waits on every node, and each takeover loses it.
constexpr uint32_t kDoublingsPerTakeover = 6;
constexpr uint32_t kMaxDoublingCount = 20;
constexpr Duration kQueryTimeout = 500ms;

}  // namespace

struct TakeoverPlanner::GetFreeSlots {
  static constexpr std::string_view kName = "staging.GetFreeSlots";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = FreeSlots;
};

TakeoverPlanner::TakeoverPlanner(const StagingEnvironment& environment,
                                 const CreditPool& file_slots, const CreditPool& chunk_slots)
    : environment_(environment), file_queue_(file_slots), chunk_queue_(chunk_slots) {
  environment.endpoint.handle_calls<GetFreeSlots>(
      [this](CallContext&, GetFreeSlots) { return serve_query(); });
}

std::shared_ptr<void> TakeoverPlanner::start_ticking() {
  if (!std::exchange(is_ticking_, true)) environment_.executor.spawn(run_ticks());
  return tick_token_;
}

bool TakeoverPlanner::is_stalled() const { return stalled_tick_count_ >= kMinStalledTickCount; }

bool TakeoverPlanner::has_overdue_call() const {
  if (is_bug_planted("finished_call_prevents_hedge")) return is_stalled();
  return oldest_call_tick_count_ >= kMinStalledTickCount;
}

void TakeoverPlanner::record_start(Attempt& attempt) const {
  TakeoverState& state = attempt.get_takeover_state();
  state.start_tick = state.progress_tick = tick_count_;
}

bool TakeoverPlanner::check_overdue(Attempt& attempt) const {
  TakeoverState& state = attempt.get_takeover_state();
  const uint64_t progress_count = attempt.get_progress_count();
  if (std::exchange(state.progress_count, progress_count) != progress_count)
    state.progress_tick = tick_count_;
  const uint64_t lost_tick_count =
      std::min(tick_count_ - state.progress_tick, oldest_call_tick_count_);
  if (!attempt.check_active()) return lost_tick_count >= kMinStalledTickCount;
  const uint32_t doubling_count = is_bug_planted("takeover_timeout_is_constant")
                                      ? 0
                                      : state.earlier_takeover_count * kDoublingsPerTakeover;
  return lost_tick_count >= state.progress_tick - state.start_tick &&
         lost_tick_count >= kMinStalledTickCount << std::min(doubling_count, kMaxDoublingCount);
}

Task<std::optional<NodeId>> TakeoverPlanner::find_idle_node() {
  const FreeSlots slots = co_await query_random_node();
  co_return slots.files.slot_count != 0 ? std::optional(slots.node) : std::nullopt;
}

Task<> TakeoverPlanner::run_ticks() {
  const ArchiveThrottle& throttle = environment_.throttle;
  do {
    const uint64_t finished_count = throttle.get_finished_count();
    const uint64_t serial = throttle.get_oldest_serial();
    co_await sleep_for(kTickInterval);
    const bool has_old_call = serial != 0 && throttle.get_oldest_serial() == serial;
    const bool has_stalled = has_old_call && throttle.get_finished_count() == finished_count;
    oldest_call_tick_count_ = has_old_call ? oldest_call_tick_count_ + 1 : 0;
    stalled_tick_count_ = has_stalled ? stalled_tick_count_ + 1 : 0;
    ++tick_count_;
    file_queue_.add_tick();
    chunk_queue_.add_tick();
    if (!std::exchange(is_handing_over_, true)) environment_.executor.spawn(hand_over_backlog());
  } while (tick_token_.use_count() > 1);
  stalled_tick_count_ = oldest_call_tick_count_ = 0;
  is_ticking_ = false;
}

/// Continues until it meets a busy node, so a busy store costs one call for each tick.
Task<> TakeoverPlanner::hand_over_backlog() {
  while (file_queue_.has_backlog() || chunk_queue_.has_backlog()) {
    const FreeSlots slots = co_await query_random_node();
    const bool has_moved_files = file_queue_.hand_over(slots.node, slots.files);
    if (!chunk_queue_.hand_over(slots.node, slots.chunks) && !has_moved_files) break;
  }
  is_handing_over_ = false;
}

auto TakeoverPlanner::query_random_node() -> Task<FreeSlots> {
  std::vector<NodeId> nodes = get_participants(environment_);
  std::erase(nodes, environment_.endpoint.get_self());
  if (nodes.empty() || is_bug_planted("takeover_finds_no_node")) co_return FreeSlots();
  const NodeId node = nodes[environment_.executor.get_random() % nodes.size()];
  const CallOptions options{.deadline = environment_.executor.get_time() + kQueryTimeout};
  const Result<FreeSlots> slots =
      co_await environment_.endpoint.call(node, GetFreeSlots{}, options);
  co_return slots ? *slots : FreeSlots();
}

auto TakeoverPlanner::serve_query() const -> Task<Result<FreeSlots>> {
  if (oldest_call_tick_count_ >= kMinStalledTickCount / 2 ||
      !is_node_available(environment_.membership))
    co_return FreeSlots();
  co_return FreeSlots{environment_.endpoint.get_self(), file_queue_.get_vacancy(),
                      chunk_queue_.get_vacancy()};
}

}  // namespace mayfly::staging
