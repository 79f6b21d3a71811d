#include "fs/api/client_memory.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "fs/api/handle_charges.h"

namespace mayfly {
namespace {

class ClientMemoryTest : public testing::Test {
 protected:
  uint64_t get_store_bytes() const { return store.get_usage().used.total_bytes; }

  TestCluster cluster;
  const uint64_t tier_bytes = cluster.get_options().budget.store_bytes;
  Store& store = cluster.get_node(kClient).get_store();
  ClientMemory& memory = cluster.get_node(kClient).get_stack().get_client_memory();
  const std::unique_ptr<FileSystem> file_system =
      create_charging_file_system(cluster.client.get_file_system(), memory);
  const TestClient client{cluster, kClient, file_system.get()};
};

TEST_F(ClientMemoryTest, TakesUpToHalfOfTheRamTierAndReturnsIt) {
  const uint64_t initial_bytes = get_store_bytes();
  {
    ClientCharge charge(memory);
    ASSERT_TRUE(charge.try_set_bytes(kMiB + tier_bytes / 2));
    EXPECT_EQ(get_store_bytes() - initial_bytes, tier_bytes / 2);
    EXPECT_EQ(memory.try_charge(1, ENFILE, "a test").get_code(), ENFILE);
  }
  EXPECT_EQ(get_store_bytes(), initial_bytes);
  EXPECT_EQ(memory.get_used_bytes(), 0);
}

TEST_F(ClientMemoryTest, FullStoreLeavesOnlyTheGuaranteedPart) {
  store.charge_metadata(static_cast<int64_t>(tier_bytes - 2 * kMiB));
  EXPECT_TRUE(memory.has_space(kMiB + tier_bytes / 64));
  EXPECT_FALSE(memory.has_space(kMiB + tier_bytes / 64 + 1));
  EXPECT_FALSE(memory.has_spare_space(kMiB + 1));
}

TEST_F(ClientMemoryTest, GuaranteedPartAddsToWhatWasHeldBeforeTheStoreFilled) {
  ClientCharge charge(memory);
  ASSERT_TRUE(charge.try_set_bytes(tier_bytes / 8));
  store.charge_metadata(static_cast<int64_t>(tier_bytes / 4 * 3));
  ASSERT_TRUE(charge.try_set_bytes(tier_bytes / 8 + tier_bytes / 64));
  EXPECT_FALSE(memory.has_space(1));
}

TEST_F(ClientMemoryTest, RefusedOpenHasNoEffectAndACloseMakesRoom) {
  const TestFile file = cluster.add_file("data");
  const EntryName new_name = cluster.make_name();
  const FileHandle handle = client.create_file(cluster.make_name()).get();
  ClientCharge charge(memory);
  const uint64_t other_bytes = kMiB + tier_bytes / 2 - memory.get_used_bytes();
  charge.set_bytes(other_bytes);
  EXPECT_EQ(client.open_file(file.id, {.is_writable = true, .truncates = true}).get_code(), ENFILE);
  EXPECT_EQ(client.create_file(new_name).get_code(), ENFILE);
  EXPECT_EQ(client.look_up(new_name).get_code(), ENOENT);
  client.write_file(handle, 0, "data").get();
  client.close_file(handle).get();
  EXPECT_EQ(client.load_file(file.name).get(), "data");
  EXPECT_EQ(memory.get_used_bytes(), other_bytes);
}

TEST_F(ClientMemoryTest, LockIsGrantedButNotAwaitedWithoutMemory) {
  const FileId file = cluster.add_file().id;
  const std::stop_source interruption;
  const FileHandle first = client.open_file(file, kWritable).get();
  const FileHandle second = client.open_file(file, kWritable).get();
  const auto lock_file = [&](FileHandle handle) {
    const FileLock lock{{LockKind::kFlock, handle.value}, {LockType::kExclusive}};
    return client.set_lock(handle, lock, interruption.get_token());
  };
  ClientCharge charge(memory);
  charge.set_bytes(2 * kMiB + tier_bytes / 2);
  EXPECT_EQ(lock_file(first).get_code(), 0);
  EXPECT_EQ(lock_file(second).get_code(), ENOLCK);
}

}  // namespace
}  // namespace mayfly
