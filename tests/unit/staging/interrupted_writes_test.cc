// Files whose writer died, with its process or with its node, before a close or an fsync.

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/drain_cluster.h"
#include "staging/job/drain_plan.h"

namespace mayfly {
namespace {

using Contents = std::map<std::string, std::string>;
using testing::HasSubstr;

constexpr const char* kHalfWarning = "warning: \"/output/half\": the file may be incomplete";

const Transfer checkpoint_transfer{.direction = Direction::kStageOut,
                                   .archive_directory = "/saved",
                                   .store_path = "/state",
                                   .is_checkpoint = true};
const Transfer results_transfer{Direction::kStageOut, "/output", "/results"};
const Contents old_generation = {{"rank0", "old0"}, {"rank1", "old1"}};

enum class Death : uint8_t { kCrash, kTermination, kNode, kNodeAfterFlush };

/// A job that has restored `old_generation`, and has closed the result "whole".
class InterruptedJob : public DrainCluster {
 public:
  /// With `allows_unclosed`, `--allow-unclosed` matches the result "half".
  explicit InterruptedJob(bool allows_unclosed = false) {
    for (const auto& [name, contents] : old_generation) {
      get_archive().add_tree("/saved", {{name, {.attributes = {0644, 1}, .contents = contents}}});
    }
    MAYFLY_CHECK(run_transfer(make_restore_transfer(checkpoint_transfer)).is_ok());
    Transfer results = results_transfer;
    if (allows_unclosed) results.allowed_unclosed.rules.push_back({false, "half"});
    MAYFLY_CHECK(start_job({results, checkpoint_transfer}).is_ok());
    MAYFLY_CHECK(
        run_on_survivor(get_survivor().make_directory(kRootDirectory, "results", 0755)).is_ok());
    MAYFLY_CHECK(write_file("/results/whole", "whole").is_ok());
  }

  /// Creates the result "half", and its writer dies.
  void interrupt_result(Death death) {
    end_writer(death, "/results/half",
               *run_task(open_and_write_file(get_writer(), "/results/half", "ha"), kWriter));
  }

  /// As `interrupt_result`, after an fsync that the inode's primary knows of.
  void interrupt_synced_file(Death death, const std::string& path) {
    const FileHandle handle = *run_task(open_and_write_file(get_writer(), path, "ha"), kWriter);
    EXPECT_TRUE(run_task(get_writer().sync_file(handle), kWriter));
    EXPECT_TRUE(run_on_survivor(get_survivor().collect_attributes(resolve_path(path))));
    end_writer(death, path, handle, {.marks_killed_synced_writer = true});
  }

  /// Writes "ne" at `offset` of an existing file, and its writer dies.
  void interrupt_overwrite(Death death, const std::string& path, uint64_t offset = 0) {
    const FileHandle handle =
        run_task(get_writer().open_file(resolve_path(path), {.is_writable = true}), kWriter)
            ->handle;
    const auto bytes = std::as_bytes(std::span(std::string_view("ne")));
    EXPECT_TRUE(run_task(get_writer().write_file(handle, offset, bytes), kWriter));
    end_writer(death, path, handle);
  }

  void mark_file(const std::string& path, Death death,
                 AttributeChange mark = {.marks_killed_writer = true}) {
    mark.was_writer_terminated = death == Death::kTermination;
    EXPECT_TRUE(run_task(get_writer().set_attributes(resolve_path(path), mark), kWriter));
  }

  /// Opens the file without a truncate, appends `text` and closes it.
  void extend_file(const std::string& path, std::string_view text) {
    const FileId file = *run_on_survivor(resolve_store_path(get_survivor(), path));
    const FileHandle handle =
        run_on_survivor(get_survivor().open_file(file, {.is_writable = true}))->handle;
    EXPECT_TRUE(
        run_on_survivor(get_survivor().append_file(handle, std::as_bytes(std::span(text)))));
    EXPECT_TRUE(run_on_survivor(get_survivor().close_file(handle)));
    get_simulation().run_for(20s);
  }

  Contents read_archive(const std::string& directory) {
    return get_contents(get_archive().get_tree(directory));
  }

