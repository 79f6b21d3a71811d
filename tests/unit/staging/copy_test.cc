// Staging while no node fails.

#include <gmock/gmock.h>

#include "base/condition.h"
#include "base/planted_bug.h"
#include "staging/archive/temporary_name.h"
#include "staging/staging_cluster.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using Operation = SimulatedArchive::Operation;

bool is_temporary_file_of(const std::string& path, std::string_view name) {
  const auto parsed = staging::parse_temporary_name(get_last_component(path));
  return parsed && parsed->name_hash == staging::hash_name(name);
}

Tree remove_paths(Tree tree, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) tree.erase(path);
  return tree;
}

class StageInTest : public testing::Test, public StagingCluster {
 protected:
  void set_archive_hook(std::function<Status(const Operation&)> hook) {
    get_archive().set_faults({.before_operation = std::move(hook)});
  }
};

class StageOutTest : public StageInTest {
 protected:
  void SetUp() override { ASSERT_TRUE(check_success(stage_in())); }

  /// Starts `make_task()` on rank 0 whenever a copy of the file "large" starts, `count` times.
  void run_during_copies(int count, std::function<Task<Status>()> make_task) {
    const auto is_trigger = [count](const Operation& operation) mutable {
      return operation.name == "creat" && is_temporary_file_of(operation.path, "large") &&
             count-- > 0;
    };
    run_at_operations(is_trigger, std::move(make_task));
  }

  void run_at_operations(std::function<bool(const Operation&)> is_trigger,
                         std::function<Task<Status>()> make_task) {
    set_archive_hook([=, this](const Operation& operation) -> Status {
      if (is_trigger(operation)) {
        Executor& executor = get_nodes().get_node({}).get_executor();
        executor.post([&executor, make_task] { executor.spawn(expect_success(make_task())); });
      }
      return {};
    });
  }

  static Task<> expect_success(Task<Status> task) {
    const Status status = co_await task;
    EXPECT_TRUE(check_success(status));
  }

  void expect_only_failure(const std::string& path, const std::string& message) {
    EXPECT_EQ(stage_out().get_code(), EIO);
    EXPECT_THAT(get_failures(), ElementsAre(Pair(path, HasSubstr(message))));
    EXPECT_THAT(get_files().read_log(), HasSubstr(fmt::format("failed: \"/output/{}\"", path)));
    EXPECT_TRUE(compare_trees(get_output(), remove_paths(get_input(), {path})));
  }
};

TEST_F(StageInTest, CopiesEveryKindOfEntry) {
  ASSERT_TRUE(check_success(stage_in()));
  EXPECT_TRUE(compare_trees(read_store(), get_input()));
  EXPECT_TRUE(compare_report(get_input()));
}

/// The parameter says whether idle nodes may take over work.
class StageInPlacementTest : public StageInTest, public testing::WithParamInterface<bool> {
 protected:
  StageInPlacementTest() { planted_bug = GetParam() ? "" : "takeover_finds_no_node"; }
  ~StageInPlacementTest() override { planted_bug = {}; }
};

INSTANTIATE_TEST_SUITE_P(Takeover, StageInPlacementTest, testing::Bool());

TEST_P(StageInPlacementTest, PrimaryOpensSmallFileOnceAndAllNodesShareLargeFile) {
  Tree tree;
  for (int index = 0; index < 1500; ++index) tree[std::to_string(index)] = make_random_file(10);
  get_archive().add_tree("/input", tree);
  std::map<std::string, std::vector<NodeId>> opening_nodes;
  set_archive_hook([&](const Operation& operation) {
    if (operation.name == "open") opening_nodes[operation.path].push_back(get_calling_node());
    return Status();
  });
  ASSERT_TRUE(check_success(stage_in()));
  EXPECT_TRUE(compare_report(get_input()));
  const FileId directory = *run_task(resolve_store_path(get_file_system(), "/data"));
  size_t moved_count = 0;
  for (const auto& [name, entry] : tree) {
    const ShardId shard = get_nodes().get_layout().get_entry_shard(directory, name);
    const NodeId primary = get_nodes().get_latest_view().get_assignment(shard).primary.node;
    ASSERT_THAT(opening_nodes["/input/" + name], testing::SizeIs(1));
    moved_count += opening_nodes["/input/" + name].front() != primary ? 1 : 0;
  }
  // Idle nodes may take over the last batches.
  EXPECT_LE(moved_count, GetParam() ? tree.size() / 10 : 0);
  EXPECT_THAT(opening_nodes["/input/large"], testing::IsSupersetOf(get_nodes().get_live_nodes()));
}

