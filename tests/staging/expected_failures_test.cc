// Open bugs of commits, each with a file in journal/bugs. A test here fails once its bug is fixed.

#include <gtest/gtest-spi.h>

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;

FileHandle reopen_file(MarkerCluster& cluster, const std::string& path) {
  FileSystem& file_system = cluster.get_survivor();
  const FileId file = *cluster.run_on_survivor(resolve_store_path(file_system, "/state/" + path));
  return cluster.run_on_survivor(file_system.open_file(file, {.is_writable = true}))->handle;
}

/// Closes "part", extends it by a writer that is killed, and returns the next marker's commit.
Contents commit_after_killed_extension(bool uses_append) {
  MarkerCluster cluster;
  FileSystem& file_system = cluster.get_survivor();
  cluster.save_file("part", "closed");
  const FileHandle handle = reopen_file(cluster, "part");
  const std::string text = "torn";
  if (uses_append) {
    EXPECT_TRUE(
        cluster.run_on_survivor(file_system.append_file(handle, std::as_bytes(std::span(text)))));
  } else {
    cluster.run_call(write_text_at(file_system, handle, 6, text));
  }
  cluster.mark_killed_writer("part");
  cluster.run_call(file_system.close_file(handle));
  for (const char* name : {"model", "DONE"}) cluster.save_file(name, "1");
  return cluster.get_checkpoint_after(1min);
}

TEST(ExpectedFailureTest, CommitOmitsTheAppendsOfAKilledWriter) {
  const bool has_torn_append = commit_after_killed_extension(true)["part"] == "closedtorn";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_torn_append), "has_torn_append");
}

TEST(ExpectedFailureTest, CommitHasAClosedFileThatAKilledWriterHasExtended) {
  const bool is_part_missing =
      commit_after_killed_extension(false) == Contents{{"DONE", "1"}, {"model", "1"}};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_part_missing), "is_part_missing");
}

TEST(ExpectedFailureTest, AppendIsNotCommittedWithoutTheRemovalBeforeIt) {
  MarkerCluster cluster;
  cluster.save_file("log", "1");
  for (const std::string step : {"1", "2"}) {
    cluster.save_file("model" + step, step);
    cluster.save_file("DONE", step);
    cluster.get_simulation().run_for(5s);
  }
  cluster.run_call(remove_store_entry(cluster.get_survivor(), "/state/model1"));
  cluster.run_call(append_to_store_file(cluster.get_survivor(), "/state/log", "2"));
  Contents checkpoint = cluster.get_checkpoint_after(1min);
  ASSERT_EQ(checkpoint["DONE"], "2");
  const bool is_mixed = checkpoint["log"] == "12" && checkpoint.contains("model1");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_mixed), "is_mixed");
}

TEST(ExpectedFailureTest, InferredCommitHasAnOverwrittenFileWhoseOldNameIsReused) {
  MarkerCluster cluster({.marker = ""});
  FileSystem& file_system = cluster.get_survivor();
  for (const char* name : {"old", "model", "DONE"}) cluster.save_file(name, "1");
  ASSERT_EQ(cluster.get_checkpoint_after(5s)["old"], "1");
  cluster.run_call(rename_store_file(file_system, "/state/old", "/state/new"));
  cluster.run_call(write_text_at(file_system, reopen_file(cluster, "new"), 0, "x"));
  cluster.get_simulation().run_for(2s);
  for (const char* name : {"old", "model", "DONE"}) cluster.save_file(name, "2");
  const bool is_file_missing =
      cluster.get_checkpoint_after(1min) == Contents{{"DONE", "2"}, {"model", "2"}, {"old", "2"}};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_file_missing), "is_file_missing");
}

}  // namespace
}  // namespace mayfly
