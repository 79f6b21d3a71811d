// What a restart finds after a kill of a job with a checkpoint and results.

#include <filesystem>

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/drain_cluster.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using Contents = std::map<std::string, std::string>;
using testing::HasSubstr;

TreeEntry make_file(std::string contents, int64_t mtime_ns = 1) {
  return {.attributes = {0644, mtime_ns}, .contents = std::move(contents)};
}

/// A running job that has committed /state to /night/saved, and /results for /night/output.
class RestartTest : public testing::Test, public DrainCluster {
 protected:
  RestartTest() {
    get_archive().add_tree("/night", {});
    get_archive().add_tree("/night/output", {{"total", make_file("last night")}});
    EXPECT_TRUE(start_job({{Direction::kStageOut, "/night/output", "/results"},
                           {.direction = Direction::kStageOut,
                            .archive_directory = "/night/saved",
                            .store_path = "/state",
                            .is_checkpoint = true}}));
    for (const char* name : {"state", "results"}) {
      EXPECT_TRUE(run_on_survivor(get_survivor().make_directory(kRootDirectory, name, 0755)));
    }
    EXPECT_TRUE(write_file("/results/total", "tonight"));
    EXPECT_TRUE(write_file("/state/rank", "state"));
    commit_step("1");
  }

  void commit_step(const std::string& step) {
    EXPECT_TRUE(write_file("/state/step", step));
    get_simulation().run_for(5s);
    while (get_archive().get_tree("/night/saved")["step"].contents != step) {
      ASSERT_LT(++wait_count_, 100);
      get_simulation().run_for(1s);
    }
    archive_ = get_archive().make_copy();
  }

  Result<bool> restart_job(const std::string& checkpoint_directory = "/night/saved") {
    RecoveryOptions options = make_copy_recovery_options();
    options.report_path.clear();
    return prepare_checkpoint_restore(archive_, checkpoint_directory, options);
  }

  std::string get_restart_error() {
    const Result<bool> result = restart_job();
    return result ? "" : result.get_error().to_string();
  }

  void replace_file(const std::string& path, TreeEntry entry) {
    ASSERT_TRUE(archive_.unlink_file(path));
    archive_.add_tree(get_parent_path(path), {{get_last_component(path), std::move(entry)}});
  }

  Contents get_results() const { return get_contents(archive_.get_tree("/night/output")); }

  SimulatedArchive archive_;  ///< As a kill after the last `commit_step` would leave it.
  int wait_count_ = 0;
};

TEST_F(RestartTest, PrecopyReplacesAnOlderFileWhoseModeHasChanged) {
  ASSERT_TRUE(archive_.set_mode("/night/output/total", 0664));
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
}

TEST_F(RestartTest, PrecopyThatLosesToALaterFileIsKeptAndNamed) {
  replace_file("/night/output/total", make_file("later job", 2));
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "later job"}}));
  EXPECT_THAT(get_contents(archive_.get_tree("/night/output/.mayfly-partial")),
              testing::ElementsAre(testing::Pair(testing::EndsWith("/total"), "tonight")));
  EXPECT_THAT(get_files().read_log(), HasSubstr("\"/night/output/total\" is kept as"));
}

TEST_F(RestartTest, ResultsThatMovedWithTheCheckpointAreFound) {
  ASSERT_TRUE(archive_.rename_file("/night", "/moved"));
  EXPECT_TRUE(restart_job("/moved/saved"));
  EXPECT_EQ(get_contents(archive_.get_tree("/moved/output")), (Contents{{"total", "tonight"}}));
}

TEST_F(RestartTest, MissingResultsFailTheRestartUntilTheyAreRecovered) {
  ASSERT_TRUE(archive_.rename_file("/night/output", "/elsewhere"));
  ASSERT_TRUE(archive_.make_directory("/night/output", 0755));  // As a missing mount looks.
  EXPECT_THAT(get_restart_error(), HasSubstr("results have not been published"));
  RecoveryOptions options = make_copy_recovery_options();
  options.replace_policy = ReplacePolicy::kAll;
  EXPECT_TRUE(check_success(recover_archive_directory(archive_, "/elsewhere", options)));
  EXPECT_EQ(get_restart_error(), "");
}

