#pragma once

#include <optional>
#include <vector>

#include "runtime/rendezvous_link.h"

namespace mayfly {

/// Rank 0's record of bring-up, which turns the ranks' reports into a roster or a verdict. It does
/// no I/O. The first failure is final.
class RendezvousState {
 public:
  enum class Progress : uint8_t { kMissing, kRegistered, kStarted, kReady };

  explicit RendezvousState(uint32_t node_count) : ranks_(node_count) {}

  /// Rank 0's registration must come first: the others are compared with it.
  void apply_report(NodeId rank, const RankReport& report);

  /// Notes an unproven claim to be `rank`. It only explains a timeout, and never causes a failure.
  void record_wrong_secret(NodeId rank);

  void record_failure(Error error);
  const std::optional<Error>& get_failure() const { return failure_; }

  bool have_all_reached(Progress progress) const;

  /// Returns an error that names the ranks that have not completed the current phase.
  Error make_timeout_error() const;

  /// All ranks must have registered.
  Roster make_roster() const;

  /// Returns the details of each rank's `StartedReport`.
  std::vector<std::string> collect_details() const;

 private:
  struct Rank {
    Progress progress = Progress::kMissing;
    bool had_wrong_secret = false;
    Registration registration;
    std::string details;
  };

  bool advance_rank(NodeId rank, Progress progress);
  Status register_rank(NodeId rank, const RegistrationReport& report);

  std::vector<Rank> ranks_;
  std::optional<Error> failure_;
};

}  // namespace mayfly