TEST_F(StageInTest, ReplacesExistingFilesAndSymlinks) {
  ASSERT_TRUE(check_success(stage_in()));
  Tree tree = get_input();
  std::swap(tree["small"], tree["symlink"]);
  std::swap(tree["large"], tree["sparse"]);
  get_archive().add_tree("/input", tree);
  ASSERT_TRUE(check_success(stage_in()));
  EXPECT_TRUE(compare_trees(read_store(), tree));
}

TEST_F(StageInTest, NamesWhatItCannotReadAndLeavesNoPartialFile) {
  get_archive().add_tree("/input", {{"fifo", {EntryType::kOther}}});
  set_archive_hook([&](const Operation& operation) -> Status {
    if (operation.path == "/input/empty_directory") return Error{EACCES};
    const bool is_bad_sector = operation.name == "read" && operation.path == "/input/large" &&
                               get_calling_node() == NodeId{1};
    return is_bad_sector ? Error{EIO} : Status();
  });
  EXPECT_EQ(stage_in().get_code(), EIO);
  EXPECT_THAT(get_failures(), ElementsAre(Pair("empty_directory", HasSubstr("not listed in full")),
                                          Pair("fifo", HasSubstr("not a regular file")),
                                          Pair("large", HasSubstr("Input/output error"))));
  EXPECT_TRUE(
      compare_trees(read_store(), remove_paths(get_input(), {"empty_directory", "fifo", "large"})));
}

TEST_F(StageInTest, RepeatsFileThatChangesDuringCopy) {
  int read_count = 0;
  set_archive_hook([&](const Operation& operation) {
    if (operation.name == "read" && operation.path == "/input/large" && ++read_count == 10) {
      get_archive().add_tree("/input",
                             {{"large", make_random_file(get_input()["large"].contents.size())}});
    }
    return Status();
  });
  ASSERT_TRUE(check_success(stage_in()));
  EXPECT_TRUE(compare_trees(read_store(), get_input()));
}

TEST_F(StageInTest, MissingSourceCreatesNothing) {
  for (const Direction direction : {Direction::kStageIn, Direction::kStageOut}) {
    EXPECT_EQ(run_transfer({direction, "/missing", "/missing"}).get_code(), EIO);
    EXPECT_THAT(get_failures(), ElementsAre(Pair("", HasSubstr("No such file or directory"))));
  }
  EXPECT_EQ(get_archive().get_attributes("/missing").get_code(), ENOENT);
}

TEST_F(StageOutTest, CopiesEveryKindOfEntryDurably) {
  // The second run writes into read-only directories and replaces every file.
  for (int run_index = 0; run_index < 2; ++run_index) {
    ASSERT_TRUE(check_success(run_transfer({Direction::kStageOut, "/new/output/", "data/"})));
    EXPECT_TRUE(compare_trees(get_archive().get_tree("/new/output"), get_input()));
    EXPECT_TRUE(compare_report(get_input()));
    EXPECT_THAT(get_archive().get_unsynced_paths(), IsEmpty());
    EXPECT_EQ(get_archive().get_allocated_bytes("/new/output/sparse"), kBlockSize);
    Tree edited = get_input();
    for (auto& [path, entry] : edited) std::ranges::reverse(entry.contents);
    get_archive().add_tree("/new/output", edited);
  }
}

TEST_F(StageOutTest, ReadBackSearchesForHolesOnlyInSparseFiles) {
  std::set<std::string> searched_paths;
  get_archive().set_faults(
      {.on_hole_search = [&](const std::string& path) { searched_paths.insert(path); }});
  ASSERT_TRUE(check_success(stage_out()));
  ASSERT_EQ(searched_paths.size(), 1U);
  EXPECT_TRUE(is_temporary_file_of(*searched_paths.begin(), "sparse"));
}

