// Open bugs of commits, each with a file in journal/bugs. A test here fails once its bug is fixed.

#include <gtest/gtest-spi.h>

#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;

/// Closes "part", extends it by a writer that is killed, and returns the next marker's commit.
Contents commit_after_killed_extension(bool uses_append) {
  MarkerCluster cluster;
  FileSystem& file_system = cluster.get_survivor();
  cluster.save_file("part", "closed");
  const FileHandle handle = cluster.reopen_file("part");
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

}  // namespace
}  // namespace mayfly
