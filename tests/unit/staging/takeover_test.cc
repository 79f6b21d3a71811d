// Idle nodes take over the work of a node whose archive calls are slow or hang.

#include <filesystem>

#include <gmock/gmock.h>

#include "staging/marker_cluster.h"
#include "staging/seeded_fault.h"
#include "staging/stage_in/overlapped_stage_in.h"

namespace mayfly {
namespace {

using Operation = SimulatedArchive::Operation;

constexpr Duration kHangDuration = 300s;
constexpr NodeId kLateNode{1};
constexpr NodeId kOtherNode{2};

/// Delays each call of the archive by the result of `get_delay`.
void delay_calls(StagingCluster& cluster, std::function<Duration(const Operation&)> get_delay) {
  cluster.get_archive().set_faults(
      {.before_operation = [&cluster, get_delay](const auto& operation) {
        if (const Duration delay = get_delay(operation); delay > 0s)
          cluster.hang_current_call(delay);
        return Status();
      }});
}

/// Runs the stage-in of `mayfly run` to its end.
Status import_input(StagingCluster& cluster) {
  OverlappedStageIn stage_in(cluster.make_connector(), {{Direction::kStageIn, "/input", "/data"}},
                             cluster.make_client_options());
  RETURN_IF_ERROR(stage_in.begin_imports());
  RETURN_IF_ERROR(stage_in.wait_for_imports());
  return stage_in.report_failures({cluster.get_files().get_report_path()});
}

/// Stages /input in before any hung call returns. Checks that those calls, once they return, change
/// nothing that the application has written, and that they keep no file open until then.
testing::AssertionResult check_stage_in_overtakes_hang(StagingCluster& cluster,
                                                       bool is_overlapped = false) {
  const TimePoint start_time = cluster.get_simulation().get_time();
  if (const Status status = is_overlapped ? import_input(cluster) : cluster.stage_in(); !status)
    return check_success(status);
  if (cluster.get_simulation().get_time() - start_time >= kHangDuration / 10)
    return testing::AssertionFailure() << "the stage-in has waited for the hung calls";
  cluster.get_archive().set_faults({});
  if (!is_overlapped) {
    EXPECT_TRUE(cluster.compare_report(cluster.get_input()));
  }
  if (auto result = compare_trees(cluster.read_store(kOtherNode), cluster.get_input()); !result)
    return result;
  FileSystem& file_system = cluster.get_file_system(kOtherNode);
  for (const auto& [path, entry] : cluster.get_input()) {
    if (entry.type != EntryType::kRegular) continue;
    const FileId file =
        *cluster.run_task(resolve_store_path(file_system, "/data/" + path), kOtherNode);
    if (cluster.run_task(file_system.collect_attributes(file), kOtherNode)->has_writer)
      return testing::AssertionFailure() << path << " is open for writing";
    EXPECT_TRUE(
        cluster.run_task(write_store_file(file_system, "/data/" + path, "new"), kOtherNode));
  }
  const Tree expected = cluster.read_store(kOtherNode);
  const auto get_available_bytes = [&](Duration delay) {
    cluster.get_simulation().run_for(delay);
    return cluster.run_task(file_system.get_usage(), kOtherNode)->available_bytes;
  };
  const uint64_t available_bytes = get_available_bytes(30s);
  if (get_available_bytes(2 * kHangDuration) > available_bytes + kBlockSize)
    return testing::AssertionFailure() << "the hung calls have kept an unnamed file";
  return compare_trees(cluster.read_store(kOtherNode), expected);
}

class SeededTakeoverTest : public testing::TestWithParam<uint64_t>, public StagingCluster {
 protected:
  SeededTakeoverTest() : StagingCluster(3 + GetParam() % 3, GetParam()) {}

