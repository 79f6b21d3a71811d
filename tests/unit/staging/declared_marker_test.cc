// Which states of a checkpoint with a declared marker are committed.

#include <ranges>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;
using testing::HasSubstr;

constexpr ArchiveLimits kSlowArchive{20 * kKiB};

/// Returns contents that a slow archive takes 10 s to copy and verify.
std::string make_large_part(char generation) { return std::string(100 * kKiB, generation); }

class DeclaredMarkerTest : public testing::Test, public MarkerCluster {
 protected:
  /// Writes two parts and the marker, and returns them.
  Contents save_generation(const std::string& generation) {
    for (const char* name : {"part0", "part1", "DONE"}) save_file(name, generation);
    return {{"DONE", generation}, {"part0", generation}, {"part1", generation}};
  }

  void close_file(FileHandle handle) { run_call(get_survivor().close_file(handle)); }
};

TEST_F(DeclaredMarkerTest, MarkerAloneEndsAGeneration) {
  Contents expected;
  for (const std::string generation : {"1", "2", "3"}) {
    for (const char* name : {"settings", "model"}) {
      save_file(name, generation);
      EXPECT_EQ(get_checkpoint_after(1min), expected);
    }
    save_file("DONE", generation);
    expected = {{"DONE", generation}, {"model", generation}, {"settings", generation}};
    EXPECT_EQ(get_checkpoint_after(1s), expected);
  }
  EXPECT_THAT(read_output(), HasSubstr("no --checkpoint-marker has followed"));
}

TEST_F(DeclaredMarkerTest, PartThatGrowsInPlaceIsNoLog) {
  for (const std::string generation : {"1", "22", "333"}) {
    for (const std::string name : {"part0", "part1", "DONE"})
      run_call(overwrite_store_file(get_survivor(), "/state/" + name, generation));
    get_simulation().run_for(2s);
  }
  run_call(overwrite_store_file(get_survivor(), "/state/part0", "4444"));
  EXPECT_EQ(get_checkpoint_after(2min)["part0"], "333");
  EXPECT_FALSE(finish_job(false));
  EXPECT_EQ(get_checkpoint_after(0s)["part0"], "333");
}

TEST_F(DeclaredMarkerTest, RemovalOfTheCurrentGenerationIsNotCommitted) {
  const Contents expected = save_generation("1");
  for (const std::string name : {"part0", "part1"}) {
    run_call(remove_store_entry(get_survivor(), "/state/" + name));
    EXPECT_EQ(get_checkpoint_after(5s), expected);
  }
  EXPECT_TRUE(check_success(finish_job(false)));
  EXPECT_EQ(get_checkpoint_after(0s), expected);
}

TEST_F(DeclaredMarkerTest, RemovalOfAnEarlierFileIsCommittedWithTheNextMarker) {
  for (const std::string step : {"1", "2"}) {
    save_file("model" + step, step);
    save_file("DONE", step);
  }
  get_simulation().run_for(5s);
  run_call(remove_store_entry(get_survivor(), "/state/model1"));
  EXPECT_EQ(get_checkpoint_after(5s), (Contents{{"DONE", "2"}, {"model1", "1"}, {"model2", "2"}}));
  save_file("DONE", "3");
  EXPECT_EQ(get_checkpoint_after(5s), (Contents{{"DONE", "3"}, {"model2", "2"}}));
}

TEST(DeclaredMarkerEndTest, RemovalOfAnEarlierFileLeavesNothingUncommitted) {
  for (const Duration delay : {0s, 60s}) {
    MarkerCluster cluster({.limits = kSlowArchive});
    cluster.save_file("log", "1");
    for (const std::string step : {"1", "2"}) {
      cluster.save_file("model" + step, make_large_part(step[0]));
      cluster.save_file("DONE", step);
      cluster.get_simulation().run_for(delay);
    }
    cluster.run_call(remove_store_entry(cluster.get_survivor(), "/state/model1"));
    EXPECT_TRUE(check_success(cluster.finish_job(false)));
    Contents checkpoint = cluster.get_checkpoint_after(0s);
    EXPECT_EQ(checkpoint["DONE"], "2");
    EXPECT_TRUE(checkpoint.contains("model1"));
  }
}

