// What `mayfly recover` finds after a kill of the whole job.

#include <gmock/gmock.h>

#include "staging/archive/temporary_name.h"
#include "staging/drain_cluster.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using Operation = SimulatedArchive::Operation;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kRecoveryDeadline = 60s;

/// A running job whose /data has been precopied for /output.
class RecoveryCluster : public DrainCluster {
 public:
  explicit RecoveryCluster(const Tree* existing_output = nullptr, uint64_t seed = 1)
      : DrainCluster(4, seed) {
    MAYFLY_CHECK(stage_in().is_ok());
    if (existing_output != nullptr) get_archive().add_tree("/output", *existing_output);
    MAYFLY_CHECK(start_job({{Direction::kStageOut, "/output", "/data"}}).is_ok());
    get_simulation().run_for(kRecoveryDeadline);
  }

  std::map<std::string, std::string> recover_contents() {
    return get_contents(recover_copy("/output").get_tree("/output"));
  }

  std::map<std::string, std::string> read_store_contents() {
    return get_contents(read_store(SeededFault::kSurvivor));
  }

  void rename_entry(const std::string& path, const std::string& new_path) {
    ASSERT_TRUE(run_on_survivor(rename_store_file(get_survivor(), path, new_path)));
  }

  void unlink_entry(const std::string& path) {
    const FileId parent =
        *run_on_survivor(resolve_store_path(get_survivor(), get_parent_path(path)));
    const std::string name = get_last_component(path);
    ASSERT_TRUE(run_on_survivor(get_survivor().unlink_file(parent, name)) ||
                run_on_survivor(get_survivor().remove_directory(parent, name)));
  }

  void make_directory(const std::string& path) {
    const FileId parent =
        *run_on_survivor(resolve_store_path(get_survivor(), get_parent_path(path)));
    ASSERT_TRUE(
        run_on_survivor(get_survivor().make_directory(parent, get_last_component(path), 0755)));
  }

  /// Saves `path`/a/b/piece.
  void save_nested_file(const std::string& path) {
    for (const char* suffix : {"", "/a", "/a/b"}) make_directory(path + suffix);
    ASSERT_TRUE(write_file(path + "/a/b/piece", "piece"));
    get_simulation().run_for(kRecoveryDeadline);
  }

  void remove_nested_file(const std::string& path) {
    for (const char* suffix : {"/a/b/piece", "/a/b", "/a", ""}) unlink_entry(path + suffix);
  }

  void fill_archive() {
    get_archive().set_faults({.before_operation = [](const Operation& operation) {
      return operation.name == "write" ? Error{ENOSPC} : Status();
    }});
  }

  /// Runs the final stage-out, and checks a recovery from before each of its renames and unlinks.
  testing::AssertionResult recover_during_final_stage_out(
      const std::map<std::string, std::string>& earlier) {
    const auto expected = read_store_contents();
    testing::AssertionResult result = testing::AssertionSuccess();
    get_archive().set_faults({.before_operation = [&](const Operation& operation) {
      if (!result || (operation.name != "rename" && operation.name != "unlink")) return Status();
      const auto actual = recover_contents();
      if (actual != expected && actual != earlier) {
        result = testing::AssertionFailure() << "files are missing before " << operation.path;
      }
      return Status();
    }});
    EXPECT_TRUE(check_success(finish_job()));
    get_archive().set_faults({});
    return result;
  }
};

class RecoveryTest : public testing::Test, public RecoveryCluster {};

TEST_F(RecoveryTest, PublishesEveryClosedFileAndReportsAnUnfinishedJob) {
  ASSERT_TRUE(run_on_survivor(open_and_write_file(get_survivor(), "/data/open", "partial")));
  get_simulation().run_for(kRecoveryDeadline);
  ASSERT_EQ(get_archive().get_attributes("/output").get_code(), ENOENT);
  SimulatedArchive archive = get_archive().make_copy();
  ASSERT_TRUE(
      check_success(recover_archive_directory(archive, "/output", make_recovery_options())));
  EXPECT_TRUE(compare_trees(clear_directory_mtimes(archive.get_tree("/output")),
                            clear_directory_mtimes(get_input())));
  EXPECT_THAT(get_hidden_paths(archive, ""), IsEmpty());
  const std::vector<ReportLine> report = get_files().read_report();
  EXPECT_TRUE(report.front().record.marks_unfinished_job);
  EXPECT_EQ(report.size(), get_contents(get_input()).size() + 1);
}

