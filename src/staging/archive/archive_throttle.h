#pragma once

#include <functional>
#include <map>

#include "cluster/membership/membership.h"
#include "rpc/endpoint.h"
#include "staging/archive/admission_queue.h"
#include "staging/archive/blocking_runner.h"

namespace mayfly {

struct ArchiveThrottleOptions {
  ArchiveLimits limits;       ///< Equal on all nodes.
  uint32_t thread_count = 0;  ///< Of the runner; at least 2.
  /// Returns a number that changes whenever this node's applications read or write the store.
  std::function<uint64_t()> get_application_io_count = [] { return 0; };
};

/// Runs a node's archive operations within the store-wide `ArchiveLimits`, by priority.
///
/// The limits are divided among a few grantors, the lowest-ranked members, and each operation waits
/// for a permit from one of them. So one busy node can use the whole limit. A permit is a call from
/// the grantor that returns when the operation ends, so the failure of either node frees it; the
/// operations that are running then may exceed the limit. Without limits, no message is sent.
///
/// Background operations never occupy all threads, and only a quarter of them while the node's
/// applications use the store. After a demanded read, and at the start of an import, they run one
/// at a time, because the archive itself knows no priorities. Whatever else waits, a node runs
/// one operation of the drain, and the drain gets a quarter of the limits. Construct and use the
/// throttle on the executor.
class ArchiveThrottle {
 public:
  ArchiveThrottle(Executor& executor, Endpoint& endpoint, const Membership& membership,
                  BlockingRunner& runner, ArchiveThrottleOptions options);

  /// As `BlockingRunner::run_callback`, once `operation` is admitted. Requesting a stop of
  /// `promotion`, on the executor, raises the priority of a waiting operation to `kDemand`.
  Task<> run_callback(ArchiveOperation operation, Callback function,
                      std::stop_token promotion = {});

  /// As `run_callback`, and yields the result of `function`.
  template <typename Function>
  Task<std::invoke_result_t<Function>> run_function(ArchiveOperation operation, Function function,
                                                    std::stop_token promotion = {}) {
    std::optional<std::invoke_result_t<Function>> result;
    co_await run_callback(operation, [&] { result.emplace(function()); }, std::move(promotion));
    co_return std::move(*result);
  }

  /// As `run_function`, for an operation of a precopy or a checkpoint.
  template <typename Function>
  auto run_drain_function(uint64_t byte_count, Function function) {
    if (executor_.get_time() < drain_promoted_until_) {
      return run_function({ArchivePriority::kForeground, byte_count, /*is_drain=*/true},
                          std::move(function));
    }
    return run_function({ArchivePriority::kBackground, byte_count, /*is_drain=*/true},
                        std::move(function), drain_promotion_.get_token());
  }

  /// Gives such operations the priority of a staging command for the next `duration`, and promotes
  /// those that are waiting.
  void promote_drain(Duration duration) {
    drain_promoted_until_ = executor_.get_time() + duration;
    std::exchange(drain_promotion_, {}).request_stop();
  }

  /// Runs `function` outside all queues and limits, which hung operations may exhaust.
  Task<> run_probe(Callback function);

  /// Counts the operations and probes that have returned.
  uint64_t get_finished_count() const { return finished_count_; }

  /// Returns a number that identifies the oldest running operation, or 0 if none runs.
  uint64_t get_oldest_serial() const {
    return running_permits_.empty() ? 0 : running_permits_.begin()->first;
  }

  /// Stops counting the running operations towards the store-wide limits, because they hang.
  void release_running_permits();

 private:
  using PermitId = Id<struct PermitTag, uint64_t>;
  struct RequestPermit;
  struct GrantPermit;
  struct Permit {
    bool is_granted = false;
    Condition changed;
  };

  void update_background_limit();
  uint32_t count_grantors() const;
  NodeId choose_grantor();
  Task<PermitId> acquire_permit(ArchiveOperation operation, std::stop_token promotion);
  void release_permit(PermitId permit);
  Task<> request_until_granted(RequestPermit request);
  Task<Status> serve_request(NodeId sender, RequestPermit request);
  Task<Status> serve_grant(GrantPermit grant);

  Executor& executor_;
  Endpoint& endpoint_;
  const Membership& membership_;
  BlockingRunner& runner_;
  const ArchiveThrottleOptions options_;
  AdmissionQueue background_queue_;
  AdmissionQueue thread_queue_;
  AdmissionQueue grantor_queue_;
  std::map<PermitId, Permit> permits_;                           ///< One for each slot of a thread.
  std::map<uint64_t, std::optional<PermitId>> running_permits_;  ///< By the operation's serial.
  uint64_t request_count_ = 0;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  uint64_t application_io_count_ = 0;
  TimePoint application_active_until_ = TimePoint::min();
  TimePoint demand_active_until_ = TimePoint::min();
  TimePoint drain_promoted_until_ = TimePoint::min();
  std::stop_source drain_promotion_;
};

}  // namespace mayfly