  /// Returns whether "half" is only in the partial directory, and "whole" has its name.
  bool has_partial_result() {
    return read_archive("/output") == Contents{{"whole", "whole"}} &&
           read_archive("/output/.mayfly-partial/job") == Contents{{"half", "ha"}};
  }

 private:
  static constexpr NodeId kWriter{3};
  static_assert(kWriter != SeededFault::kSurvivor);

  FileSystem& get_writer() { return get_file_system(kWriter); }
  FileId resolve_path(const std::string& path) {
    return *run_task(resolve_store_path(get_writer(), path), kWriter);
  }

  void end_writer(Death death, const std::string& path, FileHandle handle,
                  AttributeChange mark = {.marks_killed_writer = true}) {
    if (death == Death::kNodeAfterFlush) {
      EXPECT_TRUE(run_task(get_writer().flush_file(handle), kWriter));
    }
    if (death == Death::kNode || death == Death::kNodeAfterFlush) {
      get_nodes().crash_node(kWriter);
    } else {
      mark_file(path, death, std::move(mark));
      EXPECT_TRUE(run_task(get_writer().close_file(handle), kWriter));
    }
    get_simulation().run_for(20s);
  }
};

class InterruptedWritesTest : public testing::TestWithParam<Death> {
 protected:
  void TearDown() override { planted_bug = {}; }

