#include "frontend/fuse/mount/task_timeout.h"

#include <thread>

#include <gtest/gtest.h>

#include "runtime/executor/threaded_executor.h"

namespace mayfly {
namespace {

TEST(TaskTimeoutTest, PauseOfTheExecutorDoesNotExpireTheTimeout) {
  constexpr Duration kTimeout = 1s;
  const std::unique_ptr<ThreadedExecutor> executor = *ThreadedExecutor::create();
  const auto pause_executor = [&]() -> Task<> {
    co_await sleep_for(1ms);
    std::this_thread::sleep_for(kTimeout);
    co_await sleep_for(10ms);
  };
  const auto wait_for_task = [&]() -> Task<Result<bool>> {
    co_return co_await wait_with_timeout(*executor, pause_executor(), kTimeout);
  };
  EXPECT_TRUE(*executor->run_task(wait_for_task()));
  executor->stop();
}

TEST(TaskTimeoutTest, TimeInTheQueueHasItsOwnTimeout) {
  const std::unique_ptr<ThreadedExecutor> executor = *ThreadedExecutor::create();
  const auto delay_task = []() -> Task<> { co_await sleep_for(50ms); };
  const auto wait_for_task = [&]() -> Task<Result<bool>> {
    const std::function<bool()> is_queued = [] { return true; };
    co_return co_await wait_with_timeout(*executor, delay_task(), 10ms, is_queued, 1min);
  };
  EXPECT_TRUE(*executor->run_task(wait_for_task()));
  executor->stop();
}

}  // namespace
}  // namespace mayfly
