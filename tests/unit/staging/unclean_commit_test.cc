// Commits with unclosed files, and the earlier commits that `mayfly recover --commit` selects.

#include <gmock/gmock.h>

#include "fs/api/client.h"
#include "staging/marker_cluster.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;
using Operation = SimulatedArchive::Operation;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr NodeId kWriter{3};

enum class Writer : uint8_t {
  kLive,
  kUnwritten,  ///< All its data is still in its buffer.
  kLiveAfterFlush,
  kKilled,
  kKilledAfterFlush,  ///< Another process has written, and closed its duplicate.
  kTerminated,
  kOnCrashedNode,
  kOnCrashedNodeAfterFlush,  ///< The closed descriptor may have had a duplicate.
  kOnCrashedNodeLongAfterFlush,
  kOnPausedNode,
};

Contents make_first_generation() { return {{"DONE", "1"}, {"model", "1"}, {"part", "1"}}; }

/// Has committed the first generation, and then leaves "part" unclosed.
class UncleanCluster : public MarkerCluster {
 public:
  explicit UncleanCluster(Writer writer, const Options& options = {}) : MarkerCluster(options) {
    for (const char* name : {"model", "part", "DONE"}) save_file(name, "1");
    get_simulation().run_for(5s);
    FileSystem& file_system = get_file_system(kWriter);
    const FileHandle handle = reopen_file("part", kWriter);
    if (writer == Writer::kUnwritten) return;
    EXPECT_TRUE(run_task(write_text_at(file_system, handle, 0, "torn"), kWriter));
    if (writer == Writer::kLiveAfterFlush || writer == Writer::kKilledAfterFlush ||
        writer == Writer::kOnCrashedNodeAfterFlush ||
        writer == Writer::kOnCrashedNodeLongAfterFlush) {
      EXPECT_TRUE(run_task(file_system.flush_file(handle), kWriter));
    }
    if (writer == Writer::kKilledAfterFlush) {
      const FileId file = *run_task(resolve_store_path(file_system, "/state/part"), kWriter);
      EXPECT_TRUE(run_task(file_system.set_attributes(file, {.marks_killed_synced_writer = true}),
                           kWriter));
      EXPECT_TRUE(run_task(file_system.close_file(handle), kWriter));
    } else if (writer == Writer::kKilled || writer == Writer::kTerminated) {
      mark_killed_writer("part", writer == Writer::kTerminated);
      EXPECT_TRUE(run_task(file_system.close_file(handle), kWriter));
    } else if (writer == Writer::kOnPausedNode) {
      get_nodes().pause_node(kWriter);
    } else if (writer != Writer::kLive && writer != Writer::kLiveAfterFlush) {
      if (writer == Writer::kOnCrashedNodeLongAfterFlush) get_simulation().run_for(1s);
      get_nodes().crash_node(kWriter);
    }
    get_simulation().run_for(10s);
  }

  void save_generation(const std::string& generation) {
    for (const char* name : {"model", "DONE"}) save_file(name, generation);
    get_simulation().run_for(5s);
  }
};

class UncleanCommitTest : public testing::TestWithParam<Writer> {
 protected:
  static Contents make_generation(const std::string& generation) {
    return {{"DONE", generation},
            {"model", generation},
            {"part", GetParam() == Writer::kUnwritten ? "1" : "torn"}};
  }
};

TEST_P(UncleanCommitTest, IsNamedAndStopsARestartUntilTheUserDecides) {
  UncleanCluster cluster(GetParam());
  for (const char* generation : {"2", "3", "4"}) {
    cluster.save_generation(generation);
    EXPECT_EQ(cluster.get_checkpoint_after(0s), make_generation(generation));
    EXPECT_THAT(cluster.check_restart("other").get_error().to_string(),
                HasSubstr("1 file was not closed or synced: \"part\""));
    EXPECT_TRUE(check_success(cluster.check_restart("pa*")));
    EXPECT_EQ(*cluster.select_commit(KeptCommit::kLastClean), make_first_generation());
  }
  EXPECT_THAT(cluster.read_output(), HasSubstr("1 file was not closed or synced: \"part\""));
  EXPECT_EQ(*cluster.select_commit(KeptCommit::kPrevious), make_generation("3"));
}

