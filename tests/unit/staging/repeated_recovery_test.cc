// A recovery destroys no copy, whatever was interrupted or is repeated.

#include <gmock/gmock.h>

#include "staging/archive/posix_archive.h"
#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/drain_cluster.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using Operation = SimulatedArchive::Operation;
using testing::Contains;
using testing::ElementsAre;
using testing::Pair;

constexpr Duration kPrecopyTimeout = 5s;

/// A running job whose /results/model has a precopy for /output.
class RepeatedRecoveryTest : public testing::Test, public DrainCluster {
 protected:
  RepeatedRecoveryTest() : DrainCluster(4, 1, {.bytes_per_second = 256 * kKiB}) {}

  void SetUp() override {
    ASSERT_TRUE(run_on_survivor(get_survivor().make_directory(kRootDirectory, "results", 0755)));
    ASSERT_TRUE(write_file("/best", "best"));
    ASSERT_TRUE(write_file("/results/model", "first"));
    ASSERT_TRUE(start_job({{Direction::kStageOut, "/output", "/results"}}));
    get_simulation().run_for(kPrecopyTimeout);
  }

  std::map<std::string, std::string> recover_contents() {
    return get_contents(recover_copy("/output").get_tree("/output"));
  }
};

TEST_F(RepeatedRecoveryTest, DirectoryRenameThatFailsAndTakesEffectLosesNoFile) {
  // A soft NFS mount can give up before the server executes the request.
  for (const int delay_count : {0, 2, 3}) {
    SimulatedArchive archive = get_archive().make_copy();
    std::string hidden_path;
    int remaining_count = delay_count;
    archive.set_faults({.before_operation = [&](const Operation& operation) -> Status {
      const bool fails = hidden_path.empty() && operation.new_path == "/output";
      if (fails) hidden_path = operation.path;
      if (!hidden_path.empty() && remaining_count-- == 0) {
        EXPECT_TRUE(archive.rename_file(hidden_path, "/output"));
      }
      return fails ? Error{EIO} : Status();
    }});
    if (!recover_archive_directory(archive, "/output", make_recovery_options())) {
      EXPECT_TRUE(
          check_success(recover_archive_directory(archive, "/output", make_recovery_options())));
    }
    EXPECT_THAT(get_contents(archive.get_tree("/output")), ElementsAre(Pair("model", "first")));
  }
}

TEST_F(RepeatedRecoveryTest, PublishedVersionWithAnOlderMtimeStays) {
  ASSERT_TRUE(get_client().advance_drain(staging::DrainPhase::kCommandSucceeded));
  get_simulation().run_for(1s);
  ASSERT_TRUE(run_on_survivor(rename_store_file(get_survivor(), "/best", "/results/model")));
  size_t check_count = 0;
  get_archive().set_faults({.before_operation = [&](const Operation&) {
    if (get_contents(get_output()).contains("model")) {
      EXPECT_THAT(recover_contents(), Contains(Pair("model", "best")));
      ++check_count;
    }
    return Status();
  }});
  EXPECT_TRUE(check_success(finish_job()));
  get_archive().set_faults({});
  EXPECT_GT(check_count, 0U);
}

TEST_F(RepeatedRecoveryTest, ResultThatIsReplacedFasterThanItsCopyIsSaved) {
  for (char version = 'g'; version <= 'z'; ++version) {
    ASSERT_TRUE(write_file("/new", std::string(256 * kKiB, version)));  // Its copy takes 2 s.
    ASSERT_TRUE(run_on_survivor(rename_store_file(get_survivor(), "/new", "/results/model")));
    get_simulation().run_for(1s);
    ASSERT_TRUE(recover_contents().contains("model")) << version;
  }
  EXPECT_GE(recover_contents()["model"].front(), 't');
}

TEST_F(RepeatedRecoveryTest, DeadWriterOfAnEarlierReleaseKeepsItsWarning) {
  SimulatedArchive archive = get_archive().make_copy();
  for (auto& [path, entry] : archive.get_tree("")) {
    if (path.find("/files-") == std::string::npos) continue;
    entry.contents.insert(1, R"("interruption":"after_sync",)");
    archive.add_tree("/", {{path, entry}});
  }
  ASSERT_TRUE(
      check_success(recover_archive_directory(archive, "/output", make_recovery_options())));
  EXPECT_THAT(get_files().read_report().back().record.warning, testing::HasSubstr("incomplete"));
}

TEST(RepeatedCommitTest, RecoveryFreesAFullArchiveOfUncommittedFiles) {
  DrainCluster cluster;
  ASSERT_TRUE(cluster.start_job({{.direction = Direction::kStageOut,
                                  .archive_directory = "/saved",
                                  .store_path = "/",
                                  .is_checkpoint = true}}));
  SimulatedArchive archive = cluster.get_archive().make_copy();
  const std::string name = staging::make_hidden_name(staging::kCheckpointControlName, 1);
  archive.add_tree("/saved", {{name, cluster.make_random_file(1)}});
  archive.set_faults({.before_operation = [&](const Operation& operation) {
    const bool needs_space = operation.name == "mkdir" || operation.name == "write";
    return needs_space && archive.get_tree("/saved").contains(name) ? Error{ENOSPC} : Status();
  }});
  EXPECT_TRUE(
      check_success(recover_archive_directory(archive, "/saved", cluster.make_recovery_options())));
  EXPECT_FALSE(archive.get_tree("/saved").contains(name));
}

TEST(RepeatedCommitTest, RemovalsDoNotFollowTheSymlinkThatReplacedTheirDirectory) {
  const ReportFiles files;
  Archive& archive = get_posix_archive();
  const staging::CheckpointDirectory directory(files.get_path("state"), 1);
  std::filesystem::create_directories(directory.get_control_directory());
  std::filesystem::create_directory(files.get_path("state/step"));
  const std::string path = files.get_path("state/step/part");
  ASSERT_TRUE(staging::write_text(archive, path, 0, "part"));
  ASSERT_TRUE(archive.make_symlink(files.get_path("state/latest"), "step"));
  staging::Manifest manifest;
  manifest.operations.push_back(
      {.path = "latest/part",
       .removed_copy = {.size = 4, .mtime_ns = archive.get_attributes(path)->preserved.mtime_ns}});
  ASSERT_TRUE(directory.create_fence(archive));
  ASSERT_TRUE(directory.commit_manifest(archive, manifest));
  for (const staging::ArchiveStep& step : directory.plan_application(manifest)) {
    ASSERT_TRUE(check_success(staging::run_archive_step(archive, step, {})));
  }
  EXPECT_EQ(read_whole_file(path), "part");
}

}  // namespace
}  // namespace mayfly
