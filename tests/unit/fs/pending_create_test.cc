#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

TEST(PendingCreateTest, CloseOfAnotherHandleKeepsTheCreatorsRegistration) {
  TestCluster cluster;
  const EntryName name = cluster.make_name();
  cluster.filter_replies<CreateEntry>(kPrimary, FrameAction::kHold);
  const auto created = cluster.client.create_file(name);
  cluster.run_briefly();
  const FileId id = cluster.client.look_up(name).get().id;
  cluster.client.close_file(cluster.client.open_file(id, kWritable).get()).get();
  cluster.run_briefly();
  cluster.release_frames();
  const FileHandle handle = created.get();

  cluster.observer.unlink_file(name).get();
  cluster.run_for(5s);
  cluster.client.write_file(handle, 0, "data").get();
  EXPECT_EQ(cluster.client.read_file(handle).get(), "data");
}

TEST(PendingCreateTest, FileOutlastsAnUnlinkWhileItsEvictedCreatorAwaitsTheReply) {
  const auto write_after_rejoin = [] {
    TestCluster cluster;
    const EntryName name = cluster.make_name();
    cluster.filter_replies<CreateEntry>(kPrimary, FrameAction::kDrop);
    const auto created = cluster.client.create_file(name);
    cluster.run_briefly();
    cluster.pause_and_evict(kClient);
    const FileId id = cluster.observer.look_up(name).get().id;
    cluster.observer.unlink_file(name).get();
    cluster.resume_node(kClient);
    cluster.run_for(10s);
    EXPECT_FALSE(created.is_ready());
    cluster.clear_filters();
    const int code = cluster.client.write_file(created.get(), 0, "data").get_code();
    cluster.client.close_file(created.get()).get();
    cluster.run_for(5s);
    EXPECT_EQ(cluster.observer.call(&FileSystem::get_attributes, id).get_code(), ESTALE);
    return code;
  };
  EXPECT_EQ(write_after_rejoin(), 0);
  EXPECT_EQ(run_with_bug("interrupted_create_forgotten", write_after_rejoin), EIO);
}

}  // namespace
}  // namespace mayfly
