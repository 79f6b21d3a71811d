// The results that a restart finds beside the last commit.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "staging/marker_cluster.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/precopy_recovery.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using Contents = std::map<std::string, std::string>;
using Operation = SimulatedArchive::Operation;
using testing::HasSubstr;

/// A running job that commits /state to /saved, and saves /results for /output.
class ResultCluster : public DrainCluster {
 public:
  explicit ResultCluster(ArchiveLimits limits = {}, const std::string& marker_pattern = "")
      : DrainCluster(4, 1, limits) {
    PathFilter marker;
    EXPECT_TRUE(marker.add_rule(false, marker_pattern));
    get_archive().add_tree("/output", {{"read_only", {EntryType::kDirectory, {0555, 1}}}});
    EXPECT_TRUE(start_job({{Direction::kStageOut, "/output", "/results"},
                           {.direction = Direction::kStageOut,
                            .archive_directory = "/saved",
                            .store_path = "/state",
                            .is_checkpoint = true,
                            .marker = marker}}));
    make_directory("/state");
    make_directory("/results");
  }

  FileId find_file(const std::string& path) {
    return *run_on_survivor(resolve_store_path(get_survivor(), path));
  }

  void make_directory(const std::string& path) {
    EXPECT_TRUE(run_on_survivor(get_survivor().make_directory(find_file(get_parent_path(path)),
                                                              get_last_component(path), 0755)));
  }

  void commit_step(const std::string& step, Duration delay = 5s) {
    ASSERT_TRUE(write_file("/state/step", step));
    ASSERT_TRUE(get_simulation().run_until(
        [&] { return get_archive().get_tree("/saved")["step"].contents == step; }, 2min));
    get_simulation().run_for(delay);
  }

  Status restart_job(SimulatedArchive& archive, const std::string& checkpoint = "/saved") {
    RecoveryOptions options = make_copy_recovery_options();
    options.report_path.clear();
    RETURN_IF_ERROR(prepare_checkpoint_restore(archive, checkpoint, options));
    return {};
  }

  /// Returns the results that a restart would publish after a kill now.
  Contents get_results_after_kill() {
    SimulatedArchive archive = get_archive().make_copy();
    EXPECT_TRUE(check_success(restart_job(archive)));
    return get_contents(archive.get_tree("/output"));
  }
};

class CommittedResultsTest : public testing::Test, public ResultCluster {};

TEST_F(CommittedResultsTest, DeletedAndRenamedResultsStayUntilTheNextCommit) {
  make_directory("/results/slabs");
  ASSERT_TRUE(write_file("/results/slabs/0", "slab"));
  ASSERT_TRUE(write_file("/results/old", "renamed"));
  commit_step("1");
  ASSERT_TRUE(run_on_survivor(get_survivor().unlink_file(find_file("/results/slabs"), "0")));
  ASSERT_TRUE(run_on_survivor(get_survivor().remove_directory(find_file("/results"), "slabs")));
  ASSERT_TRUE(run_on_survivor(rename_store_file(get_survivor(), "/results/old", "/results/new")));
  get_simulation().run_for(20s);
  EXPECT_EQ(get_results_after_kill(),
            (Contents{{"new", "renamed"}, {"old", "renamed"}, {"slabs/0", "slab"}}));
  commit_step("2");
  EXPECT_EQ(get_results_after_kill(), (Contents{{"new", "renamed"}}));
}

TEST(CommittedResultsRuleTest, ResultThatLeftItsPathBeforeTheMarkerDoesNotReturn) {
  expect_rule_is_needed("commit_keeps_moved_results", []() -> testing::AssertionResult {
    for (const auto& [is_committed, marker] :
         {std::pair(true, "step"), {false, "step"}, {true, ""}, {false, ""}}) {
      ResultCluster cluster({}, marker);
      cluster.make_directory("/results/done");
      for (const std::string name : {"kept", "moved_out", "moved_down", "removed"})
        EXPECT_TRUE(cluster.write_file("/results/" + name, name));
      if (is_committed) cluster.commit_step("1");
      cluster.get_simulation().run_for(5s);
      FileSystem& file_system = cluster.get_survivor();
      EXPECT_TRUE(
          cluster.run_on_survivor(rename_store_file(file_system, "/results/moved_out", "/other")));
      EXPECT_TRUE(cluster.run_on_survivor(
          rename_store_file(file_system, "/results/moved_down", "/results/done/1")));
      EXPECT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, "/results/removed")));
      cluster.commit_step("2", 0s);
      if (cluster.get_results_after_kill() != Contents{{"kept", "kept"}, {"done/1", "moved_down"}})
        return testing::AssertionFailure() << is_committed << marker;
      EXPECT_TRUE(
          cluster.run_on_survivor(rename_store_file(file_system, "/other", "/results/moved_out")));
      cluster.commit_step("3", 0s);
      EXPECT_EQ(cluster.get_results_after_kill()["moved_out"], "moved_out");
    }
    return testing::AssertionSuccess();
  });
}

TEST(CommittedResultsRuleTest, RemovedResultOfADeadNodeDoesNotReturnAfterTheMarker) {
  expect_rule_is_needed("commit_keeps_evicted_precopies", []() -> testing::AssertionResult {
    for (const NodeId victim : {NodeId{0}, NodeId{3}}) {
      ResultCluster cluster({}, "step");
      Contents results;
      for (int index = 0; index < 24; ++index) results[std::to_string(index)] = "1";
      for (const auto& [name, contents] : results)
        EXPECT_TRUE(cluster.write_file("/results/" + name, contents));
      cluster.commit_step("1");
      cluster.get_nodes().crash_node(victim);
      Contents kept_results = results;
      for (int index = 0; index < 24; index += 2) {
        const std::string name = std::to_string(index);
        EXPECT_TRUE(cluster.run_on_survivor(
            remove_store_entry(cluster.get_survivor(), "/results/" + name)));
        kept_results.erase(name);
      }
      EXPECT_EQ(cluster.get_results_after_kill(), results);
      cluster.commit_step("2", 0s);
      if (cluster.get_results_after_kill() != kept_results)
        return testing::AssertionFailure() << victim.value;
    }
    return testing::AssertionSuccess();
  });
}

TEST_F(CommittedResultsTest, FailedJobLeavesTheDeletedResultsOfItsLastCommit) {
  for (const std::string name : {"slab", "log"}) ASSERT_TRUE(write_file("/results/" + name, name));
  commit_step("1");
  ASSERT_TRUE(run_on_survivor(remove_store_entry(get_survivor(), "/results/slab")));
  get_simulation().run_for(2s);
  EXPECT_TRUE(check_success(finish_job(false)));
  EXPECT_EQ(get_results_after_kill(), (Contents{{"log", "log"}, {"slab", "slab"}}));
}

TEST(FailedJobTest, FailedFinalCommitLeavesTheDeletedResultsOfTheLastOne) {
  ResultCluster cluster({}, "step");
  for (const char* path : {"/results/slab", "/state/data"})
    ASSERT_TRUE(cluster.write_file(path, "1"));
  cluster.commit_step("1");
  FileSystem& file_system = cluster.get_survivor();
  ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, "/results/slab")));
  ASSERT_TRUE(cluster.run_on_survivor(open_and_write_file(file_system, "/state/data", "2")));
  EXPECT_FALSE(cluster.finish_job());
  EXPECT_EQ(get_contents(cluster.recover_copy("/saved").get_tree("/output")),
            (Contents{{"slab", "1"}}));
}

