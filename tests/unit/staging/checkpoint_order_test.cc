// What decides the order of a checkpoint's changes, with and without a declared marker.

#include <sstream>

#include <gtest/gtest-spi.h>

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;

class CheckpointOrderTest : public testing::TestWithParam<const char*>, public MarkerCluster {
 protected:
  CheckpointOrderTest() : MarkerCluster({.marker = GetParam()}) {}
};

TEST_P(CheckpointOrderTest, ClockOffsetsAndStepsChangeNoCommit) {
  set_clock_offset({3}, 1h);
  Contents expected;
  for (int generation = 1; generation <= 3; ++generation) {
    for (const uint32_t rank : {1, 3}) {
      save_file(rank == 1 ? "model" : "optimizer",
                std::string(1000, static_cast<char>('0' + generation)), {rank});
      if (generation > 1) EXPECT_EQ(get_checkpoint_after(10s), expected);
    }
    save_file("DONE", std::to_string(generation));
    expected = get_checkpoint_after(2s);
    EXPECT_EQ(expected["DONE"], std::to_string(generation));
    set_clock_offset({1}, generation * -1h);
  }
}

TEST_P(CheckpointOrderTest, TerminatedWriterDoesNotReplaceACommittedFileAfterSuccess) {
  save_file("model", "whole");
  save_file("DONE", "1");
  const Contents expected = get_checkpoint_after(5s);
  const FileHandle handle = open_file("model", "ha");
  mark_killed_writer("model", true);
  run_call(get_survivor().close_file(handle));
  EXPECT_FALSE(finish_job());
  EXPECT_EQ(get_checkpoint_after(0s), expected);
}

TEST_P(CheckpointOrderTest, NewFileOfADeadWriterDoesNotBlockTheLastCommit) {
  const FileHandle handle = open_file("log", "started");
  mark_killed_writer("log", true);
  run_call(get_survivor().close_file(handle));
  get_simulation().run_for(1s);
  save_file("model", std::string(1000, '1'));
  save_file("DONE", "1");
  std::ignore = finish_job(false);
  EXPECT_EQ(get_checkpoint_after(0s)["DONE"], "1");
}

TEST_P(CheckpointOrderTest, ExtendedFileIsCommittedUnderAPathThatTheLastCommitLacks) {
  for (const char* name : {"old", "model", "DONE"}) save_file(name, "1");
  get_simulation().run_for(5s);
  run_call(rename_store_file(get_survivor(), "/state/old", "/state/renamed"));
  save_file("reopened", "1");
  for (const std::string name : {"renamed", "reopened"}) {
    const FileId file = *run_on_survivor(resolve_store_path(get_survivor(), "/state/" + name));
    const FileHandle handle =
        run_on_survivor(get_survivor().open_file(file, {.is_writable = true}))->handle;
    if (name == "renamed") run_call(write_text_at(get_survivor(), handle, 1, "+"));
    ASSERT_TRUE(
        run_on_survivor(get_survivor().append_file(handle, std::as_bytes(std::span("+", 1)))));
  }
  get_simulation().run_for(2s);
  for (const char* name : {"model", "DONE"}) save_file(name, "2");
  EXPECT_EQ(get_checkpoint_after(1min),
            (Contents{{"DONE", "2"}, {"model", "2"}, {"renamed", "1++"}, {"reopened", "1+"}}));
}

INSTANTIATE_TEST_SUITE_P(Markers, CheckpointOrderTest, testing::Values("DONE", ""));

TEST(InferredCommitTest, RenamedFileThatIsBeingOverwrittenKeepsItsCommittedVersion) {
  for (const bool is_killed : {false, true}) {
    MarkerCluster cluster({.marker = ""});
    FileSystem& file_system = cluster.get_survivor();
    for (const char* name : {"old", "model", "DONE"}) cluster.save_file(name, "1");
    cluster.get_simulation().run_for(5s);
    cluster.run_call(rename_store_file(file_system, "/state/old", "/state/new"));
    const FileId file = *cluster.run_on_survivor(resolve_store_path(file_system, "/state/new"));
    const FileHandle handle =
        cluster.run_on_survivor(file_system.open_file(file, {.is_writable = true}))->handle;
    cluster.run_call(write_text_at(file_system, handle, 0, "torn"));
    if (is_killed) {
      cluster.mark_killed_writer("new");
      cluster.run_call(file_system.close_file(handle));
    }
    cluster.get_simulation().run_for(2s);
    for (const char* name : {"model", "DONE"}) cluster.save_file(name, "2");
    EXPECT_EQ(cluster.get_checkpoint_after(1min),
              (Contents{{"DONE", "2"}, {"model", "2"}, {"old", "1"}}));
  }
}

