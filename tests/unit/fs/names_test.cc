#include "file_system_fixture.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using NamesTest = FileSystemTest;

TEST_F(NamesTest, LookUpReturnsAttributesOnAnotherNode) {
  const Attributes attributes = client.look_up(file.name).get();
  EXPECT_EQ(attributes.id, file.id);
  EXPECT_EQ(attributes.type, FileType::kRegular);
  EXPECT_EQ(attributes.mode, kDefaultMode);
  EXPECT_EQ(attributes.size, 4);

  const EntryName name = cluster.make_name();
  EXPECT_EQ(client.look_up(name).get_code(), ENOENT);
  observer.make_directory(name).get();
  EXPECT_EQ(client.look_up(name).get().type, FileType::kDirectory);
}

TEST_F(NamesTest, EveryOperationRejectsInvalidNames) {
  const std::map<std::string, int> expected_codes = {
      {"", EINVAL}, {"a/b", EINVAL}, {std::string(kMaxNameLength + 1, 'x'), ENAMETOOLONG}};
  for (const auto& [text, code] : expected_codes) {
    const EntryName name{kRootDirectory, text};
    EXPECT_EQ(client.look_up(name).get_code(), code);
    EXPECT_EQ(client.create_file(name).get_code(), code);
    EXPECT_EQ(client.make_directory(name).get_code(), code);
    EXPECT_EQ(client.unlink_file(name).get_code(), code);
    EXPECT_EQ(client.remove_directory(name).get_code(), code);
    EXPECT_EQ(client.rename_entry(name, file.name).get_code(), code);
    EXPECT_EQ(client.rename_entry(file.name, name).get_code(), code);
  }
}

TEST_F(NamesTest, CreateChecksExistingEntryAndParent) {
  const TestFile directory = cluster.add_directory();
  EXPECT_EQ(client.read_file(client.create_file(file.name).get()).get(), "data");
  EXPECT_EQ(client.create_file(file.name, kCreateExclusive).get_code(), EEXIST);
  EXPECT_EQ(client.make_directory(file.name).get_code(), EEXIST);
  EXPECT_EQ(client.create_file(directory.name).get_code(), EISDIR);
  EXPECT_EQ(client.create_file({file.id, "child"}).get_code(), ENOTDIR);
}

TEST_F(NamesTest, OneOfManyExclusiveCreatesSucceeds) {
  const EntryName name = cluster.make_name();
  std::vector<Future<FileHandle>> creates;
  for (const NodeId node : cluster.get_live_nodes()) {
    creates.push_back(cluster.get_client(node).create_file(name, kCreateExclusive));
  }
  std::multiset<int> codes;
  for (const auto& create : creates) codes.insert(create.get_code());
  EXPECT_THAT(codes, ElementsAre(0, EEXIST, EEXIST, EEXIST, EEXIST));
}

TEST_F(NamesTest, SymlinkKeepsItsTarget) {
  const EntryName name = cluster.make_name();
  const std::string target = make_contents(kMaxSymlinkLength);
  const auto make_symlink = [&](const std::string& text) {
    return client.call(&FileSystem::make_symlink, name.directory, name.name, text);
  };
  EXPECT_EQ(make_symlink(target + "x").get_code(), ENAMETOOLONG);
  const FileId link = make_symlink(target).get().id;
  EXPECT_EQ(make_symlink("other").get_code(), EEXIST);
  EXPECT_EQ(observer.call(&FileSystem::read_symlink, link).get(), target);
  EXPECT_EQ(observer.look_up(name).get().size, target.size());
  EXPECT_EQ(observer.call(&FileSystem::read_symlink, file.id).get_code(), EINVAL);
  EXPECT_EQ(observer.create_file(name).get_code(), EEXIST);
  EXPECT_EQ(observer.open_file(link).get_code(), EINVAL);
  client.unlink_file(name).get();
  EXPECT_EQ(observer.call(&FileSystem::read_symlink, link).get_code(), ESTALE);
}

TEST_F(NamesTest, UnlinkFreesTheInodeAndNeverReusesItsId) {
  EXPECT_EQ(client.unlink_file(cluster.add_directory().name).get_code(), EISDIR);
  client.unlink_file(file.name).get();
  EXPECT_EQ(observer.unlink_file(file.name).get_code(), ENOENT);
  EXPECT_NE(client.store_file(file.name, "new").get(), file.id);
  for (const FileId id : {file.id, FileId{UINT64_MAX}}) {
    EXPECT_EQ(observer.call(&FileSystem::get_attributes, id).get_code(), ESTALE);
    EXPECT_EQ(observer.call(&FileSystem::collect_attributes, id).get_code(), ESTALE);
    EXPECT_EQ(observer.set_attributes(id, {.mode = 0}).get_code(), ESTALE);
    EXPECT_EQ(observer.open_file(id).get_code(), ESTALE);
    EXPECT_EQ(observer.open_file(id, kWritable).get_code(), ESTALE);
  }
}

TEST_F(NamesTest, RmdirRemovesOnlyEmptyDirectory) {
  const TestFile directory = cluster.add_directory();
  const TestFile child = cluster.add_directory(kOtherShard, directory.id);
  EXPECT_EQ(client.remove_directory(file.name).get_code(), ENOTDIR);
  EXPECT_EQ(client.remove_directory(directory.name).get_code(), ENOTEMPTY);
  client.remove_directory(child.name).get();
  client.remove_directory(directory.name).get();
  EXPECT_EQ(observer.remove_directory(directory.name).get_code(), ENOENT);
  EXPECT_EQ(observer.make_directory(child.name).get_code(), ENOENT);
  EXPECT_EQ(observer.rename_entry(file.name, child.name).get_code(), ENOENT);
  EXPECT_EQ(observer.list_directory(directory.id).get_code(), ESTALE);
}

