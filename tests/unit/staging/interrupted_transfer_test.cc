// Transfers that are cancelled, or lose their coordinator.

#include <gmock/gmock.h>

#include "staging/job/owner_stage_out.h"
#include "staging/precopy/hidden_names.h"
#include "staging/staging_cluster.h"
#include "staging/transfer/session_messages.h"

namespace mayfly {
namespace {

using Operation = SimulatedArchive::Operation;

constexpr int kFileCount = 8;

/// Stages /slow in to /data, through an archive in which each read waits for its turn.
class InterruptedStageInTest : public testing::TestWithParam<uint64_t>, public StagingCluster {
 protected:
  InterruptedStageInTest() : StagingCluster(3, GetParam(), {.bytes_per_second = 256 * kKiB}) {}

  void SetUp() override {
    Tree tree;
    for (int index = 0; index < kFileCount; ++index) {
      tree[std::to_string(index)] = make_random_file(uint64_t{40} * kKiB * (index + 1));
    }
    get_archive().add_tree("/slow", tree);
    const TimePoint deadline =
        get_simulation().get_time() + get_simulation().get_random_duration(500ms, 3s);
    const auto is_interrupted = [&] { return get_simulation().get_time() > deadline; };
    ASSERT_EQ(run_transfer({Direction::kStageIn, "/slow", "/data"}, is_interrupted).get_code(),
              ECANCELED);
  }
};

TEST_P(InterruptedStageInTest, LeavesOnlyCompleteFiles) {
  const Tree source = get_archive().get_tree("/slow");
  for (const auto& [path, entry] : read_store()) EXPECT_EQ(entry, source.at(path));
}

TEST_P(InterruptedStageInTest, KeepsWhatTheApplicationWritesAfterwards) {
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(
        run_task(write_store_file(get_file_system(), fmt::format("/data/{}", index), "new")));
  }
  get_simulation().run_for(20s);
  const Tree tree = read_store();
  EXPECT_THAT(tree, testing::SizeIs(kFileCount));
  for (const auto& [path, entry] : tree) EXPECT_TRUE(entry.contents == "new") << path;
}

TEST_P(InterruptedStageInTest, CanBeRepeatedAtOnce) {
  ASSERT_TRUE(check_success(run_transfer({Direction::kStageIn, "/slow", "/data"})));
  get_simulation().run_for(20s);
  EXPECT_TRUE(compare_trees(read_store(), get_archive().get_tree("/slow")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedStageInTest, testing::Range<uint64_t>(0, 8));

TEST(KilledStageInTest, ReplacesNoLaterFileBeforeTheDaemonHasNoticed) {
  StagingCluster cluster(3, 1, {.bytes_per_second = 256 * kKiB});
  DaemonChannel channel = *cluster.open_channel({0});
  const staging::OpenJob request{{1}, {Direction::kStageIn, "/input", "/"}, {1}};
  ASSERT_TRUE(call_session(channel, request, 2s));
  ASSERT_TRUE(call_session(channel, staging::PollJob{}, 2s));
  std::vector<std::string> names;
  for (const auto& [path, entry] : cluster.get_input()) {
    if (entry.type != EntryType::kRegular || path.find('/') != std::string::npos) continue;
    ASSERT_TRUE(cluster.run_task(write_store_file(cluster.get_file_system(), "/" + path, "new")));
    names.push_back("/" + path);
  }
  cluster.get_simulation().run_for(30s);
  for (const std::string& name : names) {
    EXPECT_TRUE(*cluster.run_task(read_store_file(cluster.get_file_system(), name)) == "new")
        << name;
  }
}

TEST(OrphanedCopyTest, SoleSurvivorEndsTheCopiesOfItsDeadCoordinator) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    StagingCluster cluster(2, seed);
    ASSERT_TRUE(check_success(cluster.stage_in()));
    size_t create_count = 0;
    cluster.get_archive().set_faults({.before_operation = [&](const Operation& operation) {
      if (operation.name == "creat" && cluster.get_calling_node() == NodeId{1}) ++create_count;
      return Status();
    }});
    DaemonChannel channel = *cluster.open_channel({0});
    const staging::OpenJob request{{1}, {Direction::kStageOut, "/first", "/data"}, {1}};
    ASSERT_TRUE(call_session(channel, request, 2s));
    ASSERT_TRUE(call_session(channel, staging::PollJob{}, 2s));
    ASSERT_TRUE(cluster.get_simulation().run_until([&] { return create_count > 4; }, 10s));
    cluster.get_nodes().crash_node({0});
    const TimePoint deadline = cluster.get_simulation().get_time() + 1min;
    ASSERT_TRUE(check_success(cluster.run_transfer({Direction::kStageOut, "/output", "/data"}, [&] {
      return cluster.get_simulation().get_time() > deadline;
    })));
    EXPECT_TRUE(compare_trees(cluster.get_output(), cluster.get_input()));
  }
}

/// Runs the final stage-out of a job with a drain and a fallback directory, whose results take an
/// archive of 32 KiB/s about 7 minutes.
staging::StageOutOutcome stage_out_to_slow_archive(Duration time_left) {
  StagingCluster cluster(4, 1, {.bytes_per_second = 32 * kKiB});
  for (int index = 0; index < 1600; ++index) {
    EXPECT_TRUE(cluster.run_task(write_store_file(
        cluster.get_file_system(), fmt::format("/{}", index), std::string(4 * kKiB, 'x'))));
  }
  StageOutPlan plan{.transfers = {{Direction::kStageOut, "/output", "/"}},
                    .drain_id = 1,
                    .policy = {.fallback_directory = cluster.get_files().get_path("fallback")}};
  plan.transfers[0].precopy_directory = "/" + staging::make_precopy_directory_name(1);
  DaemonChannel channel = *cluster.open_channel({0});
  EXPECT_TRUE(call_session(
      channel, staging::RenewPlan{.sequence = 1, .plan = plan, .host_name = "host0"}, 2s));
  DrainClient drain(cluster.make_connector(), cluster.make_client_options());
  EXPECT_TRUE(drain.start_drain(false));
  Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  const TimePoint end_time = simulation.get_time() + time_left;
  staging::StageOutOutcome outcome =
      run_stage_out_as_owner(cluster.make_connector(), drain, plan, cluster.make_client_options(),
                             [&] { return end_time - simulation.get_time(); });
  EXPECT_LT(simulation.get_time(), end_time);
  return outcome;
}

TEST(SlowArchiveTest, FallbackGetsWhatTheArchiveCannotTakeBeforeTheJobEnds) {
  const staging::RecordCounts counts = stage_out_to_slow_archive(4min).counts;
  EXPECT_EQ(counts.verified_count + counts.fallback_count, 1600U);
}

TEST(SlowArchiveTest, CopyThatWillEndInTimeMayTakeMoreThanHalfOfIt) {
  EXPECT_TRUE(check_success(stage_out_to_slow_archive(11min).status));
}

TEST(SlowArchiveTest, ReadingALargeFileBackIsNotTakenForAHang) {
  const uint64_t chunk_size = ClusterOptions().chunk_size;
  StagingCluster cluster(4, 1, {.bytes_per_second = chunk_size});
  FileSystem& file_system = cluster.get_file_system();
  const std::string chunk(chunk_size, 'x');
  const FileHandle handle = *cluster.run_task(open_and_write_file(file_system, "/volume", ""));
  for (uint64_t offset = 0; offset < 32 * chunk_size; offset += chunk_size)
    ASSERT_TRUE(
        cluster.run_task(file_system.write_file(handle, offset, std::as_bytes(std::span(chunk)))));
  ASSERT_TRUE(cluster.run_task(file_system.close_file(handle)));
  const StageOutPlan plan{.transfers = {{Direction::kStageOut, "/output", "/"}},
                          .policy = {.archive_timeout_ns = Duration(10s).count()}};
  DrainClient drain(cluster.make_connector(), cluster.make_client_options());
  EXPECT_TRUE(check_success(run_stage_out_as_owner(cluster.make_connector(), drain, plan,
                                                   cluster.make_client_options(),
                                                   [] { return std::nullopt; })
                                .status));
}

}  // namespace
}  // namespace mayfly
