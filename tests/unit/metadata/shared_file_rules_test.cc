// The processes of a node open, truncate and flush a file that several nodes write without a
// message for each. Most tests run one scenario with and without a rule that makes this safe.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

constexpr OpenOptions kWriteOnly{.is_writable = true, .ignores_size = true};
constexpr OpenOptions kTruncating{.is_writable = true, .truncates = true, .ignores_size = true};

/// Three nodes have opened the file with O_TRUNC, the client twice.
struct SharedFile {
  /// Writes one byte outside the inode's shard, flushes, and returns the new size.
  uint64_t extend_file() {
    cluster.client.write_file(handle, offset++, "x").get();
    cluster.client.call(&FileSystem::flush_file, handle).get();
    return offset;
  }

  /// The first flush obtains the permission to defer the second.
  uint64_t defer_flush() {
    extend_file();
    return extend_file();
  }

  /// Unlike `look_up`, this does not poll the writers, as on a node that writes the file itself.
  Attributes get_attributes() const {
    return cluster.observer.call(&FileSystem::get_attributes_for_opening, file.id).get();
  }

  TestCluster cluster;
  const TestFile file = cluster.add_file("");
  uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
  const TestClient peer = cluster.get_client(kSpare);
  const FileHandle peer_handle = peer.open_file(file.id, kTruncating).get();
  const FileHandle third_handle = cluster.get_client(kBackup).open_file(file.id, kTruncating).get();
  const FileHandle handle = cluster.client.open_file(file.id, kTruncating).get();
  const FileHandle second_handle = cluster.client.open_file(file.id, kTruncating).get();
};

TEST(SharedFileTest, FurtherOpensSendNoRequest) {
  SharedFile shared;
  const TestClient& client = shared.cluster.client;
  client.create_file(shared.file.name, kTruncating).get();
  shared.cluster.take_requests();
  for (const OpenOptions options : {kWriteOnly, kTruncating}) {
    client.create_file(shared.file.name, options).get();
    EXPECT_EQ(shared.cluster.take_requests().size(), 0);
  }
}

TEST(SharedFileTest, FurtherFlushesSendNoRequest) {
  SharedFile shared;
  shared.cluster.take_requests();
  for (int count = 0; count < 8; ++count) shared.extend_file();
  EXPECT_EQ(count_requests<PublishWrites>(shared.cluster.take_requests()), 1);
}

TEST(SharedFileTest, QueryCollectsDeferredFlushes) {
  const auto scenario = [] {
    SharedFile shared;
    const uint64_t size = shared.defer_flush();
    return size - shared.get_attributes().size;
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("flushes_not_collected", scenario), 1);
}

TEST(SharedFileTest, CollectionEndsTheDeferral) {
  const auto scenario = [] {
    SharedFile shared;
    shared.defer_flush();
    shared.get_attributes();
    const uint64_t size = shared.extend_file();
    return size - shared.get_attributes().size;
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("collection_keeps_deferral", scenario), 1);
}

TEST(SharedFileTest, CollectionVoidsAPermissionInFlight) {
  const auto scenario = [] {
    SharedFile shared;
    const TestClient& client = shared.cluster.client;
    client.write_file(shared.handle, shared.offset++, "x").get();
    shared.cluster.filter_replies<PublishWrites>(kPrimary, FrameAction::kHold);
    const auto flush = client.call(&FileSystem::flush_file, shared.handle);
    shared.cluster.run_briefly();
    shared.get_attributes();
    shared.cluster.release_frames();
    flush.get();
    const uint64_t size = shared.extend_file();
    return size - shared.get_attributes().size;
  };
  EXPECT_EQ(scenario(), 0);
  EXPECT_EQ(run_with_bug("overtaken_deferral_used", scenario), 1);
}

TEST(SharedFileTest, DeferredFlushSurvivesACrash) {
  for (const NodeId victim : {kClient, kPrimary}) {
    SharedFile shared;
    const uint64_t size = shared.defer_flush();
    shared.cluster.crash_and_evict(victim);
    EXPECT_EQ(shared.get_attributes().size, size);
  }
}

TEST(SharedFileTest, AppendFollowsDeferredFlushes) {
  SharedFile shared;
  const uint64_t size = shared.defer_flush();
  EXPECT_EQ(shared.peer.append_file(shared.peer_handle, "x").get(), size);
}

TEST(SharedFileTest, DeferredFlushChangesTheMtimeOnce) {
  SharedFile shared;
  shared.extend_file();
  const int64_t earlier_time_ns =
      shared.cluster.get_node(kClient).get_executor().get_wall_time_ns();
  shared.cluster.run_briefly();
  shared.extend_file();
  EXPECT_GT(shared.get_attributes().mtime_ns, earlier_time_ns);

  shared.cluster.observer.set_attributes(shared.file.id, {.mtime_ns = 1}).get();
  EXPECT_EQ(shared.cluster.client.look_up(shared.file.name).get().mtime_ns, 1);
  shared.cluster.client.close_file(shared.handle).get();
  shared.cluster.client.close_file(shared.second_handle).get();
  EXPECT_EQ(shared.get_attributes().mtime_ns, 1);
}

TEST(SharedFileTest, OpenSeesTheCurrentMode) {
  const auto scenario = [] {
    SharedFile shared;
    shared.cluster.observer.set_attributes(shared.file.id, {.mode = 0400}).get();
    return shared.cluster.client.call(&FileSystem::get_attributes_for_opening, shared.file.id)
        .get()
        .mode;
  };
  EXPECT_EQ(scenario(), 0400);
  EXPECT_EQ(run_with_bug("chmod_keeps_shared_holds", scenario), kDefaultMode);
}

TEST(SharedFileTest, TruncateErasesWhatAnotherNodeHasWrittenSince) {
  for (const bool appends : {false, true}) {
    const auto scenario = [&] {
      SharedFile shared;
      if (appends) shared.peer.append_file(shared.peer_handle, "data").get();
      if (!appends) shared.peer.write_file(shared.peer_handle, 0, "data").get();
      shared.cluster.client.open_file(shared.file.id, kTruncating).get();
      return shared.get_attributes().size;
    };
    EXPECT_EQ(scenario(), 0);
    EXPECT_EQ(run_with_bug("first_write_keeps_shared_holds", scenario), 4);
  }
}

}  // namespace
}  // namespace mayfly
