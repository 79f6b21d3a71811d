#pragma once

#include "staging/environment.h"
#include "staging/messages.h"

namespace mayfly::staging {

/// How often a task that waits for something else checks whether its attempt is cancelled.
inline constexpr Duration kCancellationPollInterval = 100ms;

/// Returns whether the node may act: it has a lease or cannot be outvoted.
bool is_node_available(const Membership& membership);

/// Returns the nodes that take part in jobs, in rank order: the members, or the sole survivor.
std::vector<NodeId> get_participants(const StagingEnvironment& environment);

/// An attempt that runs on this node, bound to the lease id that the node had when it started.
class Attempt : public ListHook {
 public:
  Attempt(const StagingEnvironment& environment, Job job, Lineage lineage);

  const Job& get_job() const { return job_; }
  const Lineage& get_lineage() const { return lineage_; }
  AttemptId get_id() const { return lineage_.back(); }
  LeaseId get_lease() const { return lease_; }

  /// Returns the archive's path for `path`, which is relative to the staged directory.
  std::string get_archive_path(std::string_view path) const;

  /// Yields `function(Archive&)`, which blocks and transfers up to `byte_count` bytes, once the
  /// throttle admits it.
  template <typename Function>
  auto call_archive(Function function, uint64_t byte_count = 0) const {
    const bool is_background = job_.mode == JobMode::kPrecopy;
    return environment_.throttle.run_function(
        {is_background ? ArchivePriority::kBackground : ArchivePriority::kForeground, byte_count},
        std::bind_front(std::move(function), std::ref(environment_.archive)));
  }

  void mark_revoked() { is_revoked_ = true; }
  bool has_lease_ended() const { return environment_.membership.get_lease_id() != lease_; }

  /// Fails with ECANCELED, from then on, if the attempt is revoked or this node knows that it or
  /// the coordinator was evicted.
  Status check_active() const;

  /// Waits until the node is available, which proves that no successor has started. Fails as
  /// `check_active` does.
  Task<Status> confirm_lease() const;

 private:
  const StagingEnvironment& environment_;
  const Job job_;
  const Lineage lineage_;
  const LeaseId lease_;
  bool is_revoked_ = false;
};

}  // namespace mayfly::staging