TEST_F(DeclaredMarkerTest, NeitherARemovalNorAnAppendAfterTheMarkerIsCommitted) {
  for (const char* name : {"log", "model1", "model2", "DONE"}) save_file(name, "1");
  run_call(remove_store_entry(get_survivor(), "/state/model1"));
  run_call(append_to_store_file(get_survivor(), "/state/log", "2"));
  const Contents expected{{"DONE", "1"}, {"log", "1"}, {"model1", "1"}, {"model2", "1"}};
  EXPECT_EQ(get_checkpoint_after(2min), expected);
  EXPECT_TRUE(check_success(finish_job(false)));
  EXPECT_EQ(get_checkpoint_after(0s), expected);
  EXPECT_EQ(get_contents(get_archive().get_tree("/saved/.mayfly-partial/job"))["log"], "12");
}

class SmallArchiveTest : public DeclaredMarkerTest {
 protected:
  SmallArchiveTest() {
    get_archive().set_faults(
        {.before_operation = [this](const SimulatedArchive::Operation& operation) -> Status {
          if (operation.name != "write") return {};
          uint64_t used_bytes = 0;
          for (const auto& [path, entry] : get_archive().get_tree("/saved"))
            used_bytes += entry.contents.size();
          return used_bytes > capacity_bytes ? Error{ENOSPC} : Status();
        }});
  }

  void expect_each_generation_is_committed(std::optional<int> leader_crash_step) {
    for (int step = 1; step <= 5; ++step) {
      save_file(fmt::format("model{}", step), make_large_part('x'));
      if (step > 1)
        run_call(remove_store_entry(get_survivor(), fmt::format("/state/model{}", step - 1)));
      save_file("DONE", std::to_string(step));
      EXPECT_EQ(get_checkpoint_after(5s)["DONE"], std::to_string(step));
      if (step != leader_crash_step) continue;
      get_nodes().crash_node({0});
      get_simulation().run_for(1min);
    }
  }

  /// Removes the previous generation after the marker, and returns the committed marker.
  std::string declare_and_prune(int step) {
    save_file(fmt::format("model{}", step), make_large_part('x'));
    save_file("DONE", std::to_string(step));
    if (step > 1)
      run_call(remove_store_entry(get_survivor(), fmt::format("/state/model{}", step - 1)));
    return get_checkpoint_after(5s)["DONE"];
  }

  uint64_t capacity_bytes = 250 * kKiB;  ///< For 2.5 generations.
};

TEST_F(SmallArchiveTest, ArchiveWithSpaceForTwoGenerationsGetsEach) {
  expect_each_generation_is_committed(std::nullopt);
}

TEST_F(SmallArchiveTest, SuccessorOfTheLeaderFreesARemovedGeneration) {
  expect_each_generation_is_committed(2);
}

TEST_F(SmallArchiveTest, SpaceForThreeGenerationsSufficesForPruningAfterTheMarker) {
  capacity_bytes = 350 * kKiB;
  for (int step = 1; step <= 5; ++step) {
    EXPECT_EQ(declare_and_prune(step), std::to_string(step));
    if (step != 2) continue;
    get_nodes().crash_node({0});
    get_simulation().run_for(1min);
  }
}

TEST_F(SmallArchiveTest, ExpectedFailureSpaceForTwoGenerationsSufficesForPruningAfterTheMarker) {
  for (const int step : {1, 2}) ASSERT_EQ(declare_and_prune(step), std::to_string(step));
  const std::string committed_step = declare_and_prune(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(committed_step, "3"), "committed_step");
  EXPECT_THAT(read_output(), testing::HasSubstr("No space left"));
  EXPECT_FALSE(finish_job(false));
  EXPECT_EQ(get_checkpoint_after(0s), (Contents{{"DONE", "2"},
                                                {"model1", make_large_part('x')},
                                                {"model2", make_large_part('x')}}));
}