TEST_F(StageOutTest, RepetitionCopiesOnlyFailedChangedAndMissingFiles) {
  set_archive_hook([](const Operation& operation) {
    return is_temporary_file_of(operation.path, "large") ? Error{ENOSPC} : Status();
  });
  expect_only_failure("large", "No space left");
  ASSERT_TRUE(run_task(write_store_file(get_file_system(), "/data/small", "new")));
  ASSERT_TRUE(get_archive().unlink_file("/output/sparse"));
  std::set<std::string> copied_paths;
  set_archive_hook([&](const Operation& operation) {
    if (operation.name == "rename") copied_paths.insert(operation.new_path);
    return Status();
  });
  ASSERT_TRUE(check_success(stage_out()));
  EXPECT_THAT(copied_paths, ElementsAre("/output/large", "/output/small", "/output/sparse"));
  EXPECT_TRUE(compare_trees(get_output(), read_store()));
  EXPECT_TRUE(compare_report(read_store()));
}

TEST_F(StageOutTest, RepetitionOfMoreFilesThanTheNodesRememberSkipsSome) {
  Tree tree;
  for (int index = 0; index < 1000; ++index) tree[std::to_string(index)] = make_random_file(10);
  get_archive().add_tree("/input", tree);
  ASSERT_TRUE(check_success(stage_in()));
  for (int run_index = 0; run_index < 2; ++run_index) ASSERT_TRUE(check_success(stage_out()));
  EXPECT_THAT(get_files().read_log(), HasSubstr("already verified"));
  EXPECT_TRUE(compare_report(get_input()));
}

TEST(StageOutBalanceTest, AllNodesCopyTheFirstQuarterOfAFlatDirectory) {
  StagingCluster cluster(4, 1, {}, kShardsPerNode);
  Tree tree;
  for (int index = 0; index < 4000; ++index) tree[std::to_string(index)] = {};
  cluster.get_archive().add_tree("/flat", tree);
  ASSERT_TRUE(cluster.run_transfer({Direction::kStageIn, "/flat", "/data"}));
  std::multiset<NodeId> creators;
  cluster.get_archive().set_faults({.before_operation = [&](const Operation& operation) {
    if (operation.name == "creat" && creators.size() < 1000) {
      creators.insert(cluster.get_calling_node());
    }
    return Status();
  }});
  ASSERT_TRUE(check_success(cluster.stage_out()));
  for (const NodeId node : cluster.get_nodes().get_live_nodes()) {
    EXPECT_GT(creators.count(node), 150U);
  }
}

TEST_F(StageOutTest, FullArchiveFailsOnlyTheFileThatDoesNotFit) {
  for (const std::string_view failing_call : {"write", "fsync"}) {
    set_archive_hook([=](const Operation& operation) {
      const bool is_full =
          operation.name == failing_call && is_temporary_file_of(operation.path, "large");
      return is_full ? Error{ENOSPC} : Status();
    });
    expect_only_failure("large", "No space left");
  }
}

TEST_F(StageOutTest, ReadOnlyArchiveFailsEveryFileByName) {
  get_archive().set_faults({.is_read_only = true});
  EXPECT_EQ(stage_out().get_code(), EIO);
  std::map<std::string, std::string> expected = {{"", "Read-only file system"}};
  for (const auto& [path, entry] : get_input()) expected[path] = expected[""];
  EXPECT_EQ(get_failures(), expected);
}

TEST_F(StageOutTest, FailedDirectorySyncFailsItsFiles) {
  set_archive_hook([](const Operation& operation) {
    return operation.name == "fsync" && operation.path == "/output" ? Error{EIO} : Status();
  });
  EXPECT_EQ(stage_out().get_code(), EIO);
  EXPECT_TRUE(get_failures().contains("small"));
  for (const auto& [archive_directory, record, job_label, store_path] : get_files().read_report()) {
    EXPECT_EQ(record.error.has_value(), record.path.find('/') == std::string::npos) << record.path;
  }
}

