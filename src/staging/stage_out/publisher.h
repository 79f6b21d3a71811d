#pragma once

#include <map>

#include "staging/job/attempt.h"

namespace mayfly::staging {

/// Succeeds once the job's client has shown that it was alive after this request was sent.
struct ConfirmClient {
  static constexpr std::string_view kName = "staging.ConfirmClient";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  AttemptId root_attempt;
};

/// Sends the report events and the progress of this node's attempts to their coordinators.
class Publisher {
 public:
  explicit Publisher(const StagingEnvironment& environment) : environment_(environment) {}

  /// Delivers `events` exactly once, and waits while the coordinator's queue is full. From then on
  /// the coordinator refuses the events of `revoked_attempt` and its descendants. Fails only if
  /// `attempt` is cancelled.
  Task<Status> publish_events(Attempt& attempt, std::vector<ReportEvent> events,
                              std::optional<AttemptId> revoked_attempt = {});

  /// Calls `ConfirmClient`. Fails only if `attempt` is cancelled.
  Task<Status> confirm_client(Attempt& attempt);

  /// Returns how long a node may collect what it sends to a coordinator. It is `min_delay` in a
  /// small store, and grows to 1 s, so that the coordinator's message rate does not follow the node
  /// count.
  Duration get_collection_delay(Duration min_delay) const;

  /// Accumulates `increment` and sends it soon, unreliably.
  void add_progress(const Attempt& attempt, const Progress& increment);

 private:
  /// A job's messages leave one at a time, so its coordinator needs one sequence number per node.
  struct Stream {
    CreditPool mutex{1};
    size_t user_count = 0;
  };

  Task<> send_events(Attempt& attempt, CreditPool& mutex, PublishEvents request);
  Task<> send_progress_later();

  const StagingEnvironment& environment_;
  uint64_t last_sequence_ = 0;
  std::map<AttemptId, Stream> streams_;  ///< By root attempt.
  std::map<std::pair<NodeId, AttemptId>, Progress> unsent_progress_;
};

}  // namespace mayfly::staging
