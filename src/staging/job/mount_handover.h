#pragma once

#include "staging/archive/hang_detector.h"
#include "staging/job/job_lock.h"

namespace mayfly::staging {

/// Moves the drain's leadership and the running of the plan away from a holder that lacks the mount
/// of an archive, or on which the archive hangs, if another holder has all mounts.
///
/// Both roles prefer holders that have not *resigned*. A node announces its resignation only once
/// its own work in these roles has ended or been abandoned, and never withdraws it under the same
/// lease id. So a successor cannot overlap with it, however late the other holders learn of it.
class MountHandover {
 public:
  /// The arguments must outlive the object.
  MountHandover(const StagingEnvironment& environment, JobLocks& locks,
                const HangDetector& hang_detector);

  /// Starts a check of the mounts of `plan`, unless there was one recently. Call it regularly while
  /// this node has a role.
  void poll_mounts(const StageOutPlan& plan);

  /// While this returns true, the node must end its roles and begin none.
  bool is_resigning() const { return is_resigning_; }

  bool has_resigned(NodeId node) const;

  /// Keep the result for as long as the work of a role lasts.
  std::shared_ptr<void> begin_role() const { return role_token_; }

 private:
  Task<Status> check_mounts(std::vector<ArchiveMount> mounts);
  Task<bool> find_successor(const std::vector<ArchiveMount>& mounts);
  Task<> resign_if_unmounted(std::vector<ArchiveMount> mounts);
  Task<> resign_for_successor(std::vector<ArchiveMount> mounts, std::string cause);

  const StagingEnvironment& environment_;
  JobLocks& locks_;
  const HangDetector& hang_detector_;
  const std::shared_ptr<void> role_token_ = std::make_shared<Empty>();
  std::map<NodeId, LeaseId> resigned_leases_;
  TimePoint next_poll_time_;
  bool is_polling_ = false;
  bool is_checking_ = false;
  bool is_handing_over_ = false;  ///< `resign_for_successor` runs.
  bool is_resigning_ = false;
};

/// Returns the participants that hold the plan, in the order of `select_plan_holders`.
std::vector<NodeId> get_plan_holders(const StagingEnvironment& environment);

}  // namespace mayfly::staging
