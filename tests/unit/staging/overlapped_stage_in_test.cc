#include "staging/stage_in/overlapped_stage_in.h"

#include <gmock/gmock.h>

#include "staging/staging_cluster.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;
using testing::Pair;
using Operation = SimulatedArchive::Operation;

class OverlappedStageInTest : public testing::Test {
 protected:
  Result<std::string> read_file(const std::string& path, NodeId node = {}) {
    return cluster.run_task(read_store_file(cluster.get_file_system(node), path), node);
  }

  Result<FileId> resolve_path(const std::string& path) {
    return cluster.run_task(resolve_store_path(cluster.get_file_system(), path));
  }

  /// Adds the directory /input/many, which takes the background work several seconds.
  void add_many_files() {
    Tree tree;
    for (int index = 1000; index < 2000; ++index) {
      tree[std::to_string(index)] = cluster.make_random_file(2 * kBlockSize + 1);
    }
    archive.add_tree("/input/many", tree);
  }

  /// Makes `count` operations `name` on `path` fail with `code`.
  void fail_operation(std::string_view name, std::string path, int code, int count = INT_MAX) {
    archive.set_faults({.before_operation = [=](const Operation& operation) mutable {
      const bool fails = operation.name == name && operation.path == path && count-- > 0;
      return fails ? Error{code} : Status();
    }});
  }

  /// Runs the stage-in to its end, and returns the failures of the report.
  std::map<std::string, std::string> finish_stage_in() {
    EXPECT_TRUE(check_success(stage_in.wait_for_imports()));
    if (stage_in.report_failures({cluster.get_files().get_report_path()})) return {};
    return cluster.get_failures();
  }

  StagingCluster cluster;
  SimulatedArchive& archive = cluster.get_archive();
  OverlappedStageIn stage_in{cluster.make_connector(),
                             {{Direction::kStageIn, "/input", "/data"}},
                             cluster.make_client_options()};
};

TEST_F(OverlappedStageInTest, BackgroundWorkCopiesEverything) {
  ASSERT_TRUE(check_success(stage_in.begin_imports()));
  EXPECT_THAT(finish_stage_in(), ElementsAre());
  archive.set_faults({.before_operation = [](const Operation&) { return Error{EIO}; }});
  EXPECT_TRUE(compare_trees(cluster.read_store(), cluster.get_input()));
  EXPECT_TRUE(cluster.get_nodes().compare_copies());
}

TEST_F(OverlappedStageInTest, ReadersOnAllNodesCostNoFurtherArchiveRead) {
  const auto count_reads = [](bool has_readers) {
    StagingCluster nodes;
    size_t read_count = 0;
    nodes.get_archive().set_faults({.before_operation = [&](const Operation& operation) {
      read_count += operation.name == "read" ? 1 : 0;
      return Status();
    }});
    OverlappedStageIn import(nodes.make_connector(), {{Direction::kStageIn, "/input", "/data"}},
                             nodes.make_client_options());
    EXPECT_TRUE(import.begin_imports());
    const auto read_tree = [&](NodeId node, int& reader_count) -> Task<> {
      ++reader_count;
      const auto tree = co_await read_store_tree(nodes.get_file_system(node), "/data");
      EXPECT_TRUE(tree && compare_trees(*tree, nodes.get_input()));
      --reader_count;
    };
    int reader_count = 0;
    for (const NodeId node : nodes.get_nodes().get_live_nodes()) {
      Executor& executor = nodes.get_nodes().get_node(node).get_executor();
      if (has_readers) executor.post([&, node] { executor.spawn(read_tree(node, reader_count)); });
    }
    EXPECT_TRUE(import.wait_for_imports());
    EXPECT_TRUE(nodes.get_simulation().run_until([&] { return reader_count == 0; }, 60s));
    return read_count;
  };
  const size_t background_count = count_reads(false);
  EXPECT_GT(background_count, 100U);
  EXPECT_EQ(count_reads(true), background_count);
}

TEST_F(OverlappedStageInTest, DemandedFileOvertakesTheListingAndTheCopies) {
  add_many_files();
  std::set<std::string> visited_paths;
  archive.set_faults({.before_operation = [&](const Operation& operation) {
    visited_paths.insert(operation.path);
    return Status();
  }});
  ASSERT_TRUE(stage_in.begin_imports());
  EXPECT_EQ(*read_file("/data/many/1999"), cluster.get_input().at("many/1999").contents);
  EXPECT_LT(visited_paths.size(), 300U);
  EXPECT_EQ(resolve_path("/data/many/2000").get_code(), ENOENT);
}

