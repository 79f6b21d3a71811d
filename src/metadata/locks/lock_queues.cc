#include "metadata/locks/lock_queues.h"

#include "base/codec.h"
#include "base/planted_bug.h"

namespace mayfly {
namespace {

constexpr Duration kInterruptionPollInterval = 100ms;

}  // namespace

LockQueues::Waiter::Waiter(LockQueues& queues, FileId file, const FileLock& lock,
                           std::stop_token interruption)
    : queues_(queues),
      queue_(queues.queues_.try_emplace(encode(file, lock.owner.kind, lock.range).bytes).first),
      owner_entry_(queues.waiters_by_owner_.emplace(std::pair(file, lock.owner.id), this)),
      interruption_(std::move(interruption)) {
  queue_->second.push_back(*this);
}

LockQueues::Waiter::~Waiter() {
  const bool was_first = is_first();
  unlink();
  queues_.waiters_by_owner_.erase(owner_entry_);
  if (queue_->second.empty()) {
    queues_.queues_.erase(queue_);
  } else if (was_first) {
    queue_->second.front().changed_.notify_one();
  }
}

Task<> LockQueues::Waiter::wait_until_first(TimePoint deadline) {
  if (is_first() || is_bug_planted("lock_waiters_not_queued")) co_return;
  if (interruption_.stop_possible() && !std::exchange(queues_.is_polling_, true)) {
    (co_await CurrentExecutor()).spawn(queues_.poll_interruptions());
  }
  while (!is_first() && !std::exchange(is_woken_, false)) {
    if (!co_await changed_.wait(deadline)) break;
  }
}

void LockQueues::Waiter::wake_queue() {
  for (Waiter& waiter : queue_->second) waiter.wake_waiter();
}

void LockQueues::Waiter::wake_waiter() {
  is_woken_ = true;
  changed_.notify_one();
}

void LockQueues::wake_owner(FileId file, LockOwner owner) {
  const auto [begin, end] = waiters_by_owner_.equal_range({file, owner.id});
  for (auto entry = begin; entry != end; ++entry) entry->second->wake_waiter();
}

Task<> LockQueues::poll_interruptions() {
  do {
    co_await sleep_for(kInterruptionPollInterval);
    for (const auto& [owner, waiter] : waiters_by_owner_) {
      if (waiter->interruption_.stop_requested()) waiter->wake_waiter();
    }
  } while (!queues_.empty());
  is_polling_ = false;
}

}  // namespace mayfly