TEST(DrainEndingTest, EndOfCommandDuringAPassDoesNotWaitForTheNextOne) {
  DrainCluster cluster(8);  // Its passes are 260 ms apart.
  cluster.get_archive().add_tree("/output", {});
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/"}}));
  Simulation& simulation = cluster.get_simulation();
  simulation.run_for(2s);
  const size_t entry_count = cluster.get_archive().get_tree("/output").size();
  ASSERT_TRUE(cluster.write_file("/result", "result"));
  ASSERT_TRUE(simulation.run_until(
      [&] { return cluster.get_archive().get_tree("/output").size() > entry_count; }, 2s));
  // The reply waits for at most 200 ms.
  EXPECT_TRUE(
      cluster.get_client().advance_drain(staging::DrainPhase::kCommandSucceeded)->is_complete);
}

TEST_F(RecoveryTest, RefusesARunningJobEvenWhileItIsSuspended) {
  EXPECT_EQ(recover_archive_directory(get_archive(), "/output", make_recovery_options()).get_code(),
            EBUSY);
  for (const NodeId node : get_nodes().get_live_nodes()) get_nodes().pause_node(node);
  get_simulation().run_for(10min);
  EXPECT_EQ(recover_archive_directory(get_archive(), "/output", make_recovery_options()).get_code(),
            EBUSY);
  EXPECT_EQ(get_archive().get_attributes("/output").get_code(), ENOENT);
}

TEST_F(RecoveryTest, FollowsRenamesRewritesAndDeletions) {
  rename_entry("/data/small", "/data/renamed");
  rename_entry("/data/large", "/data/empty_directory/moved");
  rename_entry("/data/empty_directory", "/data/directory");
  ASSERT_TRUE(write_file("/data/sparse", "rewritten"));
  const FileId directory = *run_on_survivor(resolve_store_path(get_survivor(), "/data"));
  ASSERT_TRUE(run_on_survivor(get_survivor().unlink_file(directory, "symlink")));
  get_simulation().run_for(kRecoveryDeadline);
  EXPECT_EQ(recover_contents(), read_store_contents());
}

TEST_F(RecoveryTest, FileThatIsRewrittenForAnHourIsNeverAMinuteOld) {
  if (MAYFLY_IS_SANITIZED) GTEST_SKIP() << "each of the hour's 20,000 passes lists the whole tree";
  for (int index = 0; index < 720; ++index) {
    ASSERT_TRUE(write_file("/data/small", std::to_string(index)));
    get_simulation().run_for(5s);
    if (index % 100 != 99) continue;
    EXPECT_GT(std::stoi(recover_contents().at("small")), index - kRecoveryDeadline / 5s);
  }
}

// The tree has no other entry, so that sanitizer builds can run this too.
TEST(RecoveryAgeTest, FileThatIsRewrittenForAnHourIsNeverAMinuteOld) {
  DrainCluster cluster;
  ASSERT_TRUE(
      cluster.run_on_survivor(cluster.get_survivor().make_directory(kRootDirectory, "data", 0755)));
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/data"}}));
  for (int index = 0; index < 720; ++index) {
    ASSERT_TRUE(cluster.write_file("/data/small", std::to_string(index)));
    cluster.get_simulation().run_for(5s);
    if (index % 10 != 9) continue;
    const Tree recovered = cluster.recover_copy("/output").get_tree("/output");
    EXPECT_GT(std::stoi(recovered.at("small").contents), index - kRecoveryDeadline / 5s);
  }
}

TEST_F(RecoveryTest, OlderVersionStaysWhileTheArchiveRefusesTheNewOne) {
  fill_archive();
  ASSERT_TRUE(write_file("/data/small", "new"));
  get_simulation().run_for(kRecoveryDeadline);
  EXPECT_EQ(recover_contents(), get_contents(get_input()));
  EXPECT_THAT(read_output(), HasSubstr("1 path cannot be saved, such as \"/data/small\""));
  get_archive().set_faults({});
  get_simulation().run_for(kRecoveryDeadline);
  EXPECT_EQ(recover_contents().at("small"), "new");
}