TEST(FailedJobTest, RestartPublishesACommittedResultThatHasJustLeftItsPath) {
  for (const char* path : {"/results/existing/slab", "/results/existing", "/results"}) {
    ResultCluster cluster;
    cluster.get_archive().add_tree("/output", {{"existing", {EntryType::kDirectory, {0755, 1}}}});
    cluster.make_directory("/results/existing");
    ASSERT_TRUE(cluster.write_file("/results/existing/slab", "slab"));
    cluster.commit_step("1");
    ASSERT_TRUE(cluster.run_on_survivor(rename_store_file(cluster.get_survivor(), path, "/moved")));
    std::ignore = cluster.finish_job(false);
    EXPECT_EQ(cluster.get_results_after_kill(), (Contents{{"existing/slab", "slab"}})) << path;
  }
}

TEST_F(CommittedResultsTest, FailedJobLeavesNoPrecopyOfAResultThatWasMovedAfterTheCommit) {
  make_directory("/results/temporary");
  commit_step("1");
  ASSERT_TRUE(write_file("/results/temporary/slab", "slab"));
  get_simulation().run_for(5s);
  ASSERT_TRUE(run_on_survivor(
      rename_store_file(get_survivor(), "/results/temporary/slab", "/results/slab")));
  EXPECT_TRUE(check_success(finish_job(false)));
  EXPECT_EQ(get_results_after_kill(), (Contents{{"slab", "slab"}}));
}

TEST_F(CommittedResultsTest, DirectoriesWithOneNameAreAllSetAside) {
  commit_step("0");
  for (const std::string step : {"1", "2"}) {
    make_directory("/results/latest");
    ASSERT_TRUE(write_file("/results/latest/data", step));
    get_simulation().run_for(5s);
    get_archive().set_faults({.before_operation = [](const Operation& operation) {
      return operation.name == "unlink" ? Status(Error{EIO}) : Status();
    }});
    ASSERT_TRUE(run_on_survivor(get_survivor().unlink_file(find_file("/results/latest"), "data")));
    ASSERT_TRUE(run_on_survivor(get_survivor().remove_directory(find_file("/results"), "latest")));
  }
  ASSERT_TRUE(write_file("/results/latest", "file"));
  get_simulation().run_for(5s);
  SimulatedArchive archive = get_archive().make_copy();
  ASSERT_TRUE(check_success(restart_job(archive)));
  EXPECT_EQ(get_contents(archive.get_tree("/output")), (Contents{{"latest", "file"}}));
  EXPECT_EQ(get_contents(archive.get_tree("/output/.mayfly-partial")).size(), 2U);
}

TEST_F(CommittedResultsTest, CommittedResultThatADirectoryHasReplacedIsKept) {
  ASSERT_TRUE(write_file("/results/volume", "file"));
  commit_step("1");
  ASSERT_TRUE(run_on_survivor(remove_store_entry(get_survivor(), "/results/volume")));
  make_directory("/results/volume");
  ASSERT_TRUE(write_file("/results/volume/slab", "later"));
  get_simulation().run_for(5s);
  SimulatedArchive archive = get_archive().make_copy();
  ASSERT_TRUE(check_success(restart_job(archive)));
  EXPECT_EQ(get_contents(archive.get_tree("/output")), (Contents{{"volume", "file"}}));
  EXPECT_THAT(get_contents(archive.get_tree("/output/.mayfly-partial")),
              testing::ElementsAre(testing::Pair(testing::EndsWith("/volume/slab"), "later")));
}

TEST_F(CommittedResultsTest, CommittedEntriesKeepTheirTypesIfTheRestartFailsAtAnyCall) {
  make_directory("/results/current");
  for (const char* path : {"/results/current/slab", "/results/volume"})
    ASSERT_TRUE(write_file(path, "1"));
  commit_step("1");
  ASSERT_TRUE(
      run_on_survivor(rename_store_file(get_survivor(), "/results/current", "/results/run")));
  ASSERT_TRUE(run_on_survivor(replace_store_symlink(get_survivor(), "/results/current", "run")));
  ASSERT_TRUE(run_on_survivor(remove_store_entry(get_survivor(), "/results/volume")));
  make_directory("/results/volume");
  ASSERT_TRUE(write_file("/results/volume/slab", "2"));
  get_simulation().run_for(5s);
  for (int call_limit = 0;; ++call_limit) {
    SimulatedArchive archive = get_archive().make_copy();
    int call_count = 0;
    archive.set_faults({.before_operation = [&](const Operation&) {
      return ++call_count > call_limit ? Error{EPERM} : Status();
    }});
    std::ignore = restart_job(archive);
    archive.set_faults({});
    ASSERT_TRUE(check_success(restart_job(archive))) << call_limit;
    ASSERT_EQ(get_contents(archive.get_tree("/output")),
              (Contents{{"current/slab", "1"}, {"run/slab", "1"}, {"volume", "1"}}))
        << call_limit;
    if (call_count <= call_limit) break;
  }
}

TEST_F(CommittedResultsTest, ResultThatWasDeletedBeforeTheLastCommitIsNotPublished) {
  ASSERT_TRUE(write_file("/results/INCOMPLETE", ""));
  commit_step("1");
  ASSERT_TRUE(run_on_survivor(remove_store_entry(get_survivor(), "/results/INCOMPLETE")));
  get_simulation().run_for(2s);
  commit_step("2", 0s);
  EXPECT_EQ(get_results_after_kill(), Contents());
}

TEST(DeletedResultTest, UncommittedResultThatIsDeletedJustBeforeAMarkerIsNotPublished) {
  ResultCluster cluster({}, "step");
  ASSERT_TRUE(cluster.write_file("/results/temporary", "1"));
  cluster.get_simulation().run_for(5s);
  ASSERT_TRUE(
      cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), "/results/temporary")));
  cluster.commit_step("1", 0s);
  EXPECT_EQ(cluster.get_results_after_kill(), Contents());
}

TEST_F(CommittedResultsTest, RenamedDirectoryKeepsItsCommittedFilesUntilTheNextCommit) {
  make_directory("/results/volume");
  for (const std::string name : {"a", "b"}) ASSERT_TRUE(write_file("/results/volume/" + name, "1"));
  commit_step("1");
  ASSERT_TRUE(
      run_on_survivor(rename_store_file(get_survivor(), "/results/volume", "/results/old")));
  get_simulation().run_for(5s);
  EXPECT_EQ(get_results_after_kill(),
            (Contents{{"old/a", "1"}, {"old/b", "1"}, {"volume/a", "1"}, {"volume/b", "1"}}));
  make_directory("/results/volume");
  ASSERT_TRUE(write_file("/results/volume/a", "2"));
  get_simulation().run_for(5s);
  EXPECT_EQ(get_results_after_kill(),
            (Contents{{"old/a", "1"}, {"old/b", "1"}, {"volume/a", "2"}, {"volume/b", "1"}}));
  commit_step("2", 0s);
  EXPECT_EQ(get_results_after_kill(),
            (Contents{{"old/a", "1"}, {"old/b", "1"}, {"volume/a", "2"}}));
}

