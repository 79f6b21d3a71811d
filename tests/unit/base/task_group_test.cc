#include "base/task_group.h"

#include "base/executor_fixture.h"

namespace mayfly {
namespace {

class TaskGroupTest : public ExecutorFixture {
 protected:
  Task<Status> finish_after(Duration delay, Status status = {}) {
    peak_running_count = std::max(peak_running_count, ++started_count - finished_count);
    co_await sleep_for(delay);
    ++finished_count;
    co_return status;
  }

  int started_count = 0;
  int finished_count = 0;
  int peak_running_count = 0;
};

TEST_F(TaskGroupTest, JoinWaitsForAllTasksAndReturnsTheEarliestError) {
  TaskGroup group(executor);
  run_callback([&] {
    group.spawn(finish_after(3s));
    group.spawn(finish_after(2s, Error{EIO}));
    group.spawn(finish_after(1s, Error{ENOSPC}));
  });
  EXPECT_EQ(executor.run_task(group.join()).get_code(), ENOSPC);
  EXPECT_EQ(finished_count, 3);
}

TEST_F(TaskGroupTest, RunsEachIndexOnceWithinTheConcurrencyLimit) {
  for (const size_t count : {0, 1, 20}) {
    size_t next_index = 0;
    EXPECT_TRUE(executor.run_task(run_concurrently(count, 3, [&](size_t index) {
      EXPECT_EQ(index, next_index++);
      return finish_after(simulation.get_random_duration(1ms, 9ms));
    })));
    EXPECT_EQ(next_index, count);
    EXPECT_EQ(finished_count, started_count);
  }
  EXPECT_EQ(peak_running_count, 3);
}

TEST_F(TaskGroupTest, CallsRunForTheProcessOfTheAwaiter) {
  constexpr CallingProcess kProcess{42, [](int) { return 1; }};
  for (const size_t count : {1, 3}) {
    std::vector<int> process_ids;
    const auto record_process = [&](size_t) -> Task<Status> {
      const CallingProcess process = co_await CurrentProcess();
      process_ids.push_back(process.id);
      co_return {};
    };
    EXPECT_TRUE(
        executor.run_task(run_concurrently(count, 2, record_process).bind_process(kProcess)));
    EXPECT_EQ(process_ids, std::vector(count, kProcess.id));
  }
}

TEST_F(TaskGroupTest, StartsNoCallAfterAnError) {
  const Status status = executor.run_task(run_concurrently(20, 3, [&](size_t index) {
    return index == 1 ? finish_after(1s, Error{EROFS}) : finish_after(2s);
  }));
  EXPECT_EQ(status.get_code(), EROFS);
  EXPECT_EQ(started_count, 3);
  EXPECT_EQ(finished_count, 3);
}

TEST_F(TaskGroupTest, CallsThatNeverSuspendDoNotOverflowTheStack) {
  EXPECT_TRUE(executor.run_task(run_concurrently(300'000, 2, [&](size_t) -> Task<Status> {
    ++finished_count;
    co_return {};
  })));
  EXPECT_EQ(finished_count, 300'000);
}

}  // namespace
}  // namespace mayfly