  /// Some calls on all nodes take seconds, so that they return during their takeover.
  Duration draw_delay() {
    Simulation& simulation = get_simulation();
    return simulation.get_random_below(40) == 0 ? simulation.get_random_duration(1s, 4s) : 0s;
  }
};

TEST_P(SeededTakeoverTest, StageInDoesNotWaitForAHungNodeWhichLaterChangesNothing) {
  const NodeId hung_node{static_cast<uint32_t>(GetParam() % 2)};
  const uint64_t first_hung_call = get_simulation().get_random_below(1 + GetParam() % 4 * 15);
  uint64_t call_count = 0;
  delay_calls(*this, [&](const Operation&) {
    return get_calling_node() == hung_node && call_count++ >= first_hung_call ? kHangDuration : 0s;
  });
  EXPECT_TRUE(check_stage_in_overtakes_hang(*this)) << get_files().read_log();
  EXPECT_GT(call_count, first_hung_call);
}

TEST_P(SeededTakeoverTest, ImportDoesNotWaitForAHungNodeWhichLaterChangesNothing) {
  const uint64_t first_hung_call = get_simulation().get_random_below(1 + GetParam() % 4 * 10);
  uint64_t call_count = 0;
  delay_calls(*this, [&](const Operation&) {
    return get_calling_node() == kLateNode && call_count++ >= first_hung_call ? kHangDuration : 0s;
  });
  EXPECT_TRUE(check_stage_in_overtakes_hang(*this, /*is_overlapped=*/true))
      << get_files().read_log();
  EXPECT_GT(call_count, first_hung_call);
}

TEST_P(SeededTakeoverTest, ImportIsRightIfCallsReturnDuringTheirTakeoverAndANodeFails) {
  SeededFault fault(*this, GetParam());
  fault.schedule_fault([this](const Operation&) {
    if (const Duration delay = draw_delay(); delay > 0s) hang_current_call(delay);
  });
  ASSERT_TRUE(check_success(import_input(*this))) << get_files().read_log();
  fault.end_fault();
  EXPECT_TRUE(compare_trees(read_store(), get_input()));
}

TEST_P(SeededTakeoverTest, StageInIsRightIfCallsReturnDuringTheirTakeoverAndANodeFails) {
  SeededFault fault(*this, GetParam());
  fault.schedule_fault([this](const Operation&) {
    if (const Duration delay = draw_delay(); delay > 0s) hang_current_call(delay);
  });
  ASSERT_TRUE(check_success(stage_in())) << get_files().read_log();
  EXPECT_TRUE(compare_report(get_input()));
  EXPECT_TRUE(compare_trees(read_store(kOtherNode), get_input()));
  fault.end_fault();
  EXPECT_TRUE(compare_trees(read_store(), get_input()));
}

TEST_P(SeededTakeoverTest, StageOutIsRightIfWorkMovesAndANodeFails) {
  ASSERT_TRUE(check_success(stage_in()));
  // The simulated archive lacks the `ChangeFence`, which refuses to create these temporary files.
  std::set<std::filesystem::path> unfenced_paths;
  SeededFault fault(*this, GetParam());
  fault.schedule_fault([&](const Operation& operation) {
    if ((operation.name == "creat" || operation.name == "symlink") &&
        !get_nodes().get_node(get_calling_node()).get_membership().has_lease()) {
      unfenced_paths.insert(operation.path);
    }
    if (const Duration delay = draw_delay(); delay > 0s) hang_current_call(delay);
  });
  ASSERT_TRUE(check_success(stage_out())) << get_files().read_log();
  EXPECT_TRUE(compare_report(get_input()));
  Tree output = get_output();
  Tree expected = get_input();
  auto unsynced_paths = get_archive().get_unsynced_paths();
  for (const std::filesystem::path& path : unfenced_paths) {
    const auto name = path.lexically_relative("/output");
    output.erase(name);
    if (const auto parent = expected.find(name.parent_path()); parent != expected.end())
      parent->second.attributes.mtime_ns = output[parent->first].attributes.mtime_ns;
    std::erase(unsynced_paths, path.string());
    std::erase(unsynced_paths, path.parent_path().string());
  }
  EXPECT_TRUE(compare_trees(output, expected));
  EXPECT_THAT(unsynced_paths, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededTakeoverTest, testing::Range<uint64_t>(0, get_seed_count()));

/// The node has written a part of the file by then.
void hang_reads_of_large_file(StagingCluster& cluster) {
  delay_calls(cluster, [&cluster, read_count = 0](const Operation& operation) mutable {
    const bool is_counted = cluster.get_calling_node() == kLateNode && operation.name == "read" &&
                            operation.path == "/input/large";
    return is_counted && ++read_count > 3 ? kHangDuration : 0s;
  });
}

TEST(TakeoverTest, AbandonedAttemptWritesNothing) {
  expect_rule_is_needed("abandoned_attempt_changes_store", [] {
    StagingCluster cluster;
    hang_reads_of_large_file(cluster);
    return check_stage_in_overtakes_hang(cluster);
  });
}

TEST(TakeoverTest, AbandonedAttemptLeavesNoFileOpen) {
  expect_rule_is_needed("abandoned_attempt_keeps_handles", [] {
    StagingCluster cluster;
    hang_reads_of_large_file(cluster);
    EXPECT_TRUE(check_success(cluster.stage_in()));
    FileSystem& file_system = cluster.get_file_system();
    EXPECT_TRUE(cluster.run_task(remove_store_entry(file_system, "/data/large")));
    const auto get_available_bytes = [&](Duration delay) {
      cluster.get_simulation().run_for(delay);
      return cluster.run_task(file_system.get_usage())->available_bytes;
    };
    const uint64_t available_bytes = get_available_bytes(30s);
    return testing::AssertionResult(get_available_bytes(2 * kHangDuration) == available_bytes);
  });
}

TEST(TakeoverTest, ImportDoesNotFailWithTheNodeThatReadsForIt) {
  expect_rule_is_needed("import_fails_with_peer", [] {
    StagingCluster cluster;
    // The first node that reads a chunk succeeds after a delay, and the others fail meanwhile.
    std::optional<NodeId> first_node;
    cluster.get_archive().set_faults(
        {.before_operation = [&](const Operation& operation) -> Status {
          if (operation.name != "read" || operation.path != "/input/small") return {};
          if (first_node && first_node != cluster.get_calling_node()) return Error{EIO};
          first_node = cluster.get_calling_node();
          cluster.hang_current_call(10s);
          return {};
        }});
    return check_success(import_input(cluster));
  });
}

TEST(TakeoverTest, ImportContinuesIfTheDaemonOfTheCommandIsCutOff) {
  StagingCluster cluster;
  cluster.get_nodes().partition_nodes({NodeId{0}});
  ASSERT_TRUE(check_success(import_input(cluster)));
  EXPECT_TRUE(compare_trees(cluster.read_store(kOtherNode), cluster.get_input()));
}

TEST(TakeoverTest, ImportContinuesAChunkAfterItsStoredPieces) {
  const auto count_stored_bytes = [](bool has_hang) {
    StagingCluster cluster;
    size_t read_count = 0;
    delay_calls(cluster, [&](const Operation& operation) {
      const bool is_counted = cluster.get_calling_node() == kLateNode && operation.name == "read" &&
                              operation.path == "/input/large";
      return has_hang && is_counted && ++read_count > 2 ? kHangDuration : 0s;
    });
    EXPECT_TRUE(check_success(import_input(cluster)));
    EXPECT_TRUE(compare_trees(cluster.read_store(), cluster.get_input()));
    uint64_t byte_count = 0;
    for (const NodeId node : cluster.get_nodes().get_live_nodes())
      byte_count += cluster.get_nodes().get_node(node).get_stack().get_counters().staged_in_bytes;
    return byte_count;
  };
  EXPECT_EQ(count_stored_bytes(true), count_stored_bytes(false));
}

TEST(TakeoverTest, FileThatWaitsOnEveryNodeMovesOnlyAFewTimes) {
  expect_rule_is_needed("takeover_timeout_is_constant", [] {
    StagingCluster cluster(16);
    cluster.get_archive().add_tree("/tape", {{"file", cluster.make_random_file(1000)}});
    const TimePoint recall_time = cluster.get_simulation().get_time() + 60s;
    size_t open_count = 0;
    delay_calls(cluster, [&](const Operation& operation) -> Duration {
      if (operation.name != "open" || operation.path != "/tape/file") return 0s;
      ++open_count;
      return recall_time - cluster.get_simulation().get_time();
    });
    EXPECT_TRUE(cluster.run_transfer({Direction::kStageIn, "/tape", "/data"}));
    EXPECT_TRUE(compare_trees(cluster.read_store(), cluster.get_archive().get_tree("/tape")));
    return testing::AssertionResult(open_count <= 6) << open_count << " opens";
  });
}

/// Adds /slow/file, each open of which takes 40 s.
void add_slow_file(StagingCluster& cluster) {
  cluster.get_archive().add_tree("/slow", {{"file", cluster.make_random_file(1000)}});
  delay_calls(cluster, [](const Operation& operation) -> Duration {
    return operation.name == "open" && operation.path == "/slow/file" ? 40s : 0s;
  });
}

/// Returns the simulated duration of an import of `archive_directory`.
Duration measure_import(StagingCluster& cluster, const std::string& archive_directory) {
  const TimePoint start_time = cluster.get_simulation().get_time();
  OverlappedStageIn stage_in(cluster.make_connector(),
                             {{Direction::kStageIn, archive_directory, "/data"}},
                             cluster.make_client_options());
  EXPECT_TRUE(check_success(stage_in.begin_imports()));
  EXPECT_TRUE(check_success(stage_in.wait_for_imports()));
  return cluster.get_simulation().get_time() - start_time;
}

TEST(TakeoverTest, HedgesDoNotDelayAnImportThatIsSlowOnEveryNode) {
  expect_rule_is_needed("hedge_cancels_predecessor", [] {
    StagingCluster cluster(8);
    add_slow_file(cluster);
    const Duration duration = measure_import(cluster, "/slow");
    EXPECT_TRUE(compare_trees(cluster.read_store(), cluster.get_archive().get_tree("/slow")));
    return testing::AssertionResult(duration < 45s);
  });
}

TEST(TakeoverTest, StageInThatIsSlowOnEveryNodeIsRepeatedOnce) {
  StagingCluster cluster(8);
  add_slow_file(cluster);
  const TimePoint start_time = cluster.get_simulation().get_time();
  EXPECT_TRUE(cluster.run_transfer({Direction::kStageIn, "/slow", "/data"}));
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 45s);
}

TEST(TakeoverTest, ImportIsHedgedWhileOtherCallsOfTheNodeReturn) {
  expect_rule_is_needed("finished_call_prevents_hedge", [] {
    StagingCluster cluster;
    Tree tree;
    for (size_t index = 0; index < 2000; ++index)
      tree[fmt::format("{:04}", index)] = cluster.make_random_file(10);
    cluster.get_archive().add_tree("/files", tree);
    // The node's first lookup hangs, and its other lookups return at intervals of 100 ms.
    std::string hung_path;
    TimePoint hang_time;
    TimePoint repeat_time = TimePoint::max();
    TimePoint return_time = cluster.get_simulation().get_time();
    delay_calls(cluster, [&](const Operation& operation) -> Duration {
      if (operation.name != "lstat" || !operation.path.starts_with("/files/")) return 0s;
      const TimePoint now = cluster.get_simulation().get_time();
      if (operation.path == hung_path) repeat_time = std::min(repeat_time, now);
      if (cluster.get_calling_node() != kLateNode) return 0s;
      if (hung_path.empty()) {
        hung_path = operation.path;
        hang_time = now;
        return kHangDuration;
      }
      return_time = std::max(return_time, now) + 100ms;
      return return_time - now;
    });
    measure_import(cluster, "/files");
    return testing::AssertionResult(repeat_time < hang_time + 10s);
  });
}

// An expected failure: see journal/bugs/staging-hung-node-keeps-permits.md.
TEST(TakeoverTest, HungNodeBlocksAnImportWithAConcurrencyLimit) {
  StagingCluster cluster(4, 1, {.concurrency = 1});
  delay_calls(cluster, [&](const Operation& operation) {
    return cluster.get_calling_node() == kLateNode && operation.name == "read" ? 40s : 0s;
  });
  EXPECT_GE(measure_import(cluster, "/input"), 40s) << "the bug is fixed: invert this comparison";
}

/// A store with 20 directories of 8 files, in which each call of `kLateNode` takes 200 ms longer.
class SlowNodeCluster : public StagingCluster {
 public:
  static constexpr size_t kFileCount = 160;

