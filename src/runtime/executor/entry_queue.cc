#include "runtime/executor/entry_queue.h"

#include <algorithm>

namespace mayfly {

EntryWaiter::Outcome EntryWaiter::wait_for_outcome() {
  const auto has_outcome = [this] { return outcome_ != Outcome::kPending; };
  spin_until(has_outcome);
  // Also after a successful spin, since `set_outcome` uses this object until it unlocks.
  std::unique_lock lock(mutex_);
  changed_.wait(lock, has_outcome);
  return outcome_;
}

void EntryWaiter::set_outcome(Outcome outcome) {
  const std::lock_guard lock(mutex_);
  changed_.notify_one();
  outcome_ = outcome;
}

bool EntryQueue::push_entry(ExecutorEntry entry) {
  const std::lock_guard lock(mutex_);
  entries_.push_back(std::move(entry));
  update_size();
  return !std::exchange(has_owner_, true);
}

bool EntryQueue::push_for_owner(ExecutorEntry entry) {
  const std::lock_guard lock(mutex_);
  entries_.push_back(std::move(entry));
  update_size();
  return has_owner_;
}

bool EntryQueue::try_acquire() {
  const std::lock_guard lock(mutex_);
  return !std::exchange(has_owner_, true);
}

void EntryQueue::acquire() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_owner_, true)) return;
  EntryWaiter waiter;
  successors_.push_back(&waiter);
  update_size();
  lock.unlock();
  waiter.wait_for_outcome();
}

void EntryQueue::take_batch(std::vector<ExecutorEntry>& batch) {
  const std::lock_guard lock(mutex_);
  batch.swap(entries_);
  update_size();
}

EntryQueue::Release EntryQueue::release(bool may_refuse) {
  std::unique_lock lock(mutex_);
  EntryWaiter* successor = nullptr;
  if (!successors_.empty()) {
    successor = successors_.front();
    successors_.erase(successors_.begin());
    update_size();
  } else if (may_refuse && !entries_.empty()) {
    return Release::kRefused;
  } else {
    // A waiter may be the very thread that would be asked to continue.
    const auto found = std::ranges::find_if(
        entries_, [](const ExecutorEntry& entry) { return entry.waiter != nullptr; });
    if (found == entries_.end()) {
      has_owner_ = false;
      return entries_.empty() ? Release::kComplete : Release::kAbandoned;
    }
    successor = found->waiter;
  }
  lock.unlock();
  successor->set_outcome(EntryWaiter::Outcome::kOwner);
  return Release::kComplete;
}

}  // namespace mayfly
