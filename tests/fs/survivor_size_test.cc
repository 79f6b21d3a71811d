#include "file_system_fixture.h"

namespace mayfly {
namespace {

TEST(SurvivorSizeTest, MeasuredSizeDoesNotShrinkWhenThePeerReturns) {
  TestCluster cluster({.node_count = 2});
  const EntryName name{kRootDirectory, "file"};
  const TestClient writer = cluster.get_client(kSpare);
  const uint64_t offset = cluster.get_layout().chunk_size;
  writer.write_file(writer.create_file(name).get(), offset, "data").get();
  cluster.observer.create_file(name).get();

  cluster.pause_node(kSpare);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.observer.look_up(name).get().size, offset + 4);
  cluster.rejoin_node(kSpare);
  EXPECT_EQ(cluster.observer.look_up(name).get().size, offset + 4);
}

}  // namespace
}  // namespace mayfly
