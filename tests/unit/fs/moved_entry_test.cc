#include "file_system_fixture.h"

namespace mayfly {
namespace {

TEST(MovedEntryTest, FailoverDropsACachedNameWhoseInodeIsOnAnotherNode) {
  const auto scenario = [] {
    TestCluster cluster;
    const EntryName name = cluster.make_name();
    cluster.observer.rename_entry(cluster.add_file("data", kOtherShard).name, name).get();
    cluster.client.look_up(name).get();
    cluster.crash_and_evict(kPrimary);
    cluster.observer.rename_entry(name, cluster.make_name(kOtherShard)).get();
    return cluster.client.look_up(name).get_code();
  };
  EXPECT_EQ(scenario(), ENOENT);
  EXPECT_EQ(run_with_bug("moved_delegations_kept", scenario), 0);
}

}  // namespace
}  // namespace mayfly
