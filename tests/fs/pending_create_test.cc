#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/messages.h"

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

}  // namespace
}  // namespace mayfly
