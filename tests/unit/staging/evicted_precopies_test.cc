// The precopies of an evicted node, while results are open again.

#include <gmock/gmock.h>

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = std::map<std::string, std::string>;

constexpr NodeId kEvictedNode{3};
constexpr int kFileCount = 20;

/// A job that has saved the results `deletedN`, `keptN`, `renamedN` and `replacedN`. The parameter
/// says whether it has a checkpoint.
class EvictedPrecopiesTest : public testing::TestWithParam<bool>, public DrainCluster {
 protected:
  void SetUp() override {
    std::vector<Transfer> transfers{{Direction::kStageOut, "/output", "/results"}};
    if (GetParam()) {
      transfers.push_back({.direction = Direction::kStageOut,
                           .archive_directory = "/saved",
                           .store_path = "/state",
                           .is_checkpoint = true});
    }
    ASSERT_TRUE(start_job(transfers));
    for (const char* path : {"/state", "/results"})
      ASSERT_TRUE(run_on_survivor(make_store_directory(get_survivor(), path)));
    for (const char* prefix : {"deleted", "kept", "renamed", "replaced"}) {
      for (const std::string& name : list_names(prefix))
        ASSERT_TRUE(write_file("/results/" + name, expected_[name] = name));
    }
    commit_step();
  }

  static std::vector<std::string> list_names(std::string_view prefix) {
    std::vector<std::string> names;
    names.reserve(kFileCount);
    for (int index = 0; index < kFileCount; ++index)
      names.push_back(fmt::format("{}{}", prefix, index));
    return names;
  }

  void commit_step() {
    ASSERT_TRUE(write_file("/state/step", std::to_string(++step_)));
    get_simulation().run_for(20s);
  }

  void rename_result(const std::string& name, const std::string& new_name) {
    ASSERT_TRUE(run_on_survivor(
        rename_store_file(get_survivor(), "/results/" + name, "/results/" + new_name)));
  }

  void overwrite_without_close(const std::string& name) {
    ASSERT_TRUE(run_on_survivor(open_and_write_file(get_survivor(), "/results/" + name, "x")));
  }

  void remove_result(const std::string& name) {
    ASSERT_TRUE(run_on_survivor(remove_store_entry(get_survivor(), "/results/" + name)));
  }

  Contents recover_results() { return get_contents(recover_copy("/output").get_tree("/output")); }

  Contents expected_;
  int step_ = 0;
};

TEST_P(EvictedPrecopiesTest, RecoveryOmitsDeletedFilesAndKeepsThoseThatAreOpenAgain) {
  get_nodes().crash_node(kEvictedNode);
  // No other node saves these files before they are open again.
  get_archive().set_faults({.is_read_only = true});
  for (const std::string& name : list_names("renamed")) {
    overwrite_without_close(name);
    rename_result(name, name + ".open");
  }
  for (const std::string& name : list_names("replaced")) {
    ASSERT_TRUE(write_file("/results/new", "new"));
    overwrite_without_close("new");
    rename_result("new", name);
  }
  get_archive().set_faults({});
  for (const std::string& name : list_names("deleted")) remove_result(name);
  get_simulation().run_for(1min);
  if (GetParam()) EXPECT_EQ(recover_results(), expected_) << "the last commit needs all of them";
  commit_step();
  for (const std::string& name : list_names("deleted")) expected_.erase(name);
  EXPECT_EQ(recover_results(), expected_);

  for (const std::string& name : list_names("renamed")) {
    remove_result(name + ".open");
    expected_.erase(name);
  }
  for (int count = 0; count < 3; ++count) commit_step();
  EXPECT_EQ(recover_results(), expected_);
}

TEST_P(EvictedPrecopiesTest, RecoveryOmitsDeletedDirectoriesAndFilesWithTheNameOfAnOpenFile) {
  for (const std::string& name : list_names("directory")) {
    ASSERT_TRUE(run_on_survivor(make_store_directory(get_survivor(), "/results/" + name)));
    ASSERT_TRUE(write_file("/results/" + name + "/kept0", name));
  }
  commit_step();
  get_nodes().crash_node(kEvictedNode);
  get_archive().set_faults({.is_read_only = true});
  overwrite_without_close("kept0");
  for (const std::string& name : list_names("directory")) {
    remove_result(name + "/kept0");
    remove_result(name);
  }
  get_archive().set_faults({});
  for (int count = 0; count < 3; ++count) commit_step();
  const auto tree = recover_copy("/output").get_tree("/output");
  for (const std::string& name : list_names("directory")) EXPECT_FALSE(tree.contains(name)) << name;
  EXPECT_EQ(recover_results(), expected_);
}

/// With a checkpoint, the failure would prevent the commit that releases the deleted files.
class UnsavedResultTest : public EvictedPrecopiesTest {};

TEST_P(UnsavedResultTest, RecoveryOmitsDeletedFilesWhileAnotherResultCannotBeSaved) {
  get_archive().set_faults({.corrupts_read = [](uint64_t size) { return size > kKiB; }});
  ASSERT_TRUE(write_file("/results/large", std::string(2 * kKiB, 'x')));
  // Their earlier versions are all that the archive can have.
  for (const std::string& name : list_names("renamed")) {
    ASSERT_TRUE(write_file("/results/" + name, std::string(2 * kKiB, 'x')));
    rename_result(name, name + ".large");
  }
  get_nodes().crash_node(kEvictedNode);
  for (const std::string& name : list_names("deleted")) {
    remove_result(name);
    expected_.erase(name);
  }
  get_simulation().run_for(1min);
  EXPECT_EQ(recover_results(), expected_);
}

INSTANTIATE_TEST_SUITE_P(NoCheckpoint, UnsavedResultTest, testing::Values(false));
INSTANTIATE_TEST_SUITE_P(Checkpoint, EvictedPrecopiesTest, testing::Bool());

}  // namespace
}  // namespace mayfly