TEST(InferredCommitTest, OverwrittenFileWhoseOldNameIsReusedKeepsItsCommittedVersion) {
  for (const auto& [has_open_log, has_links] :
       {std::pair(false, true), {true, true}, {false, false}}) {
    MarkerCluster cluster({.marker = ""});
    cluster.get_archive().set_faults(
        {.before_operation = [has_links](const SimulatedArchive::Operation& operation) {
          return has_links || operation.name != "link" ? Status() : Error{EPERM};
        }});
    FileSystem& file_system = cluster.get_survivor();
    for (const char* name : {"log", "old", "model", "DONE"}) cluster.save_file(name, "1");
    ASSERT_EQ(cluster.get_checkpoint_after(5s)["old"], "1");
    cluster.run_call(rename_store_file(file_system, "/state/old", "/state/new"));
    const FileHandle handle = cluster.reopen_file("new");
    cluster.run_call(write_text_at(file_system, handle, 0, "x"));
    // The commit of an open log is a cut.
    if (has_open_log)
      cluster.run_call(write_text_at(file_system, cluster.reopen_file("log"), 1, "+"));
    cluster.get_simulation().run_for(2s);
    Contents expected{{"log", has_open_log ? "1+" : "1"}, {"new", "1"}};
    for (const char* generation : {"2", "3"}) {
      for (const char* name : {"old", "model", "DONE"})
        cluster.save_file(name, expected[name] = generation);
      EXPECT_EQ(cluster.get_checkpoint_after(1min), expected);
    }
    cluster.run_call(file_system.close_file(handle));
    cluster.save_file("DONE", "4");
    EXPECT_EQ(cluster.get_checkpoint_after(1min)["new"], "x");
  }
}

TEST(InferredCommitTest, ClosedFileOfAKilledWriterIsNotLeftOut) {
  for (const uint64_t offset : {0, 6}) {
    MarkerCluster cluster({.marker = ""});
    for (const char* name : {"model", "DONE"}) cluster.save_file(name, "1");
    cluster.get_simulation().run_for(5s);
    cluster.save_file("history", "closed");
    const FileHandle handle = cluster.reopen_file("history");
    cluster.run_call(write_text_at(cluster.get_survivor(), handle, offset, "+"));
    cluster.mark_killed_writer("history");
    cluster.run_call(cluster.get_survivor().close_file(handle));
    cluster.get_simulation().run_for(2s);
    for (const char* name : {"model", "DONE"}) cluster.save_file(name, "2");
    EXPECT_EQ(
        cluster.get_checkpoint_after(1min),
        (Contents{{"DONE", "2"}, {"history", offset == 0 ? "+losed" : "closed+"}, {"model", "2"}}));
  }
}

TEST(ExpectedFailureTest, InferredCommitHasAClosedFileThatIsBeingExtended) {
  MarkerCluster cluster({.marker = ""});
  cluster.save_file("history", "closed");
  cluster.run_call(write_text_at(cluster.get_survivor(), cluster.reopen_file("history"), 6, "+"));
  cluster.get_simulation().run_for(2s);
  for (const char* name : {"model", "DONE"}) cluster.save_file(name, "1");
  const bool is_missing =
      cluster.get_checkpoint_after(1min) == Contents{{"DONE", "1"}, {"model", "1"}};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_missing), "is_missing");
}

TEST(ExpectedFailureTest, OpenFileThatHasReplacedACommittedOneBlocksNoInferredCommit) {
  MarkerCluster cluster({.marker = ""});
  for (const char* name : {"log", "model", "DONE"}) cluster.save_file(name, "1");
  ASSERT_EQ(cluster.get_checkpoint_after(5s)["DONE"], "1");
  cluster.open_file("log.new", "started");
  cluster.run_call(rename_store_file(cluster.get_survivor(), "/state/log.new", "/state/log"));
  for (const char* generation : {"2", "3"}) {
    for (const char* name : {"model", "DONE"}) cluster.save_file(name, generation);
    cluster.get_simulation().run_for(40s);
  }
  const bool is_blocked = cluster.get_checkpoint_after(0s)["DONE"] == "1";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_blocked), "is_blocked");
}

