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
  UnmountedCluster() {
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

}  // namespace
}  // namespace mayfly