TEST_F(SmallArchiveTest, RemovedFileThatALaterMarkerHasAgainIsNotFreed) {
  for (const std::string step : {"1", "2"}) {
    save_file("model" + step, step);
    save_file("DONE", step);
  }
  for (const auto& [from, to] :
       {std::pair("/state/model1", "/moved"), {"/moved", "/state/model1"}}) {
    get_simulation().run_for(2s);
    run_call(rename_store_file(get_survivor(), from, to));
  }
  save_file("DONE", "3");
  const Contents expected{{"DONE", "3"}, {"model1", "1"}, {"model2", "2"}};
  ASSERT_EQ(get_checkpoint_after(2s), expected);
  for (const char* name : {"a", "b", "c", "d"}) save_file(name, make_large_part('x'));
  run_call(remove_store_entry(get_survivor(), "/state/model1"));
  save_file("DONE", "4");
  EXPECT_EQ(get_checkpoint_after(10s), expected);
}

TEST_F(DeclaredMarkerTest, EmptyDirectoryThatIsRenamedAfterTheMarkerKeepsItsOldName) {
  for (const char* path : {"/state/current", "/state/lock"})
    run_call(make_store_directory(get_survivor(), path));
  save_generation("1");
  run_call(remove_store_entry(get_survivor(), "/state/lock"));
  run_call(rename_store_file(get_survivor(), "/state/current", "/state/previous"));
  get_simulation().run_for(5s);
  EXPECT_TRUE(get_archive().get_attributes("/saved/current"));
  EXPECT_TRUE(get_archive().get_attributes("/saved/lock"));
}

TEST_F(DeclaredMarkerTest, RenameCompletesAMarker) {
  save_file("IN_PROGRESS", "1");
  save_file("part", "1");
  run_call(rename_store_file(get_survivor(), "/state/IN_PROGRESS", "/state/DONE"));
  EXPECT_EQ(get_checkpoint_after(5s), (Contents{{"DONE", "1"}, {"part", "1"}}));
  run_call(make_store_directory(get_survivor(), "/next"));
  for (const std::string name : {"DONE", "part"}) ASSERT_TRUE(write_file("/next/" + name, "2"));
  run_call(rename_store_file(get_survivor(), "/state", "/previous"));
  run_call(rename_store_file(get_survivor(), "/next", "/state"));
  EXPECT_EQ(get_checkpoint_after(5s), (Contents{{"DONE", "2"}, {"part", "2"}}));
}

TEST_F(DeclaredMarkerTest, ClockOffsetsAndStepsChangeNoCommit) {
  set_clock_offset({3}, 1h);
  Contents expected;
  for (int generation = 1; generation <= 3; ++generation) {
    const std::string text = std::to_string(generation);
    for (const uint32_t rank : {1, 3}) {
      save_file(rank == 1 ? "model" : "optimizer", text, {rank});
      EXPECT_EQ(get_checkpoint_after(10s), expected);
    }
    save_file("DONE", text);
    expected = {{"DONE", text}, {"model", text}, {"optimizer", text}};
    EXPECT_EQ(get_checkpoint_after(2s), expected);
    set_clock_offset({1}, generation * -1h);
  }
}

TEST_F(DeclaredMarkerTest, CommitHasTheSyncedRecordsOfAnOpenLog) {
  const FileHandle log = open_file("journal", "-");
  for (uint64_t step = 1; step < 5; ++step) {
    run_call(write_text_at(get_survivor(), log, 2 * step - 1, "s"));
    run_call(get_survivor().sync_file(log));
    if (step > 1) run_call(write_text_at(get_survivor(), log, 2 * step, "u"));
    save_file("DONE", std::to_string(step));
    if (step == 1) run_call(write_text_at(get_survivor(), log, 2 * step, "u"));
    Contents checkpoint = get_checkpoint_after(2s);
    EXPECT_EQ(checkpoint["DONE"], std::to_string(step));
    EXPECT_GE(checkpoint["journal"].size(), 2 * step);
  }
}

