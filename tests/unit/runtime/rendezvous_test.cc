#include "runtime/rendezvous/rendezvous.h"

#include <sys/eventfd.h>

#include <future>
#include <latch>
#include <thread>

#include <gmock/gmock.h>

#include "runtime/loopback_cluster.h"

namespace mayfly {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kReady = "ready";

/// What one rank does, on its own thread.
struct RankScript {
  RendezvousOptions options;
  Secret secret;
  Registration registration;
  std::optional<Error> failure_before_registration;
  std::function<Status(Rendezvous&, const Roster&)> run_second_phase =
      [](Rendezvous& rendezvous, const Roster&) { return rendezvous.report_ready(); };
};

Status run_script(const RankScript& script, FileDescriptor listener) {
  ASSIGN_OR_RETURN(const auto rendezvous,
                   Rendezvous::create(script.options, script.secret, std::move(listener)));
  if (script.failure_before_registration) {
    return rendezvous->report_failure(*script.failure_before_registration);
  }
  ASSIGN_OR_RETURN(const Roster roster, rendezvous->register_rank(script.registration));
  return script.run_second_phase(*rendezvous, roster);
}

class RendezvousTest : public testing::Test {
 protected:
  void create_scripts(uint32_t node_count, Duration timeout = 60s) {
    for (uint32_t rank = 0; rank < node_count; ++rank) {
      scripts.push_back({{listener.address, {rank}, node_count, timeout},
                         secret,
                         {fmt::format("address{}", rank), fmt::format("host{}", rank), "disk=1"}});
    }
  }

  /// Returns the verdict of each script. The first script gets the listener.
  std::vector<std::string> run_scripts() {
    std::vector<std::string> verdicts(scripts.size());
    std::vector<std::jthread> threads(scripts.size());
    for (size_t index = 0; index < scripts.size(); ++index) {
      threads[index] = std::jthread([&, index] {
        const Status status =
            run_script(scripts[index], index == 0 ? std::move(listener.socket) : FileDescriptor());
        verdicts[index] = status ? kReady : status.get_error().message;
      });
    }
    threads.clear();
    return verdicts;
  }