// The scans find the same states as in the test above.
TEST(InferredCommitTest, HalfOfASlowPartDoesNotReplaceItsCommittedVersion) {
  MarkerCluster cluster({.marker = ""});
  for (const char* name : {"volume", "model", "DONE"}) cluster.save_file(name, "1");
  ASSERT_EQ(cluster.get_checkpoint_after(5s)["volume"], "1");
  cluster.run_call(remove_store_entry(cluster.get_survivor(), "/state/volume"));
  cluster.open_file("volume", "half");
  for (const char* generation : {"2", "3"}) {
    for (const char* name : {"model", "DONE"}) cluster.save_file(name, generation);
    EXPECT_EQ(cluster.get_checkpoint_after(40s)["volume"], "1");
  }
}

TEST(InferredOrderTest, SuccessorKnowsTheOrderOfTheChangesBeforeIt) {
  expect_rule_is_needed("order_dies_with_leader", [] {
    MarkerCluster cluster({.marker = ""});
    cluster.set_clock_offset({3}, 1h);
    for (const char generation : {'1', '2', '3'}) {
      cluster.get_simulation().run_for(5s);
      cluster.save_file("model", std::string(1000, generation), {3});
      cluster.save_file("DONE", {generation});
    }
    cluster.get_nodes().crash_node({0});
    std::ignore = cluster.finish_job(false);
    return testing::AssertionResult(cluster.get_checkpoint_after(0s)["DONE"] == "3");
  });
}

TEST(InferredOrderTest, ClockOffsetsDoNotReorderAWriteAndTheSignal) {
  for (const bool is_in_handler : {false, true}) {
    MarkerCluster cluster({.marker = ""});
    for (uint32_t rank = 0; rank < 4; ++rank)
      cluster.set_clock_offset({rank}, is_in_handler ? -1h : 1h);
    cluster.save_file("model", std::string(1000, '1'));
    cluster.save_file("config", "{}");
    cluster.get_simulation().run_for(5s);
    if (is_in_handler) cluster.report_termination_signal();
    ASSERT_TRUE(cluster.write_file("/next", std::string(1000, '2')));
    cluster.run_call(rename_store_file(cluster.get_survivor(), "/next", "/state/model"));
    if (!is_in_handler) cluster.report_termination_signal();
    std::ignore = cluster.finish_job(false);
    EXPECT_EQ(cluster.get_checkpoint_after(0s)["model"][0], is_in_handler ? '2' : '1');
  }
}

/// Returns the checkpoint in `archive` after the documented reversal of its last commit.
Contents revert_commit(const SimulatedArchive& archive) {
  Contents files = get_contents(archive.get_tree("/saved"));
  const std::string previous = "/saved/.mayfly-checkpoint/previous";
  std::istringstream added_paths(archive.get_tree(previous)["added"].contents);
  for (std::string path; std::getline(added_paths, path, '\0');) files.erase(path);
  files.merge(get_contents(archive.get_tree(previous + "/files")));
  return files;
}

TEST(InferredCommitTest, PreviousCommitIsRestorableAfterAKillAtAnyCall) {
  MarkerCluster cluster({.marker = ""});
  std::vector<Contents> commits(1);
  cluster.get_archive().set_faults({.before_operation = [&](const SimulatedArchive::Operation&) {
    const SimulatedArchive archive = cluster.recover_copy("/saved");
    const Contents files = get_contents(archive.get_tree("/saved"));
    if (files != commits.back()) commits.push_back(files);
    if (commits.size() > 1) EXPECT_EQ(revert_commit(archive), commits[commits.size() - 2]);
    return Status();
  }});
  cluster.run_call(make_store_directory(cluster.get_survivor(), "/state/step"));
  for (const char generation : {'1', '2'}) {
    for (const char* name : {"model", "step/optimizer"}) {
      cluster.save_file(name, std::string(100, generation));
      cluster.get_simulation().run_for(3s);
    }
  }
  for (const char* path : {"/state/step/optimizer", "/state/step"})
    cluster.run_call(remove_store_entry(cluster.get_survivor(), path));
  cluster.get_simulation().run_for(3s);
  cluster.get_archive().set_faults({});
  EXPECT_EQ(commits.size(), 6U);
  EXPECT_TRUE(check_success(cluster.finish_job()));
  EXPECT_FALSE(cluster.get_archive().get_attributes("/saved/.mayfly-checkpoint/previous"));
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
    MarkerCluster cluster({.marker = ""});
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
