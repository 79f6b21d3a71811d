// The order in which the daemons save results and end a job whose batch host Slurm has removed.

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "staging/drain_cluster.h"

namespace mayfly {
namespace {

using testing::IsEmpty;

constexpr Duration kGracePeriod = 20s;
constexpr Duration kKillWait = 30s;
constexpr uint64_t kArchiveBytesPerSecond = 16 * kKiB;
constexpr size_t kBacklogFileCount = 64;

class JobTerminationTest : public testing::Test, public DrainCluster {
 protected:
  JobTerminationTest() : DrainCluster(4, 1, {.bytes_per_second = kArchiveBytesPerSecond}) {}

  void SetUp() override {
    for (const char* name : {"results", "state"}) {
      ASSERT_TRUE(run_on_survivor(get_survivor().make_directory(kRootDirectory, name, 0755)));
    }
    ASSERT_TRUE(check_success(start_job({{Direction::kStageOut, "/output", "/results"},
                                         {.direction = Direction::kStageOut,
                                          .archive_directory = "/saved",
                                          .store_path = "/state",
                                          .is_checkpoint = true}})));
  }

  /// The files take two minutes to copy and verify.
  void write_backlog(const std::string& directory) {
    for (size_t index = 0; index < kBacklogFileCount; ++index) {
      ASSERT_TRUE(write_file(fmt::format("{}/{}", directory, index), std::string(16 * kKiB, 'x')));
    }
  }

  /// Returns when the daemons ask the scheduler to end the job.
  void remove_batch_host() {
    abandon_job({.grace_period_ns = kGracePeriod.count(),
                 .kill_wait_ns = kKillWait.count(),
                 .slurm_job = {"17", "host"},
                 .has_checkpoint = true});
    ASSERT_TRUE(get_simulation().run_until([&] { return !get_notices().empty(); }, 15s));
    report_job_event(JobEvent::kOwnerNodeRemoved);
    ASSERT_TRUE(get_simulation().run_until([&] { return count_ending_requests() != 0; }, 1h));
  }

  size_t count_ending_requests() const {
    return std::ranges::count_if(get_notices(), [](const SupervisorNotice& notice) {
      const auto* ending = std::get_if<EndingNotice>(&notice);
      return ending != nullptr && ending->job_to_end == "17" && ending->is_resumable;
    });
  }

  size_t count_recoverable_files(const std::string& directory) {
    return get_contents(recover_copy(directory).get_tree(directory)).size();
  }

  /// The handler writes shortly before the end of the grace period.
  void run_handler_and_expect_its_result() {
    report_job_event(JobEvent::kTerminationSignal);
    get_simulation().run_for(kGracePeriod - 2s);
    EXPECT_THAT(get_finished_nodes(), IsEmpty());
    ASSERT_TRUE(write_file("/results/handler", "late"));
    EXPECT_TRUE(get_simulation().run_until([&] { return !get_finished_nodes().empty(); },
                                           kKillWait - kGracePeriod));
    EXPECT_EQ(get_contents(get_output())["handler"], "late");
    EXPECT_EQ(count_ending_requests(), 1);
  }
};

TEST_F(JobTerminationTest, SavesResultsBeforeTheSignalAndThoseOfHandlersAfterIt) {
  write_backlog("/results");
  remove_batch_host();
  EXPECT_EQ(count_recoverable_files("/output"), kBacklogFileCount);
  run_handler_and_expect_its_result();
}

TEST_F(JobTerminationTest, CommitsTheCheckpointBeforeTheSignal) {
  write_backlog("/state");
  remove_batch_host();
  EXPECT_EQ(count_recoverable_files("/saved"), kBacklogFileCount);
}

TEST_F(JobTerminationTest, BacklogIsAtRiskIfTheJobIsEndedFirst) {
  write_backlog("/state");
  planted_bug = "plan_ends_job_before_backlog";
  remove_batch_host();
  planted_bug = {};
  get_simulation().run_for(kKillWait);
  EXPECT_LT(count_recoverable_files("/saved"), kBacklogFileCount);
}

TEST_F(JobTerminationTest, WaitsOutAnArchiveFaultBeforeTheSignal) {
  const TimePoint repair_time = get_simulation().get_time() + 5min;
  get_archive().set_faults({.before_operation = [&](const SimulatedArchive::Operation& operation) {
    const bool is_full = operation.name == "write" && get_simulation().get_time() < repair_time;
    return is_full ? Error{ENOSPC} : Status();
  }});
  ASSERT_TRUE(write_file("/results/early", "closed"));
  remove_batch_host();
  EXPECT_EQ(get_contents(get_output())["early"], "closed");
  run_handler_and_expect_its_result();
  get_archive().set_faults({});
}

}  // namespace
}  // namespace mayfly