TEST(RecoveryRuleTest, FullArchiveKeepsReplacedAndMovedFilesAndFreesDeletedOnes) {
  expect_rule_is_needed("precopy_goes_before_successor", [] {
    RecoveryCluster cluster;
    cluster.fill_archive();
    EXPECT_TRUE(cluster.write_file("/temporary", "new"));
    cluster.rename_entry("/temporary", "/data/small");
    cluster.rename_entry("/data/large", "/data/empty_directory/moved");
    cluster.unlink_entry("/data/sparse");
    cluster.get_simulation().run_for(5min);
    auto expected = get_contents(cluster.get_input());
    expected.erase("sparse");
    if (cluster.recover_contents() != expected) return testing::AssertionFailure() << "when full";
    cluster.get_archive().set_faults({});
    cluster.get_simulation().run_for(kRecoveryDeadline);
    return testing::AssertionResult(cluster.recover_contents() == cluster.read_store_contents());
  });
}

TEST(RecoveryRuleTest, DeletedAndMovedDirectoriesDoNotReturn) {
  expect_rule_is_needed("precopy_removes_directory_once", [] {
    RecoveryCluster cluster;
    for (const char* path : {"/data/deleted", "/data/inner", "/data/outer"}) {
      cluster.save_nested_file(path);
    }
    cluster.remove_nested_file("/data/deleted");
    cluster.rename_entry("/data/inner", "/data/empty_directory/inner");
    cluster.rename_entry("/data/outer", "/outer");
    cluster.get_simulation().run_for(kRecoveryDeadline);
    return compare_trees(
        clear_directory_mtimes(cluster.recover_copy("/output").get_tree("/output")),
        clear_directory_mtimes(cluster.read_store(SeededFault::kSurvivor)));
  });
}

// Each node walks two directories at most, so the primaries of the deeper ones refuse them.
TEST(RecoveryRuleTest, MovedDirectoryThatItsPrimaryNeverWalkedDoesNotReturn) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    DrainCluster cluster(4, seed);
    FileId parent = kRootDirectory;
    std::string path;
    for (int depth = 0; depth < 24; ++depth) {
      parent =
          cluster.run_on_survivor(cluster.get_survivor().make_directory(parent, "a", 0755))->id;
      path += "/a";
    }
    ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/a"}}));
    cluster.get_simulation().run_for(5s);
    ASSERT_EQ(cluster.recover_copy("/output").get_tree("/output").size(), 23U);
    ASSERT_TRUE(cluster.run_on_survivor(rename_store_file(cluster.get_survivor(), path, "/b")));
    cluster.get_simulation().run_for(10s);
    EXPECT_EQ(cluster.recover_copy("/output").get_tree("/output").size(), 22U) << seed;
  }
}

TEST_F(RecoveryTest, FileAndDirectoryReplaceEachOtherBeforeAnySweep) {
  save_nested_file("/data/volume");
  get_archive().set_faults({.before_operation = [](const Operation& operation) {
    return operation.name == "unlink" || operation.name == "rmdir" ? Error{EPERM} : Status();
  }});
  remove_nested_file("/data/volume");
  ASSERT_TRUE(write_file("/data/volume", "merged"));
  unlink_entry("/data/small");
  save_nested_file("/data/small");
  EXPECT_EQ(recover_contents(), read_store_contents());
}

TEST(FailedPathsTest, OverflowHidesNoFailureAndDecidesAnyOtherPathInSomePass) {
  const auto get_key = [](std::string_view name, uint64_t pass_number) {
    return staging::make_path_key(staging::hash_name("a"), staging::hash_name(name), pass_number);
  };
  size_t decided_count = 0;
  for (uint64_t pass_number = 1; pass_number <= 16; ++pass_number) {
    staging::FailedPaths paths;
    for (size_t index = 0; index < 2 * staging::FailedPaths::kMaxKeyCount; ++index) {
      paths.add_path(fmt::format("a/{}", index), pass_number);
    }
    EXPECT_EQ(paths.keys.size(), staging::FailedPaths::kMaxKeyCount);
    EXPECT_TRUE(paths.may_contain_key(get_key("7", pass_number)));
    decided_count += paths.may_contain_key(get_key("other", pass_number)) ? 0 : 1;
  }
  EXPECT_GT(decided_count, 0);
}

TEST_F(RecoveryTest, DrainGoesOnAfterItsLeaderDies) {
  get_nodes().crash_node({0});
  EXPECT_EQ(recover_contents(), get_contents(get_input()));
  ASSERT_TRUE(write_file("/data/late", "result"));
  get_simulation().run_for(kRecoveryDeadline);
  EXPECT_EQ(recover_contents(), read_store_contents());
  EXPECT_TRUE(check_success(finish_job()));
  EXPECT_THAT(get_hidden_paths(get_archive(), ""), IsEmpty());
}

