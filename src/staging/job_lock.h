#pragma once

// How others learn that the job that owns a control directory is alive. Each holder of the plan
// keeps a shared lock on a file in it, which lasts while the job is suspended. It also sets that
// file's mtime every second, because some archives have no locks, or only within one node.

#include <set>

#include "base/credit_pool.h"
#include "staging/attempt.h"
#include "staging/client.h"

namespace mayfly::staging {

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
Status claim_lock_file(Archive& archive, const std::string& control_directory, uint64_t owner);
Status remove_lock_file(Archive& archive, const std::string& control_directory);

/// Excludes other callers for as long as the result lives, which is null if no job has a lock file
/// there. Fails with EBUSY if a job may be using `control_directory`. It blocks for a few seconds
/// if a job has used it recently.
Result<std::unique_ptr<ArchiveFile>> lock_abandoned_directory(Archive& archive,
                                                              const std::string& control_directory,
                                                              const ClientRuntime& runtime,
                                                              bool ignores_locks);

}  // namespace mayfly::staging