  LoopbackListener listener;
  const Secret secret = Secret::generate();
  std::vector<RankScript> scripts;
};

TEST_F(RendezvousTest, SingleRankBindsItsOwnListener) {
  create_scripts(1);
  scripts[0].options.address.port = 0;
  EXPECT_TRUE(run_script(scripts[0], FileDescriptor()));
}

TEST_F(RendezvousTest, EveryRankGetsTheRosterBeforeAnyIsReady) {
  create_scripts(4);
  scripts[0].registration.host_name = "host2";
  std::latch registered(4);
  for (RankScript& script : scripts) {
    script.run_second_phase = [&](Rendezvous& rendezvous, const Roster& roster) {
      EXPECT_THAT(roster.addresses, ElementsAre("address0", "address1", "address2", "address3"));
      EXPECT_THAT(roster.host_indexes, ElementsAre(0, 1, 0, 2));
      registered.arrive_and_wait();
      return rendezvous.report_ready();
    };
  }
  EXPECT_THAT(run_scripts(), Each(kReady));
}

TEST_F(RendezvousTest, ServesAThousandRanks) {
  ASSERT_TRUE(raise_descriptor_limit(2200));
  create_scripts(1000);
  EXPECT_THAT(run_scripts(), Each(kReady));
}

TEST_F(RendezvousTest, ExcludesMissingAndFailedRanksDownToTheMinimum) {
  create_scripts(4, 4s);
  scripts.pop_back();
  scripts[0].options.min_node_count = 2;
  scripts[1].failure_before_registration = Error{EIO, "bad disk"};
  scripts[2].run_second_phase = [](Rendezvous& rendezvous, const Roster& roster) {
    EXPECT_THAT(roster.exclusion_causes,
                ElementsAre("", "rank 1: bad disk", "", "rank 3: missing"));
    EXPECT_THAT(roster.addresses, ElementsAre("address0", "", "address2", ""));
    return rendezvous.report_ready();
  };
  EXPECT_THAT(run_scripts(), ElementsAre(kReady, "excluded rank 1: bad disk", kReady));
}

TEST_F(RendezvousTest, ExcludesNoLateRankIfTooFewWouldRemain) {
  create_scripts(4, 1s);
  scripts.resize(2, scripts[0]);
  scripts[0].options.min_node_count = 3;
  EXPECT_THAT(run_scripts(), Each("missing at the deadline: ranks 2-3"));
}

TEST_F(RendezvousTest, RosterThatLosesARankIsReplaced) {
  create_scripts(3, 4s);
  scripts[0].options.min_node_count = 2;
  std::latch roster_changed(2);
  for (RankScript& script : scripts) {
    script.run_second_phase = [&](Rendezvous& rendezvous, const Roster&) -> Status {
      EXPECT_EQ(rendezvous.report_started("").get_code(), kRosterChanged);
      roster_changed.count_down();
      ASSIGN_OR_RETURN(const Roster roster, rendezvous.register_rank(script.registration));
      EXPECT_THAT(roster.addresses, ElementsAre("address0", "", "address2"));
      return rendezvous.report_ready();
    };
  }
  scripts[1].run_second_phase = [&](Rendezvous& rendezvous, const Roster&) -> Status {
    roster_changed.wait();
    RETURN_IF_ERROR(rendezvous.report_started(""));
    return {};
  };
  EXPECT_THAT(run_scripts(), ElementsAre(kReady, "excluded rank 1: not ready in time", kReady));
}

TEST_F(RendezvousTest, RankThatWaitsForASilentRankInTheReadyCheckIsNotExcluded) {
  create_scripts(4, 10s);
  scripts[0].options.min_node_count = 2;
  std::latch probed(1);
  std::latch roster_changed(3);
  scripts[0].options.find_silent_ranks = [&, is_first = true](const auto& late_ranks) mutable {
    if (!std::exchange(is_first, false)) return std::vector<NodeId>();
    EXPECT_THAT(late_ranks, ElementsAre(NodeId{1}, NodeId{2}));
    probed.count_down();
    return std::vector{NodeId{1}};
  };
  for (RankScript& script : scripts) {
    script.run_second_phase = [&](Rendezvous& rendezvous, const Roster&) -> Status {
      if (script.options.rank == NodeId{2}) {
        probed.wait();
        std::this_thread::sleep_for(200ms);
      }
      Status status = rendezvous.report_ready();
      roster_changed.count_down();
      if (status.get_code() != kRosterChanged) return status;
      RETURN_IF_ERROR(rendezvous.register_rank(script.registration));
      return rendezvous.report_ready();
    };
  }
  scripts[1].run_second_phase = [&](Rendezvous& rendezvous, const Roster&) {
    roster_changed.wait();
    return rendezvous.report_ready();
  };
  EXPECT_THAT(run_scripts(),
              ElementsAre(kReady, "excluded rank 1: not ready in time", kReady, kReady));
}

TEST_F(RendezvousTest, RanksRetryUntilRankZeroServes) {
  create_scripts(2);
  auto client = std::async(std::launch::async, run_script, scripts[1], FileDescriptor());
  for (int attempt = 0; attempt < 5; ++attempt) listener.wait_for_connection();
  EXPECT_TRUE(run_script(scripts[0], std::move(listener.socket)));
  EXPECT_TRUE(client.get());
}

TEST_F(RendezvousTest, NamesTheMissingRanksAtTheEarliestDeadline) {
  create_scripts(7);
  scripts = {scripts[0], scripts[2], scripts[6]};
  scripts[1].options.timeout = 1s;
  EXPECT_THAT(run_scripts(), Each("missing at the deadline: ranks 1, 3-5"));
}

TEST_F(RendezvousTest, NamesRankZeroIfItIsMissing) {
  create_scripts(2, 100ms);
  EXPECT_THAT(run_script(scripts[1], FileDescriptor()).get_error().message,
              HasSubstr("no verdict from rank 0 at " + listener.address.to_string()));
}

TEST_F(RendezvousTest, DuplicateRankFailsEverywhere) {
  create_scripts(3, 1s);
  scripts[2].options.rank = {1};
  EXPECT_THAT(run_scripts(),
              Each(AllOf(HasSubstr("duplicate rank 1"), HasSubstr("host1"), HasSubstr("host2"))));
}

TEST_F(RendezvousTest, DuplicateRankZeroFailsEverywhere) {
  create_scripts(3, 1s);
  scripts[2].options.rank = {0};
  EXPECT_THAT(run_scripts(), Each(HasSubstr("duplicate rank 0")));
}

TEST_F(RendezvousTest, MismatchingNodeCountFailsEverywhere) {
  create_scripts(3);
  scripts[2].options.node_count = 4;
  EXPECT_THAT(run_scripts(), Each("rank 2 on host2 has a node count of 4, but rank 0 has 3"));
}

TEST_F(RendezvousTest, RankOutOfRangeFailsEverywhere) {
  create_scripts(2, 1s);
  scripts[1].options.rank = {2};
  EXPECT_THAT(run_scripts(), Each("rank 2 on host1 is not below the node count 2"));
}

TEST_F(RendezvousTest, MismatchingOptionsFailEverywhere) {
  create_scripts(3);
  scripts[1].registration.fingerprint = "disk=2";
  EXPECT_THAT(run_scripts(),
              Each("rank 1 on host1 has the options 'disk=2', but rank 0 has 'disk=1'"));
}

TEST_F(RendezvousTest, RankWithWrongSecretIsNamedAtTheDeadline) {
  create_scripts(3, 1s);
  scripts[2].secret = Secret::generate();
  const std::string expected =
      "missing at the deadline: rank 2; a wrong secret was presented for rank 2";
  EXPECT_THAT(run_scripts(), ElementsAre(expected, expected, HasSubstr("secrets differ")));
}

TEST_F(RendezvousTest, UnauthenticatedClientsDoNotFailBringUp) {
  create_scripts(2);
  auto server = std::async(std::launch::async, run_script, scripts[0], std::move(listener.socket));
  std::deque<RawConnection> silent_connections;
  while (silent_connections.size() < 100) silent_connections.emplace_back(listener.address);
  EXPECT_TRUE(silent_connections.front().wait_until_closed());
  RawConnection(listener.address).send_all(std::string(200, 'x'));
  RankScript unauthenticated_rank = scripts[1];
  unauthenticated_rank.secret = Secret::generate();
  EXPECT_EQ(run_script(unauthenticated_rank, FileDescriptor()).get_code(), EACCES);
  EXPECT_TRUE(run_script(scripts[1], FileDescriptor()));
  EXPECT_TRUE(server.get());
}

TEST_F(RendezvousTest, RankThatDisconnectsFailsEverywhere) {
  create_scripts(3);
  scripts[2].run_second_phase = [](Rendezvous&, const Roster&) { return Error{EIO, "crashed"}; };
  const auto names_rank = HasSubstr("rank 2 disconnected");
  EXPECT_THAT(run_scripts(), ElementsAre(names_rank, names_rank, "crashed"));
}

/// The parameter is the rank that misbehaves: the server or a client.
class RendezvousRoleTest : public RendezvousTest, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Rank, RendezvousRoleTest, testing::Values(0, 1));

