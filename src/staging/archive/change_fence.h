#pragma once

#include <atomic>
#include <functional>

#include "cluster/membership/membership.h"
#include "staging/archive/lease_gate.h"

namespace mayfly::staging {

/// Keeps a `LeaseGate` open for as long as this node is available. Use it on the executor, and
/// destroy it after the executor's tasks.
class NodeLeaseGate {
 public:
  NodeLeaseGate(Executor& executor, const Membership& membership);

  /// Returns the gate's term, which ends once the node has been unavailable.
  uint64_t refresh_term();

  LeaseGate& get_gate() { return gate_; }

 private:
  Task<> refresh_periodically();

  Executor& executor_;
  const Membership& membership_;
  LeaseGate gate_;
};

/// Keeps the calls of one attempt from changing a directory of the archive once a successor may
/// have started. After a lapse of the node's lease, each call waits for a new confirmation.
class ChangeFence {
 public:
  /// Succeeds only if no successor had started when it was called.
  using Confirmation = std::function<Task<Status>()>;

  /// While it exists, `fence` applies to this thread. It may be null.
  class Scope {
   public:
    explicit Scope(ChangeFence* fence);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();
  };

  /// The attempt is known to have no successor in `term`.
  ChangeFence(Executor& executor, NodeLeaseGate& gate, uint64_t term, Confirmation confirm)
      : executor_(executor), gate_(gate), term_(term), confirm_(std::move(confirm)) {}

  /// Returns `call(path)`, or fails with ECANCELED if this thread's fence refuses it. It blocks.
  static int run_call(const std::string& path, PathCall call);

 private:
  bool wait_for_confirmation();
  Task<> confirm_term(std::function<void(bool)> on_result);

  Executor& executor_;
  NodeLeaseGate& gate_;
  std::atomic<uint64_t> term_;
  const Confirmation confirm_;
};

}  // namespace mayfly::staging
