// Overlapped stage-out: background passes while an application changes the tree, then the final
// one.

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/drain_cluster.h"
#include "staging/job/job_client.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using Operation = SimulatedArchive::Operation;
using testing::IsEmpty;

constexpr const char* kPrecopyDirectory = "/.mayfly-0000000000000001.precopy";

class PrecopyCluster : public StagingCluster {
 public:
  explicit PrecopyCluster(uint32_t node_count = 4, uint64_t seed = 1, ArchiveLimits limits = {})
      : StagingCluster(node_count, seed, limits) {
    MAYFLY_CHECK(stage_in().is_ok());
    get_archive().add_tree(kPrecopyDirectory, {});
  }

  Result<staging::Totals> run_pass() {
    return staging::run_job(
        make_connector(),
        {.transfer = transfer_, .mode = staging::JobMode::kPrecopy, .pass = {++pass_count_}},
        make_client_options());
  }

  /// Runs the final stage-out, and checks P3 against the store as `node` reads it.
  testing::AssertionResult finish_stage_out(NodeId node = {}) {
    if (!run_transfer(transfer_)) return testing::AssertionFailure() << get_files().read_log();
    EXPECT_TRUE(staging::run_job(
        make_connector(), {.transfer = transfer_, .mode = staging::JobMode::kRemovePrecopies},
        make_client_options()));
    const Tree expected = read_store(node);
    if (auto result = compare_trees(get_output(), expected); !result) return result;
    if (const auto paths = get_hidden_paths(get_archive(), ""); !paths.empty())
      return testing::AssertionFailure() << paths.front() << " remains";
    if (const auto paths = get_archive().get_unsynced_paths(); !paths.empty())
      return testing::AssertionFailure() << paths.front() << " is not durable";
    return compare_report(expected);
  }

  Tree get_precopies() {
    Tree files = get_archive().get_tree("");
    std::erase_if(files, [](const auto& item) {
      return item.second.type == EntryType::kDirectory || !item.first.ends_with(".precopy");
    });
    return files;
  }

  void write_file(const std::string& name, const std::string& contents) {
    ASSERT_TRUE(run_task(write_store_file(get_file_system(), "/data/" + name, contents)));
  }

 private:
  uint64_t pass_count_ = 0;
  const Transfer transfer_{.direction = Direction::kStageOut,
                           .archive_directory = "/output",
                           .store_path = "/data",
                           .precopy_directory = kPrecopyDirectory};
};

class PrecopyTest : public testing::Test, public PrecopyCluster {};

TEST_F(PrecopyTest, PassPublishesNothingAndFinalStageOutTransfersNoData) {
  const uint64_t copied_file_count = run_pass()->copied_file_count;
  EXPECT_EQ(copied_file_count, get_precopies().size());
  EXPECT_EQ(get_archive().get_attributes("/output").get_code(), ENOENT);
  get_archive().set_faults({.before_operation = [](const Operation& operation) {
    if (operation.path.starts_with(kPrecopyDirectory)) return Status();
    EXPECT_THAT(operation.name, testing::Not(testing::AnyOf("read", "write", "creat")));
    if (operation.name == "rename") {
      EXPECT_EQ(get_parent_path(operation.path), get_parent_path(operation.new_path));
    }
    return Status();
  }});
  EXPECT_EQ(run_pass()->copied_file_count, 0U);
  EXPECT_TRUE(finish_stage_out());
}

TEST_F(PrecopyTest, NonAsciiNameIsPublishedWithoutAScratchDirectory) {
  ASSERT_TRUE(run_pass());
  const FileId parent = *run_task(resolve_store_path(get_file_system(), "/data"));
  const FileId directory = run_task(get_file_system().make_directory(parent, "new", 0755))->id;
  ASSERT_TRUE(run_task(get_file_system().create_whole_file(directory, "a", {.mode = 0644})));
  ASSERT_TRUE(run_pass());
  ASSERT_TRUE(run_task(rename_store_file(get_file_system(), "/data/new/a", "/data/new/\u00e9")));
  get_archive().set_faults({.before_operation = [](const Operation& operation) {
    return operation.name == "mkdir" && operation.path.starts_with("/output/new/")
               ? Status(Error{EDQUOT})
               : Status();
  }});
  std::ignore = finish_stage_out();
  EXPECT_TRUE(get_archive().get_attributes("/output/new/\u00e9"));
}