TEST_F(CommittedResultsTest, MovedEmptyDirectoryKeepsItsNameUntilTheNextCommit) {
  for (const std::string name : {"renamed", "moved"}) make_directory("/results/" + name);
  commit_step("1");
  ASSERT_TRUE(
      run_on_survivor(rename_store_file(get_survivor(), "/results/renamed", "/results/new")));
  ASSERT_TRUE(run_on_survivor(rename_store_file(get_survivor(), "/results/moved", "/moved")));
  get_simulation().run_for(20s);
  for (const bool is_committed : {true, false}) {
    SimulatedArchive archive = get_archive().make_copy();
    ASSERT_TRUE(check_success(restart_job(archive)));
    for (const char* path : {"/output/renamed", "/output/moved"})
      EXPECT_EQ(archive.get_attributes(path).is_ok(), is_committed) << path;
    commit_step("2");
  }
}

TEST_F(CommittedResultsTest, DirectoryWhoseModeHasChangedIsPublished) {
  make_directory("/results/volume");
  ASSERT_TRUE(write_file("/results/volume/a", "1"));
  get_simulation().run_for(5s);
  ASSERT_TRUE(
      run_on_survivor(get_survivor().set_attributes(find_file("/results/volume"), {.mode = 0750})));
  get_simulation().run_for(5s);
  commit_step("1");
  EXPECT_EQ(get_results_after_kill(), (Contents{{"volume/a", "1"}}));
}

TEST_F(CommittedResultsTest, RemovedReadOnlyDirectoriesDoNotBlockTheRestart) {
  for (const std::string name : {"removed", "replaced"}) {
    ASSERT_TRUE(run_on_survivor(get_survivor().make_directory(find_file("/results"), name, 0555)));
    get_simulation().run_for(5s);
    ASSERT_TRUE(run_on_survivor(get_survivor().remove_directory(find_file("/results"), name)));
  }
  ASSERT_TRUE(write_file("/results/replaced", "file"));
  commit_step("1");
  EXPECT_EQ(get_results_after_kill(), (Contents{{"replaced", "file"}}));
}

TEST_F(CommittedResultsTest, NewHardLinkDoesNotTakeThePrecopyOfAnotherName) {
  Contents expected;
  for (int index = 0; index < 1000; ++index) {
    const std::string name = fmt::format("first{}", index);
    ASSERT_TRUE(write_file("/results/" + name, expected[name] = name));
  }
  get_simulation().run_for(20s);
  size_t incomplete_state_count = 0;
  get_archive().set_faults({.before_operation = [&](const Operation& operation) {
    if (operation.name == "fsync" && operation.path.find("/files-") != std::string::npos) {
      incomplete_state_count += std::ranges::includes(get_results_after_kill(), expected) ? 0 : 1;
    }
    return Status();
  }});
  for (int index = 0; index < 100; ++index) {
    const std::string name = fmt::format("first{}", index);
    ASSERT_TRUE(run_on_survivor(get_survivor().make_link(find_file("/results"), "link_to_" + name,
                                                         find_file("/results/" + name))));
  }
  get_simulation().run_for(20s);
  get_archive().set_faults({});
  EXPECT_EQ(incomplete_state_count, 0U);
  EXPECT_EQ(get_results_after_kill().size(), expected.size() + 100);
}

TEST_F(CommittedResultsTest, RestartPublishesARenamedDirectoryWholeOrNotAtAll) {
  commit_step("1");
  make_directory("/scan");
  make_directory("/scan/meta");
  for (const std::string name : {"0", "1", "2", "3", "4", "5", "meta/_SUCCESS"}) {
    ASSERT_TRUE(write_file("/scan/" + name, name));
  }
  std::set<size_t> file_counts;
  get_archive().set_faults({.before_operation = [&](const Operation&) {
    file_counts.insert(get_results_after_kill().size());
    return Status();
  }});
  ASSERT_TRUE(run_on_survivor(rename_store_file(get_survivor(), "/scan", "/results/scan")));
  get_simulation().run_for(10s);
  get_archive().set_faults({});
  EXPECT_THAT(file_counts, testing::ElementsAre(0, 7));
}

TEST_F(CommittedResultsTest, RestartAfterAFinalStageOutNamesTheResultThatTheCommitLacks) {
  const FileHandle handle =
      *run_on_survivor(open_and_write_file(get_survivor(), "/results/trajectory", "1"));
  ASSERT_TRUE(run_on_survivor(get_survivor().sync_file(handle)));
  ASSERT_TRUE(
      run_on_survivor(get_survivor().write_file(handle, 0, std::as_bytes(std::span("2", 1)))));
  commit_step("1");
  EXPECT_FALSE(finish_job(false));
  const size_t log_size = get_files().read_log().size();
  EXPECT_EQ(get_results_after_kill(), Contents());
  EXPECT_THAT(get_files().read_log().substr(log_size), HasSubstr("being written: \"trajectory\""));
}

TEST_F(CommittedResultsTest, RestartThatIsKilledAtAnyCallCanBeRepeated) {
  make_directory("/results/read_only");
  for (const std::string name : {"0", "1", "2", "3", "4", "5"}) {
    ASSERT_TRUE(write_file("/results/read_only/" + name, name));
  }
  commit_step("1");
  for (size_t kill_index = 0, call_count = 1; kill_index <= call_count; ++kill_index) {
    SCOPED_TRACE(kill_index);
    SimulatedArchive archive = get_archive().make_copy();
    call_count = 0;
    archive.set_faults({.before_operation = [&](const Operation&) {
      return call_count++ < kill_index ? Status() : Error{EIO};
    }});
    std::ignore = restart_job(archive);
    archive.set_faults({});
    const size_t log_size = get_files().read_log().size();
    ASSERT_TRUE(check_success(restart_job(archive)));
    ASSERT_THAT(get_files().read_log().substr(log_size),
                testing::Not(testing::ContainsRegex("has [0-5] file")));
    ASSERT_EQ(get_contents(archive.get_tree("/output")).size(), 6U);
    ASSERT_THAT(get_hidden_paths(archive, "/output"), testing::IsEmpty());
    ASSERT_EQ(archive.get_attributes("/output/read_only")->preserved.mode, 0555U);
  }
}