TEST_F(DeclaredMarkerTest, DeathOfALogsWriterKeepsAMarkerThatIsTheCheckpoint) {
  const FileHandle log = open_file("log", "started");
  save_file("DONE", make_large_part('1'));
  mark_killed_writer("log");
  close_file(log);
  EXPECT_TRUE(get_checkpoint_after(2s).contains("DONE"));
}

TEST_F(DeclaredMarkerTest, MarkerThatIsOnlyEmptiedEndsNoGeneration) {
  const Contents first = save_generation("1");
  get_simulation().run_for(2s);
  const FileHandle marker = open_file("DONE", "");
  save_file("part0", "2");
  close_file(marker);
  EXPECT_EQ(get_checkpoint_after(2s), first);
}

TEST_F(DeclaredMarkerTest, LockFileMayBeRemovedAfterTheMarker) {
  for (const std::string generation : {"1", "2", "3"}) {
    save_file("lock", "pid");
    const FileHandle lock = reopen_file("lock");
    save_generation(generation);
    run_call(remove_store_entry(get_survivor(), "/state/lock"));
    close_file(lock);
    EXPECT_EQ(get_checkpoint_after(2s)["DONE"], generation);
  }
}

TEST_F(DeclaredMarkerTest, MoveOfAnEarlierGenerationDoesNotCompleteTheNext) {
  run_call(make_store_directory(get_survivor(), "/state/backup"));
  save_generation("1");
  save_file("backup/DONE", "1");
  save_file("part0", "2");
  run_call(rename_store_file(get_survivor(), "/state/backup", "/state/trash"));
  EXPECT_EQ(get_checkpoint_after(2s)["part0"], "1");
}

TEST(DeclaredMarkerRenameTest, RenameAboveAMarkerDeclaresIfNothingElseHasChangedOrItMatches) {
  for (const auto& [has_change, pattern] :
       {std::pair(false, "DONE"), {true, "DONE"}, {true, "step*/"}}) {
    MarkerCluster cluster({.marker = pattern});
    cluster.save_file("progress", "0");
    cluster.run_call(make_store_directory(cluster.get_survivor(), "/state/new"));
    for (const char* name : {"new/part", "new/DONE"}) cluster.save_file(name, "1");
    if (has_change) cluster.save_file("progress", "1");
    cluster.run_call(rename_store_file(cluster.get_survivor(), "/state/new", "/state/step1"));
    const bool is_declared = !has_change || pattern != std::string("DONE");
    const std::string directory = is_declared ? "step1" : "new";
    EXPECT_EQ(cluster.get_checkpoint_after(2s),
              (Contents{{"progress", has_change && is_declared ? "1" : "0"},
                        {directory + "/DONE", "1"},
                        {directory + "/part", "1"}}));
    EXPECT_EQ(cluster.read_output().find("a pattern for \"step1/\"") == std::string::npos,
              is_declared);
  }
}

TEST_F(DeclaredMarkerTest, MarkerThatStaysOpenDelaysItsWriterOnlyOnce) {
  const TimePoint start_time = get_simulation().get_time();
  const FileHandle marker = open_file("DONE", "");
  save_file("part", "1");
  run_call(write_text_at(get_survivor(), marker, 0, "1"));
  close_file(marker);
  EXPECT_LT(get_simulation().get_time() - start_time, 1500ms);
  EXPECT_EQ(get_checkpoint_after(2s), (Contents{{"DONE", "1"}, {"part", "1"}}));
}

TEST(DeclaredMarkerIdleTest, HandleThatIsNeverWrittenNeitherMixesNorBlocksGenerations) {
  for (const bool truncates : {false, true}) {
    MarkerCluster cluster;
    FileSystem& file_system = cluster.get_survivor();
    cluster.save_file("part", "0");
    const FileId part = *cluster.run_on_survivor(resolve_store_path(file_system, "/state/part"));
    ASSERT_TRUE(cluster.run_on_survivor(file_system.open_file(part, {.is_writable = true})));
    for (const std::string generation : {"1", "2", "3"}) {
      const FileHandle writer =
          cluster.run_on_survivor(file_system.open_file(part, {true, truncates}))->handle;
      cluster.run_call(write_text_at(file_system, writer, 0, generation));
      cluster.run_call(file_system.flush_file(writer));
      cluster.run_call(file_system.close_file(writer));
      Contents checkpoint = cluster.get_checkpoint_after(2s);
      EXPECT_EQ(checkpoint["part"], checkpoint["DONE"]);
      cluster.save_file("DONE", generation);
    }
    EXPECT_EQ(cluster.get_checkpoint_after(2s), (Contents{{"DONE", "3"}, {"part", "3"}}));
  }
}

