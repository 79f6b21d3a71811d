#include "replication/space/space_ledger.h"

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "cluster/membership/factory.h"
#include "replication/space/space.h"
#include "support/simulated_network.h"

namespace mayfly {
namespace {

constexpr uint32_t kNodeCount = 4;
constexpr Layout kLayout{kNodeCount * kShardsPerNode};
constexpr uint64_t kStoreBytes = 4 * kGiB;
constexpr Space kAmount{16 * kMiB, kKiB};
constexpr NodeId kBackup{1};

/// A node with membership and a ledger, and no shards.
struct LedgerNode {
  Simulation& simulation;
  SimulatedNetwork& network;
  NodeId id;
  SimulatedExecutor executor{simulation};
  std::unique_ptr<Transport> transport = network.create_transport(id, executor);
  Endpoint endpoint{executor, *transport, id};
  std::unique_ptr<Membership> membership = create_membership(
      executor, endpoint, {.domain_ids = {0, 1, 2, 3}, .shard_count = kLayout.shard_count});
  std::unique_ptr<Store> store = create_store(executor, nullptr, {kStoreBytes});
  NodeContext context{executor, endpoint, *membership, *store, kLayout};
  SpaceLedger ledger{context};

  Result<Reservation> reserve_space() {
    return executor.run_task(ledger.reserve_space(kBackup, kAmount));
  }

  std::vector<Reservation> reserve_all_space() {
    std::vector<Reservation> reservations;
    for (auto result = reserve_space(); result.get_code() != ENOSPC; result = reserve_space()) {
      if (result) reservations.push_back(*std::move(result));
    }
    return reservations;
  }
};

class SpaceLedgerTest : public testing::Test {
 protected:
  void SetUp() override { simulation.run_for(1s); }
  void TearDown() override {
    for (LedgerNode* node : {&idle_node, &backup, &primary, &other_primary}) node->executor.stop();
  }

  size_t get_reservation_limit() const {
    return backup.ledger.get_application_limit().total_bytes / kAmount.total_bytes;
  }

