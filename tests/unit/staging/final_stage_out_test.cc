#include "staging/job/final_stage_out.h"

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/job/owner_stage_out.h"
#include "staging/staging_cluster.h"
#include "staging/transfer/checksum.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using Operation = SimulatedArchive::Operation;

constexpr Duration kTimeout = 10min;

enum class Driver : uint8_t { kOwner, kDaemons };

Tree select_files(Tree tree) {
  std::erase_if(tree, [](const auto& item) { return item.second.type == EntryType::kDirectory; });
  return tree;
}

/// Stages /data out to /output, from `mayfly run` or from the daemons after its death.
class FinalStageOutTest : public testing::TestWithParam<Driver>, public StagingCluster {
 protected:
  void SetUp() override {
    ASSERT_TRUE(check_success(stage_in()));
    std::filesystem::remove(get_files().get_report_path());
    plan_ = {.transfers = {{.direction = Direction::kStageOut,
                            .archive_directory = "/output",
                            .store_path = "/data",
                            .mount = ArchiveMount()}},
             .report_paths = {get_files().get_report_path()},
             .policy = {.archive_timeout_ns = kTimeout.count()}};
    set_fault([](const Operation&) { return Status(); });
  }
  void TearDown() override { planted_bug = {}; }

  StageOutPlan& get_plan() { return plan_; }
  void use_fallback() { plan_.policy.fallback_directory = get_files().get_path("fallback"); }
  std::string get_fallback_path(std::string_view name) const {
    return get_files().get_path(fmt::format("fallback/mayfly-job/{}", name));
  }

  /// Returns the time since the stage-out first used /output.
  Duration get_elapsed_time() {
    if (!start_time_) start_time_ = get_simulation().get_time();
    return get_simulation().get_time() - *start_time_;
  }

  /// Applies `fault` to the operations on /output.
  void set_fault(std::function<Status(const Operation&)> fault) {
    get_archive().set_faults({.before_operation = [=, this](const Operation& operation) {
      if (!operation.path.starts_with("/output")) return Status();
      get_elapsed_time();
      return fault(operation);
    }});
  }

  /// Fails the writes to the temporary files of the staged directory itself.
  void fail_top_level_writes(int code, Duration duration = 1000h) {
    set_fault([=, this](const Operation& operation) {
      const bool fails = operation.name == "write" && std::ranges::count(operation.path, '/') == 2;
      return fails && get_elapsed_time() < duration ? Status(Error{code}) : Status();
    });
  }

  void hang_after_operations(int count) {
    set_fault([=, this](const Operation&) {
      if (++operation_count_ > count) hang_current_call();
      return Status();
    });
  }

  void run_stage_out() {
    if (GetParam() == Driver::kOwner) {
      DrainClient drain(make_connector(), make_client_options());
      outcome_ =
          run_stage_out_as_owner(make_connector(), drain, plan_, make_client_options(), [this] {
            return end_time_ ? std::optional(*end_time_ - get_simulation().get_time())
                             : std::nullopt;
          });
      return;
    }
    {
      DaemonChannel channel = *open_channel({});
      ASSERT_TRUE(check_success(
          call_session(channel, staging::RenewPlan{.sequence = 1, .plan = plan_}, 2s)));
    }
    ASSERT_TRUE(get_simulation().run_until([&] { return !get_finished_nodes().empty(); }, 1h));
  }

  void set_remaining_time(Duration duration) {
    end_time_ = get_simulation().get_time() + duration;
    plan_.end_time_ns =
        get_nodes().get_node({}).get_executor().get_wall_time_ns() + duration.count();
  }
  bool has_time_left() { return end_time_ && get_simulation().get_time() < *end_time_; }

  testing::AssertionResult compare_output() {
    const testing::AssertionResult result = compare_trees(get_output(), get_input());
    return result ? compare_report(get_input()) : result;
  }

  /// Checks that each input file has one line, which leads to its contents. Returns how many of
  /// the lines are of saved copies.
  size_t expect_every_file_is_reachable() {
    Tree files = select_files(get_input());
    const Tree everything = get_archive().get_tree("");
    size_t saved_count = 0;
    for (const auto& [directory, record, job_label, store_path] : get_files().read_report()) {
      if (record.type == EntryType::kDirectory) continue;
      const auto file = files.extract(record.path);
      const std::string path =
          record.saved_copy ? record.saved_copy->path : join_path(directory, record.path);
      if (!file || !everything.contains(path.substr(1))) {
        ADD_FAILURE() << "duplicate or missing " << path;
        continue;
      }
      EXPECT_EQ(record.error.has_value(), record.saved_copy.has_value()) << path;
      EXPECT_EQ(everything.at(path.substr(1)), file.mapped()) << path;
      EXPECT_EQ(record.saved_copy ? record.saved_copy->checksum : record.checksum,
                compute_crc64(file.mapped().contents));
      saved_count += record.saved_copy ? 1 : 0;
    }
    EXPECT_THAT(files, IsEmpty());
    return saved_count;
  }