TEST_F(DeclaredMarkerTest, NewLogOfAReturnedNodeIsCommittedWithTheNextMarker) {
  const NodeId victim{3};
  const FileHandle log = open_file("log", "a", victim);
  save_generation("1");
  get_nodes().pause_node(victim);
  get_simulation().run_for(10s);
  get_nodes().resume_node(victim);
  get_simulation().run_for(5s);
  ASSERT_TRUE(run_task(write_text_at(get_file_system(victim), log, 1, "b"), victim));
  EXPECT_EQ(get_checkpoint_after(20s)["DONE"], "1");
  save_generation("2");
  EXPECT_EQ(get_checkpoint_after(2s)["log"], "ab");
}

TEST_F(DeclaredMarkerTest, NewLogOfAnEvictedNodeDoesNotBlockTheLastCommit) {
  open_file("log", "started", {3});
  Contents expected = save_generation("1");
  expected["log"] = "started";
  get_nodes().crash_node({3});
  get_simulation().run_for(5s);
  EXPECT_TRUE(check_success(finish_job(false)));
  EXPECT_THAT(list_unclosed_paths(), testing::ElementsAre("log"));
  EXPECT_EQ(get_checkpoint_after(0s), expected);
}

/// The parameter says whether the writer dies before the marker.
class DeadWriterTest : public DeclaredMarkerTest, public testing::WithParamInterface<bool> {
 protected:
  void commit_and_rename_directory() {
    run_call(make_store_directory(get_survivor(), "/state/old"));
    save_file("old/history", "closed");
    save_generation("1");
    get_simulation().run_for(2s);
    run_call(rename_store_file(get_survivor(), "/state/old", "/state/new"));
  }

  Contents kill_writer_at_marker(const std::string& path, FileHandle handle) {
    if (!GetParam()) save_generation("2");
    mark_killed_writer(path);
    close_file(handle);
    if (GetParam()) save_generation("2");
    return get_checkpoint_after(2s);
  }
};

TEST_P(DeadWriterTest, ExtendedFileInARenamedDirectoryIsCommitted) {
  commit_and_rename_directory();
  const FileHandle handle = reopen_file("new/history");
  run_call(write_text_at(get_survivor(), handle, 6, "+"));
  EXPECT_EQ(kill_writer_at_marker("new/history", handle)["new/history"], "closed+");
}

TEST_P(DeadWriterTest, UncommittedFileThatWasExtendedWithoutAppendsIsCommitted) {
  save_file("history", "closed");
  const FileHandle handle = reopen_file("history");
  run_call(write_text_at(get_survivor(), handle, 6, "+"));
  EXPECT_EQ(kill_writer_at_marker("history", handle)["history"], "closed+");
  save_generation("3");
  get_nodes().crash_node({0});
  get_simulation().run_for(10s);
  Contents expected = save_generation("4");
  expected["history"] = "closed+";
  EXPECT_EQ(get_checkpoint_after(10s), expected);
}

TEST_P(DeadWriterTest, CommittedLogKeepsItsLinesAndOverwrites) {
  for (const std::string name : {"log", "trajectory"}) {
    save_file(name, "#");
    const FileHandle handle = reopen_file(name);
    run_call(write_text_at(get_survivor(), handle, 1, "1"));
    save_generation(name);
    ASSERT_EQ(get_checkpoint_after(35s)[name], "#1");
    run_call(write_text_at(get_survivor(), handle, name == "log" ? 2 : 1, "2"));
    kill_writer_at_marker(name, handle);
    save_generation("3");
    Contents checkpoint = get_checkpoint_after(2s);
    EXPECT_EQ(checkpoint["DONE"], "3");
    EXPECT_EQ(checkpoint[name], name == "log" ? "#12" : "#2");
  }
}

