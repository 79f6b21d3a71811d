#include "staging/transfer/work_queue.h"

namespace mayfly::staging {

auto WorkQueue::wait_for_turn(const Attempt& attempt, size_t slot_count, bool is_movable)
    -> Task<Result<std::variant<Turn, NodeId>>> {
  using Outcome = std::variant<Turn, NodeId>;
  if (!std::exchange(is_turn_taken_, true)) co_return Outcome(Turn(this));
  const auto waiter = std::make_shared<Waiter>(attempt, slot_count, is_movable, tick_count_);
  waiters_.push_back(waiter);
  co_await waiter->dequeued.wait();
  if (waiter->has_turn) co_return Outcome(Turn(this));
  if (waiter->successor) co_return Outcome(*waiter->successor);
  co_return Error{ECANCELED};
}

void WorkQueue::pass_turn() {
  is_turn_taken_ = !waiters_.empty();
  if (!is_turn_taken_) return;
  waiters_.front()->has_turn = true;
  waiters_.front()->dequeued.notify_all();
  waiters_.pop_front();
}

auto WorkQueue::get_vacancy() const -> Vacancy {
  if (is_turn_taken_) return {};
  const uint64_t acquired_count = slots_.get_acquired_amount();
  return {slots_.get_capacity() - acquired_count, acquired_count == 0};
}

void WorkQueue::add_tick() {
  ++tick_count_;
  std::erase_if(waiters_, [](const std::shared_ptr<Waiter>& waiter) {
    if (waiter->attempt.check_active()) return false;
    waiter->dequeued.notify_all();
    return true;
  });
}

bool WorkQueue::has_backlog() const {
  constexpr uint64_t kMinTickCount = 3;
  const auto oldest = std::ranges::find_if(waiters_, &Waiter::is_movable);
  return oldest != waiters_.end() && tick_count_ - (*oldest)->arrival_tick >= kMinTickCount;
}

bool WorkQueue::hand_over(NodeId successor, Vacancy vacancy) {
  if (vacancy.slot_count == 0 || !has_backlog()) return false;
  size_t assigned_count = 0;
  for (auto position = waiters_.end(); position != waiters_.begin();) {
    Waiter& waiter = **--position;
    // A kernel serializes the creates in one directory, so free slots do not speed a stage-out up.
    const bool is_stage_out = waiter.attempt.get_job().transfer.direction == Direction::kStageOut;
    if (!waiter.is_movable || (is_stage_out && !vacancy.has_all_slots)) continue;
    if (assigned_count != 0 && assigned_count + waiter.slot_count > vacancy.slot_count) break;
    assigned_count += waiter.slot_count;
    waiter.successor = successor;
    waiter.dequeued.notify_all();
    position = waiters_.erase(position);
  }
  return assigned_count != 0;
}

}  // namespace mayfly::staging
