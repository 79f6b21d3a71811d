// Which instants are committed without a marker, and how `mayfly checkpoint` changes that.

#include <gmock/gmock.h>

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class UndeclaredCommitTest : public testing::Test, public MarkerCluster {
 protected:
  UndeclaredCommitTest() : MarkerCluster({.marker = "", .restored = {{"model", "0"}}}) {}

  Status declare_instant(NodeId node = SeededFault::kSurvivor) {
    return run_task(get_file_system(node).declare_checkpoint(), node);
  }
};

TEST_F(UndeclaredCommitTest, QuietCleanStateIsCommittedAfterOneSecond) {
  for (const char* step : {"1", "2", "3", "4"}) {
    save_file("model", step);
    EXPECT_EQ(get_checkpoint_after(700ms)["model"], "0");
  }
  EXPECT_EQ(get_checkpoint_after(1s)["model"], "4");
}

TEST_F(UndeclaredCommitTest, OpenFileDelaysTheCommitUntilTheIntervalAfterTheChange) {
  for (const bool is_written : {false, true}) {
    MarkerCluster cluster({.marker = "", .restored = {{"model", "0"}}, .interval = 20s});
    cluster.get_simulation().run_for(50s);
    const FileHandle handle = cluster.reopen_file("model");
    if (is_written) cluster.run_call(write_text_at(cluster.get_survivor(), handle, 1, "+"));
    cluster.save_file("step", "1");
    EXPECT_EQ(cluster.get_checkpoint_after(19s), (Contents{{"model", "0"}}));
    const Contents expected{{"model", is_written ? "0+" : "0"}, {"step", "1"}};
    EXPECT_EQ(cluster.get_checkpoint_after(4s), expected);
    EXPECT_THAT(cluster.list_unclosed_paths(), ElementsAre("model"));
    cluster.run_call(cluster.get_survivor().close_file(handle));
    EXPECT_EQ(cluster.get_checkpoint_after(23s), expected);
    EXPECT_THAT(cluster.list_unclosed_paths(), IsEmpty());
  }
}

TEST_F(UndeclaredCommitTest, AllowedOpenFileIsCommittedAndThenNotCopiedAgain) {
  MarkerCluster cluster({.marker = "", .restored = {{"log", "old"}}, .allowed_unclosed = "log*"});
  const FileHandle log = cluster.open_file("log.new", "started");
  cluster.run_call(rename_store_file(cluster.get_survivor(), "/state/log.new", "/state/log"));
  EXPECT_EQ(cluster.get_checkpoint_after(2s), (Contents{{"log", "started"}}));
  EXPECT_TRUE(check_success(cluster.check_restart()));
  int copy_count = 0;
  cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) {
    if (operation.new_path == "/saved/log") ++copy_count;
    return Status();
  }});
  cluster.get_simulation().run_for(3min);
  EXPECT_EQ(copy_count, 0);
  cluster.run_call(write_text_at(cluster.get_survivor(), log, 0, "S"));
  EXPECT_EQ(cluster.get_checkpoint_after(3s), (Contents{{"log", "Started"}}));
  EXPECT_EQ(copy_count, 1);
  cluster.get_archive().set_faults({});
}

TEST_F(UndeclaredCommitTest, CleanStateAtAFailureIsCommittedAndCanBeReverted) {
  save_file("model", "1");
  save_file("optimizer", "1");
  get_simulation().run_for(3s);
  save_file("model", "2");
  EXPECT_TRUE(check_success(finish_job(false)));
  EXPECT_EQ(get_checkpoint_after(0s), (Contents{{"model", "2"}, {"optimizer", "1"}}));
  EXPECT_EQ(*select_commit(KeptCommit::kPrevious), (Contents{{"model", "1"}, {"optimizer", "1"}}));
}

TEST_F(UndeclaredCommitTest, IntervalOfZeroLeavesOnlyDeclaredInstants) {
  MarkerCluster cluster({.marker = "", .interval = 0s});
  cluster.save_file("model", "1");
  EXPECT_EQ(cluster.get_checkpoint_after(5min), Contents());
  EXPECT_THAT(cluster.read_output(), HasSubstr("no `mayfly checkpoint` has followed"));
  EXPECT_TRUE(check_success(cluster.finish_job()));
  EXPECT_EQ(cluster.get_checkpoint_after(0s), (Contents{{"model", "1"}}));
}

