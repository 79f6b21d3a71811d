// `mayfly checkpoint` takes effect before it returns or never, however long its cut takes.

#include "staging/checkpoint/declaration_client.h"

#include "staging/checkpoint/cut_messages.h"
#include "staging/marker_cluster.h"
#include "staging/transfer/session_messages.h"

namespace mayfly {
namespace {

using Contents = MarkerCluster::Contents;

constexpr NodeId kFirstDaemon{3};

class DeclaringCluster : public MarkerCluster {
 public:
  DeclaringCluster() : MarkerCluster({.marker = "", .interval = 0s}) {
    save_file("model", "1");
    save_file("optimizer", "1");
  }

  Status run_command() {
    DaemonConnector connector = make_connector();
    connector.local_node = kFirstDaemon;
    return staging::send_declaration(connector, make_client_options().runtime);
  }

  /// Returns the connection of a client whose first poll has returned before any round. The daemon
  /// does not learn whether that client still exists.
  DaemonChannel start_declaration() {
    set_dropped_message<staging::RequestRound>();
    DaemonChannel channel = *open_channel(kFirstDaemon);
    EXPECT_FALSE(*staging::call_session(channel, staging::DeclareCheckpoint{}, 2s));
    get_nodes().get_network().set_frame_filter(nullptr);
    return channel;
  }

  template <typename Message>
  void set_dropped_message() {
    get_nodes().get_network().set_frame_filter([](const FrameSummary& frame) {
      const bool is_dropped = frame.message_type == get_message_type<Message>();
      return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
    });
  }

  testing::AssertionResult has_commit(const Contents& expected) {
    const Contents files = get_checkpoint_after(2min);
    return testing::AssertionResult(files == expected) << testing::PrintToString(files);
  }
};

TEST(DeclarationClientTest, RequestAtAPausedDaemonCommitsNoLaterState) {
  expect_rule_is_needed("declaration_outlives_caller", [] {
    DeclaringCluster cluster;
    const DaemonChannel channel = cluster.start_declaration();
    cluster.get_nodes().pause_node(kFirstDaemon);
    EXPECT_TRUE(check_success(cluster.run_command()));
    cluster.get_simulation().run_for(5s);
    cluster.save_file("model", "2");
    cluster.get_nodes().resume_node(kFirstDaemon);
    return cluster.has_commit({{"model", "1"}, {"optimizer", "1"}});
  });
}

TEST(DeclarationClientTest, PollThatWasSentBeforeTheScanConfirmsNothing) {
  DeclaringCluster cluster;
  ASSERT_TRUE(check_success(cluster.run_command()));
  cluster.save_file("model", "2");
  DaemonChannel channel = cluster.start_declaration();
  cluster.get_simulation().run_for(1s);
  // Its second poll arrives while the daemon waits for a confirmation.
  ASSERT_FALSE(*staging::call_session(channel, staging::DeclareCheckpoint{}, 2s));
  EXPECT_TRUE(cluster.has_commit({{"model", "1"}, {"optimizer", "1"}}));
}

TEST(DeclarationClientTest, DaemonWithoutALeaseIsSkipped) {
  DeclaringCluster cluster;
  cluster.get_nodes().partition_nodes({kFirstDaemon});
  EXPECT_TRUE(check_success(cluster.run_command()));
  cluster.get_simulation().run_for(5s);
  cluster.save_file("model", "2");
  cluster.get_nodes().heal_partitions();
  EXPECT_TRUE(cluster.has_commit({{"model", "1"}, {"optimizer", "1"}}));
}

TEST(DeclarationClientTest, FailsIfNoRoundSucceeds) {
  DeclaringCluster cluster;
  cluster.set_dropped_message<staging::ConfirmLock>();
  EXPECT_EQ(cluster.run_command().get_code(), EIO);
  cluster.get_nodes().get_network().set_frame_filter(nullptr);
  EXPECT_TRUE(cluster.has_commit({}));
}

TEST(DeclarationClientTest, CutThatMakesProgressMayExceedTheIoTimeout) {
  expect_rule_is_needed("lock_ignores_progress", [] {
    DeclaringCluster cluster;
    // A scan needs several round trips for each level.
    for (std::string path = "/state/d"; path.size() < 400; path += "/d")
      cluster.run_call(make_store_directory(cluster.get_survivor(), path));
    SimulatedNetwork& network = cluster.get_nodes().get_network();
    network.set_conditions({.minimum_latency = 100ms, .maximum_latency = 100ms});
    const TimePoint start_time = cluster.get_simulation().get_time();
    const Status status = cluster.run_command();
    EXPECT_GT(cluster.get_simulation().get_time() - start_time, 60s);
    if (!status) return check_success(status);
    network.set_conditions({});
    cluster.save_file("model", "2");
    return cluster.has_commit({{"model", "1"}, {"optimizer", "1"}});
  });
}

}  // namespace
}  // namespace mayfly