TEST_F(StageOutTest, CorruptReadBackFailsTheFile) {
  const uint64_t large_size = get_input()["large"].contents.size();
  get_archive().set_faults({.corrupts_read = [&](uint64_t file_size) {
    return file_size == large_size && get_calling_node() == NodeId{2};
  }});
  expect_only_failure("large", "checksum mismatch");
}

TEST_F(StageOutTest, TransientCorruptionIsRetried) {
  int read_count = 0;
  get_archive().set_faults({.corrupts_read = [&](uint64_t) { return ++read_count <= 5; }});
  ASSERT_TRUE(check_success(stage_out()));
  EXPECT_TRUE(compare_trees(get_output(), get_input()));
}

TEST_F(StageOutTest, FileWithWriterIsReported) {
  ASSERT_TRUE(run_task(open_and_write_file(get_file_system(), "/data/small", "partial")));
  expect_only_failure("small", "open for writing");
}

TEST_F(StageOutTest, LateReleaseIsAwaited) {
  const FileHandle handle = *run_task(open_and_write_file(get_file_system(), "/data/small", "new"));
  get_simulation().schedule_event(1s, [&] {
    Executor& executor = get_nodes().get_node({}).get_executor();
    executor.post([&] { executor.spawn(expect_success(get_file_system().close_file(handle))); });
  });
  ASSERT_TRUE(check_success(stage_out()));
  EXPECT_EQ(get_output()["small"].contents, "new");
}

TEST_F(StageOutTest, DamagedFileIsReported) {
  const FileId file = *run_task(resolve_store_path(get_file_system(), "/data/small"));
  ASSERT_TRUE(run_task(get_file_system().set_attributes(file, {.marks_damaged = true})));
  expect_only_failure("small", "writeback");
}

TEST_F(StageOutTest, FileThatChangesDuringCopyIsRepeated) {
  const std::string contents = make_random_file(kMaxIoSize).contents;
  ASSERT_TRUE(
      run_task(write_store_file(get_file_system(), "/data/large", std::string(kMaxIoSize, 'x'))));
  run_during_copies(1,
                    [&] { return write_store_file(get_file_system(), "/data/large", contents); });
  ASSERT_TRUE(check_success(stage_out()));
  EXPECT_TRUE(get_output()["large"].contents == contents);
  EXPECT_TRUE(compare_trees(get_output(), read_store()));
}

TEST_F(StageOutTest, FileThatKeepsChangingIsReported) {
  const FileId file = *run_task(resolve_store_path(get_file_system(), "/data/large"));
  int64_t mtime_ns = 0;
  const auto change_mtime = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await get_file_system().set_attributes(file, {.mtime_ns = ++mtime_ns}));
    co_return {};
  };
  run_during_copies(INT_MAX, std::ref(change_mtime));
  expect_only_failure("large", "changed during the copy");
}

TEST_F(StageOutTest, FileThatIsRenamedDuringWalkIsCopiedUnderItsNewName) {
  run_during_copies(
      1, [&] { return rename_store_file(get_file_system(), "/data/small", "/data/moved"); });
  ASSERT_TRUE(check_success(stage_out()));
  EXPECT_EQ(get_output()["moved"], get_input()["small"]);
  EXPECT_TRUE(compare_report(read_store()));
}

TEST_F(StageOutTest, TreeThatKeepsChangingIsReported) {
  std::string path = "/data/small";
  // Each pass examines the published file once, whether it copies or skips it.
  const auto is_trigger = [](const Operation& operation) {
    return operation.name == "lstat" && operation.path == "/output/large";
  };
  run_at_operations(is_trigger, [&] {
    const std::string old_path = std::exchange(path, path + "+");
    return rename_store_file(get_file_system(), old_path, path);
  });
  EXPECT_EQ(stage_out().get_code(), EIO);
  EXPECT_THAT(get_failures(), ElementsAre(Pair("", HasSubstr("renamed"))));
}

