#include "runtime/executor/poller.h"

#include <sys/eventfd.h>

#include <span>
#include <vector>

namespace mayfly {
namespace {

/// epoll always reports errors and hangups. This limits them to one report.
constexpr uint32_t kNoEvents = EPOLLONESHOT;

uint32_t get_event(Poller::Direction direction) {
  return direction == Poller::Direction::kRead ? EPOLLIN : EPOLLOUT;
}

}  // namespace

Result<std::unique_ptr<Poller>> Poller::create() {
  std::unique_ptr<Poller> poller(new Poller());
  poller->epoll_.reset(::epoll_create1(EPOLL_CLOEXEC));
  if (poller->epoll_) poller->interrupt_event_.reset(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Each write is an edge, so the counter is never read.
  epoll_event event{EPOLLIN | EPOLLET, {.u64 = kInterruptId}};
  if (!poller->interrupt_event_ || ::epoll_ctl(poller->epoll_.get(), EPOLL_CTL_ADD,
                                               poller->interrupt_event_.get(), &event) != 0) {
    return make_system_error(errno, "cannot create an epoll instance");
  }
  return poller;
}

Result<Poller::WatchId> Poller::add_descriptor(int descriptor) {
  const std::lock_guard lock(mutex_);
  epoll_event event{kNoEvents, {.u64 = ++last_id_}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0)
    return make_system_error(errno, "cannot watch a descriptor");
  watches_[last_id_].descriptor = descriptor;
  return last_id_;
}

void Poller::remove_descriptor(WatchId id) {
  std::unique_lock lock(mutex_);
  const auto node = watches_.extract(id);
  lock.unlock();
  // Closing would not remove it while a duplicate is open.
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, node.mapped().descriptor, nullptr);
}

void Poller::start_wait(WatchId id, Direction direction, Callback callback) {
  const std::lock_guard lock(mutex_);
  Watch& watch = watches_.at(id);
  Callback& waiter = watch.callbacks[static_cast<size_t>(direction)];
  MAYFLY_CHECK(!waiter);
  waiter = std::move(callback);
  register_events(id, watch, watch.registered_events | get_event(direction));
}

bool Poller::wait_for_events(int timeout_ms) {
  event_count_ =
      std::max(::epoll_wait(epoll_.get(), events_.data(), kMaxEventCount, timeout_ms), 0);
  return event_count_ > 0;
}

void Poller::run_callbacks() {
  for (const epoll_event& event : std::span(events_).first(std::exchange(event_count_, 0))) {
    for (const Direction direction : {Direction::kRead, Direction::kWrite}) {
      if ((event.events & (get_event(direction) | EPOLLERR | EPOLLHUP)) == 0) continue;
      if (Callback callback = take_callback(event.data.u64, direction)) callback();
    }
  }
}

void Poller::interrupt_wait() const { ::eventfd_write(interrupt_event_.get(), 1); }

void Poller::drop_callbacks() {
  std::vector<std::array<Callback, 2>> dropped;  // Their destructors may remove descriptors.
  const std::lock_guard lock(mutex_);
  for (auto& [id, watch] : watches_) dropped.push_back(std::exchange(watch.callbacks, {}));
}

Callback Poller::take_callback(WatchId id, Direction direction) {
  const std::lock_guard lock(mutex_);
  const auto found = watches_.find(id);
  if (found == watches_.end()) return nullptr;
  Watch& watch = found->second;
  Callback callback = std::exchange(watch.callbacks[static_cast<size_t>(direction)], nullptr);
  if (!callback) register_events(id, watch, watch.registered_events & ~get_event(direction));
  return callback;
}

void Poller::register_events(WatchId id, Watch& watch, uint32_t events) const {
  if (std::exchange(watch.registered_events, events) == events) return;
  epoll_event event{events == 0 ? kNoEvents : events, {.u64 = id}};
  const int result = ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, watch.descriptor, &event);
  MAYFLY_CHECK(result == 0);
}

}  // namespace mayfly
