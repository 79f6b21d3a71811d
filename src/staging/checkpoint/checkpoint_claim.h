#pragma once

#include <future>

#include "staging/job/job_lock.h"

namespace mayfly::staging {

/// The lock and the heartbeat of a checkpoint directory from its recovery until the daemons' drain
/// takes both over. The methods block.
class CheckpointClaim {
 public:
  /// `archive` must outlive the process's threads.
  CheckpointClaim(Archive& archive, std::string control_directory)
      : archive_(archive), control_directory_(std::move(control_directory)) {}
  CheckpointClaim(const CheckpointClaim&) = delete;
  CheckpointClaim& operator=(const CheckpointClaim&) = delete;

  /// Removes the lock file, unless `keep_lock_file` has been called.
  ~CheckpointClaim();

  /// Fails with EBUSY if the lock file has another owner.
  Status acquire_lock(const LockOwner& owner);

  void keep_lock_file() { owns_lock_file_ = false; }

 private:
  Archive& archive_;
  const std::string control_directory_;
  bool owns_lock_file_ = false;
  std::promise<void> stop_request_;
  std::future<void> heartbeat_end_;
};

}  // namespace mayfly::staging
