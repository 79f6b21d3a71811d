#include "fuse/reading_threads.h"

#include <unistd.h>

#include <future>
#include <thread>

#include "base/condition.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

using enum ThreadProgress::State;

constexpr FileId kFile = {7};
constexpr pid_t kThread = 100;

/// A grace period for one thread, whose progress the test sets.
class ReadingThreadsTest : public SimulatedStoreTest {
 protected:
  ReadingThreadsTest() { threads.add_thread(kFile, kThread); }

  void start_grace_period() {
    local.run_task([](ReadingThreadsTest& test) -> Task<> {
      test.local.get_executor().spawn(test.record_grace_period());
      co_return;
    }(*this));
  }

  Task<> record_grace_period() {
    error_code = (co_await threads.wait_for_grace_period(kFile)).get_code();
  }

  std::optional<int> wait_for_result(Duration duration = 100ms) {
    local.run_task(sleep_for(duration));
    return error_code;
  }

  ThreadProgress progress = {kRunnable, 5s};
  std::optional<int> error_code;
  ReadingThreads threads{local.get_executor(), [this](pid_t) { return progress; }};
};

TEST_F(ReadingThreadsTest, DescheduledThreadDelaysItUntilTheThreadHasRun) {
  start_grace_period();
  EXPECT_EQ(wait_for_result(10s), std::nullopt);
  progress.cpu_time += 4ms;  // This time may have been used before the start.
  EXPECT_EQ(wait_for_result(), std::nullopt);
  progress.cpu_time += 4ms;
  EXPECT_EQ(wait_for_result(), 0);
  EXPECT_TRUE(threads.has_threads(kFile));
}

TEST_F(ReadingThreadsTest, NextRequestEndsItEvenIfThatStartsARead) {
  start_grace_period();
  threads.add_thread(kFile, kThread);
  EXPECT_EQ(wait_for_result(), 0);
}

TEST_F(ReadingThreadsTest, SleepCountsOnlyAfterThePendingReplies) {
  progress.state = kSleeping;
  ReplyToken token = threads.track_reply(kFile, kThread + 1);
  start_grace_period();
  EXPECT_EQ(wait_for_result(), std::nullopt);
  token.reset();
  progress.state = kRunnable;
  EXPECT_EQ(wait_for_result(), std::nullopt);
  progress.state = kSleeping;
  EXPECT_EQ(wait_for_result(), 0);
}

TEST_F(ReadingThreadsTest, ExitedThreadIsRemoved) {
  progress.state = kExited;
  start_grace_period();
  EXPECT_EQ(wait_for_result(), 0);
  EXPECT_FALSE(threads.has_threads(kFile));
}

TEST_F(ReadingThreadsTest, ThreadThatNeverRunsGivesAnError) {
  start_grace_period();
  EXPECT_EQ(wait_for_result(301s), EIO);
}

TEST(ThreadProgressTest, ReportsARunningASleepingAndAnExitedThread) {
  EXPECT_EQ(read_thread_progress(::gettid()).state, kRunnable);
  std::promise<pid_t> started;
  std::promise<void> stopped;
  std::thread sleeper([&] {
    started.set_value(::gettid());
    stopped.get_future().wait();
  });
  const pid_t thread = started.get_future().get();
  const auto wait_for_state = [thread](ThreadProgress::State state) {
    for (size_t attempt = 0; attempt < 30'000; ++attempt) {
      if (read_thread_progress(thread).state == state) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  };
  EXPECT_TRUE(wait_for_state(kSleeping));
  stopped.set_value();
  sleeper.join();
  EXPECT_TRUE(wait_for_state(kExited));
}

}  // namespace
}  // namespace mayfly