TEST_F(CommittedResultsTest, RestartPublishesInAReadOnlyDirectoryOfAFinalStageOut) {
  make_directory("/results/scan");
  for (const char* path : {"/results/scan/deleted", "/results/scan/kept"})
    ASSERT_TRUE(write_file(path, "1"));
  commit_step("1");
  const FileId directory = find_file("/results/scan");
  ASSERT_TRUE(run_on_survivor(get_survivor().unlink_file(directory, "deleted")));
  ASSERT_TRUE(run_on_survivor(get_survivor().set_attributes(directory, {.mode = 0555})));
  std::ignore = finish_job(false);
  for (size_t kill_index = 0, call_count = 1; kill_index <= call_count; ++kill_index) {
    SCOPED_TRACE(kill_index);
    SimulatedArchive archive = get_archive().make_copy();
    ASSERT_TRUE(archive.set_mode("/output/scan", 0555));
    call_count = 0;
    archive.set_faults({.before_operation = [&](const Operation&) {
      return call_count++ < kill_index ? Status() : Error{EIO};
    }});
    std::ignore = restart_job(archive);
    archive.set_faults({});
    ASSERT_TRUE(check_success(restart_job(archive)));
    ASSERT_EQ(get_contents(archive.get_tree("/output/scan")),
              (Contents{{"deleted", "1"}, {"kept", "1"}}));
    ASSERT_THAT(get_hidden_paths(archive, "/output"), testing::IsEmpty());
    ASSERT_EQ(archive.get_attributes("/output/scan")->preserved.mode, 0555U);
  }
}

TEST_F(CommittedResultsTest, UnpublishedDirectoryHasNoReportLines) {
  size_t unpublished_count = 0;
  get_archive().set_faults({.before_operation = [&](const Operation&) {
    SimulatedArchive archive = get_archive().make_copy();
    std::filesystem::remove(get_files().get_report_path());
    EXPECT_TRUE(recover_archive_directory(archive, "/output", make_copy_recovery_options()));
    for (const auto& [path, entry] : archive.get_tree("/output"))
      unpublished_count += path.ends_with("-unpublished/scan/slab") ? 1 : 0;
    for (const ReportLine& line : get_files().read_report())
      EXPECT_THAT(line.record.path, testing::AnyOf("", ".", "scan/slab"));
    return Status();
  }});
  make_directory("/results/scan");
  ASSERT_TRUE(write_file("/results/scan/slab", "1"));
  get_simulation().run_for(2s);
  get_archive().set_faults({});
  EXPECT_GT(unpublished_count, 0U);
  EXPECT_EQ(get_results_after_kill(), (Contents{{"scan/slab", "1"}}));
}

TEST(UnpublishedPathTest, FileThatIsSetAsideWithinADirectoryThatIsSetAsideHasItsOwnPath) {
  const std::string prefix = ".mayfly-partial/mayfly-1-unpublished/";
  EXPECT_EQ(staging::find_unpublished_path(prefix + prefix + "scan/log"), "scan/log");
  EXPECT_EQ(staging::find_unpublished_path(prefix + "scan/log"), "scan/log");
  EXPECT_EQ(staging::find_unpublished_path("scan/log"), std::nullopt);
}

TEST_F(CommittedResultsTest, KilledRestartOfAMovedCheckpointCanBeRepeated) {
  ASSERT_TRUE(write_file("/results/slab", "1"));
  commit_step("1");
  for (size_t kill_index = 0, call_count = 1; kill_index <= call_count; ++kill_index) {
    SCOPED_TRACE(kill_index);
    SimulatedArchive archive = get_archive().make_copy();
    ASSERT_TRUE(archive.rename_file("/saved", "/moved"));
    call_count = 0;
    archive.set_faults({.before_operation = [&](const Operation&) {
      return call_count++ < kill_index ? Status() : Error{EIO};
    }});
    std::ignore = restart_job(archive, "/moved");
    archive.set_faults({});
    ASSERT_TRUE(check_success(restart_job(archive, "/moved")));
    ASSERT_EQ(get_contents(archive.get_tree("/output")), (Contents{{"slab", "1"}}));
    ASSERT_THAT(get_hidden_paths(archive, "/output"), testing::IsEmpty());
  }
}

TEST_F(CommittedResultsTest, PrecopiesOfALeaderWithAFastClockDoNotSupersedeLaterOnes) {
  get_nodes().get_node({0}).get_executor().set_wall_clock_offset(1h);
  Contents expected;
  for (const std::string version : {"draft", "final"}) {
    for (int index = 0; index < 20; ++index) {
      expected[std::to_string(index)] = version;
      ASSERT_TRUE(write_file(fmt::format("/results/{}", index), version));
    }
    commit_step(version);
    if (version == "draft") get_nodes().crash_node({0});
  }
  EXPECT_EQ(get_results_after_kill(), expected);
}

TEST(EvictedWriterTest, ItsDeletedResultsStayOnlyUntilTheNextCommit) {
  for (const bool resumes : {false, true}) {
    ResultCluster cluster;
    FileSystem& file_system = cluster.get_survivor();
    Contents committed;
    Contents remaining;
    for (int index = 0; index < 20; ++index) {
      for (const char* prefix : {"deleted", "kept"}) {
        cluster.make_directory(fmt::format("/results/{}{}", prefix, index));
        const std::string path = fmt::format("{}{}/slab", prefix, index);
        ASSERT_TRUE(cluster.write_file("/results/" + path, committed[path] = "1"));
      }
      remaining[fmt::format("kept{}/slab", index)] = "1";
      const std::string path = fmt::format("deleted{}.file", index);
      ASSERT_TRUE(cluster.write_file("/results/" + path, committed[path] = "1"));
    }
    cluster.commit_step("1");
    const NodeId victim{3};
    resumes ? cluster.get_nodes().pause_node(victim) : cluster.get_nodes().crash_node(victim);
    for (int index = 0; index < 20; ++index) {
      for (const char* suffix : {".file", "/slab", ""}) {
        ASSERT_TRUE(cluster.run_on_survivor(
            remove_store_entry(file_system, fmt::format("/results/deleted{}{}", index, suffix))));
      }
    }
    cluster.get_simulation().run_for(20s);
    EXPECT_EQ(cluster.get_results_after_kill(), committed);
    cluster.commit_step("2");
    SimulatedArchive archive = cluster.get_archive().make_copy();
    ASSERT_TRUE(check_success(cluster.restart_job(archive)));
    for (int index = 0; index < 20; ++index)
      EXPECT_FALSE(archive.get_attributes(fmt::format("/output/deleted{}", index))) << index;
    EXPECT_EQ(cluster.get_results_after_kill(), remaining);
    if (resumes) cluster.get_nodes().resume_node(victim);
    cluster.get_simulation().run_for(20s);
    cluster.get_nodes().crash_node({1});
    cluster.get_simulation().run_for(20s);
    cluster.commit_step("3");
    EXPECT_EQ(cluster.get_results_after_kill(), remaining);
  }
}

TEST_F(CommittedResultsTest, EvictedWritersPrecopyOfAFileThatIsBeingRewrittenStays) {
  Contents expected;
  for (int index = 0; index < 20; ++index)
    ASSERT_TRUE(
        write_file(fmt::format("/results/{}", index), expected[std::to_string(index)] = "1"));
  commit_step("1");
  for (const auto& [name, contents] : expected) {
    const std::string path = "/results/" + name;
    ASSERT_TRUE(run_on_survivor(open_and_write_file(get_survivor(), path, "2")));
    ASSERT_TRUE(run_on_survivor(rename_store_file(get_survivor(), path, path + ".renamed")));
  }
  get_nodes().crash_node({3});
  get_simulation().run_for(20s);
  commit_step("2");
  EXPECT_EQ(get_results_after_kill(), expected);
}