TEST_F(OverlappedStageInTest, FilterSelectsWhatItDoesInABlockingStageIn) {
  Transfer transfer{Direction::kStageIn, "/input", "/data"};
  for (const char* pattern : {"/small", "file1*", "directory3/"}) {
    ASSERT_TRUE(transfer.filter.add_rule(false, pattern));
  }
  OverlappedStageIn filtered(cluster.make_connector(), {transfer}, cluster.make_client_options());
  ASSERT_TRUE(filtered.begin_imports());
  EXPECT_EQ(resolve_path("/data/small").get_code(), ENOENT);
  transfer.store_path = "/reference";
  ASSERT_TRUE(cluster.run_transfer(transfer));
  const Tree expected = *cluster.run_task(read_store_tree(cluster.get_file_system(), "/reference"));
  EXPECT_TRUE(compare_trees(cluster.read_store(), expected));
}

TEST_F(OverlappedStageInTest, NamesOfAVanishedArchiveAreNotReportedAsMissing) {
  ASSERT_TRUE(stage_in.begin_imports());
  archive.set_faults({.before_operation = [](const Operation&) { return Error{ENOENT}; }});
  EXPECT_EQ(resolve_path("/data/small").get_code(), EIO);
}

TEST_F(OverlappedStageInTest, SurvivorsFetchWhatACrashedNodeHadNotCopied) {
  add_many_files();
  ASSERT_TRUE(stage_in.begin_imports());
  cluster.get_simulation().run_for(500ms);
  cluster.get_nodes().crash_node({0});
  EXPECT_THAT(finish_stage_in(), ElementsAre());
  archive.set_faults({.before_operation = [](const Operation&) { return Error{EIO}; }});
  EXPECT_TRUE(compare_trees(cluster.read_store({1}), cluster.get_input()));
}

TEST_F(OverlappedStageInTest, SourceThatChangesDuringItsLastReadFailsUntilItIsReplaced) {
  bool has_changed = false;
  archive.set_faults({.before_operation = [&](const Operation& operation) {
    if (operation.name != "read" || operation.path != "/input/small" ||
        std::exchange(has_changed, true)) {
      return Status();
    }
    return (*archive.open_file(operation.path, OpenMode::kUpdate))
        ->write_bytes(0, std::as_bytes(std::span("new")));
  }});
  ASSERT_TRUE(stage_in.begin_imports());
  EXPECT_EQ(read_file("/data/small").get_code(), EIO);
  EXPECT_EQ(read_file("/data/small", {1}).get_code(), EIO);
  ASSERT_TRUE(cluster.run_task(write_store_file(cluster.get_file_system(), "/data/small", "own")));
  EXPECT_EQ(*read_file("/data/small", {1}), "own");
  EXPECT_THAT(finish_stage_in(), ElementsAre(Pair("small", HasSubstr("changed"))));
}

TEST_F(OverlappedStageInTest, EntryThatVanishesAfterTheListingIsNotReportedAsMissing) {
  fail_operation("lstat", "/input/small", ENOENT);
  ASSERT_TRUE(stage_in.begin_imports());
  EXPECT_THAT(finish_stage_in(), ElementsAre(Key(""), Key("small")));
  EXPECT_EQ(resolve_path("/data/small").get_code(), EIO);
  EXPECT_EQ(cluster.run_task(read_store_tree(cluster.get_file_system(), "/data")).get_code(), EIO);
  EXPECT_EQ(*read_file("/data/large"), cluster.get_input().at("large").contents);
}

TEST_F(OverlappedStageInTest, UnreadableDirectoryIsNotEmpty) {
  add_many_files();
  fail_operation("opendir", "/input/many", EACCES);
  ASSERT_TRUE(stage_in.begin_imports());
  EXPECT_THAT(finish_stage_in(), ElementsAre(Key("many")));
  FileSystem& files = cluster.get_file_system();
  EXPECT_EQ(resolve_path("/data/many/1000").get_code(), EIO);
  EXPECT_EQ(cluster.run_task(write_store_file(files, "/data/many/1000", "")).get_code(), EIO);
  EXPECT_EQ(cluster.run_task(files.remove_directory(*resolve_path("/data"), "many")).get_code(),
            EIO);
}

TEST_F(OverlappedStageInTest, TransientErrorIsRetried) {
  fail_operation("read", "/input/large", EIO, 1);
  ASSERT_TRUE(stage_in.begin_imports());
  EXPECT_THAT(finish_stage_in(), ElementsAre());
  EXPECT_TRUE(compare_trees(cluster.read_store(), cluster.get_input()));
}

TEST_F(OverlappedStageInTest, ReportHasEveryFileOfAnUnreadableArchive) {
  add_many_files();
  archive.set_faults({.before_operation = [](const Operation& operation) {
    const bool fails = operation.name == "open" && operation.path.starts_with("/input/many/");
    return fails ? Error{EACCES} : Status();
  }});
  ASSERT_TRUE(stage_in.begin_imports());
  EXPECT_EQ(finish_stage_in().size(), 1000U);
}