  /// Expects `scenario` to return true only with the rule for the parameter.
  static void expect_rule_is_needed(const std::function<bool()>& scenario) {
    EXPECT_TRUE(scenario());
    planted_bug = GetParam() != Death::kNode ? "killed_writer_counts_as_closed"
                                             : "unannounced_writes_count_as_closed";
    EXPECT_FALSE(scenario());
  }
};

TEST_P(InterruptedWritesTest, ResultIsNotPrecopied) {
  expect_rule_is_needed([] {
    InterruptedJob job;
    job.interrupt_result(GetParam());
    return get_contents(job.recover_copy("/output").get_tree("/output")) ==
           Contents{{"whole", "whole"}};
  });
}

TEST_P(InterruptedWritesTest, ResultOfAFailedJobIsPartial) {
  expect_rule_is_needed([] {
    InterruptedJob job;
    job.interrupt_result(GetParam());
    return !job.finish_job(false) && job.has_partial_result();
  });
}

TEST(KilledWriterTest, AllowedResultGetsItsNameAfterTheLossOfANode) {
  InterruptedJob job(/*allows_unclosed=*/true);
  job.interrupt_result(Death::kTermination);
  job.get_nodes().crash_node({2});
  job.get_simulation().run_for(10s);
  EXPECT_TRUE(check_success(job.finish_job()));
  EXPECT_EQ(job.read_archive("/output"), (Contents{{"half", "ha"}, {"whole", "whole"}}));
}

TEST(KilledWriterTest, CrashOutweighsATerminationInEitherOrder) {
  for (const auto& [first, second] : {std::pair(Death::kCrash, Death::kTermination),
                                      std::pair(Death::kTermination, Death::kCrash)}) {
    InterruptedJob job;
    job.interrupt_result(first);
    job.mark_file("/results/half", second);
    EXPECT_FALSE(job.finish_job());
    EXPECT_TRUE(job.has_partial_result());
  }
}

TEST_P(InterruptedWritesTest, ResultOfASuccessfulJobIsPartial) {
  InterruptedJob job;
  job.interrupt_result(GetParam());
  EXPECT_FALSE(job.finish_job());
  EXPECT_TRUE(job.has_partial_result());
}

TEST_P(InterruptedWritesTest, LaterWriteWithoutATruncateLeavesTheResultPartial) {
  InterruptedJob job;
  job.interrupt_result(GetParam());
  job.extend_file("/results/half", "lf");
  EXPECT_FALSE(job.recover_copy("/output").get_tree("/output").contains("half"));
  EXPECT_FALSE(job.finish_job());
  EXPECT_EQ(job.read_archive("/output"), (Contents{{"whole", "whole"}}));
  EXPECT_EQ(job.read_archive("/output/.mayfly-partial/job"), (Contents{{"half", "half"}}));
}

TEST_P(InterruptedWritesTest, AllowedResultGetsItsNameAndAWarning) {
  InterruptedJob job(/*allows_unclosed=*/true);
  job.interrupt_result(GetParam());
  EXPECT_TRUE(check_success(job.finish_job()));
  EXPECT_EQ(job.read_archive("/output"), (Contents{{"half", "ha"}, {"whole", "whole"}}));
  EXPECT_THAT(job.get_files().read_log(), HasSubstr(kHalfWarning));
}

TEST_P(InterruptedWritesTest, AllowedResultKeepsItsWarningAfterALaterWrite) {
  const auto has_warning = [] {
    InterruptedJob job(/*allows_unclosed=*/true);
    job.interrupt_result(GetParam());
    job.extend_file("/results/half", "lf");
    EXPECT_TRUE(check_success(job.finish_job()));
    EXPECT_EQ(job.read_archive("/output").at("half"), "half");
    return job.get_files().read_log().find(kHalfWarning) != std::string::npos;
  };
  EXPECT_TRUE(has_warning());
  planted_bug = "later_write_hides_dead_writer";
  EXPECT_FALSE(has_warning());
}

TEST_P(InterruptedWritesTest, SyncedResultIsPartialAndNotRecovered) {
  const auto is_partial = [](bool has_command_succeeded) {
    InterruptedJob job;
    job.interrupt_synced_file(GetParam(), "/results/half");
    return !job.recover_copy("/output").get_tree("/output").contains("half") &&
           !job.finish_job(has_command_succeeded) && job.has_partial_result();
  };
  EXPECT_TRUE(is_partial(true));
  EXPECT_TRUE(is_partial(false));
  planted_bug = "synced_writer_counts_as_closed";
  EXPECT_FALSE(is_partial(true));
}

TEST(KilledWriterTest, AllowedSyncedResultGetsItsNameAndAWarning) {
  InterruptedJob job(/*allows_unclosed=*/true);
  job.interrupt_synced_file(Death::kTermination, "/results/half");
  EXPECT_TRUE(check_success(job.finish_job()));
  EXPECT_EQ(job.read_archive("/output"), (Contents{{"half", "ha"}, {"whole", "whole"}}));
  EXPECT_THAT(job.get_files().read_log(), HasSubstr(kHalfWarning));
}

TEST_P(InterruptedWritesTest, SyncedCheckpointFileIsCommittedWithAWarning) {
  InterruptedJob job;
  job.interrupt_synced_file(GetParam(), "/state/rank2");
  EXPECT_TRUE(check_success(job.finish_job()));
  EXPECT_EQ(job.read_archive("/saved").at("rank2"), "ha");
  EXPECT_THAT(job.get_files().read_log(), HasSubstr("before a confirmed close: \"rank2\"\n"));
}

TEST_P(InterruptedWritesTest, TornCheckpointIsNotCommitted) {
  expect_rule_is_needed([] {
    InterruptedJob job;
    job.interrupt_overwrite(GetParam(), "/state/rank1");
    return !job.finish_job(false) && job.read_archive("/saved") == old_generation &&
           job.read_archive("/saved/.mayfly-partial/job").at("rank1") == "ned1";
  });
}

TEST_P(InterruptedWritesTest, RewrittenFileIsCommitted) {
  InterruptedJob job;
  job.interrupt_overwrite(GetParam(), "/state/rank1");
  ASSERT_TRUE(job.write_file("/state/rank1", "new1"));
  job.get_simulation().run_for(20s);
  EXPECT_EQ(job.read_archive("/saved").at("rank1"), "new1");
}

INSTANTIATE_TEST_SUITE_P(Deaths, InterruptedWritesTest,
                         testing::Values(Death::kCrash, Death::kTermination, Death::kNode));

TEST(UnconfirmedCloseTest, ResultOfASuccessfulJobIsPartial) {
  InterruptedJob job;
  job.interrupt_result(Death::kNodeAfterFlush);
  EXPECT_FALSE(job.finish_job());
  EXPECT_TRUE(job.has_partial_result());
}

}  // namespace
}  // namespace mayfly
