#include "simulator/seed_sweep.h"

#include <thread>

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class SimulatorTest : public testing::Test {
 protected:
  SimulatorTest() { spdlog::set_level(spdlog::level::off); }

  const uint32_t job_count = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
};

TEST_F(SimulatorTest, SeedsAreCleanAndExerciseFaults) {
  const SweepResult result = sweep_seeds({.seed_count = 400, .job_count = job_count});
  EXPECT_THAT(result.failures, IsEmpty()) << "replay with: mayfly-simulator --trace SEED";
  const RunStatistics& totals = result.statistics;
  EXPECT_GT(totals.success_count, totals.operation_count / 2);
  EXPECT_GT(totals.indeterminate_count, 0U);
  EXPECT_GT(totals.no_space_count, 0U);
  EXPECT_GT(totals.eviction_count, 0U);
  EXPECT_GT(totals.migration_count, 0U);
  EXPECT_GT(totals.disk_read_count, 0U);
  for (uint8_t index = 0; index < static_cast<uint8_t>(CoveragePoint::kCount); ++index) {
    const CoveragePoint point{index};
    // Under 1% of the seeds have a fence. The searches for the planted bugs of locks require one.
    if (point == CoveragePoint::kFencedOperation) continue;
    EXPECT_GT(totals.coverage.get_seed_count(point), 0U) << get_name(point);
  }
}

// The second run has other heap addresses, and therefore other hash table orders.
TEST_F(SimulatorTest, SeedReplaysExactly) {
  const auto run_twice = [](uint64_t seed) -> SeedResult {
    const uint64_t digest = run_seed(seed).digest;
    if (run_seed(seed + 1).digest == digest) return {Error{EINVAL, "equals the next seed"}};
    if (run_seed(seed).digest != digest) return {Error{EINVAL, "differs from its replay"}};
    return {};
  };
  EXPECT_THAT(sweep_seeds({.seed_count = 60, .job_count = job_count}, run_twice).failures,
              IsEmpty());
}

TEST_F(SimulatorTest, SweepNamesFailingAndAbortingSeeds) {
  const SweepResult result = sweep_seeds({.seed_count = 5, .job_count = 2}, [](uint64_t seed) {
    if (seed == 4) std::abort();
    return seed == 2 ? SeedResult{Error{EINVAL, "violation"}} : SeedResult{};
  });
  EXPECT_EQ(result.completed_count, 5U);
  EXPECT_THAT(result.failures, ElementsAre(Pair(2, "violation"), Pair(4, "ended by SIGABRT")));
}

class PlantedBugTest : public SimulatorTest, public testing::WithParamInterface<std::string> {};

TEST_P(PlantedBugTest, IsCaught) {
  if (MAYFLY_IS_SANITIZED) GTEST_SKIP() << "the search takes thousands of seeds in all";
  const auto run_with_bug = [&](uint64_t seed) {
    planted_bug = GetParam();
    return run_seed(seed);
  };
  const SweepResult result = sweep_seeds(
      {.seed_count = 20'000, .job_count = job_count, .max_failure_count = 1}, run_with_bug);
  ASSERT_FALSE(result.failures.empty());
  const uint64_t seed = result.failures.begin()->first;
  EXPECT_THAT(sweep_seeds({.first_seed = seed, .seed_count = 1}).failures, IsEmpty())
      << "the seed also fails without the bug";
}

// Rules whose absence shows only once in thousands of seeds have directed tests instead.
INSTANTIATE_TEST_SUITE_P(
    Rules, PlantedBugTest,
    testing::Values("backfill_overwrites_stream", "backup_accepts_deposed_primary",
                    "backup_accepts_gaps", "cache_skips_lease_check", "delayed_duplicates_accepted",
                    "pending_moves_ignored", "ended_lease_accepted", "evicted_copy_freed",
                    "intents_not_resumed", "lost_lock_ignored", "merge_skips_overlays",
                    "migration_skips_forwarding", "moved_delegations_kept", "mutation_skips_recall",
                    "new_primary_skips_recovery", "old_generation_published", "open_file_freed",
                    "overtaken_grant_used", "primary_skips_lease_check", "reader_skips_checksums",
                    "reply_before_backup", "retry_executes_again", "rmdir_skips_drain",
                    "size_not_rebuilt", "synced_without_backfill", "truncate_skips_drain",
                    "unlock_skips_flush"),
    [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(GrowthRules, PlantedBugTest,
                         testing::Values("allocation_shrinks_file", "announced_sync_not_reported",
                                         "append_ignores_unpublished_writes",
                                         "overwrite_keeps_version", "progress_not_collected",
                                         "unsynced_writes_not_polled", "appends_overlap",
                                         "truncating_open_skips_drain"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(RetirementRules, PlantedBugTest, testing::Values("last_copy_withdrawn"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(DomainRules, PlantedBugTest,
                         testing::Values("backup_ignores_domains", "migration_ignores_domains",
                                         "voters_ignore_domains"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(LockRules, PlantedBugTest,
                         testing::Values("delegated_locks_ignored", "locked_file_delegated",
                                         "grace_period_skipped", "session_not_fenced",
                                         "revocation_not_stored", "evicted_user_forgotten"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(LinkRules, PlantedBugTest,
                         testing::Values("link_added_again", "link_dropped_after_reply",
                                         "link_skips_recall", "rename_merges_links",
                                         "unlinked_file_linked"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(DirectoryTimeRules, PlantedBugTest,
                         testing::Values("directory_times_never_expire",
                                         "evicted_entry_changes_lost",
                                         "old_entry_changes_published"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(ImportRules, PlantedBugTest,
                         testing::Values("change_skips_import", "import_hole_covers_data",
                                         "import_ignores_truncate", "import_not_fenced",
                                         "import_skips_drain", "imports_not_resumed",
                                         "read_skips_import"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace mayfly
