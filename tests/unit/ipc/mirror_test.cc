#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "frontend/ipc/mirror_writer.h"
#include "frontend/ipc/shared_memory.h"
#include "fs/cache/file_cache.h"

namespace mayfly::ipc {
namespace {

/// `kClient` mirrors one file.
class MirrorTest : public testing::Test {
 protected:
  void SetUp() override {
    cache.set_observer(&writer);
    cluster.client.look_up(file.name).get();
    ASSERT_TRUE(has_attributes() && has_name());
    ASSERT_TRUE(cache.export_file(file.id));
  }

  bool has_name() const {
    return layout.names.find(NameEntry::make_key(file.name.directory, file.name.name)).has_value();
  }

  bool has_attributes() const { return layout.attributes.find({file.id}).has_value(); }

  const SharedMemory memory = *SharedMemory::create("mirror", 64 * kKiB, ClientAccess::kReadOnly);
  const MirrorLayout layout{memory.mapping.get_bytes()};
  MirrorWriter writer{memory.mapping.get_bytes()};
  TestCluster cluster;
  FileCache& cache = cluster.get_node(kClient).get_stack().get_file_cache();
  const TestFile file = cluster.add_file();
};

TEST_F(MirrorTest, RemoteWriterWithdrawsAttributes) {
  cluster.observer.write_file(cluster.observer.open_file(file.id, kWritable).get(), 0, "x").get();
  EXPECT_FALSE(has_attributes());
  cluster.client.look_up(file.name).get();
  EXPECT_FALSE(cache.export_file(file.id));
}

TEST_F(MirrorTest, LocalWriterWithdrawsAttributes) {
  cluster.client.open_file(file.id, kWritable).get();
  EXPECT_FALSE(has_attributes());
  EXPECT_FALSE(cache.export_file(file.id));
}

TEST_F(MirrorTest, LocalChangeWithdrawsAttributes) {
  cluster.client.set_attributes(file.id, {.mode = 0}).get();
  EXPECT_FALSE(has_attributes());
}

TEST_F(MirrorTest, EvictionWithdrawsEverything) {
  cluster.pause_and_evict(kClient);
  cluster.rejoin_node(kClient);
  EXPECT_FALSE(has_attributes() || has_name());
}

TEST_F(MirrorTest, WritableHandlePreventsExportAfterAnEviction) {
  cluster.client.open_file(file.id, kWritable).get();
  cluster.pause_and_evict(kClient);
  cluster.rejoin_node(kClient);
  cluster.client.look_up(file.name).get();
  EXPECT_FALSE(cache.export_file(file.id));
}

TEST_F(MirrorTest, UnlinkWithdrawsAttributes) {
  cluster.observer.unlink_file(file.name).get();
  EXPECT_FALSE(has_attributes() || has_name());
}

TEST_F(MirrorTest, RenameWithdrawsName) {
  cluster.observer.rename_entry(file.name, {kRootDirectory, "moved"}).get();
  EXPECT_FALSE(has_name());
}

TEST_F(MirrorTest, LocalCreateUpdatesTheTimesOfItsDirectory) {
  for (const char* name : {"first", "second"}) {
    cluster.run_for(10ms);
    cluster.client.make_directory({kRootDirectory, name}).get();
    EXPECT_EQ(layout.attributes.find({kRootDirectory}).value().mtime_ns,
              cache.get_file(kRootDirectory)->get_attributes().mtime_ns);
  }
}

TEST_F(MirrorTest, RecordLockMarksTheEntry) {
  const FileHandle handle = cluster.client.open_file(file.id).get();
  cluster.client.set_lock(handle, {{LockKind::kPosix}, {LockType::kShared}}).get();
  EXPECT_FALSE(has_attributes());
  ASSERT_TRUE(cache.export_file(file.id));
  EXPECT_TRUE(layout.attributes.find({file.id}).value().has_record_locks);
}

TEST_F(MirrorTest, RevokedLockHidesTheLeaseUntilItsUnlock) {
  const auto publish_lease = [&] {
    writer.publish_lease({TimePoint::max()});
    return layout.header->lease.load()->expiry == TimePoint::max();
  };
  const FileHandle handle = cluster.client.open_file(file.id).get();
  cluster.client.set_lock(handle, {{LockKind::kFlock}, {LockType::kShared}}).get();
  cluster.pause_and_evict(kClient);
  cluster.observer
      .set_lock(cluster.observer.open_file(file.id).get(),
                {{LockKind::kFlock}, {LockType::kExclusive}})
      .get();
  cluster.rejoin_node(kClient);
  EXPECT_FALSE(publish_lease());
  cluster.client.set_lock(handle, {{LockKind::kFlock}, {LockType::kUnlocked}}).get();
  cluster.run_for(1s);
  EXPECT_TRUE(publish_lease());
}

TEST_F(MirrorTest, ClientCanNeitherWriteNorResizeRegion) {
  EXPECT_TRUE(Mapping(memory.descriptor.get(), PROT_READ));
  EXPECT_FALSE(Mapping(memory.descriptor.get(), PROT_READ | PROT_WRITE));
  EXPECT_NE(::ftruncate(memory.descriptor.get(), 0), 0);
}

}  // namespace
}  // namespace mayfly::ipc
