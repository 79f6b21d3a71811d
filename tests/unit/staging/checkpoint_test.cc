// The drain of a checkpoint directory, checked against a kill of the whole job at many moments.

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/job/drain_plan.h"
#include "staging/marker_cluster.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using Operation = SimulatedArchive::Operation;
using Contents = std::map<std::string, std::string>;
using testing::HasSubstr;

Transfer make_checkpoint_transfer() {
  return {.direction = Direction::kStageOut,
          .archive_directory = "/saved",
          .store_path = "/state",
          .is_checkpoint = true};
}

Transfer make_result_transfer() { return {Direction::kStageOut, "/output", "/results"}; }

enum class Layout : uint8_t {
  kDirectories,  ///< A directory for each generation. The previous one is deleted after the marker.
  kRenamed,      ///< Each file is replaced by a rename, and the marker last.
  kRewritten,    ///< Each file is truncated and rewritten, and the marker last.
  kRemovedMarker,  ///< The same, but the marker is deleted first.
  kKeptOpen,       ///< The files stay open, are overwritten and synced.
};
constexpr uint64_t kLayoutCount = 5;
constexpr int kRankCount = 3;

/// Writes one result and then one checkpoint for each generation.
class CheckpointingProgram {
 public:
  CheckpointingProgram(DrainCluster& cluster, Layout layout, int generation_count)
      : cluster_(cluster), file_system_(cluster.get_survivor()), layout_(layout) {
    state_ =
        cluster.run_on_survivor(file_system_.make_directory(kRootDirectory, "state", 0755))->id;
    MAYFLY_CHECK(
        cluster.run_on_survivor(file_system_.make_directory(kRootDirectory, "results", 0755))
            .is_ok());
    cluster.spawn_on_survivor(run_generations(generation_count));
  }

  bool is_running() const { return is_running_; }

  /// Returns the generation that a restart would use, or -1, and checks that it is whole.
  int check_checkpoint(const SimulatedArchive& archive, testing::AssertionResult& result) const {
    const Contents files = get_contents(archive.get_tree("/saved"));
    int generation = -1;
    for (const auto& [path, contents] : files) {
      if (!path.ends_with("DONE")) continue;
      generation = std::max(generation, std::stoi(contents));
    }
    for (int rank = 0; rank < kRankCount && generation >= 0; ++rank) {
      const auto found = files.find(get_path(generation, fmt::format("rank{}", rank)));
      if (found != files.end() && found->second == make_state(generation, rank)) continue;
      result = testing::AssertionFailure() << "generation " << generation << " lacks rank " << rank;
    }
    const Contents results = get_contents(archive.get_tree("/output"));
    for (int index = 0; index <= generation; ++index) {
      if (results.contains(std::to_string(index))) continue;
      result = testing::AssertionFailure()
               << "generation " << generation << " lacks result " << index;
    }
    return generation;
  }

 private:
  std::string make_state(int generation, int rank) const {
    const uint64_t size = rank == 0 ? cluster_.get_nodes().get_layout().chunk_size + 100 : 2000;
    return std::string(size, static_cast<char>('A' + generation));
  }

  std::string get_path(int generation, const std::string& name) const {
    return layout_ == Layout::kDirectories ? fmt::format("step{}/{}", generation, name) : name;
  }

  Task<> run_generations(int generation_count) {
    for (int generation = 0; generation < generation_count; ++generation) {
      EXPECT_TRUE(check_success(co_await write_generation(generation)));
      co_await sleep_for(generation == 0 ? 8s
                                         : cluster_.get_simulation().get_random_duration(1s, 2s));
    }
    for (const auto& [path, handle] : handles_)
      EXPECT_TRUE(co_await file_system_.close_file(handle));
    is_running_ = false;
  }

