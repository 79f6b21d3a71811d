#include "frontend/s3/object_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "fixture/test_cluster.h"
#include "frontend/s3/key_tree.h"
#include "metadata/protocol/messages.h"

namespace mayfly::s3 {
namespace {

/// Puts an object whose directory moves, and gets a file of that name, just after the first check.
Task<Status> put_during_move(Context& context, EntryName entry) {
  CO_ASSIGN_OR_RETURN(auto writer, co_await ObjectWriter::create_object(context, entry));
  bool has_moved = false;
  const auto check_path = [&]() -> Task<Status> {
    if (std::exchange(has_moved, true)) co_return make_moved_directory_error();
    constexpr std::string_view kContents = "newer";
    co_return co_await context.file_system.create_whole_file(
        entry.directory, entry.name, {.contents = std::as_bytes(std::span(kContents))});
  };
  co_return co_await writer.publish_object({}, {}, check_path);
}

TEST(ObjectWriterTest, ReplacesNoFileThatIsNewerThanTheCheckOfItsPath) {
  TestCluster cluster;
  const TestClient client = cluster.get_client(kClient);
  SimulatedNode& node = cluster.get_node(kClient);
  Context context{node.get_executor(), node.get_file_system(), node.get_stack().get_client_memory(),
                  kMiB};
  const EntryName entry = cluster.make_name();
  EXPECT_EQ(client.start_task(put_during_move(context, entry)).get_code(), kServiceUnavailable);
  EXPECT_EQ(client.load_file(entry).get(), "newer");
  cluster.run_briefly();
}

/// Puts an object for `entry`, which is in the top-level `directory`.
Task<Status> put_in_directory(Context& context, TestFile directory, EntryName entry) {
  CO_ASSIGN_OR_RETURN(auto writer, co_await ObjectWriter::create_object(context, entry));
  const auto check_path = [&]() -> Task<Status> {
    const auto found = co_await context.file_system.look_up(kRootDirectory, directory.name.name);
    co_return found ? Status() : make_moved_directory_error();
  };
  co_return co_await writer.publish_object({}, {}, check_path, {directory.name.name});
}

struct MoveOutcome {
  int put_code = 0;
  bool has_move_ended_first = false;
  bool has_file = false;  ///< In the moved directory.
};

/// `moving_node` moves the directory of a PUT whose link is delayed by `stall_duration`.
MoveOutcome move_during_link(NodeId moving_node, Duration stall_duration) {
  TestCluster cluster;
  SimulatedNode& node = cluster.get_node(kClient);
  Context context{node.get_executor(), node.get_file_system(), node.get_stack().get_client_memory(),
                  kMiB};
  const TestFile directory = cluster.add_directory();
  const EntryName entry = cluster.make_name(kOtherShard, directory.id);
  cluster.filter_requests<LinkFile>(kClient, FrameAction::kHold);
  const auto put = cluster.client.start_task(put_in_directory(context, directory, entry));
  cluster.run_briefly();
  const auto move =
      cluster.get_client(moving_node).rename_entry(directory.name, cluster.make_name());
  cluster.run_for(stall_duration);
  MoveOutcome outcome{.has_move_ended_first = move.is_ready()};
  cluster.release_frames();
  outcome.put_code = put.get_code();
  move.get();
  outcome.has_file = cluster.observer.look_up(entry).get_code() == 0;
  cluster.run_briefly();
  return outcome;
}

TEST(ObjectWriterTest, PutThatPrecedesTheMoveOfItsDirectorySucceeds) {
  for (const NodeId moving_node : {kClient, kObserver}) {
    SCOPED_TRACE(moving_node.value);
    const MoveOutcome outcome = move_during_link(moving_node, 1s);
    EXPECT_FALSE(outcome.has_move_ended_first);
    EXPECT_EQ(outcome.put_code, 0);
    EXPECT_TRUE(outcome.has_file);
  }
}

TEST(ObjectWriterTest, PutThatTheMoveOfItsDirectoryOvertakesFails) {
  const MoveOutcome outcome = move_during_link(kObserver, 7s);
  EXPECT_TRUE(outcome.has_move_ended_first);
  EXPECT_EQ(outcome.put_code, kServiceUnavailable);
}

TEST(ExpectedFailureTest, PutThatTheMoveOfItsDirectoryOvertakesLeavesNoFile) {
  const bool has_file = move_during_link(kObserver, 7s).has_file;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_file), "has_file");
}

/// Puts an object that needs all buffer memory. Calls `on_create` before it writes.
Task<Status> put_large_object(Context& context, EntryName entry, std::function<void()> on_create) {
  CO_ASSIGN_OR_RETURN(auto writer, co_await ObjectWriter::create_object(context, entry));
  on_create();
  const uint64_t length = context.buffer_memory.get_capacity();
  WriteBuffer buffer =
      WriteBuffer::allocate(co_await context.buffer_memory.acquire(length), length);
  std::ranges::fill(buffer.get_bytes(), 'x');
  CO_RETURN_IF_ERROR(co_await writer.append_buffer(std::move(buffer)));
  co_return co_await writer.publish_object({}, {}, {});
}

TEST(ExpectedFailureTest, UploadToAnUnavailableShardDelaysNoOtherUpload) {
  TestCluster cluster;
  SimulatedNode& node = cluster.get_node(kClient);
  Context context{node.get_executor(), node.get_file_system(), node.get_stack().get_client_memory(),
                  kMiB};
  const auto stalled = cluster.client.start_task(put_large_object(
      context, cluster.make_name(), [&] { cluster.drop_requests_to<WriteData>(kPrimary); }));
  cluster.run_briefly();
  const auto put =
      cluster.client.start_task(put_large_object(context, cluster.make_name(kOtherShard), [] {}));
  cluster.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(put.is_ready()), "is_ready");
  cluster.clear_filters();
  EXPECT_EQ(stalled.get_code(), 0);
  EXPECT_EQ(put.get_code(), 0);
  cluster.run_briefly();
}

}  // namespace
}  // namespace mayfly::s3
