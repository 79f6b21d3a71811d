#include "base/credit_pool.h"

#include <future>
#include <thread>

#include "base/condition.h"
#include "base/executor_fixture.h"

namespace mayfly {
namespace {

using testing::ElementsAre;

class CreditPoolTest : public ExecutorFixture {
 protected:
  Task<> hold_for_a_second(uint64_t amount) {
    const Credit credit = co_await pool.acquire(amount);
    granted_amounts.push_back(amount);
    co_await sleep_for(1s);
  }

  Credit acquire_blocking(uint64_t amount) {
    std::promise<Credit> promise;
    std::future<Credit> future = promise.get_future();
    auto credit =
        pool.acquire_or_enqueue(amount, [promise = std::move(promise)](Credit grant) mutable {
          promise.set_value(std::move(grant));
        });
    return credit ? std::move(*credit) : future.get();
  }

  CreditPool pool{10};
  std::vector<uint64_t> granted_amounts;
};

TEST_F(CreditPoolTest, OnlyAZeroAmountOvertakesAWaiter) {
  for (const uint64_t amount : {6, 7, 1, 0}) spawn_task(hold_for_a_second(amount));
  EXPECT_THAT(granted_amounts, ElementsAre(6, 0));
  simulation.run_for(1s);
  EXPECT_THAT(granted_amounts, ElementsAre(6, 0, 7, 1));
}

TEST_F(CreditPoolTest, AmountAboveTheCapacityTakesTheWholePool) {
  for (const uint64_t amount : {99, 1}) spawn_task(hold_for_a_second(amount));
  EXPECT_THAT(granted_amounts, ElementsAre(99));
  simulation.run_for(1s);
  EXPECT_THAT(granted_amounts, ElementsAre(99, 1));
}

TEST_F(CreditPoolTest, StoppingTheExecutorReturnsAllCredit) {
  for (const uint64_t amount : {6, 7, 8}) spawn_task(hold_for_a_second(amount));
  executor.stop();
  EXPECT_TRUE(pool.acquire_or_enqueue(10, [](Credit) {}));
}

TEST_F(CreditPoolTest, WaitersThatDropTheirCreditDoNotOverflowTheStack) {
  Credit credit = acquire_blocking(10);
  int grant_count = 0;
  for (int index = 0; index < 300'000; ++index) {
    pool.acquire_or_enqueue(10, [&](Credit) { ++grant_count; });
  }
  credit = Credit();
  EXPECT_EQ(grant_count, 300'000);
}

TEST_F(CreditPoolTest, ThreadsNeverExceedTheCapacity) {
  std::atomic<uint64_t> held_amount = 0;
  std::vector<std::jthread> threads;
  for (const uint64_t amount : {3, 4, 6, 9}) {
    threads.emplace_back([&, amount] {
      for (int count = 0; count < 2000; ++count) {
        const Credit credit = acquire_blocking(amount);
        EXPECT_LE(held_amount += amount, pool.get_capacity());
        std::this_thread::yield();
        held_amount -= amount;
      }
    });
  }
}

}  // namespace
}  // namespace mayfly
