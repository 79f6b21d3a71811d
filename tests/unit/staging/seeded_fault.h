#pragma once

#include "staging/staging_cluster.h"

namespace mayfly {

/// One node or network fault at a seeded operation of the archive. Every other seed hits rank 0,
/// the first coordinator.
class SeededFault {
 public:
  /// No seed makes this node fail.
  static constexpr NodeId kSurvivor{2};

  SeededFault(StagingCluster& cluster, uint64_t seed);

  /// Makes one of the archive's next 200 operations start the fault, if `is_enabled`. `observer`
  /// gets each operation.
  void schedule_fault(std::function<void(const SimulatedArchive::Operation&)> observer = nullptr,
                      bool is_enabled = true);

  /// Restarts or resumes the node, and heals the network.
  void heal_fault();

  /// Heals the fault, which must have started, and waits until the cluster has recovered.
  void end_fault();

 private:
  enum class Kind : uint8_t {
    kSilentCrash,
    kAnnouncedCrash,
    kPause,
    kIsolation,
    kUnreliableNetwork
  };
  static constexpr uint64_t kKindCount = 5;

  void inject_fault();

  StagingCluster& cluster_;
  SimulatedCluster& nodes_;
  const Kind kind_;
  const NodeId victim_;
  uint64_t operation_count_ = 0;
  bool has_injected_fault_ = false;
};

/// Returns $MAYFLY_STAGING_SEEDS, or 30.
uint64_t get_seed_count();

/// A resumed node may still create and remove a temporary file, which sets a directory's mtime.
Tree clear_directory_mtimes(Tree tree);

/// Checks that `scenario` passes, and that it fails without the protocol rule `bug_name`.
void expect_rule_is_needed(std::string_view bug_name, testing::AssertionResult (*scenario)());

}  // namespace mayfly
