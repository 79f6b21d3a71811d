#include "ipc/request_handler.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "fs/file_cache.h"
#include "ipc/mirror_writer.h"

namespace mayfly::ipc {
namespace {

class NoKernelFiles final : public KernelFiles {
 public:
  bool is_file_open(FileId) const override { return false; }
  bool has_readers(FileId) const override { return false; }
  bool may_be_mapped(FileId) const override { return false; }
  bool has_handle(FileId, FileHandle) const override { return false; }
  void record_handle_emptying(FileHandle) override {}
  void record_handle_write(FileHandle) override {}
  void record_handle_sync(FileHandle) override {}
  Task<Status> write_back_pages(FileRange) override { co_return {}; }
  Task<Status> revalidate_pages(FileId) override { co_return {}; }
  Task<Status> report_write(FileRange) override { co_return {}; }
};

/// A client of `kClient` has a shared lock on `file` in its pin table.
struct PinnedLockTest : testing::Test {
  PinnedLockTest() {
    pins.get_set(make_lock_pin(file.id)).front() = make_lock_pin(file.id).value;
    mirror.add_pin_table(pins, kProcess);
    context.cache.set_observer(&mirror);
  }
  ~PinnedLockTest() override { context.cache.set_observer(nullptr); }

  Task<Result<Reply>> send_read_request() {
    const Request request{.operation = Operation::kRead, .file = file.id, .length = buffer.size()};
    co_return co_await handler.handle_request(request, buffer).bind_process(kProcess);
  }

  static constexpr CallingProcess kProcess{1, [](int id) { return id; }};
  alignas(4 * kKiB) std::array<std::byte, 256 * kKiB> region = {};
  MirrorWriter mirror{region};
  PinTable pins;
  TestCluster cluster;
  const TestFile file = cluster.add_file("old");
  const FileHandle pin = cluster.client.open_file(file.id).get();
  SimulatedNode& node = cluster.get_node(kClient);
  NoKernelFiles kernel_files;
  const Context context{node.get_file_system(), node.get_stack().get_file_cache(),
                        node.get_membership(), kernel_files};
  WatchTable watches;
  RequestHandler handler{context, watches};
  std::array<std::byte, 3> buffer = {};
};

TEST_F(PinnedLockTest, ReadFailsEvenBeforeTheNodeKnowsOfItsEviction) {
  cluster.evict_without_notice(kClient);
  const FileHandle writer = cluster.observer.open_file(file.id, kWritable).get();
  cluster.observer.set_lock(writer, {{LockKind::kFlock}, {LockType::kExclusive}}).get();
  cluster.observer.write_file(writer, 0, "new").get();
  const auto read = cluster.client.start_task(send_read_request());
  cluster.run_for(1s);
  cluster.rejoin_node(kClient);
  EXPECT_EQ(read.get().error, EIO);
}

TEST_F(PinnedLockTest, LockOutlastsAnEvictionWithoutAConflict) {
  cluster.pause_and_evict(kClient);
  cluster.run_for(1min);
  cluster.rejoin_node(kClient);
  EXPECT_EQ(cluster.client.start_task(send_read_request()).get().error, 0);
  const FileHandle other = cluster.observer.open_file(file.id).get();
  EXPECT_EQ(
      cluster.observer.set_lock(other, {{LockKind::kFlock}, {LockType::kExclusive}}).get_code(),
      EAGAIN);
}

TEST_F(PinnedLockTest, ReadWaitsForALateRenewalOfTheLease) {
  const std::vector<NodeId> nodes = cluster.get_live_nodes();
  for (const NodeId id : nodes) cluster.pause_node(id);
  cluster.run_for(10s);
  const auto read = cluster.client.start_task(send_read_request());
  for (const NodeId id : nodes) cluster.resume_node(id);
  EXPECT_EQ(read.get().error, 0);
}

}  // namespace
}  // namespace mayfly::ipc
