#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <random>

#include "base/check.h"
#include "base/partitions.h"

namespace mayfly {

/// Virtual time and seeded randomness for a whole cluster in one thread. Equal seeds give equal
/// runs, provided that no code depends on addresses or on the iteration order of a hash table.
class Simulation {
 public:
  explicit Simulation(uint64_t seed = 1) : random_(seed) {}

  /// Returns the true time, which no node can observe.
  TimePoint get_time() const { return time_; }

  uint64_t get_random() { return random_(); }
  uint64_t get_random_below(uint64_t bound) { return random_() % bound; }
  Duration get_random_duration(Duration minimum, Duration maximum);
  bool draw_bool(double probability);
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + get_random_below(maximum - minimum + 1);
  }

  /// Return one of `values`, which must not be empty.
  template <typename Container>
  typename Container::value_type draw_element(const Container& values) {
    return *std::next(values.begin(), get_random_below(values.size()));
  }
  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return values.begin()[get_random_below(values.size())];
  }

  /// Runs `callback` after `delay`. Events with equal times run in scheduling order.
  TimerId schedule_event(Duration delay, Callback callback);
  void cancel_event(TimerId event) { events_.erase(event); }

  /// Runs events until `predicate` holds (returns true) or `timeout` has passed.
  bool run_until(absl::AnyInvocable<bool()> predicate, Duration timeout);
  void run_for(Duration duration);

 private:
  std::mt19937_64 random_;
  TimePoint time_;
  uint64_t next_sequence_ = 0;
  std::map<TimerId, Callback> events_;
};

/// One simulated process, which can be paused or stopped and has a clock of its own.
class SimulatedExecutor final : public Executor {
 public:
  /// The clock starts at a random value and gains `drift_ppm` microseconds each second.
  explicit SimulatedExecutor(Simulation& simulation, int64_t drift_ppm = 0);
  ~SimulatedExecutor() override;

  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;
  uint64_t get_random() override { return simulation_.get_random(); }
  void post(Callback callback) override;
  void post_unlocked(Callback callback) override;
  TimerId start_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  bool is_accessible() const override { return can_access(*this); }

  /// With `are_separate`, makes this the client partition of three. A post between the client and
  /// the server then takes a random time, and the use of another partition's timers, tasks or calls
  /// aborts. Call it at most once.
  Partitions create_partitions(bool are_separate);

  /// Steps the wall clock to the true time plus `offset`.
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

  /// While paused, the clock advances and callbacks accumulate.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }

  /// Runs callbacks only in the first millisecond of each `period`, as under a processor quota.
  /// A period of 0 ends that.
  void set_throttle_period(Duration period);

  /// Returns the total duration of the unlocked callbacks. All others take no time.
  Duration get_processor_time() const { return processor_time_; }

  /// Crashes the process: drops all callbacks and destroys all tasks. Call it from outside the
  /// executor, before destroying the objects that run on it.
  void stop();

  /// Runs the simulation until `task` completes. Aborts if that takes more than `timeout`.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 1h) {
    if constexpr (std::is_void_v<T>) {
      run_task(return_true_after(std::move(task)), timeout);
    } else {
      std::optional<T> result;
      post([&] { spawn(store_result(std::move(task), result)); });
      const bool has_completed = simulation_.run_until([&] { return result.has_value(); }, timeout);
      MAYFLY_CHECK(has_completed);
      return std::move(*result);
    }
  }

 private:
  class Partition;

  template <typename T>
  static Task<> store_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }
  static Task<bool> return_true_after(Task<> task);

  bool can_access(const Executor& partition) const;
  /// Returns a callback that runs `callback` as code of `partition`, or of none if that is null.
  Callback bind_partition(const Executor* partition, Callback callback);
  void post_to_partition(const Executor& partition, Callback callback);
  TimerId add_timer(const Executor* partition, TimePoint deadline, Callback callback);
  void schedule_wakeup();
  void run_callbacks();

  Simulation& simulation_;
  const int64_t drift_ppm_;
  const Duration clock_offset_;
  Duration wall_clock_offset_{};
  bool is_paused_ = false;
  bool is_stopped_ = false;
  bool is_running_ = false;
  Duration throttle_period_{};
  Duration processor_time_{};
  uint64_t next_sequence_ = 0;
  std::optional<TimerId> wakeup_;
  std::deque<Callback> ready_;
  std::map<TimerId, Callback> timers_;
  std::unique_ptr<Executor> server_;
  std::unique_ptr<Executor> control_;
  const Executor* running_partition_ = nullptr;
  std::map<const Executor*, TimePoint> last_arrivals_;  ///< Of the posts between partitions.
};

}  // namespace mayfly
