#pragma once

#include <optional>
#include <vector>

#include "runtime/rendezvous/rendezvous_link.h"

namespace mayfly {

/// Rank 0's record of bring-up, which turns the ranks' reports into a roster or a verdict. It does
/// no I/O. The first failure is final.
class RendezvousState {
 public:
  enum class Progress : uint8_t { kMissing, kRegistered, kStarted, kReady };

  RendezvousState(uint32_t node_count, uint32_t min_node_count)
      : ranks_(node_count), min_node_count_(min_node_count == 0 ? node_count : min_node_count) {}

  /// Rank 0's registration must come first: the others are compared with it.
  void apply_report(NodeId rank, const RankReport& report);

  /// Notes an unproven claim to be `rank`. It only explains a timeout, and never causes a failure.
  void record_wrong_secret(NodeId rank);

  void record_failure(Error error);
  const std::optional<Error>& get_failure() const { return failure_; }

  /// Excludes `rank` if bring-up can continue without it, and otherwise records the failure.
  void record_rank_failure(NodeId rank, const Error& error);
  std::optional<Error> find_exclusion(NodeId rank) const;

  /// Ignores excluded ranks.
  bool have_all_reached(Progress progress) const;

  /// Returns the included ranks that have not reached `progress`.
  std::vector<NodeId> find_late_ranks(Progress progress) const;

  /// Excludes `ranks` for not having reached `progress`, if enough others remain.
  void exclude_late_ranks(const std::vector<NodeId>& ranks, Progress progress);

  /// Returns whether a rank of the latest roster has been excluded.
  bool is_roster_obsolete() const;

  /// If `is_roster_obsolete`, requires all registrations again and returns true.
  bool discard_obsolete_roster();

  /// Returns an error that names the ranks that have not completed the current phase.
  Error make_timeout_error() const;

  /// All ranks must have registered.
  Roster make_roster();

  /// Returns the details of each rank's `StartedReport`.
  std::vector<std::string> collect_details() const;

 private:
  struct Rank {
    Progress progress = Progress::kMissing;
    bool had_wrong_secret = false;
    Registration registration;
    std::string details;
    std::optional<Error> exclusion;

    bool is_behind(Progress required) const { return !exclusion && progress < required; }
  };

  size_t count_included_ranks() const;
  /// Returns an index of `Registration::fast_addresses`.
  std::optional<size_t> find_common_fast_network() const;
  bool advance_rank(NodeId rank, Progress progress);
  Status register_rank(NodeId rank, const RegistrationReport& report);

  std::vector<Rank> ranks_;
  uint32_t min_node_count_;
  std::optional<size_t> roster_size_;  ///< The ranks that take part in the latest roster.
  std::optional<Error> failure_;
};

}  // namespace mayfly
