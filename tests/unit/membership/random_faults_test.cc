#include <algorithm>
#include <cstdlib>

#include <gtest/gtest.h>

#include "cluster/membership/messages.h"
#include "membership/membership_cluster.h"

namespace mayfly {
namespace {

/// One seeded sequence of faults, followed by their repair.
class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed, std::string_view bug = {})
      : node_count_(2 + seed % 8),
        cluster_(
            {.node_count = node_count_, .seed = seed, .drift_ppm = 15'000, .planted_bug = bug}) {}

  MembershipCluster& get_cluster() { return cluster_; }

  void inject_faults() {
    for (int step = 0; step < 60; ++step) {
      inject_fault();
      // Faults that coincide with a decision are the most likely to expose an error.
      const Membership& observed = cluster_.find_latest_membership();
      const Epoch epoch = observed.get_view().get_epoch();
      const Duration limit = simulation_.draw_element<Duration>({5ms, 300ms, 3s, 3s});
      cluster_.run_until([&] { return observed.get_view().get_epoch() != epoch; },
                         simulation_.get_random_duration(0ms, limit));
    }
  }

  void repair_faults() {
    network_.set_conditions({});
    network_.set_frame_filter(nullptr);
    network_.unblock_all_links();
    for (const NodeId node : cluster_.get_running_nodes()) {
      cluster_.get_executor(node).set_paused(false);
    }
  }

  /// Returns whether a majority of the latest voters has never crashed, apart from `excluded`.
  bool has_live_majority(std::optional<NodeId> excluded = {}) {
    const Membership& latest = cluster_.find_latest_membership();
    const std::vector<NodeId> voters = latest.get_voters();
    const size_t live_count = std::ranges::count_if(voters, [&](NodeId voter) {
      return voter != excluded && cluster_.is_running(voter) &&
             latest.get_view().get_incarnation(voter) == incarnations_[voter];
    });
    return 2 * live_count > voters.size();
  }

 private:
  NodeId draw_node() { return {static_cast<uint32_t>(simulation_.get_random_below(node_count_))}; }

  void inject_fault() {
    const NodeId node = simulation_.draw_element(cluster_.get_running_nodes());
    simulation_.draw_element<std::function<void()>>({
        [&] { repair_faults(); },
        [&] { repair_faults(); },
        [&] { degrade_network(); },
        [&] { drop_vote_messages(); },
        [&] { partition_network(); },
        [&] { cluster_.isolate_node(node); },
        [&] { block_used_link(node, draw_node()); },
        [&] { cluster_.get_executor(node).set_paused(true); },
        [&] { drop_renewals(node); },
        [&] { crash_node(node); },
        [&] { restart_nodes(); },
    })();
  }

  void degrade_network() {
    network_.set_conditions(
        {.maximum_latency = simulation_.draw_element<Duration>({1ms, 30ms, 300ms}),
         .loss_probability = simulation_.draw_element({0.0, 0.05, 0.4}),
         .duplicate_probability = simulation_.draw_element({0.0, 0.2}),
         .reorder_probability = simulation_.draw_element({0.0, 0.2, 0.9}),
         .maximum_reorder_delay = 8s});
  }

  void drop_renewals(NodeId node) {
    network_.set_frame_filter([node](const FrameSummary& frame) {
      const bool is_lost =
          frame.source == node && frame.message_type == get_message_type<RenewalRequest>();
      return is_lost ? FrameAction::kDrop : FrameAction::kDeliver;
    });
  }

  void drop_vote_messages() {
    const uint32_t type =
        simulation_.draw_element({get_message_type<Vote>(), get_message_type<VoteRequest>()});
    network_.set_frame_filter([this, type](const FrameSummary& frame) {
      const bool is_affected =
          frame.message_type == type || frame.message_type == get_message_type<LeaderUpdate>();
      return is_affected && simulation_.draw_bool(0.8) ? FrameAction::kDrop : FrameAction::kDeliver;
    });
  }

  void partition_network() {
    const uint64_t sides = simulation_.get_random();
    const bool is_one_way = simulation_.draw_bool(0.5);
    for (uint32_t source = 0; source < node_count_; ++source) {
      for (uint32_t destination = 0; destination < node_count_; ++destination) {
        if ((sides >> source & 1) <= (sides >> destination & 1)) continue;
        network_.set_link_blocked({source}, {destination}, true);
        network_.set_link_blocked({destination}, {source}, !is_one_way);
      }
    }
  }

  void block_used_link(NodeId source, NodeId destination) {
    network_.set_link_blocked(source, destination, true);
    cluster_.send_traffic(source, destination);
  }

  void crash_node(NodeId node) {
    if (cluster_.get_running_nodes().size() == 1) return;
    if (!has_live_majority(node) && !simulation_.draw_bool(0.05)) return;
    simulation_.draw_bool(0.5) ? cluster_.crash_node(node) : cluster_.crash_node_with_notice(node);
    if (simulation_.draw_bool(0.3)) restart_nodes();
  }

  void restart_nodes() {
    for (NodeId node; node.value < node_count_; ++node.value) {
      if (cluster_.is_running(node)) continue;
      cluster_.start_node(node, simulation_.draw_bool(0.5));
      ++incarnations_[node].value;
    }
  }

  const uint32_t node_count_;
  MembershipCluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();
  SimulatedNetwork& network_ = cluster_.get_network();
  std::map<NodeId, Incarnation> incarnations_;
};

uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(RandomFaultsTest, InvariantsHoldAndTheClusterRecovers) {
  const uint64_t first_seed = read_environment_number("MAYFLY_FIRST_SEED", 0);
  const uint64_t seed_count = read_environment_number("MAYFLY_SEED_COUNT", 200);
  uint64_t lost_majority_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    RandomFaultRun run(seed);
    run.inject_faults();
    run.repair_faults();
    if (run.get_cluster().wait_for_all_leases(30s)) continue;
    EXPECT_FALSE(run.has_live_majority()) << "no recovery with seed " << seed;
    ++lost_majority_count;
  }
  RecordProperty("lost_majority_count", std::to_string(lost_majority_count));
  EXPECT_LE(lost_majority_count, divide_rounding_up(seed_count, 5));
}

class PlantedMembershipBugTest : public testing::TestWithParam<std::string> {};

TEST_P(PlantedMembershipBugTest, ViolatesAnInvariant) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    RandomFaultRun run(seed, GetParam());
    run.inject_faults();
    if (!run.get_cluster().take_violation().empty()) return;
  }
  FAIL() << "no seed detects " << GetParam();
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, PlantedMembershipBugTest,
                         testing::Values("count_lease_from_reply", "renew_without_quorum",
                                         "keep_old_lease_table", "ignore_accepted_change"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace mayfly