TEST_F(RestartTest, PublishedResultsNeedNotStay) {
  ASSERT_TRUE(finish_job());
  archive_ = get_archive().make_copy();
  ASSERT_TRUE(archive_.rename_file("/night/output", "/tape"));
  EXPECT_EQ(get_restart_error(), "");
}

TEST_F(RestartTest, MissingFileFailsTheRestartUntilTheManifestIsDeleted) {
  ASSERT_TRUE(archive_.unlink_file("/night/saved/rank"));
  const std::string manifest = "/night/saved/.mayfly-checkpoint/manifest.jsonl";
  EXPECT_THAT(get_restart_error(), AllOf(HasSubstr("\"rank\" is missing"), HasSubstr(manifest)));
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
  ASSERT_TRUE(archive_.unlink_file(manifest));
  EXPECT_EQ(get_restart_error(), "");
}

TEST_F(RestartTest, ContentsDecideWhetherAFileHasChanged) {
  const int64_t mtime_ns = archive_.get_tree("/night/saved").at("rank").attributes.mtime_ns;
  replace_file("/night/saved/rank", make_file("stale", mtime_ns));
  EXPECT_THAT(get_restart_error(), HasSubstr("\"rank\" has changed"));
  replace_file("/night/saved/rank", make_file("state", mtime_ns + 1));
  EXPECT_EQ(get_restart_error(), "");
}

TEST_F(RestartTest, JobStartsAfreshIfAllFilesAreGone) {
  for (const char* path : {"/night/saved/rank", "/night/saved/step"}) {
    ASSERT_TRUE(archive_.unlink_file(path));
  }
  ASSERT_TRUE(archive_.rename_file("/night/output", "/elsewhere"));
  const Result<bool> has_files = restart_job();
  ASSERT_TRUE(has_files);
  EXPECT_FALSE(*has_files);
}

TEST_F(RestartTest, ReopenedResultIsPublishedInItsLastClosedVersion) {
  FileSystem& file_system = get_survivor();
  const FileId file = *run_on_survivor(resolve_store_path(file_system, "/results/total"));
  const auto open_file = [&] {
    return run_on_survivor(file_system.open_file(file, {.is_writable = true}))->handle;
  };
  const auto append_byte = [&](FileHandle handle) {
    EXPECT_TRUE(run_on_survivor(file_system.append_file(handle, std::as_bytes(std::span("!", 1)))));
  };
  const auto expect_results = [&](const Contents& expected) {
    EXPECT_EQ(get_contents(recover_copy("/night/saved").get_tree("/night/output")), expected);
    EXPECT_EQ(get_restart_error(), "");
    EXPECT_EQ(get_results(), expected);
  };
  const FileHandle first = open_file();
  append_byte(first);
  const FileHandle second = open_file();  // No pass finds the file without a writer.
  ASSERT_TRUE(run_on_survivor(file_system.close_file(first)));
  commit_step("2");
  expect_results({{"total", "tonight!"}});

  append_byte(second);
  ASSERT_TRUE(run_on_survivor(file_system.sync_file(second)));
  commit_step("3");
  expect_results({{"total", "tonight!"}});
  EXPECT_THAT(get_contents(archive_.get_tree("/night/output/.mayfly-partial")),
              testing::ElementsAre(testing::Pair(testing::EndsWith("/total"), "tonight!!")));
}

