#include "base/condition.h"

#include "base/executor_fixture.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class ConditionTest : public ExecutorFixture {
 protected:
  Task<> record_wait(int label, TimePoint deadline = kNoDeadline) {
    const bool is_notified = co_await condition->wait(deadline);
    outcomes.emplace_back(label, is_notified);
  }

  std::unique_ptr<Condition> condition = std::make_unique<Condition>();
  std::vector<std::pair<int, bool>> outcomes;
};

TEST_F(ConditionTest, ResumesWaitersLaterAndInOrder) {
  for (const int label : {1, 2, 3}) spawn_task(record_wait(label));
  run_callback([&] {
    condition->notify_one();
    EXPECT_THAT(outcomes, IsEmpty());
  });
  EXPECT_THAT(outcomes, ElementsAre(Pair(1, true)));
  run_callback([&] {
    condition->notify_all();
    condition = nullptr;
  });
  EXPECT_THAT(outcomes, ElementsAre(Pair(1, true), Pair(2, true), Pair(3, true)));
}

TEST_F(ConditionTest, ExpiredWaiterTakesNoNotification) {
  spawn_task(record_wait(1, executor.get_time() + 1s));
  spawn_task(record_wait(2, executor.get_time() + 5s));
  simulation.run_for(990ms);
  EXPECT_THAT(outcomes, IsEmpty());
  simulation.run_for(20ms);
  run_callback([&] { condition->notify_one(); });
  simulation.run_for(10s);
  EXPECT_THAT(outcomes, ElementsAre(Pair(1, false), Pair(2, true)));
}

TEST_F(ConditionTest, DestroyedTaskLeavesTheQueue) {
  spawn_task(record_wait(1));
  EXPECT_TRUE(condition->has_waiters());
  executor.stop();
  EXPECT_FALSE(condition->has_waiters());
}

}  // namespace
}  // namespace mayfly
