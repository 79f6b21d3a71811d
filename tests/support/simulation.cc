#include "support/simulation.h"

#include <algorithm>

namespace mayfly {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr Duration kWallTimeAtStart = 1'800'000'000s;
constexpr Duration kMaxUnlockedDelay = 100us;
constexpr Duration kMaxPartitionDelay = 4ms;
constexpr Duration kThrottledTimeSlice = 1ms;

Duration scale_duration(Duration duration, int64_t numerator, int64_t denominator) {
  return Duration(static_cast<int64_t>(__int128{duration.count()} * numerator / denominator));
}

}  // namespace

Duration Simulation::get_random_duration(Duration minimum, Duration maximum) {
  return minimum + Duration(get_random_below((maximum - minimum).count() + 1));
}

bool Simulation::draw_bool(double probability) {
  return probability > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
}

TimerId Simulation::schedule_event(Duration delay, Callback callback) {
  const TimerId event{time_ + delay, next_sequence_++};
  events_.emplace(event, std::move(callback));
  return event;
}

bool Simulation::run_until(absl::AnyInvocable<bool()> predicate, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!predicate()) {
    if (events_.empty() || events_.begin()->first.deadline > deadline) {
      time_ = deadline;
      return false;
    }
    auto event = events_.extract(events_.begin());
    time_ = event.key().deadline;
    event.mapped()();
  }
  return true;
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

/// The server or control partition of a simulated process.
class SimulatedExecutor::Partition final : public Executor {
 public:
  explicit Partition(SimulatedExecutor& process) : process_(process) { share_tasks(process); }

  TimePoint get_time() const override { return process_.get_time(); }
  int64_t get_wall_time_ns() const override { return process_.get_wall_time_ns(); }
  uint64_t get_random() override { return process_.get_random(); }
  void post(Callback callback) override { process_.post_to_partition(*this, std::move(callback)); }
  void post_unlocked(Callback callback) override { process_.post_unlocked(std::move(callback)); }
  bool is_accessible() const override { return process_.can_access(*this); }

  TimerId start_timer(TimePoint deadline, Callback callback) override {
    MAYFLY_CHECK(is_accessible());
    return process_.add_timer(this, deadline, std::move(callback));
  }

  void cancel_timer(TimerId timer) override {
    MAYFLY_CHECK(is_accessible());
    process_.timers_.erase(timer);
  }

  void run_locked(absl::FunctionRef<void()> function) override {
    if (is_accessible()) return function();
    MAYFLY_CHECK(process_.running_partition_ == &process_ && this == process_.server_.get());
    process_.bind_partition(this, function)();
  }

 private:
  SimulatedExecutor& process_;
};

SimulatedExecutor::SimulatedExecutor(Simulation& simulation, int64_t drift_ppm)
    : simulation_(simulation),
      drift_ppm_(drift_ppm),
      clock_offset_(simulation.get_random_duration(1h, 1000h)) {}

SimulatedExecutor::~SimulatedExecutor() { stop(); }

Partitions SimulatedExecutor::create_partitions(bool are_separate) {
  if (!are_separate) return {*this, *this, *this};
  server_ = std::make_unique<Partition>(*this);
  control_ = std::make_unique<Partition>(*this);
  return {*this, *server_, *control_};
}

TimePoint SimulatedExecutor::get_time() const {
  const Duration elapsed = simulation_.get_time().time_since_epoch();
  return TimePoint(clock_offset_ + scale_duration(elapsed, kMillion + drift_ppm_, kMillion));
}

int64_t SimulatedExecutor::get_wall_time_ns() const {
  return (kWallTimeAtStart + wall_clock_offset_ + simulation_.get_time().time_since_epoch())
      .count();
}

void SimulatedExecutor::post(Callback callback) { post_to_partition(*this, std::move(callback)); }

bool SimulatedExecutor::can_access(const Executor& partition) const {
  return running_partition_ == nullptr || running_partition_ == &partition ||
         running_partition_ == control_.get();
}

