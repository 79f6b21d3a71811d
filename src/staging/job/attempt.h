#pragma once

#include <atomic>
#include <set>

#include "base/planted_bug.h"
#include "staging/archive/change_fence.h"
#include "staging/transfer/environment.h"
#include "staging/transfer/messages.h"

namespace mayfly::staging {

/// How often a task that waits for something else checks whether its attempt is cancelled.
inline constexpr Duration kCancellationPollInterval = 100ms;

/// Returns whether the node may act: it has a lease or cannot be outvoted.
bool is_node_available(const Membership& membership);

/// Returns the nodes that take part in jobs, in rank order: the members, or the sole survivor.
std::vector<NodeId> get_participants(const StagingEnvironment& environment);
bool is_participant(const StagingEnvironment& environment, NodeId node);

/// What decides whether another node takes over an attempt. See staging/transfer/takeover.h.
struct TakeoverState {
  uint32_t earlier_takeover_count = 0;  ///< Of the same work, after it had started.
  uint64_t start_tick = 0;
  uint64_t progress_tick = 0;     ///< When `progress_count` was last found changed.
  uint64_t progress_count = 0;    ///< An earlier result of `Attempt::get_progress_count`.
  size_t listing_call_count = 0;  ///< The pending archive calls of a stage-in's directories.
};

/// An attempt that runs on this node, bound to the lease id that the node had when it started.
class Attempt : public ListHook {
 public:
  Attempt(const StagingEnvironment& environment, Job job, Lineage lineage);

  const StagingEnvironment& get_environment() const { return environment_; }
  const Job& get_job() const { return job_; }
  const Lineage& get_lineage() const { return lineage_; }
  AttemptId get_id() const { return lineage_.back(); }
  LeaseId get_lease() const { return lease_; }

  /// Returns the archive's path for `path`, which is relative to the staged directory.
  std::string get_archive_path(std::string_view path) const;

  /// Yields `function(Archive&)`, which blocks and transfers up to `byte_count` bytes, once the
  /// throttle admits it. If the transfer's mount is missing on this node, yields that error
  /// instead, or the default value of a type that is no `Result`. In a stage-out, errors that
  /// waiting may fix get the code `kArchiveFault`.
  template <typename Function>
  auto call_archive(Function function, uint64_t byte_count = 0) const {
    using Value = std::invoke_result_t<Function, Archive&>;
    return call_open_file(
        [this, function = std::move(function)](Archive& archive) mutable -> Value {
          const Status status = check_mount();
          if (status) return function(archive);
          if constexpr (kIsResult<Value>) return status.get_error();
          return {};
        },
        byte_count);
  }

  /// As `call_archive`, without the check of the mount, for a function that uses no path, or
  /// calls `check_mount` first.
  template <typename Function>
  auto call_open_file(Function function, uint64_t byte_count = 0) const {
    auto call = [this, function = std::move(function)]() mutable {
      const ChangeFence::Scope scope(change_fence_.get());
      auto value = function(environment_.archive);
      count_progress();
      if constexpr (kIsResult<decltype(value)>) {
        if (!value) value = classify_error(value.get_error());
      }
      return value;
    };
    if (job_.transfer.is_fallback)
      return environment_.fallback_runner.run_function(std::move(call));
    ArchiveThrottle& throttle = environment_.throttle;
    if (job_.mode == JobMode::kPrecopy || job_.mode == JobMode::kCheckpoint) {
      return throttle.run_drain_function(byte_count, std::move(call));
    }
    return throttle.run_function({ArchivePriority::kForeground, byte_count}, std::move(call));
  }

  /// Puts the later calls of the archive behind a `ChangeFence` that uses `confirm`.
  void fence_archive_changes(ChangeFence::Confirmation confirm);

  /// Fails if the transfer's mount is missing on this node. It blocks.
  Status check_mount() const;

  /// Returns whether a call of this stage-out has had an archive fault other than lack of space.
  bool has_found_archive_broken() const { return has_found_archive_broken_; }

  void mark_revoked() { is_revoked_ = true; }

  /// Revokes the attempt, and lets its successor start although it has not ended. Its pending calls
  /// are then fenced like those of an evicted node.
  void mark_abandoned() { is_revoked_ = is_abandoned_ = true; }
  bool is_abandoned() const { return is_abandoned_; }

