#include <sys/socket.h>

#include <latch>
#include <thread>

#include <gmock/gmock.h>

#include "runtime/executor/threaded_executor.h"
#include "runtime/loopback_cluster.h"

namespace mayfly {
namespace {

constexpr size_t kIoThreadCount = 3;

/// The parameter is `has_home_thread`.
class ExecutorOwnershipTest : public testing::TestWithParam<bool> {
 protected:
  /// Starts a thread that owns the executor until `release_` opens.
  std::jthread block_executor() {
    std::jthread owner([this] {
      executor_->post([this] {
        entered_.count_down();
        release_.wait();
      });
    });
    entered_.wait();
    return owner;
  }

  std::latch entered_{1};
  std::latch release_{1};
  const std::unique_ptr<ThreadedExecutor> executor_ =
      *ThreadedExecutor::create({.thread_count = kIoThreadCount, .has_home_thread = GetParam()});
};

TEST_P(ExecutorOwnershipTest, IoThreadDoesNotWaitAndRunsItsUnlockedCallbacks) {
  const std::jthread owner = block_executor();
  IoThread& thread = executor_->get_thread(1);
  std::atomic<IoThread*> unlocked_thread = nullptr;
  thread.post([&] {
    executor_->post(
        [&] { executor_->post_unlocked([&] { unlocked_thread = IoThread::get_current(); }); });
    release_.count_down();
  });
  EXPECT_TRUE(wait_until([&] { return unlocked_thread == &thread; }));
  executor_->stop();
}

TEST_P(ExecutorOwnershipTest, IoThreadWaitsBehindALongQueue) {
  constexpr int kPostCount = 5000;
  const std::jthread owner = block_executor();
  std::atomic<int> posted_count = 0;
  std::atomic<int> executed_count = 0;
  executor_->get_thread(0).post([&] {
    for (; posted_count < kPostCount; ++posted_count) executor_->post([&] { ++executed_count; });
  });
  EXPECT_TRUE(wait_until([&] { return posted_count >= 1000; }));
  std::this_thread::sleep_for(20ms);
  EXPECT_LT(posted_count, 2000);
  release_.count_down();
  EXPECT_TRUE(wait_until([&] { return executed_count == kPostCount; }));
  executor_->stop();
}

TEST_P(ExecutorOwnershipTest, KeepsEachThreadsOrderAndLosesNoEntry) {
  constexpr int kPostCount = 20'000;
  constexpr size_t kPosterCount = kIoThreadCount + 2;
  std::array<int, kPosterCount> next_indexes{};
  int executed_count = 0;
  std::atomic<size_t> unlocked_count = 0;
  const auto post_entries = [&](size_t poster) {
    for (int index = 0; index < kPostCount; ++index) {
      const auto check_order = [&, poster, index, thread = std::this_thread::get_id()] {
        EXPECT_EQ(next_indexes[poster]++, index);
        ++executed_count;
        executor_->post_unlocked([&, thread] {
          EXPECT_EQ(std::this_thread::get_id(), thread);
          ++unlocked_count;
        });
      };
      if (index % 1000 == 0) {
        executor_->run_callback(check_order);
      } else {
        executor_->post(check_order);
      }
    }
  };
  for (size_t poster = 0; poster < kIoThreadCount; ++poster)
    executor_->get_thread(poster).post([&, poster] { post_entries(poster); });
  const std::jthread first_other(post_entries, kIoThreadCount);
  const std::jthread second_other(post_entries, kIoThreadCount + 1);
  EXPECT_TRUE(wait_until([&] { return unlocked_count == kPosterCount * kPostCount; }));
  executor_->stop();
  EXPECT_EQ(executed_count, kPosterCount * kPostCount);
}

// Each entry is followed by the next before it ends, so the queue is never empty.
TEST_P(ExecutorOwnershipTest, EndlessEntriesStarveNeitherTheOwnerNorTimers) {
  std::atomic<bool> has_fired = false;
  std::atomic<bool> has_owner_returned = false;
  std::atomic<int> posted_count = 0;
  std::function<void()> run_entry = [&] {
    if (has_fired && has_owner_returned) return;
    const int expected_count = posted_count + 1;
    executor_->get_thread(1).post([&] {
      ++posted_count;
      executor_->post(run_entry);
    });
    const auto is_queued = [&] { return posted_count >= expected_count; };
    if (IoThread::get_current() != &executor_->get_thread(1)) spin_until(is_queued, 10ms);
    std::this_thread::sleep_for(100us);
  };
  executor_->get_thread(2).post([&] {
    executor_->post([&] {
      executor_->start_timer(executor_->get_time() + 5ms, [&] { has_fired = true; });
      run_entry();
    });
    has_owner_returned = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_fired && has_owner_returned; }));
  executor_->stop();
}

INSTANTIATE_TEST_SUITE_P(, ExecutorOwnershipTest, testing::Bool());

TEST(HomeThreadTest, RunsContendedEntriesAndSleepsWhenIdle) {
  const auto executor = *ThreadedExecutor::create({.thread_count = 2, .has_home_thread = true});
  std::atomic<bool> has_run_on_home_thread = false;
  const auto record_thread = [&] {
    const IoThread* const thread = IoThread::get_current();
    if (thread != &executor->get_thread(0) && thread != &executor->get_thread(1))
      has_run_on_home_thread = true;
  };
  std::latch finished(2);
  const TimePoint deadline = executor->get_time() + 20s;
  for (size_t index = 0; index < 2; ++index) {
    executor->get_thread(index).post([&] {
      while (!has_run_on_home_thread && executor->get_time() < deadline)
        executor->post(record_thread);
      finished.count_down();
    });
  }
  finished.wait();
  EXPECT_TRUE(has_run_on_home_thread);
  const std::clock_t start = std::clock();
  std::this_thread::sleep_for(300ms);
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 10);
  executor->stop();
}

TEST(PolledDescriptorTest, ReadyDescriptorWithoutWaiterCostsNoProcessorTime) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  ::close(ends[1]);
  const auto thread = *IoThread::create(0us);
  const auto descriptor = *PolledDescriptor::create(*thread, FileDescriptor(ends[0]));
  std::atomic<int> call_count = 0;
  for (const int expected_count : {2, 4}) {
    thread->post([&] {
      descriptor->wait_readable([&] { ++call_count; });
      descriptor->wait_writable([&] { ++call_count; });
    });
    EXPECT_TRUE(wait_until([&] { return call_count == expected_count; }));
    const std::clock_t start = std::clock();
    std::this_thread::sleep_for(150ms);
    EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 20);
  }
  thread->stop();
}

}  // namespace
}  // namespace mayfly
