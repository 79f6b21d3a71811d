// The drain's leader lacks the archive's mount, which other holders of the plan have.

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/drain_cluster.h"

namespace mayfly {
namespace {

using Contents = std::map<std::string, std::string>;

const Transfer checkpoint_transfer{.direction = Direction::kStageOut,
                                   .archive_directory = "/saved",
                                   .store_path = "/state",
                                   .mount = ArchiveMount(),
                                   .is_checkpoint = true};
const Transfer results_transfer{.direction = Direction::kStageOut,
                                .archive_directory = "/output",
                                .store_path = "/results",
                                .mount = ArchiveMount()};

class UnmountedCluster : public DrainCluster {
 public:
  explicit UnmountedCluster(ArchiveLimits limits = {}) : DrainCluster(4, 1, limits) {
    set_mount_check([this](NodeId node) {
      return node.value < unmounted_count_ ? Error{ENOMEDIUM} : Status();
    });
    for (const char* name : {"state", "results"}) {
      EXPECT_TRUE(run_on_survivor(get_survivor().make_directory(kRootDirectory, name, 0755)));
    }
  }

  /// The `count` lowest ranks lack the mount.
  void set_unmounted_count(uint32_t count) { unmounted_count_ = count; }

  /// Returns whether a kill of the whole job after 30 s would leave the generation and its result.
  bool save_generation(const std::string& contents) {
    EXPECT_TRUE(write_file("/results/result", contents));
    EXPECT_TRUE(write_file("/state/rank0", contents));
    get_simulation().run_for(30s);
    return get_contents(get_archive().get_tree("/saved")) == Contents{{"rank0", contents}} &&
           get_contents(recover_copy("/output").get_tree("/output")) ==
               Contents{{"result", contents}};
  }

 private:
  uint32_t unmounted_count_ = 0;
};

TEST(MountHandoverTest, JobStartsAlthoughTheFirstHoldersLackTheMount) {
  for (const uint32_t unmounted_count : {1, 3}) {
    UnmountedCluster cluster;
    cluster.set_unmounted_count(unmounted_count);
    ASSERT_TRUE(check_success(cluster.start_job({results_transfer, checkpoint_transfer})));
    EXPECT_TRUE(cluster.save_generation("first"));
  }
}

TEST(MountHandoverTest, SuccessorContinuesTheDrain) {
  for (const bool has_bug : {false, true}) {
    planted_bug = has_bug ? "unmounted_holder_keeps_its_role" : "";
    UnmountedCluster cluster;
    ASSERT_TRUE(check_success(cluster.start_job({results_transfer, checkpoint_transfer})));
    EXPECT_TRUE(cluster.save_generation("first"));
    cluster.set_unmounted_count(1);
    EXPECT_EQ(cluster.save_generation("second"), !has_bug);
    if (!has_bug) EXPECT_TRUE(check_success(cluster.finish_job()));
  }
  planted_bug = {};
}

TEST(MountHandoverTest, DrainResumesWhenAnyHolderGetsTheMountBack) {
  UnmountedCluster cluster;
  ASSERT_TRUE(check_success(cluster.start_job({results_transfer, checkpoint_transfer})));
  cluster.set_unmounted_count(4);
  cluster.get_simulation().run_for(1min);
  cluster.set_unmounted_count(2);
  EXPECT_TRUE(cluster.save_generation("first"));
  EXPECT_TRUE(check_success(cluster.finish_job()));
}

TEST(MountHandoverTest, DrainContinuesIfTheArchiveHangsOnOneNode) {
  for (const uint32_t hung_node : {0, 1, 3}) {
    for (const int call_limit : {0, 7, 20, 45}) {
      SCOPED_TRACE(fmt::format("node {} after {} calls", hung_node, call_limit));
      UnmountedCluster cluster({.concurrency = call_limit == 20 ? 1U : 0U});
      ASSERT_TRUE(check_success(cluster.start_job({results_transfer, checkpoint_transfer})));
      int call_count = 0;
      cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) {
        // A client may answer `stat` from its cache.
        if (cluster.get_calling_node() == NodeId{hung_node} && operation.name != "stat" &&
            ++call_count > call_limit) {
          cluster.hang_current_call();
        }
        return Status();
      }});
      Contents expected;
      for (int index = 0; index < 12; ++index) {
        const std::string name = fmt::format("part{}", index);
        for (const char* directory : {"/results/", "/state/"})
          ASSERT_TRUE(cluster.write_file(directory + name, expected[name] = name));
      }
      cluster.get_simulation().run_for(2min);
      SimulatedArchive archive = cluster.get_archive().make_copy();
      EXPECT_EQ(get_contents(archive.get_tree("/saved")), expected);
      EXPECT_EQ(get_contents(cluster.recover_copy("/output").get_tree("/output")), expected);
      EXPECT_TRUE(check_success(cluster.finish_job()));
    }
  }
}

TEST(MountHandoverTest, DrainContinuesIfOnlyFsyncHangsOnOneNode) {
  for (const uint32_t hung_node : {0, 3}) {
    SCOPED_TRACE(hung_node);
    UnmountedCluster cluster;
    ASSERT_TRUE(check_success(cluster.start_job({results_transfer, checkpoint_transfer})));
    cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) {
      if (cluster.get_calling_node() == NodeId{hung_node} && operation.name == "fsync")
        cluster.hang_current_call();
      return Status();
    }});
    Contents expected;
    for (int index = 0; index < 12; ++index) {
      const std::string name = fmt::format("part{}", index);
      for (const char* directory : {"/results/", "/state/"})
        ASSERT_TRUE(cluster.write_file(directory + name, expected[name] = name));
    }
    cluster.get_simulation().run_for(2min);
    EXPECT_EQ(get_contents(cluster.get_archive().get_tree("/saved")), expected);
    EXPECT_EQ(get_contents(cluster.recover_copy("/output").get_tree("/output")), expected);
    EXPECT_TRUE(check_success(cluster.finish_job()));
  }
}

TEST(MountHandoverTest, FsyncThatIsSlowBehindEachNodesOwnWritebackEndsAfterFewCopies) {
  UnmountedCluster cluster;
  ASSERT_TRUE(cluster.write_file("/results/volume", "1"));
  std::map<NodeId, TimePoint> writeback_end_times;
  int copy_count = 0;
  cluster.get_archive().set_faults({.before_operation = [&](const auto& operation) {
    if (operation.name != "fsync" || operation.path.find(".mayfly-") == std::string::npos)
      return Status();
    const TimePoint now = cluster.get_simulation().get_time();
    TimePoint& end_time = writeback_end_times[cluster.get_calling_node()];
    if (operation.path.ends_with(".tmp")) {
      end_time = now + 200s;
      ++copy_count;
    }
    if (end_time > now) cluster.hang_current_call(end_time - now);
    return Status();
  }});
  EXPECT_TRUE(check_success(cluster.run_transfer(results_transfer)));
  EXPECT_EQ(get_contents(cluster.get_output()), (Contents{{"volume", "1"}}));
  EXPECT_LE(copy_count, 3);
}

}  // namespace
}  // namespace mayfly