  /// For the root attempt of a job that its client restarts on another daemon after a failure.
  void mark_restartable() { is_restartable_ = true; }
  bool is_restartable() const { return is_restartable_; }

  /// For work that writes a clone in the store, and does not use the archive.
  void mark_cloning() { is_cloning_ = true; }
  bool is_cloning() const { return is_cloning_; }

  bool has_lease_ended() const { return environment_.membership.get_lease_id() != lease_; }

  /// Fails with ECANCELED, from then on, if the attempt is revoked, if this node knows that it or
  /// the coordinator was evicted, or if it has become the sole survivor of the coordinator.
  Status check_active() const;

  /// Waits until the node is available, which proves that no successor has started. Fails as
  /// `check_active` does.
  Task<Status> confirm_lease() const;

  /// Awaits `change`, which gives a name in the store to another file or removes it, unless the
  /// attempt is cancelled. A `CancelJob` waits for it.
  Task<Status> change_name(Task<Status> change);
  bool is_changing_name() const { return name_change_count_ != 0; }

  /// Awaits `change` of the store, unless the attempt is cancelled. Every change of a stage-in
  /// that an application could see uses this or `change_name`.
  template <typename T>
  Task<Result<T>> change_store(Task<Result<T>> change) {
    if (!is_bug_planted("abandoned_attempt_changes_store")) CO_RETURN_IF_ERROR(check_active());
    ++store_change_count_;
    Result<T> result = co_await change;
    --store_change_count_;
    co_return result;
  }

  /// Sets the file system of `add_handle`, which must live while the attempt has a handle.
  void set_file_system(std::weak_ptr<FileSystem> file_system) {
    file_system_ = std::move(file_system);
  }

  /// Lets `abandon_stage_in` close `handle`.
  void add_handle(FileHandle handle) { handles_.insert(handle); }

  /// Closes `handle`. Fails with ECANCELED if `abandon_stage_in` has done so.
  Task<Status> close_handle(FileHandle handle);

  /// Revokes a stage-in, and abandons it as soon as it has no change of the store in flight and no
  /// open file there. It may still wait for the archive, but has no further effect.
  Task<> abandon_stage_in();

  /// Counts the archive calls and the children that have ended. Both methods are thread-safe.
  void count_progress() const { ++progress_count_; }
  uint64_t get_progress_count() const { return progress_count_; }

  TakeoverState& get_takeover_state() { return takeover_state_; }
  const TakeoverState& get_takeover_state() const { return takeover_state_; }

 private:
  template <typename Value>
  static constexpr bool kIsResult = requires(Value value) { value.get_error(); };

  Error classify_error(const Error& error) const;

  const StagingEnvironment& environment_;
  const Job job_;
  const Lineage lineage_;
  const LeaseId lease_;
  const uint64_t lease_term_;
  std::unique_ptr<ChangeFence> change_fence_;
  mutable bool is_revoked_ = false;
  size_t name_change_count_ = 0;
  size_t store_change_count_ = 0;
  std::weak_ptr<FileSystem> file_system_;
  std::set<FileHandle> handles_;
  TakeoverState takeover_state_;
  mutable std::atomic<uint64_t> progress_count_ = 0;
  bool is_abandoned_ = false;
  bool is_restartable_ = false;
  bool is_cloning_ = false;
  mutable std::atomic<bool> has_found_archive_broken_ = false;
};

/// Repeats `request` until `node` has handled it or takes no part in jobs any more. Fails if
/// `attempt` ends first.
template <typename Request>
Task<Status> call_participant(const StagingEnvironment& environment, const Attempt& attempt,
                              NodeId node, const Request& request) {
  constexpr Duration kCallTimeout = 3s;
  constexpr Duration kRetryDelay = 20ms;
  while (is_participant(environment, node) &&
         !co_await environment.endpoint.call(
             node, request, {.deadline = environment.executor.get_time() + kCallTimeout})) {
    co_await sleep_for(kRetryDelay);
    CO_RETURN_IF_ERROR(co_await attempt.confirm_lease());
  }
  co_return {};
}

/// Returns whether a call has failed because the archive or its quota is full.
bool is_space_fault(const Error& error);

}  // namespace mayfly::staging
