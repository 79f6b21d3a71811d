// The size of a checkpoint changes neither the outcome nor the work of one callback.

#include <absl/base/config.h>

#include "runtime/executor/allocation_cache.h"
#include "staging/marker_cluster.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;

/// Renames the directory of all files, so that the commit copies and removes each.
Task<> write_generation(FileSystem& file_system, int step) {
  EXPECT_TRUE(co_await rename_store_file(file_system, fmt::format("/state/{}", step - 1),
                                         fmt::format("/state/{}", step)));
  EXPECT_TRUE(co_await file_system.declare_checkpoint());
}

Task<> write_files(FileSystem& file_system, size_t file_count, bool& is_done) {
  EXPECT_TRUE(co_await make_store_directory(file_system, "/state/0"));
  for (size_t index = 0; index < file_count; ++index)
    EXPECT_TRUE(co_await write_store_file(file_system, fmt::format("/state/0/{}", index), ""));
  is_done = true;
}

/// Returns the most bytes of small objects that an executor has allocated or freed at once, during
/// two commits of `file_count` files.
int64_t measure_largest_callback(size_t file_count) {
  // It keeps every freed object, so the second commit takes its objects from there.
  const AllocationCache cache(kGiB);
  MarkerCluster cluster({.marker = "", .interval = 0s});
  Simulation& simulation = cluster.get_simulation();
  bool is_written = false;
  cluster.spawn_on_survivor(write_files(cluster.get_survivor(), file_count, is_written));
  EXPECT_TRUE(simulation.run_until([&] { return is_written; }, 1h));
  int64_t max_byte_count = 0;
  for (const int step : {1, 2}) {
    cluster.spawn_on_survivor(write_generation(cluster.get_survivor(), step));
    const auto is_committed = [&] {
      SimulatedArchive& archive = cluster.get_archive();
      return archive.get_attributes(fmt::format("/saved/{}", step)) &&
             !archive.get_attributes(fmt::format("/saved/{}", step - 1));
    };
    const TimePoint deadline = simulation.get_time() + 1h;
    for (bool is_last = false; !is_last && simulation.get_time() < deadline;) {
      is_last = is_committed();
      size_t cached_bytes = cache.get_cached_bytes();
      uint64_t call_count = cluster.get_blocking_call_count();
      const auto record_event = [&] {
        const auto change = static_cast<int64_t>(cache.get_cached_bytes() - cached_bytes);
        if (cluster.get_blocking_call_count() == call_count)
          max_byte_count = std::max(max_byte_count, std::abs(change));
        cached_bytes = cache.get_cached_bytes();
        call_count = cluster.get_blocking_call_count();
        return false;
      };
      simulation.run_until(record_event, 10s);
    }
    EXPECT_TRUE(is_committed());
  }
  EXPECT_EQ(cluster.get_checkpoint_after(0s).size(), file_count);
  return max_byte_count;
}

TEST(LargeCheckpointTest, WorkOfOneCallbackDoesNotGrowWithTheFiles) {
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
  measure_largest_callback(2500);  // A sanitizer has its own `operator new`, so nothing is counted.
#else
  expect_rule_is_needed("tables_block_executor", [] {
    const int64_t small = measure_largest_callback(2500);
    const int64_t large = measure_largest_callback(10'000);
    return testing::AssertionResult(2 * large < 3 * small) << small << " and " << large << " bytes";
  });
#endif
}

TEST(LargeCheckpointTest, LogsOfSeveralMessagesKeepTheExitCode) {
  constexpr int kLogCount = 600;
  MarkerCluster cluster({.allowed_unclosed = "*.log"});
  cluster.save_file("model", "1");
  cluster.save_file("DONE", "1");
  Contents logs;
  for (int rank = 0; rank < kLogCount; ++rank) logs[fmt::format("{:0240}.log", rank)] = "preempted";
  for (const auto& [path, text] : logs) cluster.save_file(path, text);
  EXPECT_TRUE(check_success(cluster.finish_job(false)));
  Contents saved;
  for (const auto& [path, text] :
       get_contents(cluster.get_archive().get_tree("/saved/.mayfly-partial")))
    saved[get_last_component(path)] = text;
  EXPECT_TRUE(saved == logs) << saved.size();
}

}  // namespace
}  // namespace mayfly
