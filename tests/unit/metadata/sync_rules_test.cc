// `sync_count`, `has_unsynced_writes` and `has_lost_writer` tell a complete file from one that an
// application is still writing, or never finished.

#include <gtest/gtest.h>

#include "fixture/test_cluster.h"
#include "metadata/protocol/messages.h"
#include "metadata/writers/truncating_open.h"

namespace mayfly {
namespace {

constexpr OpenOptions kTruncating{.is_writable = true, .truncates = true};

/// The client has created the file and keeps it open.
struct NewFile {
  Attributes collect_attributes() const {
    return cluster.observer.call(&FileSystem::collect_attributes, id).get();
  }
  void write_at(uint64_t offset) const { cluster.client.write_file(handle, offset, "x").get(); }
  void flush_file() const { cluster.client.call(&FileSystem::flush_file, handle).get(); }
  void sync_file() const { cluster.client.call(&FileSystem::sync_file, handle).get(); }

  TestCluster cluster;
  const EntryName name = cluster.make_name();
  const FileHandle handle = cluster.client.create_file(name).get();
  const FileId id = cluster.client.look_up(name).get().id;
  const uint64_t remote_offset = cluster.find_chunk_offset(id, kOtherShard);
};

TEST(SyncCountTest, ChangesOnlyWithASyncOfModifications) {
  NewFile file;
  EXPECT_EQ(file.collect_attributes().sync_count, 0);
  uint32_t count = 0;
  for (const uint64_t offset : {uint64_t{0}, file.remote_offset, file.remote_offset, uint64_t{0}}) {
    file.write_at(offset);
    file.cluster.run_for(offset == 0 && count > 0 ? 1s : 0s);
    Attributes attributes = file.collect_attributes();
    EXPECT_TRUE(attributes.has_unsynced_writes);
    EXPECT_EQ(attributes.sync_count, count);
    file.flush_file();
    attributes = file.collect_attributes();
    EXPECT_FALSE(attributes.has_unsynced_writes);
    EXPECT_NE(attributes.sync_count, count);
    count = attributes.sync_count;
    file.flush_file();
    EXPECT_EQ(file.collect_attributes().sync_count, count);
  }
  file.cluster.client.close_file(file.handle).get();
  file.cluster.client.close_file(file.cluster.client.open_file(file.id, kWritable).get()).get();
  EXPECT_EQ(file.collect_attributes().sync_count, count);
}

TEST(SyncCountTest, EmptyAndWholeFilesCountAsClosed) {
  NewFile file;
  const TestClient& client = file.cluster.client;
  client.close_file(file.handle).get();
  EXPECT_NE(file.collect_attributes().sync_count, 0);
  client.call(&FileSystem::create_whole_file, kRootDirectory, "whole", {}).get();
  EXPECT_NE(client.look_up({kRootDirectory, "whole"}).get().sync_count, 0);
  const OpenedFile unnamed =
      client.call(&FileSystem::create_unnamed_file, kRootDirectory, "linked", 0600).get();
  client.call(&FileSystem::link_file, unnamed.handle, kRootDirectory, "linked", "", {}, nullptr)
      .get();
  EXPECT_NE(client.look_up({kRootDirectory, "linked"}).get().sync_count, 0);
}

TEST(UnsyncedWritesTest, PollFindsAnOverwriteOfAnUnlinkedFile) {
  const auto scenario = [] {
    NewFile file;
    file.write_at(file.remote_offset);
    file.flush_file();
    file.cluster.observer.unlink_file(file.name).get();
    EXPECT_FALSE(file.collect_attributes().has_unsynced_writes);
    file.write_at(file.remote_offset);
    return file.collect_attributes().has_unsynced_writes;
  };
  EXPECT_TRUE(scenario());
  EXPECT_FALSE(run_with_bug("unsynced_writes_not_polled", scenario));
}

TEST(UnsyncedWritesTest, OnlyTheWritersOwnSyncClearsThem) {
  NewFile file;
  file.flush_file();
  const TestClient peer = file.cluster.get_client(kSpare);
  const FileHandle peer_handle = peer.open_file(file.id, kTruncating).get();
  file.write_at(0);
  file.flush_file();
  EXPECT_TRUE(file.collect_attributes().has_unsynced_writes);
  peer.call(&FileSystem::flush_file, peer_handle).get();
  EXPECT_FALSE(file.collect_attributes().has_unsynced_writes);
}

TEST(UnsyncedWritesTest, SyncDoesNotCoverAWriteInFlight) {
  NewFile file;
  file.write_at(file.remote_offset);
  file.cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  const auto write = file.cluster.client.write_file(file.handle, file.remote_offset, "y");
  file.cluster.run_briefly();
  file.flush_file();
  file.cluster.release_frames();
  write.get();
  EXPECT_TRUE(file.collect_attributes().has_unsynced_writes);
}

TEST(LostWriterTest, IsSetForUnsyncedWrites) {
  for (const bool is_small : {false, true}) {
    NewFile file;
    file.write_at(is_small ? 0 : file.remote_offset);
    file.cluster.crash_and_evict(kClient);
    const Attributes attributes = file.collect_attributes();
    EXPECT_TRUE(attributes.has_lost_writer);
    EXPECT_FALSE(attributes.has_unsynced_writes);
    EXPECT_EQ(attributes.sync_count, 0);
    EXPECT_FALSE(file.cluster.observer.set_attributes(file.id, {.size = 0}).get().has_lost_writer);
  }
}

TEST(LostWriterTest, IsSetForGrowthAfterASync) {
  NewFile file;
  file.write_at(file.remote_offset);
  file.flush_file();
  file.write_at(file.remote_offset + 1);
  file.cluster.crash_and_evict(kClient);
  EXPECT_TRUE(file.collect_attributes().has_lost_writer);
}

TEST(LostWriterTest, IsNotSetOnceASyncHasReturned) {
  const auto scenario = [](Duration open_time) {
    NewFile file;
    file.write_at(0);
    file.cluster.run_for(open_time);
    file.flush_file();
    file.cluster.crash_and_evict(kClient);
    return file.collect_attributes();
  };
  for (const Duration open_time : {0s, 1s}) {
    const Attributes attributes = scenario(open_time);
    EXPECT_FALSE(attributes.has_lost_writer);
    EXPECT_NE(attributes.sync_count, 0);
  }
  EXPECT_TRUE(
      run_with_bug("announced_sync_not_reported", [&] { return scenario(1s); }).has_lost_writer);
}

TEST(LostWriterTest, IsNotSetAfterTheFlushOfASharedFile) {
  const auto scenario = [] {
    NewFile file;
    for (const NodeId node : {kSpare, kBackup, kClient}) {
      file.cluster.get_client(node).open_file(file.id, kWritable).get();
    }
    for (const uint64_t offset : {file.remote_offset, 100 * file.remote_offset}) {
      file.write_at(offset);
      file.flush_file();
    }
    file.cluster.crash_and_evict(kClient);
    return file.collect_attributes().has_lost_writer;
  };
  EXPECT_FALSE(scenario());
  EXPECT_TRUE(run_with_bug("announced_sync_not_reported", scenario));
}

TEST(LostWriterTest, IsClearedByTheResumedNodeOrAnotherWriter) {
  for (const bool resumes : {false, true}) {
    NewFile file;
    file.write_at(file.remote_offset);
    file.cluster.pause_and_evict(kClient);
    if (resumes) {
      EXPECT_TRUE(file.collect_attributes().has_lost_writer);
      file.cluster.rejoin_node(kClient);
      file.flush_file();
    } else {
      file.cluster.observer.store_file(file.name, "y").get();
    }
    const Attributes attributes = file.cluster.observer.look_up(file.name).get();
    EXPECT_FALSE(attributes.has_lost_writer);
    EXPECT_NE(attributes.sync_count, 0);
  }
}

TEST(LostWriterTest, RestartedNodeLeavesAWarning) {
  NewFile file;
  file.write_at(0);
  file.cluster.crash_and_evict(kClient);
  file.cluster.restart_node(kClient);
  file.cluster.run_for(10s);
  const TestClient& client = file.cluster.client;
  const FileHandle handle = client.open_file(file.id, kWritable).get();
  client.write_file(handle, 1, "y").get();
  client.call(&FileSystem::flush_file, handle).get();
  EXPECT_EQ(file.collect_attributes().interruption, WriteInterruption::kSuperseded);
}

TEST(InterruptionTest, EvictionDuringAnOpenLeavesNoMark) {
  for (const OpenOptions options : {kWritable, kTruncating}) {
    TestCluster cluster;
    const TestFile file = cluster.add_file();
    cluster.filter_replies<AddWriter>(kPrimary, FrameAction::kDrop);
    cluster.filter_replies<AddTruncatingWriter>(kPrimary, FrameAction::kDrop);
    const Future<FileHandle> open = cluster.client.open_file(file.id, options);
    cluster.run_briefly();
    cluster.pause_and_evict(kClient);
    EXPECT_TRUE(cluster.observer.look_up(file.name).get().has_dead_writer());
    cluster.rejoin_node(kClient);
    cluster.client.append_file(open.get(), "row").get();
    cluster.client.close_file(open.get()).get();
    const Attributes attributes = cluster.observer.look_up(file.name).get();
    EXPECT_EQ(attributes.interruption, WriteInterruption::kNone);
    EXPECT_FALSE(attributes.has_lost_writer);
  }
}

TEST(InterruptionTest, RepeatedOpenOfARestartedNodeKeepsTheMarkOfItsPredecessor) {
  const auto has_dead_writer = [](FrameAction request_action) {
    NewFile file;
    TestCluster& cluster = file.cluster;
    file.write_at(0);
    cluster.crash_and_evict(kClient);
    cluster.restart_node(kClient);
    cluster.run_for(10s);
    cluster.filter_requests<AddWriter>(kClient, request_action);
    const NodeId primary =
        cluster.get_latest_view().get_assignment(get_inode_shard(file.id)).primary.node;
    cluster.filter_replies<AddWriter>(primary, FrameAction::kDrop);
    const Future<FileHandle> open = cluster.client.open_file(file.id, kWritable);
    cluster.run_briefly();
    cluster.pause_and_evict(kClient);
    cluster.rejoin_node(kClient);
    cluster.client.close_file(open.get()).get();
    return file.collect_attributes().has_dead_writer();
  };
  for (const FrameAction action : {FrameAction::kDeliver, FrameAction::kDrop}) {
    EXPECT_TRUE(has_dead_writer(action));
    EXPECT_FALSE(
        run_with_bug("report_covers_predecessor", [&] { return has_dead_writer(action); }));
  }
}

TEST(LostWriterTest, IsNotClearedByAResize) {
  NewFile file;
  file.write_at(0);
  file.cluster.crash_and_evict(kClient);
  const TestClient peer = file.cluster.get_client(kSpare);
  const FileHandle handle = peer.open_file(file.id, kWritable).get();
  peer.call(&FileSystem::truncate_file, handle, {.size = 1}).get();
  peer.close_file(handle).get();
  EXPECT_TRUE(file.collect_attributes().has_lost_writer);
}

TEST(LostWriterTest, IsSetOnASoleSurvivor) {
  TestCluster cluster({.node_count = 2});
  const TestClient writer = cluster.get_client(kSpare);
  const EntryName name{kRootDirectory, "file"};
  writer.write_file(writer.create_file(name).get(), 0, "x").get();
  cluster.crash_node(kSpare);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.observer.look_up(name).get().has_lost_writer);
}

TEST(InterruptionTest, SoleSurvivorConfirmsItsOwnClose) {
  TestCluster cluster({.node_count = 2});
  const TestClient& writer = cluster.observer;
  const EntryName name{kRootDirectory, "file"};
  const FileHandle handle = writer.create_file(name).get();
  writer.write_file(handle, 0, "x").get();
  writer.call(&FileSystem::sync_file, handle).get();
  cluster.crash_node(kSpare);
  cluster.run_for(10s);
  EXPECT_TRUE(writer.look_up(name).get().has_unclosed_writes);
  writer.close_file(handle).get();
  EXPECT_FALSE(writer.look_up(name).get().has_unclosed_writes);
  EXPECT_EQ(writer.look_up(name).get().interruption, WriteInterruption::kNone);
}

TEST(LostWriterTest, OverwriteBeforeAnEvictionChangesTheSyncCount) {
  NewFile file;
  file.write_at(0);
  file.flush_file();
  const uint32_t count = file.collect_attributes().sync_count;
  file.write_at(0);
  file.cluster.crash_and_evict(kClient);
  EXPECT_NE(file.collect_attributes().sync_count, count);
}

TEST(UnsyncedWritesTest, CloseOfAnotherHandleDoesNotSyncThem) {
  NewFile file;
  const TestClient& client = file.cluster.client;
  const FileHandle other = client.open_file(file.id, kWritable).get();
  file.write_at(0);
  client.call(&FileSystem::flush_file, other).get();
  client.close_file(other).get();
  EXPECT_TRUE(file.collect_attributes().has_unsynced_writes);
}

TEST(UnsyncedWritesTest, CloseOfAnotherWriterOnTheNodeDoesNotSyncThem) {
  NewFile file;
  const TestClient& client = file.cluster.client;
  const FileHandle other = client.open_file(file.id, kWritable).get();
  file.write_at(0);
  client.write_file(other, 1, "y").get();
  client.close_file(other).get();
  EXPECT_TRUE(file.collect_attributes().has_unsynced_writes);
}

TEST(UnsyncedWritesTest, SyncThroughAReadOnlyHandleCoversThem) {
  NewFile file;
  const TestClient& client = file.cluster.client;
  file.write_at(0);
  client.call(&FileSystem::sync_file, client.open_file(file.id).get()).get();
  EXPECT_FALSE(file.collect_attributes().has_unsynced_writes);
  EXPECT_TRUE(file.collect_attributes().has_unclosed_writes);
}

TEST(UnsyncedWritesTest, TruncateThroughAHandleIsUnsynced) {
  NewFile file;
  file.write_at(0);
  file.flush_file();
  file.cluster.client.call(&FileSystem::truncate_file, file.handle, {.size = 0}).get();
  EXPECT_TRUE(file.collect_attributes().has_unsynced_writes);
  file.cluster.crash_and_evict(kClient);
  EXPECT_TRUE(file.collect_attributes().has_lost_writer);
}

TEST(LostWriterTest, IsSetIfTheNodeDiesDuringATruncatingOpen) {
  NewFile file;
  file.write_at(0);
  file.cluster.client.close_file(file.handle).get();
  file.cluster.run_briefly();
  file.cluster.filter_replies<SetAttributes>(kPrimary, FrameAction::kHold);
  std::ignore = file.cluster.client.open_file(file.id, kTruncating);
  file.cluster.run_briefly();
  file.cluster.crash_and_evict(kClient);
  EXPECT_EQ(file.collect_attributes().size, 0);
  EXPECT_TRUE(file.collect_attributes().has_lost_writer);
}

TEST(InterruptionTest, IsUnknownOnlyIfTheClosedDescriptorMayHaveADuplicate) {
  for (const bool is_last : {false, true}) {
    for (const bool is_polled : {false, true}) {
      NewFile file;
      file.write_at(0);
      const auto flush = is_last ? &FileSystem::flush_last_descriptor : &FileSystem::flush_file;
      file.cluster.client.call(flush, file.handle).get();
      if (is_polled) file.collect_attributes();
      file.cluster.crash_and_evict(kClient);
      const Attributes attributes = file.collect_attributes();
      EXPECT_EQ(attributes.interruption,
                is_last ? WriteInterruption::kNone : WriteInterruption::kUnknown);
      EXPECT_FALSE(attributes.has_unclosed_writes);
    }
  }
}

TEST(InterruptionTest, UnmodifiedHandleCountsAsOpenUntilItsClose) {
  for (const bool is_opened_first : {false, true}) {
    for (const bool is_closed : {false, true}) {
      NewFile file;
      const TestClient& client = file.cluster.client;
      FileHandle unmodified;
      if (is_opened_first) unmodified = client.open_file(file.id, kWritable).get();
      file.write_at(0);
      client.call(&FileSystem::flush_last_descriptor, file.handle).get();
      if (!is_opened_first) unmodified = client.open_file(file.id, kWritable).get();
      if (is_closed) client.call(&FileSystem::flush_last_descriptor, unmodified).get();
      file.cluster.crash_and_evict(kClient);
      EXPECT_EQ(file.collect_attributes().has_dead_writer(), !is_closed);
    }
  }
}

TEST(InterruptionTest, PollDoesNotHideAnUnmodifiedHandle) {
  NewFile file;
  file.cluster.client.open_file(file.id, kWritable).get();
  file.cluster.client.close_file(file.handle).get();
  const uint32_t sync_count = file.collect_attributes().sync_count;
  file.cluster.crash_and_evict(kClient);
  EXPECT_EQ(file.collect_attributes().interruption, WriteInterruption::kUnknown);
  EXPECT_EQ(file.collect_attributes().sync_count, sync_count);
}

TEST(InterruptionTest, ResumedNodeIsAWriterAgainUntilItCloses) {
  for (const bool is_superseded : {false, true}) {
    NewFile file;
    const TestClient peer = file.cluster.get_client(kSpare);
    const FileHandle unmodified = file.cluster.client.open_file(file.id, kWritable).get();
    file.cluster.client.close_file(file.handle).get();
    file.cluster.pause_and_evict(kClient);
    if (is_superseded) peer.close_file(peer.open_file(file.id, kTruncating).get()).get();
    file.cluster.rejoin_node(kClient);
    file.cluster.run_for(1s);
    EXPECT_TRUE(file.collect_attributes().has_writer);
    file.cluster.client.close_file(unmodified).get();
    file.cluster.run_briefly();
    EXPECT_FALSE(file.collect_attributes().has_writer);
    EXPECT_EQ(file.collect_attributes().interruption, WriteInterruption::kNone);
  }
}

/// Returns whether the file is unclosed after `steps` and the immediate death of the client.
bool is_unclosed_after_crash(bool is_shared, const std::function<void(NewFile&)>& steps) {
  NewFile file;
  if (is_shared) {
    for (const NodeId node : {kSpare, kBackup, kClient}) {
      file.cluster.get_client(node).open_file(file.id, kWritable).get();
    }
    file.write_at(file.remote_offset);
    file.flush_file();  // The client may defer its later flushes.
  }
  file.write_at(0);
  steps(file);
  file.cluster.crash_and_evict(kClient);
  return file.collect_attributes().has_unclosed_writes;
}

TEST(UnclosedWritesTest, EvictionTellsASyncFromAClose) {
  for (const bool is_shared : {false, true}) {
    const auto is_unclosed_after_sync = [&] {
      return is_unclosed_after_crash(is_shared, &NewFile::sync_file);
    };
    EXPECT_TRUE(is_unclosed_after_sync());
    EXPECT_FALSE(run_with_bug("open_state_not_reported", is_unclosed_after_sync));
    EXPECT_FALSE(is_unclosed_after_crash(is_shared, [](NewFile& file) {
      file.sync_file();
      file.flush_file();
    }));
    EXPECT_FALSE(is_unclosed_after_crash(is_shared, [](NewFile& file) {
      file.sync_file();
      file.cluster.client.close_file(file.handle).get();
    }));
  }
}

TEST(UnclosedWritesTest, DuplicateDescriptorKeepsTheFileOpen) {
  for (const bool is_shared : {false, true}) {
    for (const bool is_closed_again : {false, true}) {
      const auto steps = [&](NewFile& file) {
        file.flush_file();
        file.cluster.run_for(1s);
        if (is_closed_again) file.flush_file();
      };
      EXPECT_EQ(is_unclosed_after_crash(is_shared, steps), !is_closed_again);
    }
  }
}

TEST(UnclosedWritesTest, ResumedNodeClearsThemOnlyByItsClose) {
  for (const bool is_synced_before_eviction : {false, true}) {
    NewFile file;
    file.write_at(file.remote_offset);
    if (is_synced_before_eviction) file.sync_file();
    file.cluster.pause_and_evict(kClient);
    file.cluster.rejoin_node(kClient);
    file.sync_file();
    EXPECT_TRUE(file.collect_attributes().has_unclosed_writes);
    file.cluster.client.close_file(file.handle).get();
    EXPECT_FALSE(file.collect_attributes().has_unclosed_writes);
    EXPECT_FALSE(file.collect_attributes().has_dead_writer());
  }
}

TEST(InterruptionTest, SurvivingRankDoesNotClearAnEviction) {
  const auto scenario = [](Duration open_time, bool is_synced) {
    NewFile file;
    const TestClient peer = file.cluster.get_client(kSpare);
    const auto is_marked_after_close = [&](FileHandle handle) {
      peer.write_file(handle, 1, "y").get();
      peer.close_file(handle).get();
      file.cluster.run_briefly();
      return file.collect_attributes().has_dead_writer();
    };
    const FileHandle before_eviction = peer.open_file(file.id, kWritable).get();
    file.write_at(0);
    if (is_synced) file.sync_file();
    file.cluster.run_for(open_time);
    file.cluster.crash_and_evict(kClient);
    const bool is_marked = is_marked_after_close(before_eviction);
    EXPECT_FALSE(is_marked_after_close(peer.open_file(file.id, kWritable).get()));
    return is_marked;
  };
  EXPECT_TRUE(scenario(0s, false));
  EXPECT_TRUE(scenario(1s, false));
  EXPECT_TRUE(scenario(0s, true));
  EXPECT_FALSE(run_with_bug("any_close_clears_dead_writers", [&] { return scenario(0s, false); }));
}

TEST(InterruptionTest, OnlyALaterWriterClearsADeathAfterASync) {
  NewFile file;
  const TestClient peer = file.cluster.get_client(kSpare);
  const auto write_and_close = [&](FileHandle handle) {
    peer.write_file(handle, 0, "y").get();
    peer.close_file(handle).get();
    file.cluster.run_briefly();
    return file.collect_attributes().interruption;
  };
  const FileHandle before_kill = peer.open_file(file.id, kWritable).get();
  peer.write_file(before_kill, 1, "y").get();
  file.write_at(0);
  file.flush_file();
  file.cluster.client.set_attributes(file.id, {.marks_killed_synced_writer = true}).get();
  file.cluster.client.close_file(file.handle).get();
  EXPECT_EQ(write_and_close(before_kill), WriteInterruption::kAfterSync);
  EXPECT_EQ(write_and_close(peer.open_file(file.id, kWritable).get()),
            WriteInterruption::kSuperseded);
}

TEST(InterruptionTest, ResumedNodeConfirmsItsClose) {
  NewFile file;
  file.write_at(0);
  file.cluster.pause_and_evict(kClient);
  file.cluster.rejoin_node(kClient);
  file.cluster.client.close_file(file.handle).get();
  file.cluster.run_briefly();
  EXPECT_EQ(file.collect_attributes().interruption, WriteInterruption::kNone);
}

TEST(InterruptionTest, ResumedNodeConfirmsItsCloseAfterALaterWriter) {
  for (const bool has_killed_process : {false, true}) {
    NewFile file;
    const TestClient peer = file.cluster.get_client(kSpare);
    file.write_at(0);
    file.cluster.pause_and_evict(kClient);
    if (has_killed_process) peer.set_attributes(file.id, {.marks_killed_writer = true}).get();
    const FileHandle handle = peer.open_file(file.id, kWritable).get();
    peer.write_file(handle, 1, "y").get();
    peer.close_file(handle).get();
    EXPECT_EQ(peer.call(&FileSystem::collect_attributes, file.id).get().interruption,
              WriteInterruption::kSuperseded);
    file.cluster.rejoin_node(kClient);
    file.cluster.client.close_file(file.handle).get();
    file.cluster.run_briefly();
    EXPECT_EQ(file.collect_attributes().interruption,
              has_killed_process ? WriteInterruption::kSuperseded : WriteInterruption::kNone);
  }
}

TEST(InterruptionTest, OnlyAWriterThatOpensAfterTheLastKillClearsIt) {
  NewFile file;
  const TestClient peer = file.cluster.get_client(kSpare);
  const auto mark_file = [&] {
    file.cluster.client.set_attributes(file.id, {.marks_killed_writer = true}).get();
  };
  const auto write_and_close = [&](FileHandle handle) {
    peer.write_file(handle, 0, "y").get();
    peer.close_file(handle).get();
    return file.collect_attributes();
  };
  const FileHandle before_first_kill = peer.open_file(file.id, kWritable).get();
  mark_file();
  const FileHandle before_second_kill = peer.open_file(file.id, kWritable).get();
  mark_file();
  file.cluster.client.close_file(file.handle).get();
  for (const FileHandle handle : {before_first_kill, before_second_kill}) {
    const Attributes attributes = write_and_close(handle);
    EXPECT_EQ(attributes.interruption, WriteInterruption::kKilled);
    EXPECT_EQ(attributes.sync_count, 0);
  }
  const Attributes attributes = write_and_close(peer.open_file(file.id, kWritable).get());
  EXPECT_EQ(attributes.interruption, WriteInterruption::kSuperseded);
  EXPECT_FALSE(attributes.has_dead_writer() || attributes.has_unclosed_writes);
  EXPECT_NE(attributes.sync_count, 0);
  EXPECT_EQ(peer.set_attributes(file.id, {.size = 0}).get().interruption, WriteInterruption::kNone);
}

}  // namespace
}  // namespace mayfly