TEST_F(RestartTest, ResultThatIsAlwaysBeingAppendedToIsPublishedUpToItsLastClose) {
  FileSystem& file_system = get_survivor();
  const FileId file = *run_on_survivor(resolve_store_path(file_system, "/results/total"));
  const auto open_file = [&] {
    return run_on_survivor(file_system.open_file(file, {.is_writable = true}))->handle;
  };
  FileHandle handle = open_file();
  const auto bytes = std::as_bytes(std::span("!?", 2));
  const auto close_and_append = [&] {
    // The kernel's release is asynchronous, and may follow the next handle's append.
    const FileHandle previous = std::exchange(handle, open_file());
    EXPECT_TRUE(run_on_survivor(file_system.flush_file(previous)));
    EXPECT_TRUE(run_on_survivor(file_system.append_file(handle, bytes)));
    EXPECT_TRUE(run_on_survivor(file_system.close_file(previous)));
  };
  close_and_append();
  close_and_append();
  commit_step("2");
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight!?"}}));
  EXPECT_THAT(get_files().read_log(), testing::Not(HasSubstr("lacks the latest")));

  // Neither an overwrite nor a truncate may reach the archive as a part of the closed contents.
  close_and_append();
  ASSERT_TRUE(run_on_survivor(file_system.write_file(handle, 0, bytes)));
  commit_step("3");
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight!?"}}));
  close_and_append();
  ASSERT_TRUE(run_on_survivor(file_system.set_attributes(file, {.size = 1})));
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(run_on_survivor(file_system.append_file(handle, bytes)));
  }
  commit_step("4");
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight!?"}}));
}

TEST_F(RestartTest, CloseOfADuplicateDescriptorPublishesNothing) {
  FileSystem& file_system = get_survivor();
  const FileId file = *run_on_survivor(resolve_store_path(file_system, "/results/total"));
  const FileHandle handle =
      run_on_survivor(file_system.open_file(file, {.is_writable = true}))->handle;
  const auto bytes = std::as_bytes(std::span("!", 1));
  const auto expect_closed_version = [&] {
    EXPECT_EQ(get_restart_error(), "");
    EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
    EXPECT_THAT(get_contents(archive_.get_tree("/night/output/.mayfly-partial")),
                testing::ElementsAre(testing::Pair(testing::EndsWith("/total"), "tonight!")));
  };
  ASSERT_TRUE(run_on_survivor(file_system.append_file(handle, bytes)));
  ASSERT_TRUE(run_on_survivor(file_system.flush_file(handle)));
  commit_step("2");
  expect_closed_version();
  EXPECT_THAT(get_files().read_log(), HasSubstr("unpublished/total\": not published"));

  ASSERT_TRUE(run_on_survivor(file_system.append_file(handle, bytes)));
  commit_step("3");
  expect_closed_version();

  ASSERT_FALSE(finish_job(false));
  archive_ = get_archive().make_copy();
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
}

TEST_F(RestartTest, SyncedResultThatWasReportedAsPartialIsNotPublished) {
  const FileHandle handle =
      *run_on_survivor(open_and_write_file(get_survivor(), "/results/half", "ha"));
  ASSERT_TRUE(run_on_survivor(get_survivor().sync_file(handle)));
  commit_step("2");
  ASSERT_FALSE(finish_job(false));
  EXPECT_THAT(get_files().read_log(), HasSubstr("failed: \"/night/output/half\": partial"));
  archive_ = get_archive().make_copy();
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
}

TEST_F(RestartTest, RestartNamesAResultThatTheCommitLacks) {
  const FileHandle handle =
      *run_on_survivor(open_and_write_file(get_survivor(), "/results/log", "a"));
  ASSERT_TRUE(run_on_survivor(get_survivor().flush_file(handle)));
  ASSERT_TRUE(
      run_on_survivor(get_survivor().write_file(handle, 1, std::as_bytes(std::span("b", 1)))));
  commit_step("2");
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_THAT(get_files().read_log(), HasSubstr("being written: \"log\""));
}

TEST_F(RestartTest, ResultWhoseNodeDiedBeforeTheFirstWriteIsNotPublished) {
  const NodeId writer{3};
  for (const char* name : {"a", "b", "c", "d"}) {
    ASSERT_TRUE(
        run_task(open_and_write_file(get_file_system(writer), fmt::format("/results/{}", name), ""),
                 writer));
  }
  get_nodes().crash_node(writer);
  get_simulation().run_for(20s);
  commit_step("2");
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
}