Callback SimulatedExecutor::bind_partition(const Executor* partition, Callback callback) {
  if (!server_) return callback;
  return [this, partition, callback = std::move(callback)]() mutable {
    const Executor* const outer_partition = std::exchange(running_partition_, partition);
    std::exchange(callback, nullptr)();
    running_partition_ = outer_partition;
  };
}

void SimulatedExecutor::post_to_partition(const Executor& partition, Callback callback) {
  if (is_stopped_) return;
  if (can_access(partition)) {
    ready_.push_back(bind_partition(&partition, std::move(callback)));
    return schedule_wakeup();
  }
  // Most delays are microseconds, and a few exceed a round trip to another node.
  const uint64_t shift = simulation_.draw_bool(0.02) ? 0 : simulation_.draw_between(5, 12);
  TimePoint& arrival = last_arrivals_[&partition];
  arrival =
      std::max(arrival, get_time() + get_random_duration(0ns, kMaxPartitionDelay / (1 << shift)));
  add_timer(&partition, arrival, std::move(callback));
}

void SimulatedExecutor::post_unlocked(Callback callback) {
  // The delay lets other events run meanwhile, as other threads do in the daemon.
  const Duration delay = get_random_duration(0us, kMaxUnlockedDelay);
  processor_time_ += delay;
  add_timer(nullptr, get_time() + delay, std::move(callback));
}

TimerId SimulatedExecutor::start_timer(TimePoint deadline, Callback callback) {
  MAYFLY_CHECK(is_accessible());
  return add_timer(this, deadline, std::move(callback));
}

void SimulatedExecutor::cancel_timer(TimerId timer) {
  MAYFLY_CHECK(is_accessible());
  timers_.erase(timer);
}

TimerId SimulatedExecutor::add_timer(const Executor* partition, TimePoint deadline,
                                     Callback callback) {
  const TimerId timer{deadline, next_sequence_++};
  if (is_stopped_) return timer;
  timers_.emplace(timer, bind_partition(partition, std::move(callback)));
  schedule_wakeup();
  return timer;
}

void SimulatedExecutor::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_wakeup();
}

void SimulatedExecutor::set_throttle_period(Duration period) {
  throttle_period_ = period;
  schedule_wakeup();
}

void SimulatedExecutor::stop() {
  MAYFLY_CHECK(!is_running_);
  is_stopped_ = true;
  if (wakeup_) simulation_.cancel_event(*wakeup_);
  wakeup_.reset();
  ready_.clear();
  std::exchange(timers_, {}).clear();
  destroy_tasks();
}

Task<bool> SimulatedExecutor::return_true_after(Task<> task) {
  co_await task;
  co_return true;
}

void SimulatedExecutor::schedule_wakeup() {
  if (is_running_ || is_paused_ || is_stopped_ || (ready_.empty() && timers_.empty())) return;
  Duration delay = 0ns;
  if (ready_.empty() && timers_.begin()->first.deadline > get_time()) {
    const Duration local_delay =
        std::min<Duration>(timers_.begin()->first.deadline - get_time(), 1h);
    delay = std::max(1ns, scale_duration(local_delay, kMillion, kMillion + drift_ppm_));
  }
  if (throttle_period_ > 0s) {
    const Duration phase = (simulation_.get_time() + delay).time_since_epoch() % throttle_period_;
    if (phase >= kThrottledTimeSlice) delay += throttle_period_ - phase;
  }
  if (wakeup_) {
    if (wakeup_->deadline <= simulation_.get_time() + delay) return;
    simulation_.cancel_event(*wakeup_);
  }
  wakeup_ = simulation_.schedule_event(delay, [this] { run_callbacks(); });
}

void SimulatedExecutor::run_callbacks() {
  wakeup_.reset();
  is_running_ = true;
  while (!is_paused_) {
    if (!ready_.empty()) {
      Callback callback = std::move(ready_.front());
      ready_.pop_front();
      callback();
    } else if (!timers_.empty() && timers_.begin()->first.deadline <= get_time()) {
      timers_.extract(timers_.begin()).mapped()();
    } else {
      break;
    }
  }
  is_running_ = false;
  schedule_wakeup();
}

}  // namespace mayfly