TEST(EvictedWriterTest, ItsRemovedDirectoriesAreNotRecovered) {
  DrainCluster cluster;
  FileSystem& file_system = cluster.get_survivor();
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/"}}));
  constexpr int kDirectoryCount = 24;
  for (int index = 0; index < kDirectoryCount; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_TRUE(cluster.run_on_survivor(file_system.make_directory(kRootDirectory, name, 0755)));
    ASSERT_TRUE(cluster.write_file(fmt::format("/{}/slab", index), "1"));
  }
  cluster.get_simulation().run_for(5s);
  cluster.get_nodes().crash_node({3});
  for (int index = 0; index < kDirectoryCount; ++index) {
    for (const char* suffix : {"/slab", ""}) {
      ASSERT_TRUE(cluster.run_on_survivor(
          remove_store_entry(file_system, fmt::format("/{}{}", index, suffix))));
    }
  }
  cluster.get_simulation().run_for(1min);
  SimulatedArchive archive = cluster.recover_copy("/output");
  for (int index = 0; index < kDirectoryCount; ++index)
    EXPECT_FALSE(archive.get_attributes(fmt::format("/output/{}", index))) << index;
}

TEST(ExpectedFailureTest, RecoveryOmitsAFileThatWasJustDeleted) {
  DrainCluster cluster;
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/"}}));
  ASSERT_TRUE(cluster.write_file("/slab", "1"));
  cluster.get_simulation().run_for(5s);
  ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), "/slab")));
  const bool is_restored = cluster.recover_copy("/output").get_tree("/output").contains("slab");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_restored), "is_restored");
}

TEST(ExpectedFailureTest, RestartPublishesAResultThatADeadNodeHadReopened) {
  ResultCluster cluster({20 * kKiB});
  ASSERT_TRUE(cluster.write_file("/results/slab", std::string(100 * kKiB, 'x')));
  const NodeId node{3};
  const FileId file = cluster.find_file("/results/slab");
  ASSERT_TRUE(
      cluster.run_task(cluster.get_file_system(node).open_file(file, {.is_writable = true}), node));
  cluster.get_nodes().crash_node(node);
  cluster.commit_step("1");
  const bool is_published = cluster.get_results_after_kill().contains("slab");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_published), "is_published");
}

TEST_F(CommittedResultsTest, ResultsInDirectoriesThatHaveStayedEmptyAreSaved) {
  Contents expected;
  for (int index = 0; index < 60; ++index) {
    make_directory(fmt::format("/results/{}", index));
    make_directory(fmt::format("/results/{}/slices", index));
    expected[fmt::format("{}/slices/0", index)] = "1";
  }
  size_t removal_count = 0;
  get_archive().set_faults({.before_operation = [&](const Operation& operation) {
    removal_count += operation.name == "rmdir" ? 1 : 0;
    return Status();
  }});
  get_simulation().run_for(1min);
  get_archive().set_faults({});
  EXPECT_EQ(removal_count, 0U);
  for (const auto& [path, contents] : expected) ASSERT_TRUE(write_file("/results/" + path, "1"));
  commit_step("1");
  EXPECT_EQ(get_results_after_kill(), expected);
}

TEST_F(CommittedResultsTest, HiddenDirectoryThatHasBeenRemovedIsCreatedAgain) {
  make_directory("/results/slices");
  get_simulation().run_for(5s);
  for (const auto& [path, entry] : get_archive().get_tree("/output")) {
    if (entry.type == EntryType::kDirectory && staging::is_hidden_name(path))
      std::ignore = get_archive().remove_directory("/output/" + path);
  }
  ASSERT_TRUE(write_file("/results/slices/0", "1"));
  commit_step("1");
  EXPECT_EQ(get_results_after_kill(), (Contents{{"slices/0", "1"}}));
}

TEST_F(CommittedResultsTest, RestartFreesAnArchiveThatUncommittedFilesFill) {
  commit_step("1");
  SimulatedArchive archive = get_archive().make_copy();
  const std::string name = staging::make_hidden_name(staging::kCheckpointControlName, 1);
  archive.add_tree("/saved", {{name, {.contents = "uncommitted"}}});
  archive.set_faults({.before_operation = [&](const Operation& operation) {
    const bool is_full = archive.get_tree("/saved").contains(name);
    return is_full && operation.name == "mkdir" ? Error{ENOSPC} : Status();
  }});
  EXPECT_TRUE(check_success(restart_job(archive)));
}

TEST_F(CommittedResultsTest, CommitRemovesADirectoryInWhichAnEvictedNodeHasLeftACopy) {
  for (const std::string path : {"/state/old", "/state/foreign"}) make_directory(path);
  commit_step("1");
  const std::string name = staging::make_hidden_name(staging::kCheckpointControlName, 1);
  get_archive().add_tree("/saved/old", {{name, {.contents = "uncommitted"}}});
  get_archive().add_tree("/saved/foreign", {{"notes", {.contents = "kept"}}});
  for (const std::string directory : {"old", "foreign"})
    ASSERT_TRUE(run_on_survivor(get_survivor().remove_directory(find_file("/state"), directory)));
  commit_step("2");
  EXPECT_EQ(get_archive().get_attributes("/saved/old").get_code(), ENOENT);
  EXPECT_TRUE(get_archive().get_attributes("/saved/foreign/notes"));
}

TEST(SlowCommitTest, ResultThatIsDeletedDuringTheCopyOfItsCheckpointStays) {
  ResultCluster cluster({20 * kKiB});
  ASSERT_TRUE(cluster.write_file("/results/slab", "slab"));
  ASSERT_TRUE(cluster.write_file("/state/data", std::string(200 * kKiB, 'x')));
  cluster.get_simulation().run_for(10s);
  ASSERT_FALSE(cluster.get_archive().get_attributes("/saved/data"));
  ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), "/results/slab")));
  cluster.get_simulation().run_for(1min);
  EXPECT_EQ(cluster.get_results_after_kill(), (Contents{{"slab", "slab"}}));
}

/// Writes a result of `size` bytes and the marker, removes the result, and appends to a log.
void remove_result_after_marker(ResultCluster& cluster, uint64_t size) {
  FileSystem& file_system = cluster.get_survivor();
  ASSERT_TRUE(cluster.write_file("/results/slab", std::string(size, 'x')));
  for (const char* path : {"/scratch", "/state/log", "/state/step"})
    ASSERT_TRUE(cluster.write_file(path, "1"));
  ASSERT_TRUE(cluster.write_file("/results/temporary", "2"));
  const TimePoint start_time = cluster.get_simulation().get_time();
  for (const char* path : {"/scratch", "/results/temporary"})
    ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, path)));
  EXPECT_LT(cluster.get_simulation().get_time() - start_time, 1s);
  ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, "/results/slab")));
  ASSERT_TRUE(cluster.run_on_survivor(append_to_store_file(file_system, "/state/log", "2")));
  cluster.get_simulation().run_for(3min);
}

