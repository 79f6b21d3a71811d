#include "fs/cache/file_cache.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

constexpr Duration kMinDelay = 1s;
constexpr Duration kLeaseDuration = kMinDelay + 60ms;

class EntryLeasesTest : public SimulatedStoreTest {
 protected:
  /// Returns a name whose entry is served by neither `local` nor `remote`.
  EntryName select_name() {
    EntryName candidate = {kRootDirectory, "d"};
    while (get_primary(candidate).value < 2) candidate.name += 'd';
    return candidate;
  }

  NodeId get_primary(const EntryName& entry) {
    const ShardId shard = get_entry_shard(cluster.get_layout(), entry);
    return local.get_membership().get_view().get_assignment(shard).primary.node;
  }

  Task<> hold_lease(EntryLease lease) {
    co_await sleep_for(kLeaseDuration);
    cache.end_entry_lease(lease);
  }

  Task<> begin_lease() {
    EXPECT_TRUE(co_await local_files.get_attributes(kRootDirectory));
    EXPECT_TRUE(co_await local_files.look_up(kRootDirectory, name.name));
    std::optional<EntryLease> lease = cache.begin_entry_lease(name, directory);
    EXPECT_TRUE(lease);
    if (lease) local.get_executor().spawn(hold_lease(*std::move(lease)));
  }

  /// Returns the simulated time that `task` takes on `node`.
  template <typename T>
  static Duration measure_task(SimulatedNode& node, Task<T> task) {
    const TimePoint start_time = node.get_executor().get_time();
    EXPECT_TRUE(node.run_task(std::move(task)));
    return node.get_executor().get_time() - start_time;
  }

  Duration measure_rename(SimulatedNode& node) {
    return measure_task(node, node.get_file_system().rename_entry(kRootDirectory, name.name,
                                                                  kRootDirectory, "new", true));
  }

  EntryName name = select_name();
  FileId directory =
      remote.run_task(remote_files.make_directory(kRootDirectory, name.name, 0755))->id;
  FileCache& cache = local.get_stack().get_file_cache();
};

TEST_F(EntryLeasesTest, RenameWithoutALeaseDoesNotWait) { EXPECT_LT(measure_rename(remote), 20ms); }

TEST_F(EntryLeasesTest, RemoteRenameWaits) {
  local.run_task(begin_lease());
  EXPECT_GT(measure_rename(remote), kMinDelay);
}

TEST_F(EntryLeasesTest, LocalRenameWaits) {
  local.run_task(begin_lease());
  EXPECT_GT(measure_rename(local), kMinDelay);
}

TEST_F(EntryLeasesTest, ModeChangeOfTheParentWaits) {
  local.run_task(begin_lease());
  EXPECT_GT(measure_task(remote, remote_files.set_attributes(kRootDirectory, {.mode = 0})),
            kMinDelay);
}

TEST_F(EntryLeasesTest, NewPrimaryWaits) {
  local.run_task(begin_lease());
  cluster.crash_node(get_primary(name), /*announces_exit=*/true);
  EXPECT_GT(measure_rename(remote), kMinDelay);
}

}  // namespace
}  // namespace mayfly