TEST_P(RendezvousRoleTest, FailureInsteadOfRegistrationReachesEveryRank) {
  create_scripts(3);
  scripts[GetParam()].failure_before_registration = Error{EACCES, "/ssd is not writable"};
  EXPECT_THAT(run_scripts(), Each(fmt::format("rank {}: /ssd is not writable", GetParam())));
}

TEST_P(RendezvousRoleTest, FailureInsteadOfReadyReachesEveryRank) {
  create_scripts(3);
  scripts[GetParam()].run_second_phase = [](Rendezvous& rendezvous, const Roster&) {
    return rendezvous.report_failure({ENODEV, "cannot mount"});
  };
  scripts[2].run_second_phase = [](Rendezvous& rendezvous, const Roster&) {
    std::this_thread::sleep_for(100ms);  // Rank 0 has closed the connection by now.
    return rendezvous.report_ready();
  };
  EXPECT_THAT(run_scripts(), Each(fmt::format("rank {}: cannot mount", GetParam())));
}

TEST_P(RendezvousRoleTest, RankThatIsReadyTooLateIsNamed) {
  create_scripts(3, 1s);
  scripts[GetParam()].run_second_phase = [](Rendezvous& rendezvous, const Roster&) {
    std::this_thread::sleep_for(1100ms);
    return rendezvous.report_ready();
  };
  EXPECT_THAT(run_scripts(),
              Each(testing::ContainsRegex(fmt::format(
                  "(not ready at the deadline:|no verdict from) rank {}", GetParam()))));
}

TEST_P(RendezvousRoleTest, DescriptorInterruptsTheWait) {
  create_scripts(2, 1h);
  const FileDescriptor interrupt(::eventfd(0, EFD_CLOEXEC));
  RankScript& script = scripts[GetParam()];
  script.options.interrupt_descriptor = interrupt.get();
  auto rank = std::async(std::launch::async, run_script, script,
                         FileDescriptor(::dup(listener.socket.get())));
  EXPECT_EQ(rank.wait_for(50ms), std::future_status::timeout);
  ::eventfd_write(interrupt.get(), 1);
  EXPECT_EQ(rank.get().get_code(), EINTR);
}

}  // namespace
}  // namespace mayfly