  SlowNodeCluster() {
    Tree tree;
    for (size_t index = 0; index < kFileCount; ++index) {
      tree[std::to_string(index / 8)] = {EntryType::kDirectory, {0700, 1}};
      tree[fmt::format("{}/{}", index / 8, index)] = make_random_file(1000);
    }
    get_archive().add_tree("/files", tree);
  }

  Status stage_files_in() { return run_transfer({Direction::kStageIn, "/files", "/data"}); }

  void slow_node_down(std::string_view counted_operation) {
    delay_calls(*this, [this, counted_operation](const Operation& operation) -> Duration {
      const bool is_counted = operation.name == counted_operation;
      call_count += is_counted ? 1 : 0;
      if (get_calling_node() != kLateNode) return 0s;
      slow_call_count += is_counted ? 1 : 0;
      return 200ms;
    });
  }

  /// The slow node is the primary of a quarter of the files.
  testing::AssertionResult check_work_has_moved() const {
    EXPECT_EQ(call_count, kFileCount);
    return testing::AssertionResult(slow_call_count < kFileCount / 6)
           << slow_call_count << " files";
  }

  size_t call_count = 0;
  size_t slow_call_count = 0;
};

TEST(TakeoverTest, IdleNodesStageInTheQueuedFilesOfASlowNode) {
  expect_rule_is_needed("takeover_finds_no_node", [] {
    SlowNodeCluster cluster;
    cluster.slow_node_down("read");
    EXPECT_TRUE(check_success(cluster.stage_files_in()));
    EXPECT_TRUE(compare_trees(cluster.read_store(), cluster.get_archive().get_tree("/files")));
    return cluster.check_work_has_moved();
  });
}

TEST(TakeoverTest, IdleNodesStageOutTheQueuedFilesOfASlowNode) {
  expect_rule_is_needed("takeover_finds_no_node", [] {
    SlowNodeCluster cluster;
    EXPECT_TRUE(check_success(cluster.stage_files_in()));
    cluster.slow_node_down("rename");
    EXPECT_TRUE(check_success(cluster.stage_out()));
    EXPECT_TRUE(compare_trees(cluster.get_output(), cluster.get_archive().get_tree("/files")));
    return cluster.check_work_has_moved();
  });
}

TEST(TakeoverTest, RepeatedStageOutSkipsTheFilesThatHadMoved) {
  expect_rule_is_needed("primary_misses_moved_copies", [] {
    SlowNodeCluster cluster;
    EXPECT_TRUE(check_success(cluster.stage_files_in()));
    cluster.slow_node_down("rename");
    EXPECT_TRUE(check_success(cluster.stage_out()));
    EXPECT_TRUE(cluster.check_work_has_moved());
    EXPECT_TRUE(check_success(cluster.stage_out()));
    return testing::AssertionResult(cluster.call_count == SlowNodeCluster::kFileCount)
           << cluster.call_count << " renames";
  });
}

}  // namespace
}  // namespace mayfly