TEST_F(UndeclaredCommitTest, DeclarationOnAnyNodeEndsUndeclaredCommitsAlsoForASuccessor) {
  for (const uint32_t rank : {0, 1, 3}) {
    save_file("model", std::to_string(rank + 1));
    ASSERT_TRUE(check_success(declare_instant({rank})));
    save_file("model", "undeclared");
    if (rank == 3) get_simulation().run_for(1s);
    if (rank == 3) get_nodes().crash_node({0});
    EXPECT_EQ(get_checkpoint_after(2min), (Contents{{"model", std::to_string(rank + 1)}}));
  }
  EXPECT_FALSE(finish_job(false));
  EXPECT_EQ(get_checkpoint_after(0s), (Contents{{"model", "4"}}));
  EXPECT_EQ(declare_instant().get_code(), ESRCH);
}

TEST_F(UndeclaredCommitTest, SuccessorKnowsOfADeclarationThatIsNotCommittedYet) {
  expect_rule_is_needed("declaration_dies_with_leader", [] {
    MarkerCluster cluster({.marker = "", .limits = {20 * kKiB}});
    cluster.save_file("model", std::string(100 * kKiB, '1'));
    cluster.run_call(cluster.get_survivor().declare_checkpoint());
    cluster.get_nodes().crash_node({0});
    cluster.save_file("next", "2");
    const Contents files = cluster.get_checkpoint_after(2min);
    return testing::AssertionResult(files.contains("model") && !files.contains("next"));
  });
}

TEST_F(UndeclaredCommitTest, DeclarationOutlastsTheDeathOfTheLeader) {
  save_file("model", "1");
  get_nodes().crash_node({0});
  ASSERT_TRUE(check_success(declare_instant()));
  save_file("model", "2");
  EXPECT_EQ(get_checkpoint_after(2min), (Contents{{"model", "1"}}));
}

TEST(DeclarationTest, FailsWithoutACheckpoint) {
  DrainCluster cluster;
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/results"}}));
  EXPECT_EQ(cluster.run_on_survivor(cluster.get_survivor().declare_checkpoint()).get_code(),
            ENOENT);
}

/// Moves the directory "token" from parent to parent, and replaces a counter after each move.
Task<> rename_directories(FileSystem& file_system) {
  for (int index = 0;; ++index) {
    const std::string path = fmt::format("/state/a/b/c/d/e/f/{}/token", index * 7 % 20);
    const std::string new_path = fmt::format("/state/a/b/c/d/e/f/{}/token", (index + 1) * 7 % 20);
    EXPECT_TRUE(co_await rename_store_file(file_system, path, new_path));
    EXPECT_TRUE(co_await write_store_file(file_system, "/part0", std::to_string(index)));
    EXPECT_TRUE(co_await rename_store_file(file_system, "/part0", "/state/count0"));
  }
}

TEST(CheckpointInstantTest, DirectoryThatKeepsMovingIsCommittedWholeAndOnce) {
  expect_rule_is_needed("cut_ignores_lock", []() -> testing::AssertionResult {
    MarkerCluster cluster({.marker = "", .interval = 5s});
    cluster.set_clock_offset(SeededFault::kSurvivor, -1h);
    // A scan polls the writer of each open file, so it takes longer than several moves.
    for (std::string path; const char name : std::string_view("abcdef")) {
      cluster.run_call(make_store_directory(cluster.get_survivor(), "/state/" + path + name));
      path += {name, '/'};
      cluster.run_call(cluster.get_survivor().sync_file(
          cluster.open_file(path + "log", std::string(1000, '-'))));
    }
    for (int index = 0; index < 20; ++index)
      cluster.run_call(make_store_directory(cluster.get_survivor(),
                                            fmt::format("/state/a/b/c/d/e/f/{}", index)));
    cluster.run_call(make_store_directory(cluster.get_survivor(), "/state/a/b/c/d/e/f/0/token"));
    for (const char* path :
         {"a/b/c/d/e/f/0/token/data0", "a/b/c/d/e/f/0/token/data1", "count0", "count1"})
      cluster.save_file(path, "-1");
    cluster.spawn_on_survivor(rename_directories(cluster.get_survivor()));
    for (int commit_count = 0; commit_count < 3; ++commit_count) {
      Contents checkpoint = cluster.get_checkpoint_after(11s);
      const int index = checkpoint.size() == 10 ? std::stoi(checkpoint["count0"]) : -1;
      const auto has_token_after = [&](int rename_count) {
        return checkpoint.contains(
            fmt::format("a/b/c/d/e/f/{}/token/data0", rename_count * 7 % 20));
      };
      if (index < 0 || !(has_token_after(index + 1) || has_token_after(index + 2))) {
        return testing::AssertionFailure() << testing::PrintToString(checkpoint);
      }
    }
    return testing::AssertionSuccess();
  });
}

}  // namespace
}  // namespace mayfly
