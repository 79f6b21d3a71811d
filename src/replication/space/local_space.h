#pragma once

#include "replication/space/space_ledger.h"

namespace mayfly {

/// The client partition's access to the `Store` and the `SpaceLedger` of its node, which belong to
/// the server partition. Methods behave as theirs of the same name. Unless they say otherwise, they
/// wait for the server's running callback, so keep them out of each request's path.
class LocalSpace {
 public:
  struct Estimate {
    StoreUsage usage;
    Space free;  ///< What `has_application_space` admits.
  };

  LocalSpace(Executor& client, const NodeContext& server, SpaceLedger& ledger);

  /// Returns values that may be a millisecond old, and rarely waits.
  const Estimate& get_estimate();

  bool has_application_space(Space amount) const;
  Space get_unused_space() const;
  Task<Result<GetApplicationSpace::Reply>> sample_application_space();
  GetApplicationSpace::Reply get_last_sample() const;

  void charge_metadata(int64_t delta_bytes);
  void set_borrowed_memory(uint64_t bytes);
  void set_lending_threshold(uint64_t bytes);
  Task<> wait_for_memory();

  /// Lends memory for readahead. A refusal is repeated for a millisecond, without waiting.
  std::optional<Credit> try_lend_memory(uint64_t bytes);

 private:
  Executor& server_;
  Store& store_;
  SpaceLedger& ledger_;
  const Duration max_age_;  ///< 0 if the node has one partition.
  Estimate estimate_;
  TimePoint estimate_expiry_ = TimePoint::min();
  TimePoint refusal_expiry_ = TimePoint::min();
};

}  // namespace mayfly