  void expect_partial_file(const std::string& name, const std::string& directory,
                           const std::string& contents) {
    EXPECT_FALSE(get_output().contains(name));
    EXPECT_EQ(get_archive().get_tree(directory)[name].contents, contents);
    const SavedCopy expected{join_path(directory, name), contents.size(), compute_crc64(contents),
                             true};
    const auto has_copy = [&](const ReportLine& line) {
      return line.record.path == name && line.record.error && line.record.saved_copy == expected;
    };
    EXPECT_EQ(std::ranges::count_if(get_files().read_report(), has_copy), 1);
  }

  /// Returns the acknowledged contents of /data/unclosed, which have several chunks.
  std::string write_unclosed_file(NodeId node) {
    std::string contents = make_random_file(3 * get_nodes().get_layout().chunk_size).contents;
    EXPECT_TRUE(
        run_task(open_and_write_file(get_file_system(node), "/data/unclosed", contents), node));
    return contents;
  }

  void lose_node(NodeId node) {
    get_nodes().crash_node(node);
    get_simulation().run_for(30s);
  }

  const std::optional<staging::StageOutOutcome>& get_outcome() const { return outcome_; }

 private:
  StageOutPlan plan_;
  std::optional<TimePoint> start_time_;
  std::optional<TimePoint> end_time_;
  int operation_count_ = 0;
  std::optional<staging::StageOutOutcome> outcome_;
};

TEST_P(FinalStageOutTest, WaitsForEachKindOfFault) {
  constexpr std::array kCodes = {ENOSPC, EDQUOT, EIO, ESTALE, EROFS};
  set_fault([&](const Operation& operation) {
    const size_t index = get_elapsed_time() / 100s;
    return index < kCodes.size() && operation.name != "lstat" ? Status(Error{kCodes.at(index)})
                                                              : Status();
  });
  run_stage_out();
  EXPECT_TRUE(compare_output());
  EXPECT_THAT(get_archive().get_unsynced_paths(), IsEmpty());
  EXPECT_LT(get_elapsed_time(), 500s + 1min);
}

TEST_P(FinalStageOutTest, RetryCountsEachFileOnce) {
  fail_top_level_writes(ENOSPC, 1min);
  run_stage_out();
  EXPECT_TRUE(compare_output());
  if (const auto& outcome = get_outcome()) {
    uint64_t byte_count = 0;
    for (const auto& [path, file] : select_files(get_input())) byte_count += file.contents.size();
    EXPECT_TRUE(check_success(outcome->status));
    EXPECT_EQ(outcome->counts.verified_bytes, byte_count);
    EXPECT_THAT(get_files().read_log(), HasSubstr("No space left on device); keeping the store"));
  }
}

TEST_P(FinalStageOutTest, DetectsPlantedBugOfGivingUp) {
  planted_bug = "staging_gives_up_at_archive_fault";
  fail_top_level_writes(ENOSPC, 1min);
  run_stage_out();
  EXPECT_FALSE(compare_output());
}

TEST_P(FinalStageOutTest, GivesUpAfterTheTimeoutAndNamesTheFiles) {
  fail_top_level_writes(EDQUOT);
  run_stage_out();
  EXPECT_GE(get_elapsed_time(), kTimeout);
  EXPECT_LT(get_elapsed_time(), kTimeout + 1min);
  const auto failures = get_failures();
  for (const auto& [path, file] : select_files(get_input())) {
    EXPECT_NE(failures.contains(path), get_output().contains(path)) << path;
  }
  EXPECT_THAT(failures.at("large"), HasSubstr("quota"));
  if (get_outcome()) {
    EXPECT_THAT(get_files().read_log(), HasSubstr("failed: \"/output/large\""));
    EXPECT_THAT(get_files().read_log(),
                HasSubstr(fmt::format("giving up {} files", failures.size())));
  }
}

TEST_P(FinalStageOutTest, WritesTheReportBeforeTheJobEnds) {
  get_plan().policy.archive_timeout_ns = Duration(10h).count();
  set_remaining_time(8min);
  fail_top_level_writes(ENOSPC);
  run_stage_out();
  EXPECT_TRUE(has_time_left());
  EXPECT_TRUE(get_failures().contains("large"));
  get_simulation().run_for(10s);
  EXPECT_FALSE(has_time_left());
}