  Task<Status> write_generation(int generation) {
    CO_RETURN_IF_ERROR(
        co_await write_store_file(file_system_, fmt::format("/results/{}", generation), "result"));
    if (layout_ == Layout::kDirectories) {
      CO_RETURN_IF_ERROR(
          co_await file_system_.make_directory(state_, fmt::format("step{}", generation), 0755));
    }
    if (layout_ == Layout::kRemovedMarker && generation > 0) {
      CO_RETURN_IF_ERROR(co_await file_system_.unlink_file(state_, "DONE"));
    }
    for (int rank = 0; rank < kRankCount; ++rank) {
      CO_RETURN_IF_ERROR(co_await write_state(get_path(generation, fmt::format("rank{}", rank)),
                                              make_state(generation, rank)));
      // A straggler's pause can be longer than that after the marker.
      co_await sleep_for(cluster_.get_simulation().get_random_duration(0s, 1500ms));
    }
    CO_RETURN_IF_ERROR(
        co_await write_state(get_path(generation, "DONE"), fmt::format("{:04}", generation)));
    if (layout_ != Layout::kDirectories || generation == 0) co_return {};
    const std::string previous = fmt::format("step{}", generation - 1);
    CO_ASSIGN_OR_RETURN(const Attributes directory,
                        co_await file_system_.look_up(state_, previous));
    for (const char* name : {"DONE", "rank0", "rank1", "rank2"}) {
      CO_RETURN_IF_ERROR(co_await file_system_.unlink_file(directory.id, name));
    }
    co_return co_await file_system_.remove_directory(state_, previous);
  }

  Task<Status> write_state(std::string name, std::string contents) {
    const std::string path = "/state/" + name;
    if (layout_ == Layout::kRenamed) {
      CO_RETURN_IF_ERROR(co_await write_store_file(file_system_, "/temporary", contents));
      co_return co_await rename_store_file(file_system_, "/temporary", path);
    }
    if (layout_ != Layout::kKeptOpen)
      co_return co_await write_store_file(file_system_, path, contents);
    if (!handles_.contains(path)) {
      CO_ASSIGN_OR_RETURN(handles_[path], co_await open_and_write_file(file_system_, path, ""));
    }
    const auto bytes = std::as_bytes(std::span(contents));
    const size_t half = bytes.size() / 2;
    CO_RETURN_IF_ERROR(co_await file_system_.write_file(handles_[path], half, bytes.subspan(half)));
    co_await sleep_for(100ms);
    CO_RETURN_IF_ERROR(co_await file_system_.write_file(handles_[path], 0, bytes.first(half)));
    co_return co_await file_system_.sync_file(handles_[path]);
  }

  DrainCluster& cluster_;
  FileSystem& file_system_;
  const Layout layout_;
  FileId state_;
  std::map<std::string, FileHandle> handles_;
  bool is_running_ = true;
};

/// A slow archive takes about 7 s for a generation, which the program writes every 4 s.
testing::AssertionResult run_checkpointing_job(uint64_t seed) {
  constexpr int kGenerationCount = 12;
  const bool is_archive_slow = seed / 10 % 2 == 1;
  DrainCluster cluster(4, seed, is_archive_slow ? ArchiveLimits{20 * kKiB} : ArchiveLimits{});
  Transfer checkpoint = make_checkpoint_transfer();
  EXPECT_TRUE(checkpoint.marker.add_rule(false, "DONE"));
  EXPECT_TRUE(check_success(cluster.start_job({make_result_transfer(), checkpoint})));
  CheckpointingProgram program(cluster, static_cast<Layout>(seed / 2 % kLayoutCount),
                               kGenerationCount);
  testing::AssertionResult result = testing::AssertionSuccess();
  int generation = -1;
  bool has_committed_during_writes = false;
  const auto check_recovery = [&] {
    SimulatedArchive archive = cluster.get_archive().make_copy();
    RecoveryOptions options = cluster.make_copy_recovery_options();
    options.report_path.clear();
    if (const auto restored = prepare_checkpoint_restore(archive, "/saved", options); !restored) {
      result = testing::AssertionFailure() << restored.get_error().to_string();
    }
    const int previous = std::exchange(generation, program.check_checkpoint(archive, result));
    if (generation < previous)
      result = testing::AssertionFailure() << "lost generation " << previous;
    has_committed_during_writes |=
        generation >= kGenerationCount / 3 && generation < kGenerationCount - 1;
  };
  SeededFault fault(cluster, seed);
  cluster.get_simulation().run_for(20s);
  const bool has_fault = seed % 3 != 0;
  fault.schedule_fault(
      [&](const Operation& operation) {
        if (result && (operation.name == "rename" || operation.name == "unlink")) check_recovery();
      },
      has_fault);
  cluster.get_simulation().run_for(15s);
  if (has_fault) fault.heal_fault();
  cluster.get_simulation().run_until([&] { return !program.is_running(); }, 10min);
  // A fault can restart a commit of 14 s just before its end, and the next one outlasts the
  // program.
  if (is_archive_slow && has_fault)
    cluster.get_simulation().run_until([&] { return has_committed_during_writes; }, 15s);
  if (result && !has_committed_during_writes) {
    result = testing::AssertionFailure() << "the last commit has generation " << generation;
  }
  EXPECT_TRUE(check_success(cluster.finish_job())) << cluster.get_files().read_log();
  EXPECT_EQ(program.check_checkpoint(cluster.get_archive(), result), kGenerationCount - 1);
  EXPECT_EQ(get_contents(cluster.get_archive().get_tree("/saved")).size(), kRankCount + 1U);
  EXPECT_THAT(get_hidden_paths(cluster.get_archive(), "/saved"),
              testing::ElementsAre(".mayfly-checkpoint", ".mayfly-checkpoint/manifest.jsonl"));
  cluster.get_archive().set_faults({});
  return result;
}

