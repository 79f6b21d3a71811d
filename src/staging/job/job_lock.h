#pragma once

// How others learn that the job that owns a control directory is alive. Each holder of the plan
// keeps a shared lock on a file in it, which lasts while the job is suspended. It also sets that
// file's mtime every second, because some archives have no locks, or only within one node.

#include <map>
#include <set>

#include "base/credit_pool.h"
#include "staging/job/attempt.h"
#include "staging/transfer/client.h"

namespace mayfly::staging {

inline constexpr Duration kLockHeartbeatInterval = 1s;

/// The job that a checkpoint's lock file belongs to.
struct LockOwner {
  uint64_t drain_id = 0;
  std::string scheduler_job_id;  ///< The same in all attempts of a requeued job; or empty.
};

/// The locks that this node holds.
class JobLocks {
 public:
  explicit JobLocks(const StagingEnvironment& environment);

  /// Locks the control directory of `transfer` whenever it exists, until it is released. Does
  /// nothing if that has been called before.
  void keep_locked(const Transfer& transfer);

  /// Makes the holders close their files, which NFS would otherwise not let go with the directory.
  Task<> release_on_all_holders(std::string control_directory);

  bool is_released(const std::string& control_directory) const {
    return released_directories_.contains(control_directory);
  }

  /// Reserves the one thread of the runner that may call an archive.
  Task<Credit> acquire_thread() { co_return co_await thread_.acquire(1); }

 private:
  Task<> hold_lock(Transfer transfer);
  Task<Status> release_lock(std::string control_directory);

  const StagingEnvironment& environment_;
  std::set<std::string> locked_directories_;
  std::set<std::string> released_directories_;
  Condition changed_;
  CreditPool thread_{1};  ///< A hung archive must not occupy all threads of the runner.
};

/// Creates the file that the functions here use in `control_directory`, unless it exists. It
/// blocks.
Status create_lock_file(Archive& archive, const std::string& control_directory);
/// As `create_lock_file`, and records `owner` in the file. Fails with EBUSY if it has another.
Status claim_lock_file(Archive& archive, const std::string& control_directory,
                       const LockOwner& owner);
Status remove_lock_file(Archive& archive, const std::string& control_directory);

/// Locks the lock file and sets its mtime to `time_ns`. Opens it into `file` if that is null.
Status renew_lock_file(Archive& archive, const std::string& control_directory, int64_t time_ns,
                       std::unique_ptr<ArchiveFile>& file);

/// Returns whether the lock file names `scheduler_job_id`, or records no owner.
Result<bool> may_belong_to_job(Archive& archive, const std::string& control_directory,
                               const std::string& scheduler_job_id);

/// Tells ended jobs from running ones by whether their heartbeats change. The value of a heartbeat
/// says nothing, because it is from another host's clock. The methods block.
class HeartbeatObserver {
 public:
  /// The arguments must outlive the observer.
  HeartbeatObserver(Archive& archive, const ClientRuntime& runtime)
      : archive_(archive), runtime_(runtime) {}

  /// Begins to observe `control_directory`, so that several directories share one wait.
  Status observe_directory(const std::string& control_directory);

  /// Excludes other callers for as long as the result lives, which is null if no job has a lock
  /// file there. Fails with EBUSY if a job may be using `control_directory`.
  Result<std::unique_ptr<ArchiveFile>> lock_abandoned_directory(
      const std::string& control_directory, bool ignores_locks);

 private:
  struct Observation {
    int64_t heartbeat_ns = 0;
    TimePoint start_time;
  };

  Archive& archive_;
  const ClientRuntime& runtime_;
  std::map<std::string, Observation> observations_;  ///< By control directory.
};

}  // namespace mayfly::staging