TEST_P(FinalStageOutTest, DefaultWaitsUntilTheJobEnds) {
  get_plan().policy.waits_until_job_end = true;
  set_remaining_time(2 * kTimeout);
  fail_top_level_writes(ENOSPC);
  run_stage_out();
  EXPECT_TRUE(has_time_left());
  EXPECT_TRUE(get_failures().contains("large"));
  get_simulation().run_for(10s);
  EXPECT_FALSE(has_time_left());
}

TEST_P(FinalStageOutTest, DefaultWithoutKnownEndOutlastsTheTimeout) {
  get_plan().policy.waits_until_job_end = true;
  fail_top_level_writes(EIO, kTimeout + 2min);
  run_stage_out();
  EXPECT_TRUE(compare_output());
}

TEST_P(FinalStageOutTest, DefaultUsesTheFallbackAfterTheTimeout) {
  get_plan().policy.waits_until_job_end = true;
  use_fallback();
  fail_top_level_writes(EIO);
  run_stage_out();
  EXPECT_LT(get_elapsed_time(), kTimeout + 1min);
  EXPECT_GT(expect_every_file_is_reachable(), 0);
}

TEST_P(FinalStageOutTest, DefaultReturnsToTheArchiveIfTheFallbackFails) {
  get_plan().policy.waits_until_job_end = true;
  use_fallback();
  get_archive().set_faults({.before_operation = [this](const Operation& operation) {
    const bool is_failing =
        !operation.path.starts_with("/output") || get_elapsed_time() < 2 * kTimeout + 2min;
    return operation.name == "write" && is_failing ? Status(Error{ENOSPC}) : Status();
  }});
  run_stage_out();
  EXPECT_TRUE(compare_output());
}

TEST_P(FinalStageOutTest, DoesNotWaitForWhatWaitingCannotFix) {
  get_plan().transfers.push_back({Direction::kStageOut, "/other", "/absent"});
  const FileId file = *run_task(resolve_store_path(get_file_system(), "/data/small"));
  ASSERT_TRUE(run_task(get_file_system().set_attributes(file, {.marks_damaged = true})));
  get_archive().add_tree("/output", {{"large", {EntryType::kDirectory, {0755}}}});
  run_stage_out();
  EXPECT_THAT(get_failures(), testing::UnorderedElementsAre(testing::Key(""), testing::Key("small"),
                                                            testing::Key("large")));
  EXPECT_LT(get_elapsed_time(), 30s);
}

TEST_P(FinalStageOutTest, WritesNothingWhileTheMountIsMissing) {
  for (const bool has_bug : {false, true}) {
    if (has_bug && GetParam() == Driver::kDaemons) return;  // They run only one plan.
    planted_bug = has_bug ? "staging_ignores_missing_mount" : "";
    const TimePoint mount_time = get_simulation().get_time() + 8min;
    const auto is_mounted = [&] { return get_simulation().get_time() >= mount_time; };
    set_mount_check([&](NodeId) { return is_mounted() ? Status() : Error{ENOMEDIUM}; });
    bool has_used_local_directory = false;
    set_fault([&](const Operation&) {
      has_used_local_directory = has_used_local_directory || !is_mounted();
      return Status();
    });
    run_stage_out();
    EXPECT_EQ(has_used_local_directory, has_bug);
    EXPECT_TRUE(compare_output());
  }
}

TEST_P(FinalStageOutTest, OtherNodesWriteForOneWithoutTheMount) {
  // Rank 0 is also the first coordinator.
  const NodeId unmounted{GetParam() == Driver::kOwner ? 0U : 2U};
  set_mount_check([=](NodeId node) { return node == unmounted ? Error{ENOMEDIUM} : Status(); });
  set_fault([&](const Operation&) {
    EXPECT_NE(get_calling_node(), unmounted);
    return Status();
  });
  run_stage_out();
  EXPECT_TRUE(compare_output());
}

TEST_P(FinalStageOutTest, OtherNodesWriteForOneWithAReadOnlyMount) {
  set_fault([&](const Operation& operation) {
    const bool writes = operation.name != "lstat" && operation.name != "opendir";
    return writes && get_calling_node() == NodeId{2} ? Error{EROFS} : Status();
  });
  run_stage_out();
  EXPECT_TRUE(compare_output());
}

