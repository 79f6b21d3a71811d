#include "frontend/ipc/loan_table.h"

#include <deque>

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"

namespace mayfly::ipc {
namespace {

/// Adds a remainder in slot 0, once `pool` has credit.
Task<Reply> serve_partial_read(LoanTable& loans, CreditPool& pool) {
  ReadLoan loan;
  loan.credit = co_await pool.acquire(1);
  loan.remainder.emplace();
  co_return loans.add_loan(0, std::move(loan), {.is_partial = true});
}

Task<> serve_stopped_client(LoanTable& loans, CreditPool& pool) {
  std::ignore = co_await serve_partial_read(loans, pool);
}

/// Returns the simulated time for which a request waits behind the reads of stopped clients.
Task<Result<Duration>> measure_credit_wait(size_t client_count) {
  Executor& executor = co_await CurrentExecutor();
  CreditPool pool(1);
  RemainderSuspension suspension;
  std::deque<LoanTable> tables;
  for (size_t index = 0; index < client_count; ++index)
    executor.spawn(serve_stopped_client(tables.emplace_back(executor, suspension), pool));
  const TimePoint start_time = executor.get_time();
  co_await sleep_for(1ms);
  const Credit credit = co_await pool.acquire(1);
  for (LoanTable& loans : tables) loans.close_table();
  co_return executor.get_time() - start_time;
}

/// Returns the reply to a read that follows `idle_time` after a client has taken a remainder with
/// a delay of `client_delay`.
Task<Result<Reply>> serve_second_read(Duration client_delay, Duration idle_time) {
  Executor& executor = co_await CurrentExecutor();
  CreditPool pool(1);
  RemainderSuspension suspension;
  LoanTable loans(executor, suspension);
  std::ignore = co_await serve_partial_read(loans, pool);
  co_await sleep_for(client_delay);
  loans.take_loan(0);
  co_await sleep_for(idle_time);
  const Reply reply = co_await serve_partial_read(loans, pool);
  loans.close_table();
  co_return reply;
}

/// Returns the credit that remains acquired after a read of a client that has disconnected.
Task<Result<uint64_t>> serve_disconnected_client() {
  Executor& executor = co_await CurrentExecutor();
  CreditPool pool(1);
  RemainderSuspension suspension;
  LoanTable loans(executor, suspension);
  loans.close_table();
  co_await serve_stopped_client(loans, pool);
  const uint64_t acquired_amount = pool.get_acquired_amount();
  loans.close_table();
  co_return acquired_amount;
}

TEST(LoanTableTest, DisconnectedClientKeepsNoCredit) {
  TestCluster cluster;
  EXPECT_EQ(cluster.client.start_task(serve_disconnected_client()).get(), 0);
}

TEST(LoanTableTest, TimeoutsOfStoppedClientsDoNotAddUp) {
  const auto scenario = [] {
    TestCluster cluster;
    return cluster.client.start_task(measure_credit_wait(20)).get();
  };
  EXPECT_LT(scenario(), 1200ms);
  EXPECT_GE(run_with_bug("remainder_timeouts_add_up", scenario), 20s);
}

TEST(LoanTableTest, RemaindersAreSuspendedOnlyAfterAnExpiry) {
  TestCluster cluster;
  EXPECT_TRUE(cluster.client.start_task(serve_second_read(800ms, 1s)).get().is_partial);
  EXPECT_EQ(cluster.client.start_task(serve_second_read(2s, 1s)).get().error, kUseMount);
  EXPECT_TRUE(cluster.client.start_task(serve_second_read(2s, 5s)).get().is_partial);
}

}  // namespace
}  // namespace mayfly::ipc