TEST_F(PrecopyTest, PassFreesThePrecopyOfADeletedFile) {
  ASSERT_TRUE(run_pass());
  get_simulation().run_for(1s);
  const size_t precopy_count = get_precopies().size();
  const FileId directory = *run_task(resolve_store_path(get_file_system(), "/data"));
  ASSERT_TRUE(run_task(get_file_system().unlink_file(directory, "large")));
  ASSERT_TRUE(run_pass());
  get_simulation().run_for(1s);
  EXPECT_EQ(get_precopies().size(), precopy_count - 1);
}

TEST_F(PrecopyTest, PassLeavesAFileThatIsOpenForWriting) {
  ASSERT_TRUE(run_pass());
  const FileHandle handle = *run_task(open_and_write_file(get_file_system(), "/data/log", "text"));
  EXPECT_EQ(run_pass()->copied_file_count, 0U);
  ASSERT_TRUE(run_task(get_file_system().close_file(handle)));
  get_simulation().run_for(1s);
  EXPECT_EQ(run_pass()->copied_file_count, 1U);
}

TEST_F(PrecopyTest, FileThatIsRewrittenEveryTwoSecondsIsCopiedAtGrowingIntervals) {
  ASSERT_TRUE(run_pass());
  uint64_t copy_count = 0;
  for (int index = 0; index < 10; ++index) {
    write_file("checkpoint", std::to_string(index));
    get_simulation().run_for(2s);
    copy_count += run_pass()->copied_file_count;
  }
  EXPECT_EQ(copy_count, 3U);
  EXPECT_TRUE(finish_stage_out());
}

TEST_F(PrecopyTest, RenamedFilesAndDirectoriesAreNotCopiedAgain) {
  ASSERT_TRUE(run_task(get_file_system().make_directory(
      *run_task(resolve_store_path(get_file_system(), "/data")), "scan.tmp", 0755)));
  write_file("scan.tmp/slice.tmp", "slice");
  ASSERT_TRUE(run_pass());
  get_simulation().run_for(1s);
  ASSERT_TRUE(run_task(
      rename_store_file(get_file_system(), "/data/scan.tmp/slice.tmp", "/data/scan.tmp/slice")));
  ASSERT_TRUE(run_task(rename_store_file(get_file_system(), "/data/scan.tmp", "/data/scan")));
  EXPECT_EQ(run_pass()->copied_file_count, 0U);
  EXPECT_TRUE(finish_stage_out());
  EXPECT_THAT(get_files().read_log(), testing::Not(testing::HasSubstr("copied 1 file")));
}

TEST_F(PrecopyTest, TableOutgrowsTheStagingBudget) {
  for (int index = 0; index < 1000; ++index) write_file(std::to_string(index), "");
  const staging::Totals totals = *run_pass();
  EXPECT_EQ(totals.copied_file_count, totals.found_file_count);
  EXPECT_EQ(run_pass()->copied_file_count, 0U);
}

TEST_F(PrecopyTest, PrecopyThatCannotBeRenamedIsCopiedAgain) {
  ASSERT_TRUE(run_pass());
  get_archive().set_faults({.before_operation = [](const Operation& operation) {
    return operation.name == "rename" && operation.path.ends_with(".precopy") ? Error{EXDEV}
                                                                              : Status();
  }});
  EXPECT_TRUE(finish_stage_out());
}

TEST_F(PrecopyTest, PrecopyThatReadsBackWrongIsDiscarded) {
  get_archive().set_faults({.corrupts_read = [](uint64_t) { return true; }});
  EXPECT_EQ(run_pass()->copied_bytes, get_input().at("symlink").contents.size());
  for (const auto& [path, file] : get_precopies()) {
    if (file.type == EntryType::kRegular) EXPECT_THAT(file.contents, IsEmpty());
  }
}

TEST(PrecopyRuleTest, ModifiedPrecopyIsNotPublished) {
  expect_rule_is_needed("staging_ignores_archive_changes", [] {
    PrecopyCluster cluster;
    EXPECT_TRUE(cluster.run_pass());
    Tree precopies = cluster.get_precopies();
    for (auto& [path, file] : precopies) std::ranges::reverse(file.contents);
    cluster.get_archive().add_tree("/", precopies);
    return cluster.finish_stage_out();
  });
}

/// Rewrites, replaces, moves and deletes a few files in /data and in a subdirectory, which it
/// renames too. Operations may fail: the final check compares the archive with the store.
class RandomApplication {
 public:
  explicit RandomApplication(StagingCluster& cluster)
      : cluster_(cluster), file_system_(cluster.get_file_system(SeededFault::kSurvivor)) {
    SimulatedNode& node = cluster.get_nodes().get_node(SeededFault::kSurvivor);
    root_ = *node.run_task(resolve_store_path(file_system_, "/data"));
    subdirectory_ = node.run_task(file_system_.make_directory(root_, subdirectory_name_, 0755))->id;
    node.get_executor().post([this, &node] { node.get_executor().spawn(run_operations()); });
  }