TEST_P(FinalStageOutTest, OtherNodesWriteForOneWhoseCallsHang) {
  int call_count = 0;
  set_fault([&](const Operation&) {
    if (get_calling_node() == NodeId{2} && ++call_count > 50) hang_current_call();
    return Status();
  });
  run_stage_out();
  EXPECT_TRUE(compare_output());
  EXPECT_LT(get_elapsed_time(), 1min);
}

TEST_P(FinalStageOutTest, EntriesOfNewAncestorsAreSyncedAfterAFault) {
  get_archive().add_tree("/output", {});
  get_plan().transfers.front().archive_directory = "/output/a/b/c";
  set_fault([&](const Operation& operation) {
    const bool fails = operation.name == "fsync" && operation.path == "/output";
    return fails && get_elapsed_time() < 1min ? Error{EIO} : Status();
  });
  run_stage_out();
  EXPECT_THAT(get_failures(), IsEmpty());
  EXPECT_THAT(get_archive().get_unsynced_paths(), IsEmpty());
}

TEST_P(FinalStageOutTest, OtherNodesWriteForTheFirstOnesWithoutTheMount) {
  const auto is_mounted = [](NodeId node) { return node.value >= 2; };
  set_mount_check([&](NodeId node) { return is_mounted(node) ? Status() : Error{ENOMEDIUM}; });
  set_fault([&](const Operation&) {
    EXPECT_TRUE(is_mounted(get_calling_node()));
    return Status();
  });
  run_stage_out();
  EXPECT_TRUE(compare_output());
}

TEST_P(FinalStageOutTest, DetectsPlantedBugOfAnUnmountedPlanRunner) {
  planted_bug = "unmounted_holder_keeps_its_role";
  set_mount_check([](NodeId node) { return node == NodeId{0} ? Error{ENOMEDIUM} : Status(); });
  run_stage_out();
  EXPECT_EQ(get_output().empty(), GetParam() == Driver::kDaemons);
}

TEST_P(FinalStageOutTest, LaterFaultDoesNotWithdrawVerifiedFiles) {
  for (const bool has_bug : {false, true}) {
    if (has_bug && GetParam() == Driver::kDaemons) return;
    planted_bug = has_bug ? "staging_forgets_earlier_passes" : "";
    // The failed sync of the top directory makes the retry cover everything.
    const TimePoint outage_time = get_simulation().get_time() + 7min;
    set_fault([&](const Operation& operation) {
      const bool fails = get_simulation().get_time() > outage_time ||
                         (operation.name == "fsync" && operation.path == "/output");
      return fails ? Error{EIO} : Status();
    });
    run_stage_out();
    const auto is_verified = [](const ReportLine& line) { return !line.record.error; };
    EXPECT_EQ(std::ranges::none_of(get_files().read_report(), is_verified), has_bug);
    std::filesystem::remove(get_files().get_report_path());
  }
}

TEST_P(FinalStageOutTest, FallbackGetsOnlyWhatTheArchiveLacks) {
  use_fallback();
  fail_top_level_writes(ENOSPC);
  run_stage_out();
  const size_t saved_count = expect_every_file_is_reachable();
  EXPECT_EQ(saved_count, select_files(get_input()).size() - select_files(get_output()).size());
  EXPECT_EQ(saved_count,
            select_files(get_archive().get_tree(get_fallback_path("files/data"))).size());
  EXPECT_EQ(read_whole_file(get_fallback_path("report.jsonl")),
            read_whole_file(get_files().get_report_path()));
  EXPECT_EQ(std::filesystem::status(get_fallback_path("")).permissions(),
            std::filesystem::perms::owner_all);
}

TEST_P(FinalStageOutTest, HungArchiveDoesNotBlockTheFallback) {
  use_fallback();
  set_remaining_time(9min);
  hang_after_operations(400);
  run_stage_out();
  const size_t saved_count = expect_every_file_is_reachable();
  EXPECT_GT(saved_count, 0);
  EXPECT_LT(saved_count, select_files(get_input()).size());
  EXPECT_TRUE(has_time_left());
}

TEST_P(FinalStageOutTest, TransfersShareOneWaitForAHungArchive) {
  use_fallback();
  for (const char* destination : {"/output/second", "/output/third"})
    get_plan().transfers.push_back({Direction::kStageOut, destination, "/data"});
  const Duration takeover_delay(GetParam() == Driver::kOwner ? 0 : EndingPolicy().owner_timeout_ns);
  set_remaining_time(takeover_delay + 15s);
  hang_after_operations(0);
  run_stage_out();
  EXPECT_TRUE(has_time_left());
  EXPECT_EQ(select_files(get_archive().get_tree(get_fallback_path("files/data"))),
            select_files(get_input()));
}