TEST(SlowCommitTest, RemovalOfAResultAfterTheMarkerWaitsForItsPrecopy) {
  expect_rule_is_needed("removal_precedes_precopy", [] {
    ResultCluster cluster({20 * kKiB}, "step");
    remove_result_after_marker(cluster, 100 * kKiB);
    EXPECT_EQ(cluster.get_archive().get_tree("/saved")["log"].contents, "1");
    return testing::AssertionResult(cluster.get_results_after_kill().contains("slab"));
  });
}

TEST(SlowCommitTest, GenerationIsSkippedIfThePrecopyOfARemovedResultTimesOut) {
  ResultCluster cluster({20 * kKiB}, "step");
  remove_result_after_marker(cluster, kMiB);
  EXPECT_FALSE(cluster.get_archive().get_attributes("/saved/step"));
  EXPECT_THAT(cluster.read_output(), HasSubstr("was removed before its precopy"));
}

TEST(SlowCommitTest, SuccessorDoesNotCommitASkippedGeneration) {
  ResultCluster cluster({20 * kKiB}, "step");
  ASSERT_TRUE(cluster.write_file("/results/slab", std::string(kMiB, 'x')));
  ASSERT_TRUE(cluster.write_file("/state/step", "1"));
  ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), "/results/slab")));
  cluster.get_nodes().crash_node({0});
  cluster.get_simulation().run_for(1min);
  EXPECT_FALSE(cluster.get_archive().get_attributes("/saved/step"));
}

TEST(SlowCommitTest, RemovalOfAnEntryThatFollowsTheMarkerDoesNotWait) {
  ResultCluster cluster({20 * kKiB}, "step");
  FileSystem& file_system = cluster.get_survivor();
  ASSERT_TRUE(cluster.write_file("/results/slab", std::string(kMiB, 'x')));
  ASSERT_TRUE(cluster.run_on_survivor(open_and_write_file(file_system, "/results/open", "1")));
  cluster.make_directory("/scratch");
  for (const char* path : {"/scratch/part", "/state/old", "/state/step"})
    ASSERT_TRUE(cluster.write_file(path, "1"));
  const TimePoint start_time = cluster.get_simulation().get_time();
  cluster.make_directory("/results/directory");
  const NodeId other_node{1};
  ASSERT_TRUE(cluster.run_task(
      write_store_file(cluster.get_file_system(other_node), "/results/remote", "2"), other_node));
  ASSERT_TRUE(cluster.run_on_survivor(replace_store_symlink(file_system, "/results/link", "slab")));
  ASSERT_TRUE(
      cluster.run_on_survivor(rename_store_file(file_system, "/scratch", "/results/moved")));
  // This causes a round without a marker.
  ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, "/state/old")));
  cluster.get_simulation().run_for(1s);
  for (const std::string name : {"open", "directory", "remote", "link", "moved/part"}) {
    ASSERT_TRUE(cluster.run_on_survivor(
        rename_store_file(file_system, "/results/" + name, "/results/renamed")));
    ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, "/results/renamed")));
    ASSERT_LT(cluster.get_simulation().get_time() - start_time, 5s) << name;
  }
  cluster.get_simulation().run_for(3min);
  EXPECT_EQ(cluster.get_archive().get_tree("/saved")["step"].contents, "1");
}

/// Removes a file of `parent` that no commit needs, after `count` later directories and behind a
/// long backlog. Returns whether the generation is committed.
testing::AssertionResult remove_among_directories(const std::string& parent, int count) {
  ResultCluster cluster({20 * kKiB}, "step");
  const bool is_intermediate = parent != "/results";
  if (is_intermediate) cluster.make_directory(parent);
  for (const char* path : {"/results/slab0", "/results/slab1"})
    EXPECT_TRUE(cluster.write_file(path, std::string(kMiB, 'x')));
  if (!is_intermediate) EXPECT_TRUE(cluster.write_file("/state/step", "1"));
  cluster.make_directory(parent + "/rank");
  EXPECT_TRUE(cluster.write_file(parent + "/rank/temporary", "1"));
  const FileId directory = cluster.find_file(parent + "/rank");
  for (int index = 0; index < count; ++index) {
    const std::string path = fmt::format("{}/task{}", parent, index);
    cluster.make_directory(path);
    EXPECT_TRUE(cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), path)));
  }
  if (is_intermediate) EXPECT_TRUE(cluster.write_file("/state/step", "1"));
  EXPECT_FALSE(cluster.get_archive().get_attributes("/saved/step"));
  EXPECT_TRUE(cluster.run_on_survivor(cluster.get_survivor().unlink_file(directory, "temporary")));
  cluster.get_simulation().run_for(5min);
  return testing::AssertionResult(cluster.get_archive().get_attributes("/saved/step").is_ok());
}

// The tables of the simulated nodes have 1,024 entries.
TEST(SlowCommitTest, RemovalOfAnIntermediateDoesNotWaitAfterManyDirectories) {
  expect_rule_is_needed("full_table_delays_removals",
                        [] { return remove_among_directories("/scratch", 1100); });
}

TEST(SlowCommitTest, RemovalOfANewResultDoesNotWaitAfterManyOthers) {
  expect_rule_is_needed("full_table_delays_removals",
                        [] { return remove_among_directories("/results", 1100); });
}

/// Runs `scenario`, which writes the marker and removes the result `path` behind a slow precopy.
void expect_result_in_commit(const std::string& path,
                             const std::function<void(ResultCluster&)>& scenario) {
  ResultCluster cluster({20 * kKiB}, "step");
  ASSERT_TRUE(cluster.write_file("/results/slow", std::string(100 * kKiB, 'x')));
  cluster.get_simulation().run_for(1s);
  scenario(cluster);
  cluster.get_simulation().run_for(3min);
  EXPECT_EQ(cluster.get_archive().get_tree("/saved")["step"].contents, "1");
  EXPECT_TRUE(cluster.get_results_after_kill().contains(path));
}

TEST(SlowCommitTest, CommitHasAResultThatIsRewrittenAndThenRemoved) {
  for (const std::string name : {"slab", "temporary"}) {
    expect_result_in_commit("slab", [&](ResultCluster& cluster) {
      FileSystem& file_system = cluster.get_survivor();
      for (const char* path : {"/results/slab", "/state/step"})
        ASSERT_TRUE(cluster.write_file(path, "1"));
      ASSERT_TRUE(cluster.write_file("/results/" + name, "2"));
      ASSERT_TRUE(cluster.run_on_survivor(
          rename_store_file(file_system, "/results/" + name, "/results/slab")));
      ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, "/results/slab")));
    });
  }
}

TEST(SlowCommitTest, CommitHasAResultThatAnOpenFileReplaces) {
  expect_result_in_commit("slab", [](ResultCluster& cluster) {
    FileSystem& file_system = cluster.get_survivor();
    ASSERT_TRUE(cluster.run_on_survivor(open_and_write_file(file_system, "/next", "2")));
    for (const char* path : {"/results/slab", "/state/step"})
      ASSERT_TRUE(cluster.write_file(path, "1"));
    ASSERT_TRUE(cluster.run_on_survivor(rename_store_file(file_system, "/next", "/results/slab")));
  });
}

