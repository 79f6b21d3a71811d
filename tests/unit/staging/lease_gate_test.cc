#include "staging/archive/lease_gate.h"

#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include <gtest/gtest.h>

#include "staging/report_files.h"

namespace mayfly::staging {
namespace {

TimePoint get_boot_time() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

int create_directory(const char* path) { return ::mkdir(path, S_IRWXU); }

class LeaseGateTest : public testing::Test, public ReportFiles {
 protected:
  LeaseGate gate_;
  const std::string path_ = get_path("directory");
};

TEST_F(LeaseGateTest, PassesResultAndErrno) {
  const uint64_t term = gate_.extend_deadline(get_boot_time() + std::chrono::hours(1));
  EXPECT_EQ(gate_.run_call(term, path_, create_directory), 0);
  const std::optional<int> result = gate_.run_call(term, path_ + "/a/b", create_directory);
  EXPECT_EQ(errno, ENOENT);
  EXPECT_EQ(result, -1);
}

// The thread gets no SIGCONT, as in a frozen cgroup.
TEST_F(LeaseGateTest, RefusesCallThatIsDelayedAfterTheCheck) {
  const uint64_t term = gate_.extend_deadline(get_boot_time() + 100ms);
  const auto create_late = [](const char* path) {
    std::this_thread::sleep_for(150ms);
    return create_directory(path);
  };
  EXPECT_EQ(gate_.run_call(term, path_, create_late), std::nullopt);
  EXPECT_FALSE(std::filesystem::exists(path_));
}

TEST_F(LeaseGateTest, SameSignalFromASchedulerRefusesNoCall) {
  const uint64_t term = gate_.extend_deadline(get_boot_time() + std::chrono::hours(1));
  const auto signal_and_create = [](const char* path) {
    ::raise(SIGRTMIN);
    return create_directory(path);
  };
  EXPECT_EQ(gate_.run_call(term, path_, signal_and_create), 0);
}

TEST_F(LeaseGateTest, MissedDeadlineEndsTheTerm) {
  const uint64_t old_term = gate_.extend_deadline(get_boot_time());
  const uint64_t new_term = gate_.extend_deadline(get_boot_time() + std::chrono::hours(1));
  EXPECT_EQ(gate_.run_call(old_term, path_, create_directory), std::nullopt);
  EXPECT_EQ(gate_.run_call(new_term, path_, create_directory), 0);
}

TEST_F(LeaseGateTest, ExtensionKeepsSignalFromSlowCall) {
  const uint64_t term = gate_.extend_deadline(get_boot_time() + 1s);
  const auto sleep_and_create = [&](const char* path) {
    EXPECT_EQ(gate_.extend_deadline(get_boot_time() + std::chrono::hours(1)), term);
    const timespec duration{1, 100'000'000};
    return ::nanosleep(&duration, nullptr) == 0 ? create_directory(path) : -1;
  };
  EXPECT_EQ(gate_.run_call(term, path_, sleep_and_create), 0);
}

}  // namespace
}  // namespace mayfly::staging