TEST_P(FinalStageOutTest, HungArchiveEndsWithEveryFileNamed) {
  hang_after_operations(400);
  run_stage_out();
  EXPECT_GE(get_elapsed_time(), kTimeout);
  EXPECT_LT(get_elapsed_time(), kTimeout + 1min);
  Tree files = select_files(get_input());
  for (const auto& [directory, record, job_label, store_path] : get_files().read_report()) {
    if (record.type == EntryType::kDirectory) continue;
    EXPECT_EQ(files.erase(record.path), 1) << record.path;
    if (!record.error) EXPECT_EQ(get_output()[record.path], get_input()[record.path]);
  }
  EXPECT_THAT(files, IsEmpty());
}

TEST_P(FinalStageOutTest, OpenFileIsSavedAsPartial) {
  const std::string contents = write_unclosed_file({2});
  run_stage_out();
  expect_partial_file("unclosed", "/output/.mayfly-partial/job", contents);
  EXPECT_EQ(get_failures().size(), 1);
}

TEST_P(FinalStageOutTest, FileWithAFailedWritebackIsSavedAsPartial) {
  const FileId file = *run_task(resolve_store_path(get_file_system(), "/data/small"));
  ASSERT_TRUE(run_task(
      get_file_system().set_attributes(file, {.marks_damaged = true, .keeps_readable = true})));
  run_stage_out();
  expect_partial_file("small", "/output/.mayfly-partial/job", get_input().at("small").contents);
}

TEST_P(FinalStageOutTest, FileOfLostWriterIsSavedAsPartial) {
  const std::string contents = write_unclosed_file({2});
  lose_node({2});
  run_stage_out();
  expect_partial_file("unclosed", "/output/.mayfly-partial/job", contents);
}

TEST_P(FinalStageOutTest, DetectsPlantedBugOfIgnoringLostWriter) {
  planted_bug = "staging_ignores_lost_writer";
  write_unclosed_file({2});
  lose_node({2});
  run_stage_out();
  EXPECT_TRUE(get_output().contains("unclosed"));
}

TEST_P(FinalStageOutTest, OpenFileReachesTheFallbackAsPartial) {
  use_fallback();
  const std::string contents = write_unclosed_file({2});
  set_fault([](const Operation&) { return Error{ESTALE}; });
  run_stage_out();
  expect_partial_file("unclosed", get_fallback_path("partial/data"), contents);
  EXPECT_FALSE(get_archive().get_tree(get_fallback_path("files/data")).contains("unclosed"));
}

TEST_P(FinalStageOutTest, UncommittedCheckpointGetsNoFinalName) {
  get_plan().transfers.front().is_checkpoint = true;
  set_fault([this](const Operation&) { return get_elapsed_time() < 1min ? Error{EIO} : Status(); });
  run_stage_out();
  EXPECT_EQ(expect_every_file_is_reachable(), select_files(get_input()).size());
  EXPECT_TRUE(compare_trees(get_archive().get_tree("/output/.mayfly-partial/job"), get_input()));
}

TEST_P(FinalStageOutTest, ReportOfUnfinishedJobStartsWithItsCause) {
  get_plan().unfinished_cause = "COMMAND exited with code 3";
  run_stage_out();
  const std::vector<ReportLine> lines = get_files().read_report();
  ReportLine expected = make_unfinished_job_line("/output", "COMMAND exited with code 3");
  expected.job_label = "job";
  EXPECT_EQ(lines.at(0), expected);
  EXPECT_EQ(lines.size(), select_files(get_input()).size() + 1);
}

TEST_P(FinalStageOutTest, OwnerThatReachesNoDaemonKeepsTheReport) {
  run_stage_out();
  for (const NodeId node : get_nodes().get_live_nodes()) get_nodes().crash_node(node);
  DrainClient drain(make_connector(), make_client_options());
  const Status status =
      run_stage_out_as_owner(make_connector(), drain, get_plan(), make_client_options(), [] {
        return std::nullopt;
      }).status;
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().to_string(), HasSubstr("kept the report"));
  EXPECT_TRUE(compare_output());
}

INSTANTIATE_TEST_SUITE_P(, FinalStageOutTest, testing::Values(Driver::kOwner, Driver::kDaemons),
                         [](const auto& info) {
                           return info.param == Driver::kOwner ? "Owner" : "Daemons";
                         });

}  // namespace
}  // namespace mayfly