/// A node has died just after closing a descriptor of "total" and of "half". A commit has followed.
class UnconfirmedResultTest : public RestartTest {
 protected:
  UnconfirmedResultTest() {
    const NodeId writer{3};
    FileSystem& file_system = get_file_system(writer);
    const FileId total = *run_task(resolve_store_path(file_system, "/results/total"), writer);
    const FileHandle handle =
        run_task(file_system.open_file(total, {.is_writable = true}), writer)->handle;
    EXPECT_TRUE(
        run_task(file_system.write_file(handle, 0, std::as_bytes(std::span("T", 1))), writer));
    const FileHandle half =
        *run_task(open_and_write_file(file_system, "/results/half", "ha"), writer);
    EXPECT_TRUE(run_task(file_system.flush_file(handle), writer));
    EXPECT_TRUE(run_task(file_system.flush_file(half), writer));
    get_nodes().crash_node(writer);
    get_simulation().run_for(20s);
    commit_step("2");
  }

  void TearDown() override { planted_bug = {}; }
};

TEST_F(UnconfirmedResultTest, RestartAfterAKillDoesNotPublishIt) {
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
  EXPECT_THAT(get_files().read_log(), HasSubstr("the precopy of \"/night/output/half\" is kept"));
}

TEST_F(UnconfirmedResultTest, RestartDoesNotPublishWhatTheFinalStageOutReportedAsPartial) {
  ASSERT_FALSE(finish_job(false));
  EXPECT_THAT(get_files().read_log(), HasSubstr("failed: \"/night/output/half\": partial"));
  archive_ = get_archive().make_copy();
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"total", "tonight"}}));
  EXPECT_THAT(get_files().read_log(), HasSubstr("the precopy of \"/night/output/half\" is kept"));

  planted_bug = "recovery_publishes_partial_files";
  archive_ = get_archive().make_copy();
  EXPECT_EQ(get_restart_error(), "");
  EXPECT_EQ(get_results(), (Contents{{"half", "ha"}, {"total", "Tonight"}}));
}

/// Returns whether the report exists when the first journal is removed.
bool has_report_before_journal_removal(DrainCluster& cluster) {
  std::optional<bool> has_report;
  cluster.get_archive().set_faults(
      {.before_operation = [&](const SimulatedArchive::Operation& operation) {
        if (!has_report && operation.name == "unlink" &&
            get_parent_path(operation.path).ends_with(".precopy")) {
          has_report = std::filesystem::exists(cluster.get_files().get_report_path());
        }
        return Status();
      }});
  EXPECT_TRUE(check_success(cluster.finish_job()));
  cluster.get_archive().set_faults({});
  EXPECT_TRUE(has_report.has_value());
  return has_report.value_or(false);
}

TEST_F(RestartTest, JournalsAreRemovedAfterTheReportIsWritten) {
  EXPECT_TRUE(has_report_before_journal_removal(*this));
}

TEST_F(RestartTest, EarlyRemovalOfTheJournalsIsDetected) {
  planted_bug = "journals_removed_before_report";
  EXPECT_FALSE(has_report_before_journal_removal(*this));
  planted_bug = {};
}

TEST_F(RestartTest, PrecopyDirectoryThatCannotBeRemovedIsReported) {
  get_archive().set_faults({.before_operation = [](const SimulatedArchive::Operation& operation) {
    return operation.name == "rmdir" && operation.path.ends_with(".precopy") ? Error{EACCES}
                                                                             : Status();
  }});
  EXPECT_TRUE(check_success(finish_job()));
  EXPECT_THAT(get_files().read_log(), HasSubstr("cannot remove \"/night/output/.mayfly-"));
  get_archive().set_faults({});
  EXPECT_EQ(get_contents(recover_copy("/night/output").get_tree("/night/output")),
            (Contents{{"total", "tonight"}}));
}

TEST_F(RestartTest, ControlDirectoryInTheStoreIsNotCommitted) {
  const FileId state = *run_on_survivor(resolve_store_path(get_survivor(), "/state"));
  ASSERT_TRUE(run_on_survivor(get_survivor().make_directory(state, ".mayfly-checkpoint", 0755)));
  ASSERT_TRUE(write_file("/state/.mayfly-checkpoint/manifest.jsonl", "copied"));
  commit_step("2");
  EXPECT_EQ(get_restart_error(), "");
}

}  // namespace
}  // namespace mayfly
