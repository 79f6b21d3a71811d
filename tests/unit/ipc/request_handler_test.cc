#include "frontend/ipc/request_handler.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "fs/cache/file_cache.h"

namespace mayfly::ipc {
namespace {

class OpenKernelFiles final : public KernelFiles {
 public:
  bool may_be_mapped(FileId) const override { return false; }
  bool has_handle(FileId, FileHandle) const override { return true; }
  Task<> revalidate_after_read(FileHandle, uint64_t) override { co_return; }
};

/// A client of `kClient` has a shared lock on `file`.
struct LockedReadTest : testing::Test {
  LockedReadTest() {
    cluster.client.set_lock(handle, {{LockKind::kFlock}, {LockType::kShared}}).get();
  }

  Task<Result<Reply>> send_read_request() {
    const Request request{.file = file.id, .handle = handle.value, .length = buffer.size()};
    co_return co_await handle_request(context, request, buffer).bind_process(kProcess);
  }

  static constexpr CallingProcess kProcess{1, [](int id) { return id; }};
  TestCluster cluster;
  const TestFile file = cluster.add_file("old");
  const FileHandle handle = cluster.client.open_file(file.id).get();
  SimulatedNode& node = cluster.get_node(kClient);
  OpenKernelFiles kernel_files;
  const Context context{node.get_file_system(), node.get_stack().get_file_cache(),
                        node.get_stack().get_prefetcher(), node.get_membership(), kernel_files};
  std::array<std::byte, 3> buffer = {};
};

TEST_F(LockedReadTest, ReadFailsEvenBeforeTheNodeKnowsOfItsEviction) {
  cluster.evict_without_notice(kClient);
  const FileHandle writer = cluster.observer.open_file(file.id, kWritable).get();
  cluster.observer.set_lock(writer, {{LockKind::kFlock}, {LockType::kExclusive}}).get();
  cluster.observer.write_file(writer, 0, "new").get();
  const auto read = cluster.client.start_task(send_read_request());
  cluster.run_for(1s);
  cluster.rejoin_node(kClient);
  EXPECT_EQ(read.get().error, EIO);
}

TEST_F(LockedReadTest, LockOutlastsAnEvictionWithoutAConflict) {
  cluster.pause_and_evict(kClient);
  cluster.run_for(1min);
  cluster.rejoin_node(kClient);
  EXPECT_EQ(cluster.client.start_task(send_read_request()).get().error, 0);
  const FileHandle other = cluster.observer.open_file(file.id).get();
  EXPECT_EQ(
      cluster.observer.set_lock(other, {{LockKind::kFlock}, {LockType::kExclusive}}).get_code(),
      EAGAIN);
}

TEST_F(LockedReadTest, ReadWaitsForALateRenewalOfTheLease) {
  const std::vector<NodeId> nodes = cluster.get_live_nodes();
  for (const NodeId id : nodes) cluster.pause_node(id);
  cluster.run_for(10s);
  const auto read = cluster.client.start_task(send_read_request());
  for (const NodeId id : nodes) cluster.resume_node(id);
  EXPECT_EQ(read.get().error, 0);
}

}  // namespace
}  // namespace mayfly::ipc
