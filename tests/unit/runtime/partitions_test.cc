#include <latch>
#include <thread>

#include <gmock/gmock.h>

#include "base/condition.h"
#include "runtime/executor/threaded_executor.h"
#include "runtime/loopback_cluster.h"

namespace mayfly {
namespace {

/// The parameter is `has_home_thread`.
class PartitionsTest : public testing::TestWithParam<bool> {
 protected:
  void TearDown() override { executor_->stop(); }

  const std::unique_ptr<ThreadedExecutor> executor_ = *ThreadedExecutor::create(
      {.thread_count = 3, .has_home_thread = GetParam(), .is_partitioned = true});
  const Partitions partitions_ = executor_->get_partitions();
};

TEST_P(PartitionsTest, ClientAndServerRunAtTheSameTime) {
  std::latch both_running(2);
  const std::jthread client(
      [&] { partitions_.client.post([&] { both_running.arrive_and_wait(); }); });
  const std::jthread server(
      [&] { partitions_.server.post([&] { both_running.arrive_and_wait(); }); });
  EXPECT_TRUE(wait_until([&] { return both_running.try_wait(); }));
}

TEST_P(PartitionsTest, IdlePartitionRunsOnThePostingThread) {
  std::vector<std::thread::id> threads;
  const auto record_thread = [&] { threads.push_back(std::this_thread::get_id()); };
  partitions_.client.post([&] {
    partitions_.server.post([&] {
      record_thread();
      partitions_.server.post_unlocked(record_thread);
    });
  });
  EXPECT_THAT(threads, testing::ElementsAre(std::this_thread::get_id(), threads.at(0)));
}

TEST_P(PartitionsTest, ControlOvertakesQueuedEntries) {
  constexpr int kEntryCount = 1000;
  std::atomic<int> started_count = 0;
  std::atomic<bool> has_control_run = false;
  const std::jthread owner([&] {
    partitions_.client.post([&] {
      for (int index = 0; index < kEntryCount; ++index) {
        partitions_.server.post([&] {
          ++started_count;
          if (!has_control_run) std::this_thread::sleep_for(10ms);
        });
      }
    });
  });
  EXPECT_TRUE(wait_until([&] { return started_count > 0; }));
  partitions_.control.post([&] {
    EXPECT_LT(started_count, kEntryCount);
    has_control_run = true;
  });
  EXPECT_TRUE(wait_until([&] { return started_count == kEntryCount; }));
  executor_->stop();
}

TEST_P(PartitionsTest, LocksExcludeAndPostsKeepTheirOrder) {
  constexpr int kPostCount = 3000;
  int client_count = 0;
  int server_count = 0;
  int locked_count = 0;  // Belongs to the server.
  int control_count = 0;
  const auto count_on_client = [&] {
    partitions_.server.run_locked([&] { ++locked_count; });
    partitions_.server.post([&, index = client_count++] {
      EXPECT_EQ(server_count++, index);
      ++locked_count;
    });
  };
  for (size_t index = 0; index < executor_->get_thread_count(); ++index) {
    executor_->get_thread(index).post([&] {
      for (int count = 0; count < kPostCount; ++count) {
        partitions_.client.post(count_on_client);
        if (count % 100 != 0) continue;
        partitions_.control.post([&] {
          EXPECT_EQ(locked_count, client_count + server_count);
          ++control_count;
        });
      }
    });
  }
  EXPECT_TRUE(wait_until([&] {
    bool is_finished = false;
    executor_->run_callback([&] {
      is_finished = server_count == 3 * kPostCount && control_count == 3 * kPostCount / 100;
    });
    return is_finished;
  }));
  executor_->stop();
  EXPECT_EQ(locked_count, 6 * kPostCount);
}

TEST_P(PartitionsTest, RunOnReturnsToTheCallersPartition) {
  const auto sleep_on_server = [&]() -> Task<Result<bool>> {
    co_await sleep_for(1ms);
    co_return partitions_.server.is_accessible() && !partitions_.client.is_accessible();
  };
  const auto call_server = [&]() -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const bool was_on_server,
                        co_await run_on(partitions_.server, sleep_on_server));
    co_return was_on_server&& partitions_.client.is_accessible() &&
        !partitions_.server.is_accessible();
  };
  EXPECT_TRUE(*executor_->run_task(call_server()));
}

TEST_P(PartitionsTest, ControlWakesTheTasksOfAnotherPartitionBeforeItUnlocks) {
  Condition changed;
  bool has_resumed = false;
  const auto wait_for_change = [&]() -> Task<> {
    co_await changed.wait(partitions_.server.get_time() + 1h);
    has_resumed = partitions_.control.is_accessible();
  };
  partitions_.server.post([&] { partitions_.server.spawn(wait_for_change()); });
  executor_->run_callback([&] { changed.notify_all(); });
  EXPECT_TRUE(has_resumed);
}

INSTANTIATE_TEST_SUITE_P(HomeThread, PartitionsTest, testing::Bool());

}  // namespace
}  // namespace mayfly
