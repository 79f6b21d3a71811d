#include "simulator/seed_sweep.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstring>

#include "base/file_descriptor.h"

namespace mayfly {
namespace {

constexpr rlim_t kCpuSecondsPerSeed = 120;

/// What a child writes to its pipe. It fits the pipe's buffer, so the child never blocks.
struct Report {
  RunStatistics statistics;
  std::array<char, 3000> failure{};  ///< Null-terminated, and empty for a clean seed.
};
static_assert(sizeof(Report) <= PIPE_BUF);

struct Child {
  uint64_t seed = 0;
  FileDescriptor report_pipe;
};

[[noreturn]] void run_child(const std::function<SeedResult(uint64_t)>& run, uint64_t seed,
                            const FileDescriptor& report_pipe) {
  const rlimit cpu_limit{kCpuSecondsPerSeed, kCpuSecondsPerSeed + 1};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  const SeedResult result = run(seed);
  Report report{result.statistics};
  if (!result.status) {
    result.status.get_error().to_string().copy(report.failure.data(), report.failure.size() - 1);
  }
  _exit(write(report_pipe.get(), &report, sizeof(report)) == sizeof(report) ? 0 : 1);
}

std::pair<pid_t, Child> start_child(const std::function<SeedResult(uint64_t)>& run, uint64_t seed) {
  std::array<int, 2> ends{};
  MAYFLY_CHECK(pipe(ends.data()) == 0);
  Child child{seed, FileDescriptor(ends[0])};
  const FileDescriptor write_end(ends[1]);
  const pid_t pid = fork();
  MAYFLY_CHECK(pid >= 0);
  if (pid == 0) run_child(run, seed, write_end);
  return {pid, std::move(child)};
}

void collect_report(const Child& child, int wait_status, SweepResult& result) {
  ++result.completed_count;
  Report report;
  if (read(child.report_pipe.get(), &report, sizeof(report)) == sizeof(report)) {
    result.statistics += report.statistics;
    if (report.failure.front() != '\0') result.failures[child.seed] = report.failure.data();
  } else if (WIFSIGNALED(wait_status)) {
    result.failures[child.seed] =
        fmt::format("ended by SIG{}", sigabbrev_np(WTERMSIG(wait_status)));
  } else {
    result.failures[child.seed] = fmt::format("exited with code {}", WEXITSTATUS(wait_status));
  }
}

}  // namespace

SweepResult sweep_seeds(const SweepOptions& options,
                        const std::function<SeedResult(uint64_t)>& run) {
  SweepResult result;
  std::map<pid_t, Child> children;
  uint64_t started_count = 0;
  while (true) {
    while (children.size() < options.job_count && started_count < options.seed_count &&
           result.failures.size() < options.max_failure_count) {
      children.insert(start_child(run, options.first_seed + started_count++));
    }
    if (children.empty()) return result;
    int wait_status = 0;
    const auto child = children.extract(wait(&wait_status));
    MAYFLY_CHECK(!child.empty());
    if (result.failures.size() >= options.max_failure_count) continue;
    collect_report(child.mapped(), wait_status, result);
    if (result.failures.size() < options.max_failure_count) continue;
    // One of them may loop until its CPU limit.
    for (const auto& [pid, remaining] : children) kill(pid, SIGKILL);
  }
}

}  // namespace mayfly