TEST_P(UncleanCommitTest, PatternMakesItClean) {
  UncleanCluster cluster(GetParam(), {.allowed_unclosed = "part"});
  cluster.save_generation("2");
  EXPECT_EQ(cluster.get_checkpoint_after(0s), make_generation("2"));
  EXPECT_TRUE(check_success(cluster.check_restart()));
  EXPECT_TRUE(check_success(cluster.finish_job()));
}

TEST_P(UncleanCommitTest, SuccessCommitsItAndFailsTheJob) {
  for (const char* marker : {"DONE", ""}) {
    UncleanCluster cluster(GetParam(), {.marker = marker});
    EXPECT_FALSE(cluster.finish_job());
    EXPECT_EQ(cluster.get_checkpoint_after(0s), make_generation("1"));
    EXPECT_THAT(cluster.list_unclosed_paths(), ElementsAre("part"));
    EXPECT_EQ(*cluster.select_commit(KeptCommit::kLastClean), make_first_generation());
  }
}

TEST_P(UncleanCommitTest, FailureLeavesTheCleanCommit) {
  UncleanCluster cluster(GetParam(), {.marker = ""});
  cluster.save_generation("2");
  EXPECT_FALSE(cluster.finish_job(false));
  EXPECT_EQ(cluster.get_checkpoint_after(0s), make_first_generation());
  EXPECT_TRUE(check_success(cluster.check_restart()));
}

INSTANTIATE_TEST_SUITE_P(Writers, UncleanCommitTest,
                         testing::Values(Writer::kLive, Writer::kUnwritten, Writer::kKilled,
                                         Writer::kTerminated, Writer::kOnCrashedNode,
                                         Writer::kOnCrashedNodeAfterFlush, Writer::kOnPausedNode,
                                         Writer::kLiveAfterFlush, Writer::kKilledAfterFlush,
                                         Writer::kOnCrashedNodeLongAfterFlush));

TEST(UnclosedFileTest, RoundFindsAHandleThatHasNotWritten) {
  expect_rule_is_needed("cut_ignores_unwritten_files", [] {
    UncleanCluster cluster(Writer::kUnwritten);
    cluster.save_generation("2");
    return testing::AssertionResult(!cluster.check_restart());
  });
}

TEST(UnclosedFileTest, RoundFindsAHandleAfterTheCloseOfADuplicate) {
  expect_rule_is_needed("cut_trusts_close_of_duplicate", [] {
    UncleanCluster cluster(Writer::kLiveAfterFlush);
    cluster.save_generation("2");
    return testing::AssertionResult(!cluster.check_restart());
  });
}

TEST(UnclosedFileTest, SyncMakesAFileCleanInAnyOrderWithTheCloseOfADuplicate) {
  for (const bool is_sync_first : {false, true}) {
    for (const bool crashes_writer : {false, true}) {
      MarkerCluster cluster;
      FileSystem& file_system = cluster.get_file_system(kWriter);
      const FileHandle part = cluster.open_file("part", "1", kWriter);
      for (const bool is_sync : {is_sync_first, !is_sync_first}) {
        EXPECT_TRUE(cluster.run_task(
            is_sync ? file_system.sync_file(part) : file_system.flush_file(part), kWriter));
        cluster.get_simulation().run_for(1s);
      }
      if (crashes_writer) cluster.get_nodes().crash_node(kWriter);
      cluster.get_simulation().run_for(10s);
      cluster.save_file("DONE", "1");
      EXPECT_EQ(cluster.get_checkpoint_after(3s), (Contents{{"DONE", "1"}, {"part", "1"}}));
      EXPECT_THAT(cluster.list_unclosed_paths(), IsEmpty());
    }
  }
}

Task<Status> release_after_delay(FileSystem& file_system, FileHandle handle) {
  co_await sleep_for(300ms);
  co_return co_await file_system.close_file(handle);
}

TEST(UnclosedFileTest, RoundWaitsForTheReleaseThatFollowsAnUnconfirmedClose) {
  for (const std::string name : {"part", "DONE"}) {
    for (const bool is_released : {false, true}) {
      MarkerCluster cluster;
      FileSystem& file_system = cluster.get_survivor();
      const FileHandle handle = cluster.open_file(name, "1");
      cluster.run_call(file_system.flush_file(handle));
      if (is_released) {
        cluster.get_nodes()
            .get_node(SeededFault::kSurvivor)
            .get_executor()
            .spawn(discard_status(release_after_delay(file_system, handle)));
      }
      if (name != "DONE") cluster.save_file("DONE", "1");
      EXPECT_EQ(cluster.get_checkpoint_after(3s)[name], "1");
      EXPECT_EQ(cluster.list_unclosed_paths(), std::vector(is_released ? 0 : 1, name));
    }
  }
}

