#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

constexpr OpenOptions kTruncating{.is_writable = true, .truncates = true};

class DamageTest : public FileSystemTest {
 protected:
  const AttributeChange failed_writeback{.marks_damaged = true, .keeps_readable = true};
  const AttributeChange reported_error{.damage_event = DamageEvent::kErrorReported};

  /// Removes the file, and returns whether `node` lists it as damaged afterwards.
  bool is_listed_after_removal(NodeId node = kPrimary) {
    observer.unlink_file(file.name).get();
    cluster.run_for(1min);
    return !cluster.get_node(node).get_stack().list_damaged_files(1).empty();
  }

  void empty_file() { observer.close_file(observer.open_file(file.id, kTruncating).get()).get(); }
};

TEST(DamageRulesTest, OpenHandleWithCachedDataFails) {
  const auto scenario = [] {
    TestCluster cluster;
    const TestFile file = cluster.add_file("data");
    const FileHandle reader = cluster.observer.open_file(file.id).get();
    for (int count = 0; count < 3; ++count) cluster.observer.read_file(reader, 0, 4).get();
    cluster.client.set_attributes(file.id, {.marks_damaged = true}).get();
    return cluster.observer.read_file(reader, 0, 4).get_code();
  };
  EXPECT_EQ(scenario(), EIO);
  EXPECT_EQ(run_with_bug("damage_keeps_holds", scenario), 0);
}

TEST_F(DamageTest, OnlyATruncatingOpenSucceeds) {
  const FileHandle reader = observer.open_file(file.id).get();
  client.set_attributes(file.id, {.marks_damaged = true}).get();
  EXPECT_EQ(observer.open_file(file.id).get_code(), EIO);
  EXPECT_EQ(client.create_file(file.name).get_code(), EIO);
  EXPECT_EQ(observer.read_file(reader, 100).get_code(), EIO);
  client.write_file(client.open_file(file.id, kTruncating).get(), 0, "new").get();
  EXPECT_EQ(observer.read_file(reader).get(), "new");
}

TEST_F(DamageTest, FailedWritebackLeavesTheFileReadableUnlessAWriteIsLostToo) {
  client.set_attributes(file.id, failed_writeback).get();
  EXPECT_TRUE(observer.look_up(file.name).get().is_damaged);
  const FileHandle reader = observer.open_file(file.id).get();
  EXPECT_EQ(observer.read_file(reader).get(), "data");
  observer.set_attributes(file.id, {.marks_damaged = true}).get();
  client.set_attributes(file.id, failed_writeback).get();
  EXPECT_EQ(observer.read_file(reader).get_code(), EIO);
}

TEST_F(DamageTest, TruncatingAnEmptySharedFileClearsTheMark) {
  observer.open_file(file.id, kTruncating).get();
  for (int count = 0; count < 2; ++count) client.open_file(file.id, kTruncating).get();
  client.set_attributes(file.id, {.marks_damaged = true}).get();
  client.open_file(file.id, kTruncating).get();
  EXPECT_FALSE(observer.look_up(file.name).get().is_damaged);
}

TEST_F(DamageTest, MarkOutlastsTheTimeoutAndTheClose) {
  const FileHandle handle = client.open_file(file.id, kWritable).get();
  cluster.filter_requests<SetAttributes>(kClient, FrameAction::kDrop);
  EXPECT_EQ(client.set_attributes(file.id, {.marks_damaged = true}).get_code(), EIO);
  EXPECT_EQ(client.read_file(handle).get_code(), EIO);
  client.close_file(handle).get();
  const Attributes attributes = observer.call(&FileSystem::collect_attributes, file.id).get();
  EXPECT_TRUE(attributes.has_writer && attributes.has_unsynced_writes);
  cluster.clear_filters();
  cluster.run_for(1min);
  EXPECT_TRUE(observer.look_up(file.name).get().is_damaged);
  EXPECT_FALSE(observer.look_up(file.name).get().has_writer);
}

TEST_F(DamageTest, RemovalForgetsAFailedWritebackThatWasNotRead) {
  const FileHandle handle = client.open_file(file.id, kWritable).get();
  client.set_attributes(file.id, failed_writeback).get();
  EXPECT_EQ(client.call(&FileSystem::read_for_comparison, handle, 0, 4).get_code(), 0);
  client.close_file(handle).get();
  EXPECT_FALSE(is_listed_after_removal());
}

TEST_F(DamageTest, ReadOfAFailedWritebackOutlastsTheFileAndACrash) {
  const FileHandle reader = observer.open_file(file.id).get();
  for (int count = 0; count < 3; ++count) observer.read_file(reader).get();
  client.set_attributes(file.id, failed_writeback).get();
  observer.read_file(reader).get();
  observer.close_file(reader).get();
  empty_file();
  cluster.crash_node(kPrimary);
  EXPECT_TRUE(is_listed_after_removal(kBackup));
}

TEST_F(DamageTest, ReadAfterATruncateIsNoReadOfTheFailedWriteback) {
  client.set_attributes(file.id, failed_writeback).get();
  observer.open_file(file.id, kTruncating).get();
  observer.store_file(file.name, "new").get();
  EXPECT_EQ(observer.load_file(file.name).get(), "new");
  EXPECT_FALSE(is_listed_after_removal());
}

TEST_F(DamageTest, ReportedErrorExcusesAnEarlierRead) {
  client.set_attributes(file.id, failed_writeback).get();
  observer.load_file(file.name).get();
  client.set_attributes(file.id, reported_error).get();
  EXPECT_FALSE(is_listed_after_removal());
}

TEST_F(DamageTest, ReportedErrorExcusesNoOtherNode) {
  client.set_attributes(file.id, failed_writeback).get();
  observer.set_attributes(file.id, failed_writeback).get();
  client.set_attributes(file.id, reported_error).get();
  client.load_file(file.name).get();
  EXPECT_TRUE(is_listed_after_removal());
}

TEST_F(DamageTest, ReportedErrorExcusesNoLaterWriteback) {
  const FileHandle handle = client.open_file(file.id, kWritable).get();
  for (const AttributeChange& change : {failed_writeback, reported_error, failed_writeback}) {
    client.set_attributes(file.id, change).get();
    EXPECT_EQ(client.call(&FileSystem::read_for_comparison, handle, 0, 4).get_code(), 0);
  }
  client.close_file(handle).get();
  observer.load_file(file.name).get();
  EXPECT_TRUE(is_listed_after_removal());
}

TEST_F(DamageTest, LateMarkCountsAsRead) {
  cluster.filter_requests<SetAttributes>(kClient, FrameAction::kDrop);
  EXPECT_EQ(client.set_attributes(file.id, failed_writeback).get_code(), EIO);
  observer.load_file(file.name).get();
  cluster.clear_filters();
  cluster.run_for(1min);
  EXPECT_TRUE(is_listed_after_removal());
}

}  // namespace
}  // namespace mayfly