using SeededCheckpointTest = testing::TestWithParam<uint64_t>;

TEST_P(SeededCheckpointTest, KillLeavesAWholeGenerationWithItsResults) {
  EXPECT_TRUE(run_checkpointing_job(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededCheckpointTest,
                         testing::Range<uint64_t>(0, get_seed_count()));

using PlantedCheckpointBugTest = testing::TestWithParam<const char*>;

TEST_P(PlantedCheckpointBugTest, SeedsDetectIt) {
  planted_bug = GetParam();
  const absl::Cleanup restore_rules = [] { planted_bug = {}; };
  uint64_t seed = 0;
  while (seed < 30 && run_checkpointing_job(seed)) ++seed;
  EXPECT_LT(seed, 30U);
}

INSTANTIATE_TEST_SUITE_P(Rules, PlantedCheckpointBugTest,
                         testing::Values("checkpoint_forgets_commit"));

/// A running job that has restored `kRestored` from /saved.
class RestoredCluster : public DrainCluster {
 public:
  RestoredCluster() {
    get_archive().add_tree("/saved", {{"rank0", make_file("old0")},
                                      {"rank1", make_file("old1")},
                                      {"excluded", make_file("foreign")}});
    Transfer checkpoint = make_checkpoint_transfer();
    MAYFLY_CHECK(checkpoint.filter.add_rule(false, "excluded").is_ok());
    MAYFLY_CHECK(run_transfer(make_restore_transfer(checkpoint)).is_ok());
    MAYFLY_CHECK(start_job({checkpoint}).is_ok());
  }

  static TreeEntry make_file(std::string contents) {
    return {.attributes = {0644, 1}, .contents = std::move(contents)};
  }

  Contents get_saved_files() { return get_contents(get_archive().get_tree("/saved")); }
  FileId get_directory() { return *run_on_survivor(resolve_store_path(get_survivor(), "/state")); }

  void unlink_file(const std::string& name) {
    ASSERT_TRUE(run_on_survivor(get_survivor().unlink_file(get_directory(), name)));
  }
};

class CheckpointTest : public testing::Test, public RestoredCluster {};

TEST_F(CheckpointTest, RestoredFilesAreNotWrittenBackAlsoByANewLeader) {
  get_archive().set_faults({.before_operation = [](const Operation& operation) {
    EXPECT_THAT(operation.new_path, testing::Not(HasSubstr("rank")));
    return Status();
  }});
  get_nodes().crash_node({0});
  ASSERT_TRUE(write_file("/state/new", "new"));
  EXPECT_TRUE(check_success(finish_job()));
  EXPECT_EQ(
      get_saved_files(),
      (Contents{{"excluded", "foreign"}, {"new", "new"}, {"rank0", "old0"}, {"rank1", "old1"}}));
}

TEST_F(CheckpointTest, DeletesOnlyWhatTheJobHasUnlinked) {
  get_archive().add_tree("/saved",
                         {{"added", make_file("by the user")}, {"rank1", make_file("edited")}});
  unlink_file("rank0");
  unlink_file("rank1");
  ASSERT_TRUE(write_file("/state/new", "new"));
  get_simulation().run_for(10s);
  EXPECT_EQ(
      get_saved_files(),
      (Contents{
          {"added", "by the user"}, {"excluded", "foreign"}, {"new", "new"}, {"rank1", "edited"}}));
}

TEST_F(CheckpointTest, LostShardsDeleteNothing) {
  const Contents expected = get_saved_files();
  get_nodes().crash_node({1});
  get_nodes().crash_node({3});
  get_simulation().run_for(5min);
  EXPECT_EQ(get_saved_files(), expected);
}

TEST_F(CheckpointTest, EmptiedDirectoryIsCommittedOnlyAfterSuccess) {
  unlink_file("rank0");
  unlink_file("rank1");
  get_simulation().run_for(2min);
  EXPECT_THAT(get_saved_files(), testing::Contains(testing::Key("rank1")));
  EXPECT_TRUE(check_success(finish_job()));
  EXPECT_EQ(get_saved_files(), (Contents{{"excluded", "foreign"}}));
}

TEST_F(CheckpointTest, FileAndDirectoryReplaceEachOther) {
  unlink_file("rank0");
  const FileId directory =
      run_on_survivor(get_survivor().make_directory(get_directory(), "rank0", 0755))->id;
  ASSERT_TRUE(write_file("/state/rank0/part", "part"));
  get_simulation().run_for(10s);
  EXPECT_EQ(get_saved_files().at("rank0/part"), "part");
  ASSERT_TRUE(run_on_survivor(get_survivor().unlink_file(directory, "part")));
  ASSERT_TRUE(run_on_survivor(get_survivor().remove_directory(get_directory(), "rank0")));
  ASSERT_TRUE(write_file("/state/rank0", "file"));
  EXPECT_TRUE(check_success(finish_job()));
  EXPECT_EQ(get_saved_files(),
            (Contents{{"excluded", "foreign"}, {"rank0", "file"}, {"rank1", "old1"}}));
}

TEST_F(CheckpointTest, NestedNewDirectoriesAreCommittedAndRestricted) {
  FileId directory = get_directory();
  std::string path;
  for (int depth = 0; depth < 8; ++depth) {
    directory = run_on_survivor(get_survivor().make_directory(directory, "0", 0755))->id;
    path += "0/";
  }
  ASSERT_TRUE(write_file("/state/" + path + "file", "first"));
  get_archive().set_faults({.before_operation = [&](const Operation& operation) {
    if (operation.name == "rename")
      EXPECT_TRUE(get_archive().make_copy().get_attributes(operation.path));
    return Status();
  }});
  get_simulation().run_for(10s);
  EXPECT_EQ(get_saved_files().at(path + "file"), "first");
  for (const FileId id : {directory, get_directory()}) {
    ASSERT_TRUE(run_on_survivor(get_survivor().set_attributes(id, {.mode = 0700})));
  }
  ASSERT_TRUE(write_file("/state/" + path + "file", "private"));
  EXPECT_TRUE(check_success(finish_job()));
  EXPECT_EQ(get_archive().get_attributes("/saved")->preserved.mode, 0700U);
  EXPECT_EQ(get_archive().get_attributes("/saved/0/0/0/0/0/0/0/0")->preserved.mode, 0700U);
}

/// Replaces a worker's state and then its marker every 2 ms, so no two scans are equal.
Task<> run_independent_workers(DrainCluster& cluster, int& step, const bool* is_running) {
  for (; *is_running; ++step) {
    const uint64_t worker = cluster.get_simulation().get_random_below(200);
    for (const char* name : {"state", "done"}) {
      const std::string path = fmt::format("/state/{}{}", name, worker);
      EXPECT_TRUE(co_await write_store_file(cluster.get_survivor(), "/new", std::to_string(step)));
      EXPECT_TRUE(co_await rename_store_file(cluster.get_survivor(), "/new", path));
    }
    co_await sleep_for(2ms);
  }
}

TEST_F(CheckpointTest, DirectoryThatNeverStandsStillIsCommittedAtOneInstant) {
  int step = 0;
  bool is_running = true;
  spawn_on_survivor(run_independent_workers(*this, step, &is_running));
  for (int round = 0; round < 2; ++round) {
    const int earlier_step = step;
    get_simulation().run_for(65s);
    const Contents files = get_contents(recover_copy("/saved").get_tree("/saved"));
    int newest_step = 0;
    int unfinished_count = 0;
    for (int worker = 0; worker < 200; ++worker) {
      const int state = std::stoi(files.at(fmt::format("state{}", worker)));
      const int done = std::stoi(files.at(fmt::format("done{}", worker)));
      EXPECT_GE(state, done);
      unfinished_count += state == done ? 0 : 1;
      newest_step = std::max(newest_step, done);
    }
    EXPECT_LE(unfinished_count, 1);
    EXPECT_GT(newest_step, earlier_step);
  }
  is_running = false;
  get_simulation().run_for(1s);
}

TEST_F(CheckpointTest, ArchiveFaultAtTheEndCostsOnlyTime) {
  get_archive().set_faults({.is_read_only = true});
  get_simulation().schedule_event(5min, [this] { get_archive().set_faults({}); });
  ASSERT_TRUE(write_file("/state/rank0", "new0"));
  EXPECT_TRUE(check_success(finish_job()));
  EXPECT_EQ(get_saved_files().at("rank0"), "new0");
}

TEST(CheckpointRuleTest, FileThatIsBeingRewrittenAtTheEndGoesToThePartialDirectory) {
  expect_rule_is_needed("failure_commits_unclosed_files", []() -> testing::AssertionResult {
    RestoredCluster cluster;
    EXPECT_TRUE(
        cluster.run_on_survivor(open_and_write_file(cluster.get_survivor(), "/state/rank1", "ne")));
    EXPECT_TRUE(cluster.write_file("/state/rank0", "new0"));
    cluster.get_simulation().run_for(50s);
    if (cluster.finish_job(false)) return testing::AssertionFailure();
    const Tree partial = cluster.get_archive().get_tree("/saved/.mayfly-partial/job");
    EXPECT_EQ(get_contents(partial).at("rank1"), "ne");
    return cluster.get_saved_files().at("rank0") == "old0" ? testing::AssertionSuccess()
                                                           : testing::AssertionFailure();
  });
}

// A node that has just joined does not ask the leader before an overwrite.
TEST(CheckpointRuleTest, FileThatIsOverwrittenDuringItsCopyIsNotCommitted) {
  expect_rule_is_needed("checkpoint_ignores_changes", []() -> testing::AssertionResult {
    MarkerCluster cluster({.limits = {20 * kKiB}});
    const size_t size = 8 * cluster.get_nodes().get_layout().chunk_size;
    cluster.save_file("part", std::string(size, '1'));
    cluster.save_file("DONE", "1");
    cluster.get_nodes().crash_node({0});
    cluster.get_simulation().run_for(10s);
    FileSystem& unwatched = cluster.get_nodes().get_node(SeededFault::kSurvivor).get_file_system();
    cluster.run_call(overwrite_store_file(unwatched, "/state/part", std::string(size, '2')));
    const std::string part = cluster.get_checkpoint_after(10min)["part"];
    return testing::AssertionResult(part.find('2') == std::string::npos);
  });
}

TEST(CheckpointRuleTest, ResumedLeaderCannotDeleteALaterFile) {
  expect_rule_is_needed("checkpoint_keeps_fences", []() -> testing::AssertionResult {
    RestoredCluster cluster;
    std::optional<Operation> late_removal;
    cluster.get_archive().set_faults(
        {.before_operation = [&](const Operation& operation) -> Status {
          if (operation.name != "rename" || !operation.path.ends_with("rank0") || late_removal)
            return {};
          late_removal = operation;
          cluster.get_nodes().pause_node(cluster.get_calling_node());
          return Error{EINTR};
        }});
    cluster.unlink_file("rank0");
    cluster.get_simulation().run_for(30s);
    EXPECT_FALSE(cluster.get_saved_files().contains("rank0"));
    EXPECT_TRUE(cluster.write_file("/state/rank0", "old0"));
    cluster.get_simulation().run_for(30s);
    // The paused node had decided on this call. An NFS client resolves ".." in its cache.
    const std::string path = std::filesystem::path(late_removal.value().path).lexically_normal();
    std::ignore = cluster.get_archive().rename_file(path, late_removal->new_path);
    return cluster.get_saved_files().contains("rank0") ? testing::AssertionSuccess()
                                                       : testing::AssertionFailure();
  });
}

TEST(CheckpointRuleTest, CommitWaitsForAResultThatWasRewrittenJustBefore) {
  expect_rule_is_needed("checkpoint_skips_results", []() -> testing::AssertionResult {
    DrainCluster cluster;
    EXPECT_TRUE(cluster.start_job({make_result_transfer(), make_checkpoint_transfer()}));
    for (const char* name : {"state", "results"}) {
      EXPECT_TRUE(cluster.run_on_survivor(
          cluster.get_survivor().make_directory(kRootDirectory, name, 0755)));
    }
    for (const char* step : {"1", "2", "3", "4", "5"}) {
      EXPECT_TRUE(cluster.write_file("/results/total", step));
      EXPECT_TRUE(cluster.write_file("/state/step", step));
      cluster.get_simulation().run_for(3s);
    }
    const SimulatedArchive archive = cluster.recover_copy("/saved");
    EXPECT_EQ(get_contents(archive.get_tree("/saved")).at("step"), "5");
    return get_contents(archive.get_tree("/output")).at("total") == "5"
               ? testing::AssertionSuccess()
               : testing::AssertionFailure();
  });
}

TEST(PreviousCommitTest, LineOfALogDoesNotDisplaceThePreviousCommit) {
  MarkerCluster cluster({.marker = "", .restored = {{"log", "1"}, {"model", "1"}}});
  cluster.save_file("model", "2");
  ASSERT_EQ(cluster.get_checkpoint_after(1min)["model"], "2");
  cluster.run_call(append_to_store_file(cluster.get_survivor(), "/state/log", "2"));
  ASSERT_EQ(cluster.get_checkpoint_after(1min)["log"], "12");
  EXPECT_EQ(
      get_contents(cluster.get_archive().get_tree("/saved/.mayfly-checkpoint/previous/files")),
      (Contents{{"log", "1"}, {"model", "1"}}));
}

TEST(PreviousCommitTest, LongerRewriteAdvancesThePreviousCommit) {
  MarkerCluster cluster({.marker = "", .restored = {{"model", "1"}}});
  for (const std::string generation : {"22", "333"}) {
    cluster.run_call(overwrite_store_file(cluster.get_survivor(), "/state/model", generation));
    ASSERT_EQ(cluster.get_checkpoint_after(1min)["model"], generation);
  }
  EXPECT_EQ(
      get_contents(cluster.get_archive().get_tree("/saved/.mayfly-checkpoint/previous/files")),
      (Contents{{"model", "22"}}));
}

TEST(PreviousCommitTest, PreviousCommitLeavesItsSpaceToAResult) {
  for (const bool has_failed : {false, true}) {
    DrainCluster cluster;
    ASSERT_TRUE(cluster.start_job({make_result_transfer(), make_checkpoint_transfer()}));
    for (const char* path : {"/state", "/results"})
      ASSERT_TRUE(cluster.run_on_survivor(make_store_directory(cluster.get_survivor(), path)));
    ASSERT_TRUE(cluster.write_file("/state/model", "1"));
    cluster.get_simulation().run_for(10s);
    const auto has_previous_commit = [&] {
      return !cluster.get_archive().get_tree("/saved/.mayfly-checkpoint/previous").empty();
    };
    ASSERT_TRUE(has_previous_commit());
    cluster.get_archive().set_faults({.before_operation = [&](const Operation& operation) {
      const bool needs_space = operation.name == "write" && !operation.path.starts_with("/saved");
      return needs_space && has_previous_commit() ? Error{ENOSPC} : Status();
    }});
    ASSERT_TRUE(cluster.write_file("/results/volume", "1"));
    if (has_failed) {
      EXPECT_TRUE(check_success(cluster.finish_job(false)));
    } else {
      cluster.get_simulation().run_for(1min);
    }
    cluster.get_archive().set_faults({});
    EXPECT_EQ(get_contents(cluster.recover_copy("/saved").get_tree("/output")),
              (Contents{{"volume", "1"}}));
  }
}

}  // namespace
}  // namespace mayfly
