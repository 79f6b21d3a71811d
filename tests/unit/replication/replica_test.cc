#include "replication/stream/replica.h"

#include <gmock/gmock.h>

#include "copy_fixture.h"
#include "replication/requests/request.h"
#include "replication/stream/page_export.h"

namespace mayfly {
namespace {

using testing::ElementsAre;

using ReplicaTest = CopyTest;
using StoredResultTest = CopyTest;

Mutation make_put(std::string key, std::string value = "value") {
  return {{{std::move(key), std::move(value)}}};
}

TEST_F(ReplicaTest, RejectsGapsAndDuplicates) {
  Replica replica(*store, true);
  EXPECT_FALSE(replica.apply_in_order({2}, make_put("key", "second")));
  EXPECT_TRUE(replica.apply_in_order({1}, make_put("key", "first")));
  EXPECT_TRUE(replica.apply_in_order({2}, make_put("key", "second")));
  EXPECT_FALSE(replica.apply_in_order({1}, make_put("key", "first")));
  EXPECT_EQ(replica.get_applied_sequence(), 2);
  EXPECT_EQ(replica.get_store().get_record("key"), "second");
}

TEST_F(ReplicaTest, MutationIsUncertainUntilKnownToBeCommitted) {
  Replica replica(*store, true);
  replica.apply_in_order({1}, make_put("a"));
  replica.apply_in_order({2}, make_put("b"));
  EXPECT_THAT(replica.get_uncertain_changes().get_keys(), ElementsAre("a", "b"));
  replica.apply_in_order({.sequence = 3, .committed = 1}, make_put("c"));
  EXPECT_THAT(replica.get_uncertain_changes().get_keys(), ElementsAre("b", "c"));
}

TEST_F(ReplicaTest, OverlayIsCompleteOnlyWithTheWholePrefix) {
  Replica replica(*store, false);
  EXPECT_TRUE(
      replica.apply_in_order({.sequence = 6, .committed = 5, .prefix_end = 7}, make_put("a")));
  EXPECT_EQ(replica.get_complete_overlay(), nullptr);
  replica.apply_in_order({.sequence = 7, .committed = 5, .prefix_end = 7}, make_put("b"));
  ASSERT_NE(replica.get_complete_overlay(), nullptr);
  EXPECT_THAT(replica.get_complete_overlay()->get_keys(), ElementsAre("a", "b"));
}

TEST_F(ReplicaTest, InSyncCopyFreesItsOverlayAndIgnoresBackfill) {
  Replica replica(*store, false);
  replica.apply_in_order({1}, make_put("key", "new"));
  const uint64_t syncing_bytes = store->get_usage().used.metadata_bytes;
  replica.mark_in_sync();
  EXPECT_LT(store->get_usage().used.metadata_bytes, syncing_bytes);
  replica.apply_backfill(make_put("key", "old"));
  EXPECT_EQ(replica.get_store().get_record("key"), "new");
}

TEST_F(ReplicaTest, BackfillPagesMayBeLateReorderedAndRepeated) {
  const auto primary = store->create_shard_store();
  for (int step = 0; step < 30; ++step) apply_mutation(*primary, draw_mutation(2 * kMiB));

  Replica backup(*store, false);
  std::vector<Mutation> pages;
  ExportCursor cursor;
  for (uint64_t sequence = 1; pages.empty() || !pages.back().is_empty(); ++sequence) {
    pages.push_back(*executor.run_task(export_page(*primary, nullptr, cursor)));
    const Mutation mutation = draw_mutation(2 * kMiB);
    apply_mutation(*primary, mutation);
    backup.apply_in_order({sequence}, mutation);
    backup.apply_backfill(simulation.draw_element(pages));
  }
  ASSERT_GT(pages.size(), 3);
  for (; !pages.empty(); pages.pop_back()) backup.apply_backfill(pages.back());
  expect_equal_copies(*primary, backup.get_store());
}

TEST_F(StoredResultTest, SlotKeepsTheResultOfItsLatestRequest) {
  const auto copy = store->create_shard_store();
  const auto execute_request = [&](const RequestId& request, Result<std::string> result) {
    Mutation mutation;
    store_result(*copy, mutation, request, std::move(result));
    apply_mutation(*copy, std::move(mutation));
  };
  const RequestId first{kClient, LeaseId{1}, 100};
  const RequestId other_slot{kClient, LeaseId{1}, 101, 1};
  const RequestId after_restart{kClient, LeaseId{5}, 1};
  execute_request(first, "first");
  execute_request(other_slot, Error{ENOTEMPTY});
  EXPECT_EQ(*find_stored_result(*copy, first).value(), "first");
  EXPECT_FALSE(find_stored_result(*copy, after_restart));

  execute_request(after_restart, "second");
  execute_request(first, "late");
  EXPECT_FALSE(find_stored_result(*copy, first));
  EXPECT_EQ(*find_stored_result(*copy, after_restart).value(), "second");
  EXPECT_EQ(find_stored_result(*copy, other_slot).value().get_code(), ENOTEMPTY);
}

}  // namespace
}  // namespace mayfly
