#include "runtime/executor/threaded_executor.h"

#include <sys/eventfd.h>

#include <latch>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "base/condition.h"
#include "runtime/loopback_cluster.h"

namespace mayfly {
namespace {

using testing::ElementsAre;

class ThreadedExecutorTest : public testing::Test {
 protected:
  std::unique_ptr<ThreadedExecutor> executor = *ThreadedExecutor::create({.thread_count = 2});
};

Task<Status> run_unlocked_while(std::function<bool()> function) {
  bool should_continue = true;
  while (should_continue) co_await RunUnlocked([&] { should_continue = function(); });
  co_return {};
}

Task<Result<int>> return_after(Duration delay, int value) {
  co_await sleep_for(delay);
  co_return value;
}

TEST(IoThreadTest, PollsASourceAndReleasesItBeforeSleeping) {
  struct Source : PolledSource {
    bool poll_events() override {
      if (++poll_count < 100) IoThread::record_request();
      return poll_count < 100;
    }
    void end_polling() override { final_poll_count.set_value(poll_count); }

    int poll_count = 0;
    std::promise<int> final_poll_count;
  };
  const auto source = std::make_shared<Source>();
  std::future<int> poll_count = source->final_poll_count.get_future();
  const std::unique_ptr<IoThread> thread = *IoThread::create(1ms);
  thread->post([&] {
    IoThread::record_request();
    thread->poll_until_idle(source);
  });
  EXPECT_GE(poll_count.get(), 100);
}

TEST_F(ThreadedExecutorTest, RunsCallbacksInOrderOnThePostingThread) {
  std::vector<int> order;
  const auto record = [&, poster = std::this_thread::get_id()](int step) {
    EXPECT_EQ(std::this_thread::get_id(), poster);
    order.push_back(step);
  };
  executor->post([&] {
    executor->post_unlocked([&] { record(4); });
    executor->post([&] { record(2); });
    executor->post([&] { record(3); });
    record(1);
  });
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4));
}

TEST_F(ThreadedExecutorTest, RunsOneCallbackAtATime) {
  int counter = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 20'000; ++index) executor->post([&] { ++counter; });
    });
  }
  threads.clear();
  EXPECT_EQ(counter, 80'000);
}

TEST_F(ThreadedExecutorTest, OtherThreadsEnterDuringAnUnlockedCallback) {
  bool has_entered = false;
  executor->post([&] {
    executor->post_unlocked(
        [&] { const std::jthread other([&] { executor->post([&] { has_entered = true; }); }); });
  });
  EXPECT_TRUE(has_entered);
}

TEST_F(ThreadedExecutorTest, ChainOfUnlockedCallbacksDoesNotOverflowTheStack) {
  int count = 0;
  EXPECT_TRUE(executor->run_task(run_unlocked_while([&] { return ++count < 500'000; })));
  EXPECT_EQ(count, 500'000);
}

TEST_F(ThreadedExecutorTest, ChainOfUnlockedCallbacksDoesNotStarveItsIoThread) {
  std::atomic<bool> has_fired = false;
  executor->get_thread(0).post([&] {
    executor->post([&] {
      executor->start_timer(executor->get_time() + 5ms, [&] { has_fired = true; });
      executor->spawn(
          []() -> Task<> { std::ignore = co_await run_unlocked_while([] { return true; }); }());
    });
  });
  EXPECT_TRUE(wait_until([&] { return has_fired.load(); }));
  executor->stop();
}

TEST_F(ThreadedExecutorTest, TimersFireInOrderAndNeverEarly) {
  std::vector<int> order;
  std::atomic<int> fired_count = 0;
  const auto start_timer = [&](TimePoint deadline, int label) {
    return executor->start_timer(deadline, [&, deadline, label] {
      EXPECT_GE(executor->get_time(), deadline);
      order.push_back(label);
      ++fired_count;
    });
  };
  executor->post([&] { start_timer(executor->get_time() + 1h, -1); });
  executor->post([&] {
    const TimePoint now = executor->get_time();
    start_timer(now + 30ms, 3);
    executor->cancel_timer(start_timer(now + 5ms, -2));
    start_timer(now + 15ms, 2);
    start_timer(TimePoint(), 1);
  });
  ASSERT_TRUE(wait_until([&] { return fired_count == 3; }));
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST_F(ThreadedExecutorTest, TimerCancelsAnotherThatIsAlsoDue) {
  TimerId second;
  executor->post([&] {
    const TimePoint now = executor->get_time();
    executor->start_timer(now, [&] { executor->cancel_timer(second); });
    second = executor->start_timer(now, [] { FAIL() << "The cancelled timer fired"; });
  });
  EXPECT_EQ(*executor->run_task(return_after(1ms, 7)), 7);
}

Task<Status> wait_forever(Executor& executor, std::latch& started, bool& is_destroyed) {
  const absl::Cleanup post_from_destructor = [&] {
    is_destroyed = true;
    executor.post([] { FAIL() << "A callback ran after stop"; });
  };
  started.count_down();
  co_await sleep_for(1h);
  co_return {};
}

TEST_F(ThreadedExecutorTest, StopDestroysTasksAndDropsLaterCallbacks) {
  std::latch started(1);
  bool is_destroyed = false;
  const std::jthread waiter([&] {
    EXPECT_EQ(executor->run_task(wait_forever(*executor, started, is_destroyed)).get_code(),
              ECANCELED);
  });
  started.wait();
  executor->stop();
  EXPECT_TRUE(is_destroyed);
  EXPECT_FALSE(executor->run_callback([] { FAIL() << "A callback ran after stop"; }));
  EXPECT_EQ(executor->run_task(return_after(0ms, 1)).get_code(), ECANCELED);
}

TEST_F(ThreadedExecutorTest, StopWaitsForAnUnlockedCallbackOfAnotherThread) {
  std::latch started(1);
  bool has_finished = false;
  const std::jthread other([&] {
    std::ignore = executor->run_task(run_unlocked_while([&] {
      started.count_down();
      std::this_thread::sleep_for(50ms);
      has_finished = true;
      return false;
    }));
  });
  started.wait();
  executor->stop();
  EXPECT_TRUE(has_finished);
}

TEST_F(ThreadedExecutorTest, PollingEndsWhenIdle) {
  executor = *ThreadedExecutor::create({.poll_duration = 200us});
  const std::clock_t start = std::clock();
  EXPECT_TRUE(executor->run_task(return_after(300ms, 0)));
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 10);
}

TEST_F(ThreadedExecutorTest, WatchIsLevelTriggeredUntilItsHandlerReturnsFalse) {
  const FileDescriptor always_readable(::eventfd(1, EFD_NONBLOCK));
  std::atomic<int> call_count = 0;
  const auto watch = *DescriptorWatch::create(executor->get_thread(1), always_readable.get(), [&] {
    EXPECT_EQ(IoThread::get_current(), &executor->get_thread(1));
    return ++call_count < 100;
  });
  ASSERT_TRUE(wait_until([&] { return call_count >= 100; }));
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(call_count, 100);
}

TEST_F(ThreadedExecutorTest, DestroyedWatchCallsNoHandler) {
  const FileDescriptor always_readable(::eventfd(1, EFD_NONBLOCK));
  std::atomic<int> call_count = 0;
  auto watch = *DescriptorWatch::create(executor->get_thread(0), always_readable.get(),
                                        [&] { return ++call_count > 0; });
  ASSERT_TRUE(wait_until([&] { return call_count > 0; }));
  watch = nullptr;
  const int final_count = call_count;
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(call_count, final_count);
}

}  // namespace
}  // namespace mayfly
