#include "runtime/executor/unlocked_queue.h"

#include "runtime/executor/io_thread.h"

namespace mayfly {
namespace {

/// How long an I/O thread runs unlocked callbacks before its descriptors get a turn.
constexpr Duration kTimeSlice = 500us;

}  // namespace

UnlockedQueue& UnlockedQueue::get_current() {
  thread_local UnlockedQueue queue;
  return queue;
}

void UnlockedQueue::push_callbacks(std::vector<Callback>& callbacks, std::atomic<size_t>& count) {
  for (Callback& callback : callbacks) entries_.push_back({std::move(callback), &count});
  callbacks.clear();
}

void UnlockedQueue::run_callbacks() {
  if (entries_.empty() || std::exchange(is_running_, true)) return;
  IoThread* const thread = IoThread::get_current();
  const auto slice_end = std::chrono::steady_clock::now() + kTimeSlice;
  do {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    std::exchange(entry.callback, nullptr)();
    --*entry.count;
  } while (!entries_.empty() && (!thread || std::chrono::steady_clock::now() < slice_end));
  is_running_ = false;
  if (entries_.empty() || std::exchange(is_continuation_posted_, true)) return;
  thread->post([this] {
    is_continuation_posted_ = false;
    run_callbacks();
  });
}

}  // namespace mayfly