TEST_P(DeadWriterTest, NewFileIsUnclosedEvenIfItWasClosedWhileEmpty) {
  const FileHandle handle = open_file("optimizer", "");
  run_call(get_survivor().flush_file(handle));
  run_call(write_text_at(get_survivor(), handle, 0, "half"));
  EXPECT_EQ(kill_writer_at_marker("optimizer", handle)["optimizer"], "half");
  EXPECT_THAT(list_unclosed_paths(), testing::ElementsAre("optimizer"));
}

INSTANTIATE_TEST_SUITE_P(Order, DeadWriterTest, testing::Bool());

TEST(DeclaredMarkerEndTest, TornAppendAfterTheLastMarkerIsNotCommitted) {
  for (const NodeId node : {SeededFault::kSurvivor, NodeId{3}}) {
    MarkerCluster cluster;
    for (const char* name : {"part", "index", "DONE"}) cluster.save_file(name, "1");
    const FileHandle handle = cluster.reopen_file("part", node);
    const auto bytes = std::as_bytes(std::span("torn", 4));
    ASSERT_TRUE(cluster.run_task(cluster.get_file_system(node).append_file(handle, bytes), node));
    cluster.run_call(append_to_store_file(cluster.get_survivor(), "/state/index", "2"));
    if (node == SeededFault::kSurvivor) {
      cluster.mark_killed_writer("part");
      cluster.run_call(cluster.get_survivor().close_file(handle));
    } else {
      cluster.get_nodes().crash_node(node);
      cluster.get_simulation().run_for(10s);
    }
    EXPECT_FALSE(cluster.finish_job(false));
    EXPECT_EQ(cluster.get_checkpoint_after(0s),
              (Contents{{"DONE", "1"}, {"index", "1"}, {"part", "1"}}));
    EXPECT_EQ(get_contents(cluster.get_archive().get_tree("/saved/.mayfly-partial/job")),
              (Contents{{"DONE", "1"}, {"index", "12"}, {"part", "1torn"}}));
  }
}

TEST(DeclaredMarkerEndTest, FlagRemovalIsNotCommittedWithoutTheAppendBeforeIt) {
  MarkerCluster cluster;
  cluster.save_file("pending", "");
  for (const char* name : {"part", "index", "DONE"}) cluster.save_file(name, "1");
  const FileHandle handle = cluster.reopen_file("part");
  const auto bytes = std::as_bytes(std::span("torn", 4));
  ASSERT_TRUE(cluster.run_on_survivor(cluster.get_survivor().append_file(handle, bytes)));
  cluster.mark_killed_writer("part");
  cluster.run_call(cluster.get_survivor().close_file(handle));
  cluster.run_call(append_to_store_file(cluster.get_survivor(), "/state/index", "2"));
  cluster.run_call(remove_store_entry(cluster.get_survivor(), "/state/pending"));
  EXPECT_FALSE(cluster.finish_job(false));
  EXPECT_EQ(cluster.get_checkpoint_after(0s),
            (Contents{{"DONE", "1"}, {"index", "1"}, {"part", "1"}, {"pending", ""}}));
}

TEST_F(DeclaredMarkerTest, OpenFileThatIsTruncatedInEachGenerationBlocksNoCommit) {
  save_file("status", "starting");
  save_generation("0");
  get_simulation().run_for(2s);
  const FileHandle status = reopen_file("status");
  for (int step = 1; step <= 20; ++step) {
    ASSERT_TRUE(run_on_survivor(get_survivor().truncate_file(status, {.size = 0})));
    run_call(write_text_at(get_survivor(), status, 0, "step"));
    save_generation(std::to_string(step));
    get_simulation().run_for(2s);
  }
  EXPECT_EQ(get_checkpoint_after(0s)["DONE"], "20");
}