TEST(UnclosedFileTest, RoundFindsAWritebackThatItsLockDelays) {
  expect_rule_is_needed("cut_ignores_buffered_writes", [] {
    MarkerCluster cluster;
    FileSystem& file_system = cluster.get_survivor();
    const FileHandle part = cluster.open_file("part", "1");
    cluster.run_call(file_system.sync_file(part));
    const FileHandle marker = cluster.open_file("DONE", "2");
    const std::array bytes = {std::byte{'2'}};
    ByteMask mask;
    mask.add_offset(0);
    cluster.get_nodes()
        .get_node(SeededFault::kSurvivor)
        .get_executor()
        .spawn(discard_status(file_system.write_masked_bytes(part, 0, bytes, mask)));
    cluster.run_call(file_system.close_file(marker));
    EXPECT_EQ(cluster.get_checkpoint_after(3s), (Contents{{"DONE", "2"}, {"part", "1"}}));
    return testing::AssertionResult(!cluster.check_restart());
  });
}

TEST(UnclosedFileTest, EmptyMarkerIsUnclosedWhileItsDescriptorMayHaveADuplicate) {
  for (const bool is_last_descriptor : {false, true}) {
    MarkerCluster cluster;
    FileSystem& file_system = cluster.get_survivor();
    const FileHandle marker = cluster.open_file("DONE", "");
    cluster.run_call(is_last_descriptor ? file_system.flush_last_descriptor(marker)
                                        : file_system.flush_file(marker));
    EXPECT_EQ(cluster.get_checkpoint_after(3s), (Contents{{"DONE", ""}}));
    EXPECT_EQ(cluster.check_restart().is_ok(), is_last_descriptor);
  }
}

TEST(UnclosedFileTest, PartThatIsClosedAfterTheMarkerDoesNotChangeItsCommit) {
  MarkerCluster cluster;
  const FileHandle part = cluster.open_file("part", "ha");
  cluster.save_file("DONE", "1");
  cluster.run_call(write_text_at(cluster.get_survivor(), part, 0, "half"));
  cluster.run_call(cluster.get_survivor().close_file(part));
  EXPECT_EQ(cluster.get_checkpoint_after(2min), (Contents{{"DONE", "1"}, {"part", "ha"}}));
  EXPECT_THAT(cluster.list_unclosed_paths(), ElementsAre("part"));
  EXPECT_EQ(*cluster.select_commit(KeptCommit::kLastClean), Contents());
  cluster.save_file("DONE", "2");
  EXPECT_EQ(cluster.get_checkpoint_after(2s), (Contents{{"DONE", "2"}, {"part", "half"}}));
  EXPECT_THAT(cluster.list_unclosed_paths(), IsEmpty());
  EXPECT_FALSE(cluster.get_archive().get_attributes("/saved/.mayfly-checkpoint/last-clean"));
}

TEST(UnclosedFileTest, ExtendedFileIsCommittedUnderAPathThatTheLastCommitLacks) {
  for (const char* marker : {"DONE", ""}) {
    MarkerCluster cluster({.marker = marker});
    FileSystem& file_system = cluster.get_survivor();
    for (const char* name : {"old", "model", "DONE"}) cluster.save_file(name, "1");
    cluster.get_simulation().run_for(5s);
    cluster.run_call(rename_store_file(file_system, "/state/old", "/state/renamed"));
    cluster.save_file("reopened", "1");
    for (const char* name : {"renamed", "reopened"})
      cluster.run_call(write_text_at(file_system, cluster.reopen_file(name), 1, "+"));
    cluster.get_simulation().run_for(2s);
    for (const char* name : {"model", "DONE"}) cluster.save_file(name, "2");
    EXPECT_EQ(cluster.get_checkpoint_after(1min),
              (Contents{{"DONE", "2"}, {"model", "2"}, {"renamed", "1+"}, {"reopened", "1+"}}));
    EXPECT_THAT(cluster.list_unclosed_paths(), ElementsAre("renamed", "reopened"));
  }
}

