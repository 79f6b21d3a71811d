#include "fuse/entry_cache.h"

#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

constexpr Caller kCaller = {.thread = 7};

class EntryCacheTest : public SimulatedStoreTest {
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

  /// Returns the entry timeout of the last of `count` lookups.
  Task<Duration> repeat_lookup(uint32_t count) {
    EXPECT_TRUE(co_await local_files.get_attributes(kRootDirectory));
    EXPECT_TRUE(co_await local_files.look_up(kRootDirectory, name.name));
    Duration timeout{};
    while (count-- > 0) timeout = cache.grant_timeout(kCaller, name, directory);
    co_return timeout;
  }

  Task<> confirm_replies() { co_return cache.confirm_replies(kCaller); }

  void cache_entry() {
    EXPECT_EQ(local.run_task(repeat_lookup(EntryCache::kMinLookupCount)),
              EntryCache::kEntryTimeout);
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
  EntryCache cache{local.get_executor(), local.get_stack().get_file_cache()};
};

TEST_F(EntryCacheTest, RarelyUsedDirectoryIsNotCached) {
  EXPECT_EQ(local.run_task(repeat_lookup(EntryCache::kMinLookupCount - 1)), Duration());
  EXPECT_LT(measure_rename(remote), EntryCache::kEntryTimeout);
}

TEST_F(EntryCacheTest, RenameWaitsForTheTimeoutAfterAConfirmation) {
  cache_entry();
  local.run_task(confirm_replies());
  const Duration duration = measure_rename(remote);
  EXPECT_GT(duration, EntryCache::kEntryTimeout);
  EXPECT_LT(duration, EntryCache::kMaxReplyDelay);
}

TEST_F(EntryCacheTest, LocalRenameWaitsForAnUnconfirmedReply) {
  cache_entry();
  EXPECT_GT(measure_rename(local), EntryCache::kMaxReplyDelay);
}

TEST_F(EntryCacheTest, ModeChangeOfTheParentWaits) {
  cache_entry();
  EXPECT_GT(measure_task(remote, remote_files.set_attributes(kRootDirectory, {.mode = 0})),
            EntryCache::kMaxReplyDelay);
}

TEST_F(EntryCacheTest, NewPrimaryWaits) {
  cache_entry();
  cluster.crash_node(get_primary(name), /*announces_exit=*/true);
  EXPECT_GT(measure_rename(remote), EntryCache::kMaxReplyDelay);
}

}  // namespace
}  // namespace mayfly