TEST_F(DeclaredMarkerTest, OnlyTheOutermostNewDirectoryHasAHiddenName) {
  std::string path;
  for (int depth = 0; depth < 100; ++depth) {
    run_call(make_store_directory(get_survivor(), "/state/" + path + "d"));
    path += "d/";
  }
  get_archive().set_faults({.before_operation = [](const SimulatedArchive::Operation& operation) {
    return operation.path.size() < PATH_MAX ? Status() : Error{ENAMETOOLONG};
  }});
  save_file(path + "DONE", "1");
  EXPECT_EQ(get_checkpoint_after(10s), (Contents{{path + "DONE", "1"}}));
}

TEST_F(DeclaredMarkerTest, SyncThroughAnotherHandleCompletesTheMarkerOnce) {
  save_file("part", "1");
  const FileHandle writer = open_file("DONE", "1");
  const FileId marker = *run_on_survivor(resolve_store_path(get_survivor(), "/state/DONE"));
  run_call(get_survivor().sync_file(run_on_survivor(get_survivor().open_file(marker, {}))->handle));
  save_file("part", "2");
  close_file(writer);
  EXPECT_EQ(get_checkpoint_after(2s), (Contents{{"DONE", "1"}, {"part", "1"}}));
}

TEST(DeclaredMarkerLogTest, TruncatedRestoredLogDoesNotBlockCommits) {
  MarkerCluster cluster({.restored = {{"DONE", "0"}, {"log", "first attempt"}}});
  cluster.open_file("log", "second");
  for (int step = 1; step <= 20; ++step) {
    cluster.save_file("DONE", std::to_string(step));
    cluster.get_simulation().run_for(2s);
  }
  EXPECT_EQ(cluster.get_checkpoint_after(0s), (Contents{{"DONE", "20"}, {"log", "second"}}));
}

Task<> append_rows(FileSystem& file_system) {
  while (co_await append_to_store_file(file_system, "/state/log", "row")) co_await sleep_for(5ms);
}

TEST_F(DeclaredMarkerTest, BusyLogDoesNotBlockCommits) {
  spawn_on_survivor(append_rows(get_survivor()));
  for (const std::string generation : {"1", "2", "3"}) {
    save_generation(generation);
    EXPECT_EQ(get_checkpoint_after(2s)["DONE"], generation);
  }
}

TEST(DeclaredMarkerCopyTest, SymlinkThatIsReplacedDuringItsCommitKeepsItsTarget) {
  MarkerCluster cluster({.marker = "latest", .limits = kSlowArchive});
  for (int step = 0; step < 20; ++step) {
    for (int rank = 0; rank < 100; ++rank)
      cluster.save_file(fmt::format("a{}-{}", step, rank), std::string(kKiB, 'x'));
    cluster.run_call(
        replace_store_symlink(cluster.get_survivor(), "/state/latest", fmt::format("a{}-0", step)));
    cluster.get_simulation().run_for(1s);
  }
  Contents checkpoint = cluster.get_checkpoint_after(0s);
  EXPECT_EQ(checkpoint[checkpoint["latest"]].size(), kKiB);
}

TEST(DeclaredMarkerFaultTest, DeathOfANodeWithASyncedOpenFileEndsNoGenerationAndHidesNone) {
  for (const std::string open_name : {"DONE", "part1"}) {
    MarkerCluster cluster({.limits = kSlowArchive});
    const NodeId victim{3};
    Contents expected;
    for (const std::string name : {"part0", "part1", "DONE"}) {
      const NodeId node = name == open_name ? victim : SeededFault::kSurvivor;
      const FileHandle handle =
          cluster.open_file(name, expected[name] = make_large_part('1'), node);
      EXPECT_TRUE(cluster.run_task(cluster.get_file_system(node).sync_file(handle), node));
    }
    if (open_name == "DONE") cluster.save_file("part0", "2");
    cluster.get_nodes().crash_node(victim);
    EXPECT_TRUE(cluster.get_checkpoint_after(2min) == expected) << open_name;
  }
}