TEST(SlowCommitTest, CommitHasAResultThatIsClosedWhileTheMarkerIsOpen) {
  expect_result_in_commit("slab", [](ResultCluster& cluster) {
    FileSystem& file_system = cluster.get_survivor();
    const FileHandle marker =
        *cluster.run_on_survivor(open_and_write_file(file_system, "/state/step", "1"));
    ASSERT_TRUE(cluster.write_file("/results/slab", "1"));
    ASSERT_TRUE(cluster.run_on_survivor(file_system.close_file(marker)));
    ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(file_system, "/results/slab")));
  });
}

TEST(SlowCommitTest, CommitHasARemovedResultWhoseDirectoryAnotherNodeHasMovedIn) {
  expect_result_in_commit("moved/slab", [](ResultCluster& cluster) {
    cluster.make_directory("/scratch");
    ASSERT_TRUE(cluster.write_file("/scratch/slab", "1"));
    const FileId directory = cluster.find_file("/scratch");
    const NodeId other_node{1};
    ASSERT_TRUE(cluster.run_task(
        rename_store_file(cluster.get_file_system(other_node), "/scratch", "/results/moved"),
        other_node));
    ASSERT_TRUE(cluster.write_file("/state/step", "1"));
    ASSERT_TRUE(cluster.run_on_survivor(cluster.get_survivor().unlink_file(directory, "slab")));
  });
}

TEST(SlowCommitTest, SuccessorCommitsTheRemovedResultsOfAnAdoptedCut) {
  ResultCluster cluster({20 * kKiB}, "step");
  cluster.commit_step("0");
  Contents expected;
  for (const std::string name : {"a", "b", "c", "d"})
    ASSERT_TRUE(cluster.write_file("/results/" + name, expected[name] = name));
  ASSERT_TRUE(cluster.write_file("/state/part", std::string(200 * kKiB, 'x')));
  ASSERT_TRUE(cluster.write_file("/state/step", "1"));
  for (const auto& [name, contents] : expected)
    ASSERT_TRUE(
        cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), "/results/" + name)));
  ASSERT_EQ(cluster.get_archive().get_tree("/saved")["step"].contents, "0");
  cluster.get_nodes().crash_node({0});
  cluster.get_simulation().run_for(3min);
  EXPECT_EQ(cluster.get_archive().get_tree("/saved")["step"].contents, "1");
  EXPECT_EQ(cluster.get_results_after_kill(), expected);
}

TEST(SlowCommitTest, RestartDoesNotPublishASuccessFileBeforeItsPart) {
  expect_rule_is_needed("restart_publishes_unconfirmed_pass", [] {
    ResultCluster cluster({20 * kKiB}, "step");
    cluster.make_directory("/results/meta");
    cluster.commit_step("1");
    EXPECT_TRUE(cluster.write_file("/results/part", std::string(100 * kKiB, 'x')));
    EXPECT_TRUE(cluster.write_file("/results/meta/_SUCCESS", ""));
    bool has_part_first = true;
    for (int step = 0; step < 100; ++step) {
      cluster.get_simulation().run_for(200ms);
      const Contents results = cluster.get_results_after_kill();
      has_part_first &= results.contains("part") || !results.contains("meta/_SUCCESS");
    }
    EXPECT_EQ(cluster.get_results_after_kill().size(), 2U);
    return testing::AssertionResult(has_part_first);
  });
}

TEST(SlowCommitTest, RecoveryDoesNotPublishAnIndexBeforeItsResult) {
  for (const std::string name : {"index", "temporary"}) {
    ResultCluster cluster({20 * kKiB}, "step");
    cluster.make_directory("/results/meta");
    ASSERT_TRUE(cluster.write_file("/results/meta/index", "none"));
    cluster.commit_step("1");
    ASSERT_TRUE(cluster.write_file("/results/part", std::string(100 * kKiB, 'x')));
    ASSERT_TRUE(cluster.write_file("/results/meta/" + name, "part"));
    ASSERT_TRUE(cluster.run_on_survivor(
        rename_store_file(cluster.get_survivor(), "/results/meta/" + name, "/results/meta/index")));
    Contents results;
    for (int step = 0; step < 40; ++step) {
      cluster.get_simulation().run_for(500ms);
      results = get_contents(cluster.recover_copy("/saved").get_tree("/output"));
      ASSERT_EQ(cluster.get_results_after_kill(), results) << name;
      ASSERT_TRUE(results.contains("part") || results["meta/index"] == "none")
          << name << " at step " << step << ": " << results["meta/index"];
    }
    EXPECT_EQ(results["meta/index"], "part") << name;
  }
}

/// Writes the result `path`, whose precopies never pass their verification.
void write_failing_result(ResultCluster& cluster, const std::string& path) {
  constexpr uint64_t kSize = 12'345;
  cluster.get_archive().set_faults({.corrupts_read = [](uint64_t size) { return size == kSize; }});
  ASSERT_TRUE(cluster.write_file(path, std::string(kSize, 'x')));
}

/// Makes the archive refuse the precopy of the new result `path` for lack of space.
void write_oversized_result(ResultCluster& cluster, const std::string& path) {
  constexpr uint64_t kSize = 12'345;
  SimulatedArchive& archive = cluster.get_archive();
  archive.set_faults({.before_operation = [&archive](const Operation& operation) {
    const std::string directory = get_parent_path(operation.path);
    const bool is_full =
        operation.name == "fsync" && directory == "/output" &&
        archive.get_tree(directory)[std::string(get_last_component(operation.path))]
                .contents.size() == kSize;
    return is_full ? Error{ENOSPC} : Status();
  }});
  ASSERT_TRUE(cluster.write_file(path, std::string(kSize, 'x')));
}

int64_t count_precopies(ResultCluster& cluster) {
  return std::ranges::count_if(cluster.get_archive().get_tree("/output"), [](const auto& item) {
    return item.second.type == EntryType::kRegular && item.first.ends_with(".precopy");
  });
}

TEST(FailingResultTest, RecoveryFailsWhileItWithholdsTheLaterResults) {
  ResultCluster cluster({}, "step");
  cluster.commit_step("1");
  write_failing_result(cluster, "/results/part");
  ASSERT_TRUE(cluster.write_file("/results/later", "later"));
  cluster.get_simulation().run_for(2min);
  SimulatedArchive archive = cluster.get_archive().make_copy();
  const RecoveryOptions options = cluster.make_copy_recovery_options();
  EXPECT_EQ(recover_archive_directory(archive, "/output", options).get_code(), EIO);
  EXPECT_THAT(cluster.get_files().read_log(), HasSubstr("failed: \"/output/part\""));
  EXPECT_THAT(cluster.get_files().read_log(), HasSubstr("\"/output/later\" is kept as"));
  EXPECT_EQ(cluster.get_results_after_kill(), Contents());

  cluster.get_archive().set_faults({});
  cluster.get_simulation().run_for(1min);
  SimulatedArchive later_archive = cluster.get_archive().make_copy();
  EXPECT_TRUE(check_success(recover_archive_directory(later_archive, "/output", options)));
  EXPECT_EQ(get_contents(later_archive.get_tree("/output")).size(), 2U);
}