  bool is_running() const { return is_running_; }

 private:
  static constexpr int kOperationCount = 80;

  uint64_t draw_below(uint64_t limit) { return cluster_.get_simulation().get_random_below(limit); }
  FileId draw_directory() { return draw_below(2) == 0 ? root_ : subdirectory_; }
  std::string draw_name() {
    return std::array{"small", "large", "sparse", "result"}[draw_below(4)];
  }

  Task<> run_operations() {
    for (int index = 0; index < kOperationCount; ++index) {
      co_await sleep_for(cluster_.get_simulation().get_random_duration(0ms, 200ms));
      std::ignore = co_await run_operation(draw_directory(), draw_name());
    }
    is_running_ = false;
  }

  Task<Status> run_operation(FileId directory, std::string name) {
    switch (draw_below(6)) {
      case 0:
        co_return co_await file_system_.unlink_file(directory, name);
      case 1:
        co_return co_await file_system_.rename_entry(directory, name, draw_directory(), draw_name(),
                                                     true);
      case 2:
        name = std::exchange(subdirectory_name_, subdirectory_name_ + "+");
        co_return co_await file_system_.rename_entry(root_, name, root_, subdirectory_name_, true);
      default:
        co_return co_await overwrite_range(directory, name);
    }
  }

  /// Restores the mtime and often keeps the size, so that neither reveals the change.
  Task<Status> overwrite_range(FileId directory, std::string name) {
    CO_ASSIGN_OR_RETURN(
        const OpenedFile file,
        co_await file_system_.create_file(directory, name, 0644,
                                          {.is_writable = true, .truncates = draw_below(4) == 0}));
    const std::string bytes = cluster_.make_random_file(100).contents;
    const uint64_t offset = draw_below(3 * cluster_.get_nodes().get_layout().chunk_size);
    std::ignore =
        co_await file_system_.write_file(file.handle, offset, std::as_bytes(std::span(bytes)));
    CO_RETURN_IF_ERROR(co_await file_system_.close_file(file.handle));
    CO_RETURN_IF_ERROR(co_await file_system_.set_attributes(
        file.attributes.id, {.mtime_ns = file.attributes.mtime_ns}));
    co_return {};
  }

  StagingCluster& cluster_;
  FileSystem& file_system_;
  FileId root_;
  FileId subdirectory_;
  std::string subdirectory_name_ = "work";
  bool is_running_ = true;
};

/// The fault hits a background pass in two of three seeds, and the final stage-out in the third.
testing::AssertionResult run_overlapped_stage_out(uint64_t seed) {
  PrecopyCluster cluster(3 + seed / 30 % 3, seed,
                         seed % 7 < 2 ? ArchiveLimits{4 * kMiB, 3} : ArchiveLimits{});
  SeededFault fault(cluster, seed);
  RandomApplication application(cluster);
  if (seed % 3 != 0) fault.schedule_fault();
  while (application.is_running()) {
    EXPECT_TRUE(cluster.run_pass());
    cluster.get_simulation().run_for(200ms);
  }
  // A node that returns now makes its late calls during the final stage-out.
  if (seed % 3 == 1) fault.heal_fault();
  if (seed % 3 == 0) fault.schedule_fault();
  if (auto result = cluster.finish_stage_out(SeededFault::kSurvivor); !result) return result;
  const Tree archive = clear_directory_mtimes(cluster.get_output());
  fault.end_fault();
  EXPECT_THAT(get_hidden_paths(cluster.get_archive(), ""), IsEmpty());
  return compare_trees(clear_directory_mtimes(cluster.get_output()), archive);
}

using SeededPrecopyTest = testing::TestWithParam<uint64_t>;

TEST_P(SeededPrecopyTest, ArchiveEqualsTheStoreAndHasNothingStale) {
  EXPECT_TRUE(run_overlapped_stage_out(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededPrecopyTest, testing::Range<uint64_t>(0, get_seed_count()));

TEST(PrecopyRuleTest, SeedsDetectPlantedBugs) {
  const absl::Cleanup restore_rules = [] { planted_bug = {}; };
  for (const std::string_view bug_name : {"staging_ignores_version", "staging_keeps_precopies"}) {
    planted_bug = bug_name;
    uint64_t seed = 0;
    while (seed < 30 && run_overlapped_stage_out(seed)) ++seed;
    EXPECT_LT(seed, 30U) << bug_name;
  }
}

}  // namespace
}  // namespace mayfly