TEST(KeptCommitTest, SlowArchiveDoesNotSkipTheLastCleanCut) {
  MarkerCluster cluster({.limits = {20 * kKiB}});
  cluster.save_file("input", std::string(100 * kKiB, 'x'));
  for (const char* generation : {"1", "2", "3"}) cluster.save_file("DONE", generation);
  cluster.open_file("part", "ha");
  for (const char* generation : {"4", "5"}) cluster.save_file("DONE", generation);
  EXPECT_EQ(cluster.get_checkpoint_after(1min)["DONE"], "5");
  EXPECT_EQ(cluster.select_commit(KeptCommit::kLastClean)->at("DONE"), "3");
}

TEST(KeptCommitTest, ArchiveWithoutHardLinksKeepsTheLastCleanCommit) {
  UncleanCluster cluster(Writer::kLive);
  const SimulatedArchive::Faults faults{.before_operation = [](const Operation& operation) {
    return operation.name == "link" ? Error{EPERM} : Status();
  }};
  cluster.get_archive().set_faults(faults);
  for (const char* generation : {"2", "3"}) cluster.save_generation(generation);
  EXPECT_EQ(cluster.select_commit(KeptCommit::kPrevious).get_code(), ENOENT);
  SimulatedArchive archive = cluster.get_archive().make_copy();
  archive.set_faults(faults);
  EXPECT_EQ(*cluster.select_commit(archive, KeptCommit::kLastClean), make_first_generation());
}

TEST(KeptCommitTest, PreviousCommitIsRestorableAfterAKillAtAnyCall) {
  MarkerCluster cluster({.marker = ""});
  std::vector<Contents> commits(1);
  cluster.get_archive().set_faults({.before_operation = [&](const Operation&) {
    SimulatedArchive archive = cluster.recover_copy("/saved");
    const Contents files = get_contents(archive.get_tree("/saved"));
    if (files != commits.back()) commits.push_back(files);
    if (commits.size() > 1)
      EXPECT_EQ(*cluster.select_commit(archive, KeptCommit::kPrevious), commits.end()[-2]);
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

TEST(KeptCommitTest, SelectionSurvivesAKillAtAnyCallAndCanBeUndone) {
  MarkerCluster cluster;
  FileSystem& file_system = cluster.get_survivor();
  for (const char* path : {"/state/a", "/state/a/b"})
    cluster.run_call(make_store_directory(file_system, path));
  for (const char* name : {"a/b/part", "c", "same", "DONE"}) cluster.save_file(name, "1");
  const Contents first = cluster.get_checkpoint_after(2s);
  for (const char* path : {"/state/a/b/part", "/state/a/b", "/state/a", "/state/c"})
    cluster.run_call(remove_store_entry(file_system, path));
  cluster.run_call(make_store_directory(file_system, "/state/c"));
  for (const char* name : {"a", "c/part", "DONE"}) cluster.save_file(name, "2");
  const Contents second = cluster.get_checkpoint_after(2s);
  SimulatedArchive archive = cluster.recover_copy("/saved");
  archive.set_faults({.before_operation = [&](const Operation&) {
    SimulatedArchive killed = archive.make_copy();
    EXPECT_TRUE(prepare_checkpoint_restore(killed, "/saved", cluster.make_copy_recovery_options()));
    EXPECT_THAT(get_contents(killed.get_tree("/saved")), testing::AnyOf(first, second));
    return Status();
  }});
  EXPECT_EQ(*cluster.select_commit(archive, KeptCommit::kPrevious), first);
  EXPECT_EQ(*cluster.select_commit(archive, KeptCommit::kPrevious), second);
}

TEST(KeptCommitTest, RepetitionOfAKilledSelectionDoesNotUndoIt) {
  MarkerCluster cluster;
  for (const char* generation : {"1", "2"}) {
    for (const char* name : {"model", "DONE"}) cluster.save_file(name, generation);
    cluster.get_simulation().run_for(2s);
  }
  const Contents first = {{"DONE", "1"}, {"model", "1"}};
  const Contents second = {{"DONE", "2"}, {"model", "2"}};
  SimulatedArchive archive = cluster.recover_copy("/saved");
  archive.set_faults({.before_operation = [&](const Operation& operation) {
    SimulatedArchive killed = archive.make_copy();
    EXPECT_EQ(*cluster.select_commit(killed, KeptCommit::kPrevious), first) << operation.name;
    EXPECT_EQ(*cluster.select_commit(killed, KeptCommit::kPrevious), second) << operation.name;
    return Status();
  }});
  EXPECT_EQ(*cluster.select_commit(archive, KeptCommit::kPrevious), first);
}

}  // namespace
}  // namespace mayfly
