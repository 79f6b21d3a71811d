#include "file_system_fixture.h"
#include "metadata/protocol/messages.h"

namespace mayfly {
namespace {

class UnnamedFilesTest : public FileSystemTest {
 protected:
  OpenedFile write_unnamed_file(const EntryName& name, const std::string& contents) const {
    const OpenedFile opened =
        client.call(&FileSystem::create_unnamed_file, name.directory, name.name, 0644).get();
    client.write_file(opened.handle, 0, contents).get();
    return opened;
  }

  Future<Empty> link_file(const OpenedFile& opened, const EntryName& name,
                          EntryCondition condition = {}) const {
    return client.call(&FileSystem::link_file, opened.handle, name.directory, name.name, "note",
                       condition, nullptr);
  }

  std::string get_annotation(const TestClient& reader, FileId id) const {
    return reader.call(&FileSystem::get_annotated_attributes, id).get().annotation;
  }

  /// The lookup would keep the file in use while it runs, so it comes after the wait.
  bool is_freed_soon(FileId id) {
    cluster.run_for(3s);
    return observer.call(&FileSystem::get_attributes, id).get_code() == ESTALE;
  }

  const std::string large_contents = make_contents(kMaxIoSize);
};

TEST_F(UnnamedFilesTest, ReplacesTheFileWithItsSizeAndAnnotationAtOnce) {
  const OpenedFile opened = write_unnamed_file(file.name, large_contents);
  cluster.run_for(5s);
  EXPECT_EQ(observer.load_file(file.name).get(), "data");
  link_file(opened, file.name).get();
  EXPECT_EQ(observer.load_file(file.name).get(), large_contents);
  EXPECT_EQ(get_annotation(observer, opened.attributes.id), "note");
  EXPECT_EQ(get_annotation(client, opened.attributes.id), "note");
  client.close_file(opened.handle).get();
  EXPECT_TRUE(is_freed_soon(file.id));
  EXPECT_FALSE(is_freed_soon(opened.attributes.id));
}

TEST_F(UnnamedFilesTest, IsFreedWhenItIsClosed) {
  const OpenedFile opened = write_unnamed_file(file.name, large_contents);
  client.close_file(opened.handle).get();
  EXPECT_TRUE(is_freed_soon(opened.attributes.id));
}

TEST_F(UnnamedFilesTest, IsFreedAfterARefusedLink) {
  const OpenedFile opened = write_unnamed_file(file.name, large_contents);
  EXPECT_EQ(link_file(opened, file.name, {.must_be_absent = true}).get_code(), ECANCELED);
  client.close_file(opened.handle).get();
  EXPECT_TRUE(is_freed_soon(opened.attributes.id));
  EXPECT_EQ(observer.load_file(file.name).get(), "data");
}

TEST_F(UnnamedFilesTest, KeepsItsSizeIfALinkIsRepeatedAfterAPoll) {
  const OpenedFile opened = write_unnamed_file(file.name, large_contents);
  EXPECT_EQ(link_file(opened, file.name, {.must_be_absent = true}).get_code(), ECANCELED);
  cluster.run_for(3s);
  link_file(opened, file.name).get();
  EXPECT_EQ(observer.load_file(file.name).get(), large_contents);
}

TEST_F(UnnamedFilesTest, IsFreedWhenItsNodeCrashes) {
  const OpenedFile opened = write_unnamed_file(file.name, large_contents);
  cluster.crash_and_evict(kClient);
  EXPECT_TRUE(is_freed_soon(opened.attributes.id));
}

TEST_F(UnnamedFilesTest, MoveOfTheDirectoryWaitsForTheLinkOrCancelsIt) {
  const TestFile directory = cluster.add_directory();
  const EntryCondition condition{.directory_path = {directory.name.name}};
  const EntryName name = cluster.make_name(kOtherShard, directory.id);
  const OpenedFile first = write_unnamed_file(name, "first");
  const OpenedFile second = write_unnamed_file(name, "second");
  cluster.filter_requests<LinkFile>(kClient, FrameAction::kHold);
  const Future<Empty> link = link_file(first, name, condition);
  cluster.run_briefly();
  const Future<Empty> move = observer.rename_entry(directory.name, cluster.make_name());
  cluster.run_for(1s);
  EXPECT_FALSE(move.is_ready());
  cluster.release_frames();
  link.get();
  move.get();
  EXPECT_EQ(link_file(second, name, condition).get_code(), ECANCELED);
  EXPECT_EQ(observer.load_file(name).get(), "first");
}

TEST_F(UnnamedFilesTest, MoveOfTheDirectoryWaitsForAConditionalRename) {
  const TestFile directory = cluster.add_directory();
  const EntryCondition condition{.directory_path = {directory.name.name}};
  const EntryName name = cluster.make_name(kOtherShard, directory.id);
  cluster.filter_requests<RenameEntry>(kClient, FrameAction::kHold);
  const Future<Empty> rename =
      client.call(&FileSystem::rename_file_if, file.name.directory, file.name.name, name.directory,
                  name.name, condition, nullptr);
  cluster.run_briefly();
  const Future<Empty> move = observer.rename_entry(directory.name, cluster.make_name());
  cluster.run_for(1s);
  EXPECT_FALSE(move.is_ready());
  cluster.release_frames();
  rename.get();
  move.get();
}

TEST_F(UnnamedFilesTest, LinkThatHasTimedOutReplacesNoLaterFile) {
  const EntryName name = cluster.make_name();
  const OpenedFile opened = write_unnamed_file(name, "old");
  cluster.filter_requests<LinkFile>(kClient, FrameAction::kDrop);
  ASSERT_EQ(link_file(opened, name).get_code(), EIO);
  observer.store_file(name, "new").get();
  cluster.clear_filters();
  cluster.run_for(10s);
  EXPECT_EQ(observer.load_file(name).get(), "new");
}

TEST_F(UnnamedFilesTest, ConditionalLinkSucceedsOnceAcrossAFailover) {
  const EntryName name = cluster.make_name();
  const OpenedFile opened = write_unnamed_file(name, large_contents);
  cluster.filter_replies<LinkFile>(kPrimary, FrameAction::kDrop);
  const Future<Empty> link = link_file(opened, name, {.must_be_absent = true});
  cluster.run_briefly();
  cluster.crash_and_evict(kPrimary);
  EXPECT_EQ(link.get_code(), 0);
  client.close_file(opened.handle).get();
  cluster.run_for(3s);
  EXPECT_EQ(observer.load_file(name).get(), large_contents);
}

TEST_F(UnnamedFilesTest, SurvivesAPollDuringItsLinkIfItsCreationSpannedAFailover) {
  const EntryName name = cluster.make_name();
  cluster.filter_replies<CreateUnnamedFile>(kPrimary, FrameAction::kDrop);
  const auto creation =
      client.call(&FileSystem::create_unnamed_file, name.directory, name.name, 0644);
  cluster.run_briefly();
  cluster.filter_requests<CreateUnnamedFile>(kClient, FrameAction::kHold);
  cluster.crash_and_evict(kPrimary);
  cluster.run_briefly();  // The new primary collects the holds before the client knows the file.
  cluster.release_frames();
  const OpenedFile opened = creation.get();
  cluster.filter_requests<LinkFile>(kClient, FrameAction::kHold);
  const Future<Empty> link = link_file(opened, name);
  cluster.run_for(3s);
  cluster.release_frames();
  EXPECT_EQ(link.get_code(), 0);
  EXPECT_EQ(observer.look_up(name).get_code(), 0);
}

TEST_F(UnnamedFilesTest, ConditionDetectsAWriteToAnInodeInAnotherShard) {
  const EntryName name = cluster.make_name(kOtherShard);
  observer.rename_entry(file.name, name).get();
  const auto make_condition = [&] {
    return EntryCondition{.file = file.id, .ctime_ns = client.look_up(name).get().ctime_ns};
  };
  const EntryCondition obsolete = make_condition();
  observer.store_file(name, "DATA").get();
  const OpenedFile opened = write_unnamed_file(name, "new");
  EXPECT_EQ(link_file(opened, name, obsolete).get_code(), ECANCELED);
  EXPECT_EQ(
      client.call(&FileSystem::unlink_file_if, name.directory, name.name, obsolete).get_code(),
      ECANCELED);
  link_file(opened, name, make_condition()).get();
  EXPECT_EQ(observer.load_file(name).get(), "new");
}

TEST_F(UnnamedFilesTest, OnlyAWriteOnTheSameNodeDropsTheAnnotation) {
  const OpenedFile opened = write_unnamed_file(file.name, "new");
  link_file(opened, file.name).get();
  EXPECT_EQ(get_annotation(observer, opened.attributes.id), "note");
  client.close_file(client.open_file(opened.attributes.id, kWritable).get()).get();
  const FileHandle handle = client.open_file(opened.attributes.id, kWritable).get();
  EXPECT_EQ(get_annotation(observer, opened.attributes.id), "note");
  client.write_file(handle, 0, "x").get();
  EXPECT_EQ(get_annotation(observer, opened.attributes.id), "");
}

TEST_F(UnnamedFilesTest, TruncateDropsTheAnnotationAndChmodKeepsIt) {
  const OpenedFile opened = write_unnamed_file(file.name, "new");
  link_file(opened, file.name).get();
  observer.set_attributes(opened.attributes.id, {.mode = 0600}).get();
  EXPECT_EQ(get_annotation(client, opened.attributes.id), "note");
  observer.set_attributes(opened.attributes.id, {.size = 1}).get();
  EXPECT_EQ(get_annotation(client, opened.attributes.id), "");
}

}  // namespace
}  // namespace mayfly
