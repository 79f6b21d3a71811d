// The assertions on replicated records, with the behavior that they have in a daemon.

#include "metadata/protocol/record_invariants.h"

#include <gmock/gmock.h>

#include "base/verify.h"
#include "fixture/test_cluster.h"
#include "metadata/namespace/links.h"
#include "replication/copy_fixture.h"

namespace mayfly {
namespace {

using testing::HasSubstr;

constexpr FileId kFile{7};

class RecordInvariantsTest : public CopyTest {
 protected:
  RecordInvariantsTest() {
    is_violation_fatal = false;
    Mutation mutation;
    put_inode(mutation, kFile, stored);
    put_record(mutation, make_link_key({kFile, {1}}), {});
    put_record(mutation, make_serial_key(), 9);
    apply_mutation(*copy, std::move(mutation));
  }

  /// Returns the text of the violation, or an empty string.
  std::string verify_mutation(const Mutation& mutation) const {
    const Status status = verify_record_changes(*copy, mutation);
    return status ? "" : status.get_error().message;
  }

  std::string verify_change(const std::function<void(Inode&)>& change, Mutation mutation = {}) {
    Inode inode = stored;
    change(inode);
    put_inode(mutation, kFile, inode);
    return verify_mutation(mutation);
  }

  Inode stored{.size = 100,
               .added_link_count = 1,
               .generation = 2,
               .chunk_limit = 4,
               .local_range = LocalRange{0, 2 * kMiB},
               .is_placement_final = true};
  const std::unique_ptr<ShardStore> copy = store->create_shard_store();
};

TEST_F(RecordInvariantsTest, AcceptsGrowthAndTruncation) {
  EXPECT_EQ(verify_change([](Inode& inode) { ++inode.size; }), "");
  EXPECT_EQ(verify_change([](Inode& inode) {
              inode.size = 0;
              inode.emptied_generation = ++inode.generation;
            }),
            "");
}

TEST_F(RecordInvariantsTest, RefusesChangesThatLoseData) {
  const std::pair<std::function<void(Inode&)>, std::string> cases[] = {
      {[](Inode& inode) { --inode.version; }, "next.version"},
      {[](Inode& inode) { inode.type = FileType::kDirectory; }, "next.type"},
      {[](Inode& inode) { --inode.generation; }, "next.generation >="},
      {[](Inode& inode) { inode.emptied_generation = 3; }, "next.emptied_generation"},
      {[](Inode& inode) { --inode.size; }, "next.size"},
      {[](Inode& inode) { --inode.chunk_limit; }, "next.chunk_limit"},
      {[](Inode& inode) { inode.local_range.reset(); }, "next.local_range"},
      {[](Inode& inode) { inode.local_range = {0, kMiB}; }, "next.local_range"},
      {[](Inode& inode) { inode.is_placement_final = false; }, "next.is_placement_final"}};
  for (const auto& [change, expression] : cases) {
    EXPECT_THAT(verify_change(change), HasSubstr(expression));
  }
}

TEST_F(RecordInvariantsTest, LinkCountFollowsTheLinkRecords) {
  const auto drop_link = [](Inode& inode) { --inode.added_link_count; };
  Mutation mutation;
  erase_record(mutation, make_link_key({kFile, {1}}));
  EXPECT_EQ(verify_change(drop_link, mutation), "");
  EXPECT_THAT(verify_change(drop_link), HasSubstr("link_record_count"));
  erase_record(mutation, make_inode_key(kFile));
  EXPECT_THAT(verify_mutation(mutation), HasSubstr("count_links"));
}

TEST_F(RecordInvariantsTest, SerialNumberGrows) {
  Mutation mutation;
  put_record(mutation, make_serial_key(), 9);
  EXPECT_THAT(verify_mutation(mutation), HasSubstr("> previous"));
}

TEST_F(RecordInvariantsTest, ViolationAbortsTheSimulator) {
  is_violation_fatal = true;
  EXPECT_DEATH(verify_change([](Inode& inode) { --inode.size; }), "invariant violated");
}

TEST(RefusedMutationTest, PlantedBugGivesAnErrorAndEndsNoNode) {
  TestCluster cluster;
  is_violation_fatal = false;
  const TestFile file = cluster.add_file("long contents");
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  const FileHandle other_handle = cluster.observer.open_file(file.id, kWritable).get();
  cluster.observer.write_file(other_handle, 100, "end").get();
  const auto allocate_range = [&] {
    return cluster.client.call(&FileSystem::allocate_range, handle, {.length = 50}).get_code();
  };
  EXPECT_EQ(run_with_bug("allocation_shrinks_file", allocate_range), EIO);
  cluster.crash_and_evict(kPrimary);
  EXPECT_EQ(cluster.observer.load_file(file.name, 100).get(), "end");
}

}  // namespace
}  // namespace mayfly