TEST_F(NamesTest, RenameMovesEntryWithinAndBetweenShards) {
  const FileId directory = cluster.add_directory().id;
  EntryName source = file.name;
  for (const Holders holders : {kMainShard, kOtherShard, kOtherShard, kMainShard}) {
    const EntryName target = cluster.make_name(holders, directory);
    client.rename_entry(source, target).get();
    EXPECT_EQ(observer.look_up(source).get_code(), ENOENT);
    EXPECT_EQ(observer.look_up(target).get().id, file.id);
    EXPECT_THAT(observer.list_directory(directory).get(), ElementsAre(target.name));
    source = target;
  }
}

TEST_F(NamesTest, ReplacedFileLastsUntilItIsClosed) {
  const FileHandle handle = observer.create_file(file.name, {}).get();
  client.rename_entry(cluster.add_file("new", kOtherShard).name, file.name).get();
  EXPECT_EQ(observer.load_file(file.name).get(), "new");
  EXPECT_EQ(observer.read_file(handle).get(), "data");
  EXPECT_FALSE(observer.call(&FileSystem::get_attributes, file.id).get().is_linked);
  observer.close_file(handle).get();
  cluster.run_for(2s);
  EXPECT_EQ(observer.call(&FileSystem::get_attributes, file.id).get_code(), ESTALE);
}

TEST_F(NamesTest, FailedRenameChangesNothing) {
  const TestFile parent = cluster.add_directory();
  const TestFile child = cluster.add_directory(kOtherShard, parent.id);
  const TestFile empty = cluster.add_directory(kOtherShard);
  const std::vector<std::string> names = observer.list_directory(kRootDirectory).get();
  EXPECT_EQ(client.rename_entry(cluster.make_name(), file.name).get_code(), ENOENT);
  EXPECT_EQ(client.rename_entry(parent.name, empty.name, false).get_code(), EEXIST);
  EXPECT_EQ(client.rename_entry(file.name, file.name, false).get_code(), EEXIST);
  EXPECT_EQ(client.rename_entry(file.name, file.name).get_code(), 0);
  EXPECT_EQ(client.rename_entry(file.name, empty.name).get_code(), EISDIR);
  EXPECT_EQ(client.rename_entry(empty.name, file.name).get_code(), ENOTDIR);
  EXPECT_EQ(client.rename_entry(empty.name, {file.id, "name"}).get_code(), ENOTDIR);
  EXPECT_EQ(client.rename_entry(empty.name, parent.name).get_code(), ENOTEMPTY);
  EXPECT_EQ(client.rename_entry(parent.name, {parent.id, "name"}).get_code(), EINVAL);
  EXPECT_EQ(client.rename_entry(parent.name, {child.id, "name"}).get_code(), EINVAL);
  EXPECT_EQ(observer.list_directory(kRootDirectory).get(), names);
}

TEST_F(NamesTest, DirectoryReplacesEmptyOneAndAdoptsItsParent) {
  const TestFile moved = cluster.add_directory();
  const TestFile parent = cluster.add_directory();
  const TestFile replaced = cluster.add_directory(kOtherShard, parent.id);
  client.rename_entry(moved.name, replaced.name).get();
  EXPECT_EQ(observer.look_up(replaced.name).get().id, moved.id);
  EXPECT_EQ(observer.call(&FileSystem::get_attributes, replaced.id).get_code(), ESTALE);
  EXPECT_EQ(observer.rename_entry(parent.name, {moved.id, "cycle"}).get_code(), EINVAL);
}

TEST_F(NamesTest, ListingNeedsDirectory) {
  EXPECT_THAT(client.list_directory(cluster.add_directory().id).get(), ElementsAre());
  EXPECT_EQ(client.list_directory(file.id).get_code(), ENOTDIR);
}

TEST_F(NamesTest, LargeDirectoryIsListedInPagesWhileItsEntriesAreRemoved) {
  constexpr uint32_t kEntryCount = 3000;
  const TestFile directory = cluster.add_directory();
  std::vector<std::string> names;
  std::vector<Future<FileId>> creates;
  for (uint32_t index = 0; index < kEntryCount; ++index) {
    names.push_back(fmt::format("{:0100}", index));
    const TestClient creator = cluster.get_client({index % cluster.get_options().node_count});
    creates.push_back(creator.store_file({directory.id, names.back()}, ""));
  }
  for (const auto& create : creates) create.get();
  EXPECT_TRUE(client.list_directory(directory.id).get() == names);

  DirectoryCursor cursor{directory.id};
  std::vector<DirectoryEntry> page;
  do {
    page = client.call(&FileSystem::read_directory, cursor).get();
    EXPECT_LT(page.size(), kEntryCount / 4);
    for (const DirectoryEntry& entry : page) observer.unlink_file({directory.id, entry.name}).get();
  } while (!page.empty());
  EXPECT_EQ(client.remove_directory(directory.name).get_code(), 0);
}

}  // namespace
}  // namespace mayfly