TEST_F(OverlappedStageInTest, ErasedRangeOfAnyLengthStaysErased) {
  TreeEntry file = cluster.make_random_file(3 * kMiB);
  archive.add_tree("/input", {{"volume", file}});
  ASSERT_TRUE(check_success(stage_in.begin_imports()));
  FileSystem& file_system = cluster.get_file_system();
  const FileHandle handle =
      cluster.run_task(file_system.open_file(*resolve_path("/data/volume"), {.is_writable = true}))
          ->handle;
  const Allocation hole{kMiB + 1, kMiB + kBlockSize, true, true, true};
  ASSERT_TRUE(cluster.run_task(file_system.allocate_range(handle, hole)));
  ASSERT_TRUE(cluster.run_task(file_system.close_file(handle)));
  EXPECT_THAT(finish_stage_in(), ElementsAre());
  file.contents.replace(hole.offset, hole.length, hole.length, '\0');
  EXPECT_TRUE(*read_file("/data/volume", {1}) == file.contents);
}

TEST_F(OverlappedStageInTest, MissingArchiveDirectoryFailsAtOnce) {
  fail_operation("opendir", "/input", ENOENT);
  EXPECT_EQ(stage_in.begin_imports().get_code(), ENOENT);
  EXPECT_EQ(resolve_path("/data").get_code(), ENOENT);
}

TEST_F(OverlappedStageInTest, DelayedBeginDoesNotRestoreAMovedDestination) {
  const auto begin_import = [&](NodeId node) {
    ImportControl& control = cluster.get_nodes().get_node(node).get_stack().get_import_control();
    return cluster.run_task(control.begin_import({7, kRootDirectory, "data", "/input"}, 1s), node);
  };
  ASSERT_TRUE(begin_import({0}));
  ASSERT_TRUE(cluster.run_task(rename_store_file(cluster.get_file_system(), "/data", "/moved")));
  ASSERT_TRUE(begin_import({1}));
  EXPECT_EQ(resolve_path("/data").get_code(), ENOENT);
}

TEST_F(OverlappedStageInTest, FilesThatHaveArrivedCostNoImportRequest) {
  ASSERT_TRUE(stage_in.begin_imports());
  ASSERT_TRUE(stage_in.wait_for_imports());
  cluster.get_nodes().get_network().set_frame_filter([](const FrameSummary& frame) {
    EXPECT_NE(frame.message_type, get_message_type<AwaitImport>());
    return FrameAction::kDeliver;
  });
  EXPECT_TRUE(compare_trees(cluster.read_store(), cluster.get_input()));
  EXPECT_EQ(resolve_path("/data/absent").get_code(), ENOENT);
  EXPECT_TRUE(cluster.run_task(write_store_file(cluster.get_file_system(), "/data/small", "own")));
}

Task<> read_and_count(FileSystem& file_system, std::string path, size_t* read_count) {
  const Result<std::string> contents = co_await read_store_file(file_system, std::move(path));
  EXPECT_TRUE(contents) << contents.get_error().to_string();
  ++*read_count;
}

TEST(OverlappedSurvivorTest, ReadsFromTheArchiveWhileImportsWaitForTheDeadNode) {
  StagingCluster cluster(2, 1, {.bytes_per_second = kMiB});
  Tree tree;
  for (int index = 0; index < 40; ++index) {
    tree[std::to_string(index)] = cluster.make_random_file(64 * kKiB);
  }
  cluster.get_archive().add_tree("/raw", tree);
  OverlappedStageIn stage_in(cluster.make_connector(), {{Direction::kStageIn, "/raw", "/data"}},
                             cluster.make_client_options());
  ASSERT_TRUE(check_success(stage_in.begin_imports()));
  // This waits for the listing.
  ASSERT_EQ(
      cluster.run_task(resolve_store_path(cluster.get_file_system(), "/data/none")).get_code(),
      ENOENT);
  size_t read_count = 0;
  Executor& executor = cluster.get_nodes().get_node({0}).get_executor();
  executor.post([&] {
    for (const auto& [name, entry] : tree) {
      executor.spawn(read_and_count(cluster.get_file_system(), "/data/" + name, &read_count));
    }
  });
  cluster.get_simulation().run_for(500ms);
  cluster.get_nodes().crash_node({1});
  EXPECT_TRUE(cluster.get_simulation().run_until([&] { return read_count == tree.size(); }, 1min))
      << read_count;
}

TEST(OverlapSupportTest, RefusesNestedDestinationsAndAStageOutOverTheInput) {
  using enum Direction;
  const Transfer input{kStageIn, "/archive/raw/", "raw"};
  EXPECT_TRUE(check_overlap_support(
      {input, {kStageIn, "/archive/raw", "/raw2"}, {kStageOut, "/archive/raw2", "/raw"}}));
  EXPECT_FALSE(check_overlap_support({input, {kStageIn, "/other", "/raw/flats"}}));
  EXPECT_FALSE(check_overlap_support({input, {kStageIn, "/other", "/"}}));
  EXPECT_FALSE(check_overlap_support({input, {kStageOut, "/archive", "/out"}}));
  EXPECT_FALSE(check_overlap_support({input, {kStageOut, "/archive/raw/out", "/out"}}));
}

}  // namespace
}  // namespace mayfly