TEST_F(StageOutTest, InterruptionStopsTheJobAndLeavesNoTemporaryFile) {
  const Status status = run_transfer({Direction::kStageOut, "/output", "/data"},
                                     [&] { return !get_output().empty(); });
  EXPECT_EQ(status.get_code(), ECANCELED);
  EXPECT_THAT(get_failures(), ElementsAre(Pair("", HasSubstr("interrupted"))));
  get_simulation().run_for(30s);
  const Tree input = get_input();
  EXPECT_LT(get_output().size(), input.size());
  for (const auto& [path, entry] : get_output()) EXPECT_TRUE(input.contains(path)) << path;
}

TEST_F(StageOutTest, DirectoryThatIsRenamedAfterItsParentWasListedIsCopied) {
  FileSystem& file_system = get_file_system();
  const FileId parent = run_task(file_system.make_directory(kRootDirectory, "scans", 0755))->id;
  constexpr int kDirectoryCount = 60;
  for (int index = 0; index < kDirectoryCount; ++index) {
    ASSERT_TRUE(run_task(file_system.make_directory(parent, fmt::format("{}.tmp", index), 0755)));
    ASSERT_TRUE(
        run_task(write_store_file(file_system, fmt::format("/scans/{}.tmp/a", index), "a")));
  }
  const auto rename_all = [&]() -> Task<Status> {
    for (int index = 0; index < kDirectoryCount; ++index) {
      CO_RETURN_IF_ERROR(co_await file_system.rename_entry(parent, fmt::format("{}.tmp", index),
                                                           parent, std::to_string(index), false));
    }
    co_return {};
  };
  int create_count = 0;
  run_at_operations(
      [&](const Operation& operation) { return operation.name == "creat" && ++create_count == 1; },
      std::ref(rename_all));
  EXPECT_TRUE(check_success(run_transfer({Direction::kStageOut, "/output", "/scans"})));
  const Tree output = get_output();
  for (int index = 0; index < kDirectoryCount; ++index) {
    ASSERT_TRUE(output.contains(fmt::format("{}/a", index)));
  }
}

TEST_F(StageOutTest, ReadOnlyDirectoriesGetTheirModesBackAfterACrash) {
  Tree directories = get_input();
  std::erase_if(directories,
                [](const auto& item) { return item.second.type != EntryType::kDirectory; });
  for (auto& [path, entry] : directories) entry.attributes.mode = 0550;
  get_archive().add_tree("/output", directories);
  int chmod_count = 0;
  set_archive_hook([&](const Operation& operation) {
    if (operation.name == "chmod" &&
        get_input().at(strip_directory(operation.path, "/output")).attributes.mode == 0750 &&
        ++chmod_count == 1) {
      get_simulation().schedule_event(
          0s, [this, node = get_calling_node()] { get_nodes().crash_node(node); });
    }
    return Status();
  });
  ASSERT_TRUE(check_success(stage_out()));
  const Tree output = get_output();
  for (const auto& [path, entry] : directories) EXPECT_EQ(output.at(path).attributes.mode, 0550);
}

TEST_F(StageOutTest, SkippedFileKeepsTheWarningOfItsPublication) {
  FileSystem& file_system = get_file_system();
  const FileId directory = *run_task(resolve_store_path(file_system, "/data"));
  const FileHandle handle =
      run_task(file_system.create_file(directory, "table", 0644, {.is_writable = true}))->handle;
  ASSERT_TRUE(run_task(file_system.append_file(handle, std::as_bytes(std::span("second")))));
  ASSERT_TRUE(run_task(file_system.close_file(handle)));
  get_archive().add_tree("/output", {{"table", {.attributes = {0644}, .contents = "first"}}});
  Transfer transfer{Direction::kStageOut, "/output", "/data/table"};
  transfer.replaced_directory = "/replaced";
  EXPECT_FALSE(run_transfer(transfer));
  transfer.allowed_unclosed.rules.push_back({false, "table"});
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(check_success(run_transfer(transfer)));
    EXPECT_THAT(get_files().read_report().at(0).record.warning, HasSubstr("/replaced/table"));
  }
}

}  // namespace
}  // namespace mayfly
