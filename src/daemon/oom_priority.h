#pragma once

// Makes the kernel's OOM killer choose the job's workers before the daemon.
//
// The daemon is usually the job's largest process, and only root may lower its oom_score_adj. But a
// user may raise that of their own processes, and one with the maximum precedes any without it.

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <unordered_map>

namespace mayfly {

/// Gives the calling process and its future children the maximum oom_score_adj.
void raise_own_oom_score();

/// Undoes a maximum that the calling process has inherited from a worker.
void reset_inherited_oom_score();

/// Raises the oom_score_adj of workers that cannot inherit it, such as the tasks of srun.
///
/// A worker is a process of this user that has `job_variable` in its environment, is no older than
/// the calling process and runs another executable. That excludes the batch script, `mayfly run`
/// and the daemons' launcher. Not thread-safe.
class WorkerScanner {
 public:
  /// A new process is examined by this many scans, since it gets its user and environment some time
  /// after the fork. Every process is examined once in this many scans.
  static constexpr uint64_t kScansPerPeriod = 50;

  /// `job_variable` has the form NAME=VALUE.
  explicit WorkerScanner(std::string job_variable);

  void scan_processes();

 private:
  /// Returns false if the process is not a worker yet.
  bool try_raising_oom_score(pid_t pid) const;

  const std::string job_variable_;
  const std::filesystem::path executable_;
  const uint64_t start_ticks_;
  uint64_t scan_index_ = 0;
  std::string last_allocated_pid_;
  /// For each known process, the index of the first scan that skips it.
  std::unordered_map<pid_t, uint64_t> end_indexes_;
  uint64_t latest_end_index_ = 0;
};

/// In a scheduler's job, runs a `WorkerScanner` in a thread until this process exits. That process
/// must not serve a mount: reading an environment can wait for the worker's page fault.
void start_worker_scanner();

}  // namespace mayfly
