#include "staging/archive/thread_pool.h"

#include <barrier>
#include <set>

#include <gtest/gtest.h>

#include "base/task_group.h"
#include "runtime/executor/threaded_executor.h"

namespace mayfly {
namespace {

TEST(ThreadPoolTest, RunsFunctionsConcurrentlyOnAtMostMaxThreadCount) {
  constexpr size_t kThreadCount = 4;
  const auto executor = *ThreadedExecutor::create();
  ThreadPool pool(kThreadCount);
  std::barrier all_threads(kThreadCount);
  std::set<std::thread::id> thread_ids;
  EXPECT_TRUE(
      executor->run_task(run_concurrently(100 * kThreadCount, 32, [&](size_t) -> Task<Status> {
        thread_ids.insert(co_await pool.run_function([&] {
          all_threads.arrive_and_wait();
          return std::this_thread::get_id();
        }));
        co_return {};
      })));
  EXPECT_EQ(thread_ids.size(), kThreadCount);
}

}  // namespace
}  // namespace mayfly