/// Writes `contents` to /results/`name`, and renames that to /results/index.
void write_index(ResultCluster& cluster, const std::string& name, const std::string& contents) {
  ASSERT_TRUE(cluster.write_file("/results/" + name, contents));
  ASSERT_TRUE(cluster.run_on_survivor(
      rename_store_file(cluster.get_survivor(), "/results/" + name, "/results/index")));
}

TEST(FailingResultTest, RestartDoesNotPublishAnIndexBeforeIt) {
  for (const auto write_result : {write_failing_result, write_oversized_result}) {
    for (const auto& [name, is_committed] :
         {std::pair("index", true), {"index", false}, {"temporary", false}}) {
      SCOPED_TRACE(fmt::format("{} {}", name, is_committed));
      ResultCluster cluster({}, "step");
      if (!is_committed) cluster.commit_step("1");
      write_index(cluster, name, "none");
      if (is_committed) cluster.commit_step("1");
      cluster.get_simulation().run_for(5s);
      write_result(cluster, "/results/part");
      for (int version = 0; version < 6; ++version) {
        write_index(cluster, name, fmt::format("part {}", version));
        cluster.get_simulation().run_for(90s);
      }
      EXPECT_EQ(cluster.get_results_after_kill(), (Contents{{"index", "none"}}));
      EXPECT_EQ(count_precopies(cluster), 2);
    }
  }
}

TEST(FailingResultTest, FullArchiveFreesADeletedResultThatNoCommitNeeds) {
  ResultCluster cluster({}, "step");
  cluster.commit_step("1");
  ASSERT_TRUE(cluster.write_file("/results/scratch", "1"));
  cluster.get_simulation().run_for(5s);
  write_oversized_result(cluster, "/results/part");
  ASSERT_TRUE(
      cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), "/results/scratch")));
  cluster.get_simulation().run_for(1min);
  EXPECT_EQ(count_precopies(cluster), 0);
}

TEST(SlowCommitTest, RestartDoesNotPublishARecreatedSuccessFileBeforeItsPart) {
  ResultCluster cluster({20 * kKiB}, "step");
  cluster.make_directory("/results/meta");
  cluster.commit_step("1");
  ASSERT_TRUE(cluster.write_file("/results/meta/_SUCCESS", ""));
  cluster.get_simulation().run_for(5s);
  ASSERT_TRUE(cluster.run_on_survivor(
      remove_store_entry(cluster.get_survivor(), "/results/meta/_SUCCESS")));
  cluster.get_simulation().run_for(5s);
  ASSERT_TRUE(cluster.write_file("/results/part", std::string(100 * kKiB, 'x')));
  ASSERT_TRUE(cluster.write_file("/results/meta/_SUCCESS", ""));
  Contents results;
  for (int step = 0; step < 40; ++step) {
    cluster.get_simulation().run_for(500ms);
    results = cluster.get_results_after_kill();
    ASSERT_EQ(results.contains("part"), results.contains("meta/_SUCCESS")) << step;
  }
  EXPECT_EQ(results.size(), 2U);
}

TEST(FailedJobTest, KillDuringTheLastPassDoesNotPublishAnIndexBeforeItsResult) {
  ResultCluster cluster({20 * kKiB}, "step");
  cluster.make_directory("/results/meta");
  ASSERT_TRUE(cluster.write_file("/results/meta/index", "none"));
  cluster.commit_step("1");
  ASSERT_TRUE(cluster.write_file("/results/part", std::string(100 * kKiB, 'x')));
  ASSERT_TRUE(cluster.write_file("/results/meta/index", "part"));
  std::set<std::pair<std::string, bool>> states;
  cluster.get_archive().set_faults({.before_operation = [&](const Operation&) {
    Contents results = cluster.get_results_after_kill();
    states.emplace(results["meta/index"], results.contains("part"));
    return Status();
  }});
  EXPECT_TRUE(check_success(cluster.finish_job(false)));
  cluster.get_archive().set_faults({});
  EXPECT_THAT(states,
              testing::ElementsAre(testing::Pair("none", false), testing::Pair("part", true)));
}

TEST(SlowCommitTest, RestartPublishesTheFileTypeOfAnAdoptedCut) {
  for (const bool is_replaced_before_marker : {true, false}) {
    ResultCluster cluster({20 * kKiB}, "step");
    const std::array<std::string, 4> names = {"a", "b", "c", "d"};
    for (const std::string& name : names)
      ASSERT_TRUE(cluster.write_file("/results/" + name, "old"));
    cluster.commit_step("0");
    Contents expected;
    const auto replace_results = [&] {
      for (const std::string& name : names) {
        const std::string path = "/results/" + name;
        ASSERT_TRUE(cluster.run_on_survivor(remove_store_entry(cluster.get_survivor(), path)));
        cluster.make_directory(path);
        ASSERT_TRUE(cluster.write_file(path + "/slab", "new"));
        expected[is_replaced_before_marker ? name + "/slab" : name] =
            is_replaced_before_marker ? "new" : "old";
      }
    };
    if (is_replaced_before_marker) replace_results();
    ASSERT_TRUE(cluster.write_file("/state/part", std::string(200 * kKiB, 'x')));
    ASSERT_TRUE(cluster.write_file("/state/step", "1"));
    if (!is_replaced_before_marker) replace_results();
    cluster.get_simulation().run_for(5s);
    ASSERT_EQ(cluster.get_archive().get_tree("/saved")["step"].contents, "0");
    cluster.get_nodes().crash_node({0});
    cluster.get_simulation().run_for(2min);
    ASSERT_EQ(cluster.get_archive().get_tree("/saved")["step"].contents, "1");
    EXPECT_EQ(cluster.get_results_after_kill(), expected);
  }
}

TEST(RewrittenResultTest, SuccessFileDoesNotPrecedeARewrittenPart) {
  ResultCluster cluster;
  cluster.commit_step("1");
  for (const char* version : {"1", "2", "3", "4"}) {
    cluster.get_simulation().run_for(5s);
    ASSERT_TRUE(cluster.write_file("/results/part", version));
  }
  ASSERT_TRUE(cluster.write_file("/results/_SUCCESS", ""));
  cluster.get_simulation().run_for(2s);
  EXPECT_EQ(cluster.get_results_after_kill(), (Contents{{"_SUCCESS", ""}, {"part", "4"}}));
}

TEST(GrowingResultTest, ResultThatIsAppendedToDuringEveryCopyIsSaved) {
  ResultCluster cluster({20 * kKiB});
  const std::string first_frame(100 * kKiB, 'a');
  ASSERT_TRUE(cluster.write_file("/results/frames", first_frame));
  FileSystem& file_system = cluster.get_survivor();
  const FileId file = cluster.find_file("/results/frames");
  for (int second = 0; second < 60; ++second) {
    cluster.get_simulation().run_for(1s);
    const FileHandle handle =
        cluster.run_on_survivor(file_system.open_file(file, {.is_writable = true}))->handle;
    ASSERT_TRUE(
        cluster.run_on_survivor(file_system.append_file(handle, std::as_bytes(std::span("b", 1)))));
    ASSERT_TRUE(cluster.run_on_survivor(file_system.close_file(handle)));
  }
  EXPECT_TRUE(cluster.get_results_after_kill()["frames"].starts_with(first_frame));
}

}  // namespace
}  // namespace mayfly
