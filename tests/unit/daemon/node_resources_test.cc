#include "daemon/node_resources.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

constexpr HostCapacity kHost{
    .memory_bytes = 384 * kGiB, .free_disk_bytes = 2000 * kGiB, .core_count = 64};

TEST(NodeResourcesTest, DefaultsLeaveMemoryAndCoresToTheApplication) {
  const NodeResources node = *divide_host_capacity(kHost, 1, {.node_count = 256});
  EXPECT_EQ(node.memory_bytes, 192 * kGiB);
  EXPECT_EQ(node.disk_bytes, 1600 * kGiB);
  EXPECT_EQ(node.thread_count, 8);
  EXPECT_TRUE(node.is_partitioned);
  EXPECT_EQ(node.connection_count, 1);
}

TEST(NodeResourcesTest, DaemonsOfOneHostShareIt) {
  const NodeResources node =
      *divide_host_capacity(kHost, 64, {.node_count = 64, .disk = Size{.bytes = 1000 * kGiB}});
  EXPECT_EQ(node.memory_bytes, 3 * kGiB);
  EXPECT_EQ(node.disk_bytes, kHost.free_disk_bytes / 64);
  EXPECT_EQ(node.thread_count, 1);
  EXPECT_FALSE(node.is_partitioned);
}

TEST(NodeResourcesTest, TmpfsIsADiskOnlyOnRequest) {
  HostCapacity host = kHost;
  host.is_disk_in_memory = true;
  EXPECT_EQ(divide_host_capacity(host, 1, {.node_count = 2})->disk_bytes, 0);
  EXPECT_EQ(divide_host_capacity(host, 1, {.node_count = 2, .disk = Size{kGiB}})->disk_bytes, kGiB);
}

}  // namespace
}  // namespace mayfly
