#include "metadata/protocol/records.h"

#include <gmock/gmock.h>

#include "storage/store_fixture.h"

namespace mayfly {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;

TEST(RecordsTest, NamesAreBytesWithoutSeparators) {
  for (const std::string& name : {"..."s, " "s, "\xff\n"s, std::string(kMaxNameLength, 'x')}) {
    EXPECT_EQ(check_name(name).get_code(), 0) << name;
  }
  for (const std::string& name : {""s, "."s, ".."s, "a/b"s, "a\0b"s}) {
    EXPECT_EQ(check_name(name).get_code(), EINVAL) << name;
  }
  EXPECT_EQ(check_name(std::string(kMaxNameLength + 1, 'x')).get_code(), ENAMETOOLONG);
}

TEST(RecordsTest, KeysSortByTypeThenIdThenSuffix) {
  EXPECT_LT(make_key('E', UINT64_MAX, "z"), make_key('I', 0));
  EXPECT_LT(make_key('E', 255, "z"), make_key('E', 256, "a"));
  EXPECT_LT(make_key('E', 1, "a"), make_key('E', 1, "b"));
  EXPECT_EQ(get_key_id(make_key('E', 0x8001020304050607, "name")), 0x8001020304050607);
}

TEST(RecordsTest, PrefixScanStaysWithinOneDirectory) {
  const StoreFixture fixture({kMiB});
  Mutation mutation;
  for (const uint64_t directory : {255, 256, 257}) {
    for (const char* name : {"a", "b", "\xff"}) {
      put_record(mutation, make_entry_key({{directory}, name}), {});
    }
  }
  apply_mutation(*fixture.shard, mutation);
  std::vector<std::string> names;
  scan_prefix(*fixture.shard, make_entry_key({{256}}).bytes, "b", [&](std::string_view name, auto) {
    names.emplace_back(name);
    return true;
  });
  EXPECT_THAT(names, ElementsAre("b", "\xff"));
}

TEST(RecordsTest, InodeIsStoredWithItsNextVersion) {
  const StoreFixture fixture({kMiB});
  const FileId file{7};
  Inode inode{.size = kMaxFileSize, .version = 4, .writers = {{NodeId{3}, LeaseId{9}}}};
  Mutation mutation;
  put_inode(mutation, file, inode);
  apply_mutation(*fixture.shard, mutation);
  const Inode stored = load_record(*fixture.shard, make_inode_key(file)).value();
  EXPECT_EQ(stored.version, 5);
  EXPECT_EQ(stored.size, inode.size);
  EXPECT_EQ(stored.writers, inode.writers);

  erase_record(mutation, make_inode_key(file));
  apply_mutation(*fixture.shard, mutation);
  EXPECT_FALSE(load_record(*fixture.shard, make_inode_key(file)));
}

TEST(RecordsTest, EntryShardsAreListedOrAll) {
  const EntryShards listed{.shards = {{2}}};
  EXPECT_TRUE(listed.contains({2}));
  EXPECT_FALSE(listed.contains({1}));
  EXPECT_THAT(listed.to_list(3), ElementsAre(ShardId{2}));
  const EntryShards all{.is_all = true};
  EXPECT_TRUE(all.contains({1}));
  EXPECT_THAT(all.to_list(2), ElementsAre(ShardId{0}, ShardId{1}));
}

}  // namespace
}  // namespace mayfly