TEST_F(RecoveryTest, KillDuringTheFinalStageOutLosesNoPrecopy) {
  EXPECT_TRUE(recover_during_final_stage_out(get_contents(get_input())));
}

TEST_F(RecoveryTest, FailedStageOutKeepsItsPrecopies) {
  get_archive().set_faults({.before_operation = [](const Operation& operation) {
    return operation.new_path == "/output/large" ? Error{EPERM} : Status();
  }});
  EXPECT_FALSE(finish_job());
  EXPECT_FALSE(get_output().contains("large"));
  EXPECT_EQ(recover_contents(), get_contents(get_input()));
}

TEST(RecoveryRuleTest, DirectoryThatWasRenamedAfterTheLastPassIsFound) {
  expect_rule_is_needed("staging_forgets_directory_name", [] {
    RecoveryCluster cluster;
    EXPECT_TRUE(cluster.write_file("/data/empty_directory/file", "result"));
    cluster.get_simulation().run_for(kRecoveryDeadline);
    const auto earlier = cluster.read_store_contents();
    // No pass can record the new name.
    cluster.get_archive().set_faults({.is_read_only = true});
    cluster.rename_entry("/data/empty_directory", "/data/renamed");
    cluster.get_simulation().run_for(kRecoveryDeadline);
    return cluster.recover_during_final_stage_out(earlier);
  });
}

TEST(RecoveryConflictTest, ExistingFileIsReplacedOnlyOnRequest) {
  const Tree existing = {{"small", {.attributes = {0644}, .contents = "last night"}},
                         {"other", {.attributes = {0644}, .contents = "unrelated"}}};
  RecoveryCluster cluster(&existing);
  SimulatedArchive archive = cluster.get_archive().make_copy();
  RecoveryOptions options = cluster.make_recovery_options();
  EXPECT_FALSE(recover_archive_directory(archive, "/output", options));
  auto expected = get_contents(cluster.get_input());
  const std::string new_contents = std::exchange(expected["small"], "last night");
  expected["other"] = "unrelated";
  EXPECT_EQ(get_contents(archive.get_tree("/output")), expected);
  EXPECT_THAT(cluster.get_failures(),
              testing::Contains(testing::Pair("small", HasSubstr("--replace"))));
  options.replace_policy = ReplacePolicy::kAll;
  EXPECT_TRUE(check_success(recover_archive_directory(archive, "/output", options)));
  expected["small"] = new_contents;
  EXPECT_EQ(get_contents(archive.get_tree("/output")), expected);
  EXPECT_THAT(get_hidden_paths(archive, ""), IsEmpty());
}

TEST_F(RecoveryTest, ModifiedPrecopyIsNotPublished) {
  SimulatedArchive archive = get_archive().make_copy();
  Tree precopies = archive.get_tree("");
  const std::string small = get_input().at("small").contents;
  std::erase_if(precopies, [&](const auto& item) {
    return item.second.contents != small || !item.first.ends_with(".precopy");
  });
  std::ranges::reverse(precopies.begin()->second.contents);
  archive.add_tree("/", precopies);
  EXPECT_FALSE(recover_archive_directory(archive, "/output", make_recovery_options()));
  EXPECT_FALSE(archive.get_tree("/output").contains("small"));
  EXPECT_THAT(get_failures(), testing::Contains(testing::Pair("small", HasSubstr("modified"))));
}

TEST(DrainPriorityTest, BacklogTakesPriorityOnlyWhenTheJobEndsSoon) {
  DrainCluster cluster(4, 1, {.bytes_per_second = 4 * kKiB});
  ASSERT_TRUE(cluster.start_job({{Direction::kStageOut, "/output", "/"}}));
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(cluster.write_file(fmt::format("/{}", index), std::string(8 * kKiB, 'x')));
  }
  cluster.set_end_time(10h);
  cluster.get_simulation().run_for(30s);
  EXPECT_THAT(cluster.read_output(), testing::Not(HasSubstr("takes priority")));
  // The backlog needs about 400 s.
  cluster.set_end_time(10min);
  cluster.get_simulation().run_for(10s);
  EXPECT_THAT(cluster.read_output(), HasSubstr("takes priority"));
}

}  // namespace
}  // namespace mayfly
