#include "frontend/ipc/request_handler.h"

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "fs/cache/file_cache.h"
#include "fs/io/write_behind.h"

namespace mayfly::ipc {
namespace {

class OpenKernelFiles : public KernelFiles {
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

TEST(PartialReplyTest, ReadWithoutSharedPagesIsFetchedOnce) {
  const auto count_fetches = [] {
    TestCluster cluster([] {
      ClusterOptions options = make_test_options();
      options.chunk_size = kMiB;
      return options;
    }());
    const std::string contents = make_contents(512 * kKiB - 1000);
    const FileId file = cluster.add_file(contents).id;
    const FileHandle handle = cluster.client.open_file(file).get();
    SimulatedNode& node = cluster.get_node(kClient);
    OpenKernelFiles kernel_files;
    const Context context{node.get_file_system(), node.get_stack().get_file_cache(),
                          node.get_stack().get_prefetcher(), node.get_membership(), kernel_files};
    constexpr uint32_t kBufferSize = 200'000;
    constexpr uint64_t kFirstOffset = 777;
    std::string bytes;
    const auto read_file = [&]() -> Task<Status> {
      Request request{.flags = kBufferSize, .file = file, .handle = handle.value};
      std::string buffer(kBufferSize, '?');
      ReadLoan loan;
      for (Reply reply{.is_partial = true}; reply.is_partial; request.is_chained = 1) {
        request.offset = kFirstOffset + bytes.size();
        request.length = 512 * kKiB - bytes.size();
        reply = co_await handle_request(context, request, std::as_writable_bytes(std::span(buffer)),
                                        nullptr, &loan);
        if (reply.error != 0 || reply.is_lent) co_return Error{EIO};
        bytes += buffer.substr(0, reply.length);
      }
      co_return {};
    };
    cluster.take_requests();
    cluster.client.start_task(read_file()).get();
    EXPECT_TRUE(bytes == contents.substr(kFirstOffset));
    return count_requests<ReadData>(cluster.take_requests());
  };
  EXPECT_EQ(count_fetches(), 1);
  EXPECT_GT(run_with_bug("remainder_is_read_again", count_fetches), 1);
}

/// Its revalidation waits for a deferred write, as that of a mount does if a process has written.
struct WritingKernelFiles final : OpenKernelFiles {
  explicit WritingKernelFiles(FileSystem& target) : file_system(target) {}

  Task<> revalidate_after_read(FileHandle handle, uint64_t) override {
    const std::array<std::byte, 1> bytes = {};
    std::ignore = co_await file_system.write_file(handle, 0, bytes);
    std::ignore = co_await file_system.flush_file(handle);
    has_finished = true;
  }

  FileSystem& file_system;
  bool has_finished = false;
};

TEST(PartialReplyTest, RevalidationLeavesTheCreditToDeferredWrites) {
  const auto scenario = [] {
    constexpr uint64_t kLength = 512 * kKiB;
    ClusterOptions options = make_test_options();
    options.budget.client_bytes = kLength;
    TestCluster cluster(options);
    const FileId file = cluster.add_file(make_contents(kLength)).id;
    SimulatedNode& node = cluster.get_node(kClient);
    const std::unique_ptr<FileSystem> file_system =
        create_write_behind_file_system(node.get_executor(), node.get_file_system(), kMiB);
    const FileHandle handle =
        cluster.client.start_task(file_system->open_file(file, kWritable)).get().handle;
    WritingKernelFiles kernel_files(*file_system);
    const Context context{*file_system, node.get_stack().get_file_cache(),
                          node.get_stack().get_prefetcher(), node.get_membership(), kernel_files};
    constexpr uint32_t kBufferSize = 4096;
    std::array<std::byte, kBufferSize> buffer = {};
    ReadLoan loan;
    const auto read_file = [&]() -> Task<Result<Reply>> {
      const Request request{
          .flags = kBufferSize, .file = file, .handle = handle.value, .length = kLength};
      co_return co_await handle_request(context, request, buffer, nullptr, &loan);
    };
    const auto read = cluster.client.start_task(read_file());
    cluster.run_for(1s);
    const bool has_finished = kernel_files.has_finished;
    loan.release_credit();
    EXPECT_TRUE(read.get().is_partial);
    return has_finished;
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("revalidation_keeps_credit", scenario));
}

}  // namespace
}  // namespace mayfly::ipc
