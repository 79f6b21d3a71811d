// Staging while nodes crash, pause or are isolated.

#include <gmock/gmock.h>

#include "staging/seeded_fault.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/session_messages.h"

namespace mayfly {
namespace {

using Operation = SimulatedArchive::Operation;

void overwrite_all_files(StagingCluster& cluster, NodeId node) {
  for (const auto& [path, entry] : cluster.get_input()) {
    if (entry.type != EntryType::kRegular) continue;
    ASSERT_TRUE(check_success(cluster.run_task(
        write_store_file(cluster.get_file_system(node), "/data/" + path, "new"), node)));
  }
}

class SeededFaultTest : public testing::TestWithParam<uint64_t>,
                        public StagingCluster,
                        public SeededFault {
 protected:
  SeededFaultTest()
      : StagingCluster(3 + GetParam() % 3, GetParam()), SeededFault(*this, GetParam()) {}
};

TEST_P(SeededFaultTest, StageInCompletesAndReturningNodeOverwritesNothing) {
  schedule_fault();
  ASSERT_TRUE(check_success(stage_in())) << get_files().read_log();
  EXPECT_TRUE(compare_report(get_input()));
  EXPECT_TRUE(compare_trees(read_store(kSurvivor), get_input()));
  overwrite_all_files(*this, kSurvivor);
  const Tree expected = read_store(kSurvivor);
  end_fault();
  EXPECT_TRUE(compare_trees(read_store(), expected));
}

TEST_P(SeededFaultTest, StageOutCompletesAndReturningNodeOverwritesNothing) {
  ASSERT_TRUE(check_success(stage_in()));
  schedule_fault();
  ASSERT_TRUE(check_success(stage_out())) << get_files().read_log();
  EXPECT_TRUE(compare_report(get_input()));
  EXPECT_TRUE(compare_trees(get_output(), get_input()));
  EXPECT_THAT(get_archive().get_unsynced_paths(), testing::IsEmpty());
  // Editing the archive in place exposes both a late rename and a late write.
  Tree expected = get_output();
  for (auto& [path, entry] : expected) {
    if (entry.type != EntryType::kDirectory) entry.contents = "edited";
  }
  get_archive().add_tree("/output", expected);
  end_fault();
  EXPECT_TRUE(
      compare_trees(clear_directory_mtimes(get_output()), clear_directory_mtimes(expected)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededFaultTest, testing::Range<uint64_t>(0, get_seed_count()));

TEST(StagingRuleTest, SuccessorUnlinksTemporaryFileOfNodePausedBeforeRename) {
  expect_rule_is_needed("staging_keeps_temporary_files", [] {
    StagingCluster cluster;
    EXPECT_TRUE(cluster.stage_in());
    std::optional<Operation> delayed_rename;
    cluster.get_archive().set_faults(
        {.before_operation = [&](const Operation& operation) -> Status {
          if (delayed_rename || operation.name != "rename" ||
              cluster.get_calling_node() != NodeId{1} || operation.new_path == "/output/symlink") {
            return {};
          }
          delayed_rename = operation;
          cluster.get_nodes().pause_node({1});
          return Error{EINTR};
        }});
    EXPECT_TRUE(cluster.stage_out());
    overwrite_all_files(cluster, {});
    EXPECT_TRUE(cluster.stage_out());
    // A read-only directory would refuse the rename even without the rule.
    EXPECT_TRUE(cluster.get_archive().set_mode(
        delayed_rename->path.substr(0, delayed_rename->path.rfind('/')), 0700));
    std::ignore = cluster.get_archive().rename_file(delayed_rename->path, delayed_rename->new_path);
    const std::string path = delayed_rename->new_path.substr(std::string_view("/output/").size());
    return testing::AssertionResult(cluster.get_output()[path].contents == "new");
  });
}

TEST(StagingRuleTest, DirectoryEndsOnlyAfterItsRecordsArePublished) {
  expect_rule_is_needed("staging_drops_buffered_records", [] {
    StagingCluster cluster;
    EXPECT_TRUE(cluster.stage_in());
    return cluster.compare_report(cluster.get_input());
  });
}

TEST(StagingRuleTest, DelayedRequestStartsNothing) {
  expect_rule_is_needed("staging_ignores_claim", [] {
    StagingCluster cluster;
    SimulatedNetwork& network = cluster.get_nodes().get_network();
    network.set_frame_filter([&](const FrameSummary& frame) {
      const bool is_held = frame.message_type == get_message_type<staging::RunWork>() &&
                           !frame.is_reply && network.get_held_frame_count() < 20;
      return is_held ? FrameAction::kHold : FrameAction::kDeliver;
    });
    EXPECT_TRUE(cluster.stage_in());
    overwrite_all_files(cluster, {});
    const Tree expected = cluster.read_store();
    network.release_held_frames();
    cluster.get_simulation().run_for(10s);
    return compare_trees(cluster.read_store(), expected);
  });
}

TEST(StagingRuleTest, RestartedJobWaitsUntilItsPredecessorHasEnded) {
  expect_rule_is_needed("staging_skips_revocation", [] {
    StagingCluster cluster;
    cluster.get_archive().add_tree("/empty", {});
    DaemonChannel first = *cluster.open_channel({0});
    DaemonChannel second = *cluster.open_channel({1});
    // The second root copies nothing, so every later archive operation belongs to the first.
    EXPECT_TRUE(
        call_session(first, staging::OpenJob{{1}, {Direction::kStageIn, "/input", "/"}, {1}}, 1s));
    EXPECT_TRUE(call_session(first, staging::PollJob{}, 1s));
    EXPECT_TRUE(call_session(
        second, staging::OpenJob{{1}, {Direction::kStageIn, "/empty", "/"}, {2}, {{1}}}, 1s));
    while (!call_session(second, staging::PollJob{}, 1s)->totals) continue;
    size_t operation_count = 0;
    cluster.get_archive().set_faults({.before_operation = [&](const Operation&) {
      ++operation_count;
      return Status();
    }});
    cluster.get_simulation().run_for(10s);
    return testing::AssertionResult(operation_count == 0);
  });
}

TEST(StagingRuleTest, RequestThatWaitedForPausedDaemonStartsNothing) {
  StagingCluster cluster;
  cluster.get_nodes().pause_node({0});
  ASSERT_TRUE(check_success(cluster.stage_in()));
  overwrite_all_files(cluster, {1});
  const Tree expected = cluster.read_store({1});
  cluster.get_nodes().resume_node({0});
  cluster.get_simulation().run_for(30s);
  EXPECT_TRUE(compare_trees(cluster.read_store(), expected));
}

TEST(StagingRuleTest, NodePausedBeforeMkdirKeepsFinalModeOfDirectory) {
  StagingCluster cluster;
  Tree tree;
  for (int index = 0; index < 20; ++index)
    tree[std::to_string(index)] = {EntryType::kDirectory, {0555}};
  cluster.get_archive().add_tree("/read_only", tree);
  ASSERT_TRUE(cluster.run_transfer({Direction::kStageIn, "/read_only", "/data"}));
  cluster.pause_before_next_archive_call({1});
  ASSERT_TRUE(check_success(cluster.stage_out()));
  ASSERT_TRUE(cluster.get_nodes().get_node({1}).get_executor().is_paused());
  cluster.get_nodes().resume_node({1});
  cluster.get_simulation().run_for(10s);
  EXPECT_TRUE(compare_trees(cluster.get_output(), tree));
}

TEST(StagingRuleTest, NodePausedBeforeCreatingTemporaryFileDoesNotRenameIt) {
  // One of two nodes is never evicted, so it resumes with the same lease id.
  for (const uint32_t node_count : {2, 4}) {
    StagingCluster cluster(node_count);
    Tree tree;
    for (int index = 0; index < 20; ++index)
      tree[std::to_string(index)] = cluster.make_random_file(0);
    cluster.get_archive().add_tree("/flat", tree);
    ASSERT_TRUE(cluster.run_transfer({Direction::kStageIn, "/flat", "/data"}));
    cluster.pause_before_next_archive_call({1});
    ASSERT_TRUE(check_success(cluster.stage_out()));
    ASSERT_TRUE(cluster.get_nodes().get_node({1}).get_executor().is_paused());
    for (auto& [path, entry] : tree) entry.contents = "edited";
    cluster.get_archive().add_tree("/output", tree);
    cluster.get_nodes().resume_node({1});
    cluster.get_simulation().run_for(30s);
    EXPECT_TRUE(compare_trees(cluster.get_output(), tree)) << node_count << " nodes";
  }
}

TEST(StagingRuleTest, DelayedRecordsOfLostAttemptAreRefused) {
  StagingCluster cluster;
  ASSERT_TRUE(cluster.stage_in());
  SimulatedNetwork& network = cluster.get_nodes().get_network();
  bool has_paused_node = false;
  network.set_frame_filter([&](const FrameSummary& frame) {
    const bool is_publication = frame.message_type == get_message_type<staging::PublishEvents>();
    if (!is_publication || std::exchange(has_paused_node, true)) return FrameAction::kDeliver;
    cluster.get_nodes().pause_node(frame.source);
    return FrameAction::kHold;
  });
  size_t released_frame_count = 0;
  cluster.get_archive().set_faults({.before_operation = [&](const Operation& operation) {
    if (operation.path == "/output" && cluster.get_output() == cluster.get_input()) {
      released_frame_count += network.get_held_frame_count();
      network.release_held_frames();
    }
    return Status();
  }});
  ASSERT_TRUE(check_success(cluster.stage_out()));
  ASSERT_GT(released_frame_count, 0U);
  EXPECT_TRUE(cluster.compare_report(cluster.get_input()));
}

TEST(StageOutSurvivorTest, LastNodeStagesOut) {
  StagingCluster cluster(3);
  ASSERT_TRUE(check_success(cluster.stage_in()));
  cluster.get_nodes().crash_node({0});
  ASSERT_TRUE(cluster.get_nodes().wait_until_protected());
  cluster.get_simulation().schedule_event(300ms, [&] { cluster.get_nodes().crash_node({2}); });
  ASSERT_TRUE(check_success(cluster.stage_out())) << cluster.get_files().read_log();
  EXPECT_TRUE(cluster.get_nodes().get_node({1}).get_membership().is_sole_survivor());
  EXPECT_TRUE(compare_trees(cluster.get_output(), cluster.get_input()));
  EXPECT_TRUE(cluster.compare_report(cluster.get_input()));
}

TEST(StageOutSurvivorTest, NamesWhatTwoCrashesDestroyedAndCopiesTheRest) {
  StagingCluster cluster(8);
  ASSERT_TRUE(check_success(cluster.stage_in()));
  const FileId small =
      *cluster.run_task(resolve_store_path(cluster.get_file_system(), "/data/small"));
  const ShardAssignment holders =
      cluster.get_nodes().get_latest_view().get_assignment(get_inode_shard(small));
  cluster.get_nodes().crash_node(holders.primary.node);
  cluster.get_nodes().crash_node(holders.backup.node);
  EXPECT_EQ(cluster.stage_out().get_code(), EIO);
  const auto failures = cluster.get_failures();
  const Tree output = cluster.get_output();
  for (const auto& [path, entry] : cluster.get_input()) {
    if (output.contains(path)) {
      EXPECT_EQ(output.at(path), entry) << path;
      EXPECT_TRUE(entry.type == EntryType::kDirectory || !failures.contains(path)) << path;
    } else {
      EXPECT_TRUE(std::ranges::any_of(failures, [&](const auto& failure) {
        return is_path_within(path, failure.first);
      })) << path;
    }
  }
  EXPECT_FALSE(output.contains("small"));
  EXPECT_GT(output.size(), cluster.get_input().size() / 2) << cluster.get_files().read_log();
}

}  // namespace
}  // namespace mayfly
