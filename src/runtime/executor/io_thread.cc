#include "runtime/executor/io_thread.h"

#include <pthread.h>

#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace mayfly {
namespace {

namespace asio = boost::asio;
using AsioDescriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

using Clock = std::chrono::steady_clock;

/// A longer yield has given the core to a thread that computes. A message then waits for the end of
/// that thread's time slice, whereas waking a sleeping thread would preempt it.
constexpr Duration kMaxYieldDuration = 1ms;
constexpr Duration kPollBackoff = 50ms;

thread_local IoThread* current_thread = nullptr;
thread_local bool has_new_request = false;

/// Exposes `shutdown`, which destroys waiting handlers but leaves descriptors safe to destroy.
class EventLoop : public asio::io_context {
 public:
  EventLoop() : asio::io_context(/*concurrency_hint=*/1) {}
  using asio::io_context::shutdown;
};

auto make_wait_handler(Callback callback) {
  return [callback = std::move(callback)](const boost::system::error_code& error) mutable {
    if (error != asio::error::operation_aborted) callback();
  };
}

}  // namespace

struct IoThread::State {
  EventLoop loop;
  std::thread thread;
  std::mutex mutex;
  bool is_stopped = false;
  std::vector<std::shared_ptr<PolledSource>> polled_sources;  ///< Belongs to `thread`.
};

Result<std::unique_ptr<IoThread>> IoThread::create(Duration poll_duration) {
  try {
    return std::unique_ptr<IoThread>(new IoThread(poll_duration));
  } catch (const std::runtime_error& error) {
    return make_error(EAGAIN, "cannot start an I/O thread: {}", error.what());
  }
}

IoThread::IoThread(Duration poll_duration) : state_(std::make_unique<State>()) {
  // Asio opens its descriptors with the first I/O object. Do that here, where it may throw.
  const asio::steady_timer first_object(state_->loop);
  state_->thread = std::thread([this, poll_duration] { run_loop(poll_duration); });
}

// NOLINTNEXTLINE(bugprone-exception-escape): Asio throws here only if memory is exhausted.
IoThread::~IoThread() { stop(); }

IoThread* IoThread::get_current() { return current_thread; }

void IoThread::record_request() { has_new_request = true; }

void IoThread::post(Callback callback) {
  const std::lock_guard lock(state_->mutex);
  if (!state_->is_stopped) asio::post(state_->loop, std::move(callback));
}

void IoThread::post_after(Duration delay, Callback callback) {
  post([this, delay, callback = std::move(callback)]() mutable {
    const auto timer = std::make_shared<asio::steady_timer>(state_->loop, delay);
    timer->async_wait(
        make_wait_handler([timer, callback = std::move(callback)]() mutable { callback(); }));
  });
}

void IoThread::stop() {
  {
    const std::lock_guard lock(state_->mutex);
    if (std::exchange(state_->is_stopped, true)) return;
  }
  asio::post(state_->loop, [this] { state_->loop.stop(); });
  state_->thread.join();
  state_->loop.shutdown();
}

void IoThread::run_loop(Duration poll_duration) {
  current_thread = this;
  pthread_setname_np(pthread_self(), "mayfly-io");
  const auto work_guard = asio::make_work_guard(state_->loop.get_executor());
  for (Clock::time_point next_poll_time; state_->loop.run_one() > 0;) {
    if (std::exchange(has_new_request, false) && Clock::now() >= next_poll_time &&
        !poll_while_active(poll_duration)) {
      next_poll_time = Clock::now() + kPollBackoff;
    }
    for (const auto& source : state_->polled_sources) source->end_polling();
    state_->polled_sources.clear();
  }
}

bool IoThread::poll_while_active(Duration poll_duration) {
  Clock::time_point now = Clock::now();
  for (Clock::time_point deadline = now + poll_duration;
       now < deadline && !state_->loop.stopped();) {
    const bool has_events = poll_events();
    if (!has_events) std::this_thread::yield();
    const Clock::time_point previous = std::exchange(now, Clock::now());
    if (!has_events && now - previous > kMaxYieldDuration) return false;
    if (std::exchange(has_new_request, false)) deadline = now + poll_duration;
  }
  return true;
}

bool IoThread::poll_events() {
  bool has_events = state_->loop.poll_one() > 0;
  for (const auto& source : state_->polled_sources) has_events |= source->poll_events();
  return has_events;
}

void IoThread::poll_until_idle(std::shared_ptr<PolledSource> source) {
  state_->polled_sources.push_back(std::move(source));
}

struct PolledDescriptor::State : AsioDescriptor {
  using AsioDescriptor::AsioDescriptor;
};

Result<std::unique_ptr<PolledDescriptor>> PolledDescriptor::create(IoThread& thread,
                                                                   FileDescriptor descriptor) {
  std::unique_ptr<PolledDescriptor> polled(new PolledDescriptor(thread));
  boost::system::error_code error;
  if (polled->state_->assign(descriptor.get(), error)) {
    return make_system_error(error.value(), "cannot watch a descriptor");
  }
  descriptor.release();
  return polled;
}

PolledDescriptor::PolledDescriptor(IoThread& thread)
    : state_(std::make_unique<State>(thread.state_->loop.get_executor())) {}

PolledDescriptor::~PolledDescriptor() = default;

int PolledDescriptor::get() const { return state_->native_handle(); }

void PolledDescriptor::wait_readable(Callback callback) {
  state_->async_wait(AsioDescriptor::wait_read, make_wait_handler(std::move(callback)));
}

void PolledDescriptor::wait_writable(Callback callback) {
  state_->async_wait(AsioDescriptor::wait_write, make_wait_handler(std::move(callback)));
}

}  // namespace mayfly