Task<> write_part_after_marker(FileSystem& file_system) {
  while (!co_await resolve_store_path(file_system, "/state/DONE")) co_await sleep_for(10us);
  EXPECT_TRUE(co_await write_store_file(file_system, "/state/next", "2"));
}

TEST(DeclaredMarkerRuleTest, ProcessThatPollsTheMarkerDoesNotOvertakeItsCut) {
  expect_rule_is_needed("marker_precedes_lock", []() -> testing::AssertionResult {
    for (const std::string name : {"DONE", "temporary"}) {
      MarkerCluster cluster;
      const NodeId writer{1};
      cluster.save_file("part", "1");
      cluster.spawn_on_survivor(write_part_after_marker(cluster.get_survivor()));
      cluster.save_file(name, "1", writer);
      if (name != "DONE") {
        EXPECT_TRUE(cluster.run_task(
            rename_store_file(cluster.get_file_system(writer), "/state/" + name, "/state/DONE"),
            writer));
      }
      if (cluster.get_checkpoint_after(2s) != Contents{{"DONE", "1"}, {"part", "1"}})
        return testing::AssertionFailure() << name;
    }
    return testing::AssertionSuccess();
  });
}

TEST(DeclaredMarkerRuleTest, OverwriteWaitsForAClone) {
  expect_rule_is_needed("cut_ignores_overwrites", [] {
    MarkerCluster cluster({.limits = kSlowArchive});
    cluster.save_file("part", make_large_part('1'));
    cluster.save_file("DONE", "1");
    const NodeId writer{1};
    EXPECT_TRUE(cluster.run_task(
        overwrite_store_file(cluster.get_file_system(writer), "/state/part", make_large_part('2')),
        writer));
    return testing::AssertionResult(cluster.get_checkpoint_after(1min)["part"] ==
                                    make_large_part('1'));
  });
}

TEST(DeclaredMarkerRuleTest, RemovedAndClonedFilesOutlastTwoFailoversUntilTheirCommit) {
  expect_rule_is_needed("pinned_inode_freed", []() -> testing::AssertionResult {
    MarkerCluster cluster({.limits = kSlowArchive, .node_count = 6});
    Contents expected{{"DONE", "1"}};
    std::vector<FileId> removed_files;
    for (char name = 'a'; name <= 'x'; ++name) expected[{name}] = std::string(30 * kKiB, name);
    for (const auto& [name, contents] : std::views::reverse(expected))
      cluster.save_file(name, contents);
    for (char name = 'a'; name <= 'x'; ++name) {
      const std::string path = std::string("/state/") + name;
      if (name % 2 == 0) {
        cluster.run_call(overwrite_store_file(cluster.get_survivor(), path, "2"));
        continue;
      }
      removed_files.push_back(
          *cluster.run_on_survivor(resolve_store_path(cluster.get_survivor(), path)));
      cluster.run_call(remove_store_entry(cluster.get_survivor(), path));
    }
    for (const NodeId victim : {NodeId{4}, NodeId{5}}) {
      cluster.get_nodes().crash_node(victim);
      cluster.get_simulation().run_for(10s);
    }
    if (cluster.get_checkpoint_after(3min) != expected) return testing::AssertionFailure();
    for (const FileId file : removed_files)
      EXPECT_EQ(cluster.run_on_survivor(cluster.get_survivor().get_attributes(file)).get_code(),
                ESTALE);
    return testing::AssertionSuccess();
  });
}

TEST(DeclaredMarkerRuleTest, SuccessorCommitsTheCutOfADeadLeader) {
  expect_rule_is_needed("cut_dies_with_leader", [] {
    MarkerCluster cluster({.limits = kSlowArchive});
    cluster.save_file("part1", make_large_part('1'));
    cluster.save_file("DONE", "1");
    cluster.get_nodes().crash_node({0});
    cluster.save_file("part2", "2");
    return testing::AssertionResult(cluster.get_checkpoint_after(1min) ==
                                    Contents{{"DONE", "1"}, {"part1", make_large_part('1')}});
  });
}

}  // namespace
}  // namespace mayfly