  Simulation simulation;
  SimulatedNetwork network{simulation};
  LedgerNode idle_node{simulation, network, {0}};
  LedgerNode backup{simulation, network, kBackup};
  LedgerNode primary{simulation, network, {2}};
  LedgerNode other_primary{simulation, network, {3}};
};

TEST_F(SpaceLedgerTest, ReservationsEndAtApplicationLimitAndReturnWhenDestroyed) {
  EXPECT_NEAR(primary.reserve_all_space().size(), get_reservation_limit(), 1);
  EXPECT_NEAR(primary.reserve_all_space().size(), get_reservation_limit(), 1);
}

TEST_F(SpaceLedgerTest, LostRepliesDoNotMultiplyAGrant) {
  network.set_frame_filter([](const FrameSummary& frame) {
    const bool is_grant = frame.is_reply && frame.message_type == get_message_type<GrantSpace>();
    return is_grant ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  const Space half = backup.ledger.get_application_limit() * 0.5;
  const auto has_space_after_retries = [&] {
    for (int attempt = 0; attempt < 5; ++attempt) {
      EXPECT_FALSE(primary.executor.run_task(primary.ledger.reserve_space(kBackup, half * 0.25)));
    }
    return backup.ledger.has_application_space(half);
  };
  EXPECT_TRUE(has_space_after_retries());
  planted_bug = "lost_grant_requested_again";
  EXPECT_FALSE(has_space_after_retries());
  planted_bug = {};
}

TEST_F(SpaceLedgerTest, FullNodeHasRoomForItsPartOfOneFailedNode) {
  const auto reservations = primary.reserve_all_space();
  const Space limit = backup.ledger.get_application_limit();
  EXPECT_TRUE(backup.ledger.has_repair_space(limit * (1.0 / (kNodeCount - 1))));
  EXPECT_FALSE(backup.ledger.has_repair_space(limit * 0.5));
}

TEST_F(SpaceLedgerTest, OverwriteFitsAfterBackfillHasTakenAllRepairSpace) {
  constexpr Space kOverwrite{kMiB, kKiB};
  const std::unique_ptr<ShardStore> copy = backup.store->create_shard_store();
  backup.store->charge_metadata(kStoreBytes - 2 * kMiB);
  copy->write_blocks(FileId{1}, make_blocks(0, std::vector<std::byte>(3 * kMiB / 2)));
  ASSERT_FALSE(backup.ledger.has_repair_space(kOverwrite));
  EXPECT_TRUE(primary.executor.run_task(
      primary.ledger.reserve_space(kBackup, kOverwrite, /*is_overwrite=*/true)));
  backup.store->charge_metadata(-static_cast<int64_t>(kStoreBytes - 2 * kMiB));
}

TEST_F(SpaceLedgerTest, GrantCoversLaterReservations) {
  const auto first = primary.reserve_space();
  network.set_link_blocked(primary.id, kBackup, true);
  EXPECT_TRUE(primary.reserve_space());
}

TEST_F(SpaceLedgerTest, RecallReturnsGrantsOnlyOnceTheirMutationsHaveEnded) {
  const Space half = backup.ledger.get_application_limit() * 0.5;
  const auto recall_grants = [&] {
    simulation.run_for(2s);
    backup.executor.post([&] { backup.ledger.recall_grants(); });
    simulation.run_for(1s);
  };
  std::vector<Reservation> reservations = primary.reserve_all_space();
  for (Reservation& reservation : reservations) reservation.spend_on(kBackup);  // Never delivered.
  recall_grants();
  EXPECT_FALSE(backup.ledger.has_application_space(half));
  reservations.clear();
  recall_grants();
  EXPECT_TRUE(backup.ledger.has_application_space(backup.ledger.get_application_limit()));
}

TEST_F(SpaceLedgerTest, GrantsWhoseRepliesWereLostGoToAnotherPrimary) {
  network.set_frame_filter([&](const FrameSummary& frame) {
    const bool is_grant = frame.message_type == get_message_type<GrantSpace>() && frame.is_reply;
    return is_grant ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  for (size_t index = 0; index < get_reservation_limit(); ++index) {
    ASSERT_FALSE(primary.reserve_space());
  }
  network.set_frame_filter(nullptr);
  simulation.run_for(2s);
  EXPECT_NEAR(other_primary.reserve_all_space().size(), get_reservation_limit(), 1);
}

TEST_F(SpaceLedgerTest, UnreachableBackupIsNotReportedAsFull) {
  network.set_link_blocked(primary.id, kBackup, true);
  EXPECT_EQ(primary.reserve_space().get_code(), kNotServing);
}

TEST_F(SpaceLedgerTest, LostAndDuplicatedGrantsChangeNoTotal) {
  network.set_conditions({.duplicate_probability = 0.3});
  network.set_frame_filter([&](const FrameSummary& frame) {
    const bool is_grant = frame.message_type == get_message_type<GrantSpace>();
    return is_grant && simulation.draw_bool(0.3) ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  EXPECT_NEAR(primary.reserve_all_space().size(), get_reservation_limit(), 1);
}

TEST_F(SpaceLedgerTest, SpentSpaceIsGrantedAgainOnceTheStoreIsEmpty) {
  for (Reservation& reservation : primary.reserve_all_space()) {
    backup.ledger.record_spending(primary.id, reservation.spend_on(kBackup));
  }
  EXPECT_GT(other_primary.reserve_all_space().size(), get_reservation_limit() * 7 / 8);
}

TEST_F(SpaceLedgerTest, EvictionReturnsUnspentGrants) {
  const auto reservations = primary.reserve_all_space();
  ASSERT_THAT(other_primary.reserve_all_space(), testing::IsEmpty());
  primary.executor.set_paused(true);
  simulation.run_for(10s);
  EXPECT_NEAR(other_primary.reserve_all_space().size(), get_reservation_limit(), 1);
}

}  // namespace
}  // namespace mayfly
