#include "staging/transfer/scheduler.h"

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"

namespace mayfly::staging {
namespace {

constexpr size_t kMaxRemoteFailureCount = 3;
constexpr size_t kBroadcastConcurrency = 16;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kAbandonmentPollInterval = 500ms;

/// Fails if the receiver cannot write a file for `job` because of an archive fault other than lack
/// of space.
struct ProbeWrite {
  static constexpr std::string_view kName = "staging.ProbeWrite";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  Job job;
};

Task<Status> probe_write(const StagingEnvironment& environment, Job job) {
  const Attempt probe(environment, job, Lineage(1, {environment.executor.get_random()}));
  const std::string name = TemporaryName{job.id, probe.get_id()}.to_string();
  const std::string path = join_path(get_probe_directory(job), name);
  const Status status = co_await probe.call_archive([&](Archive& archive) {
    Status status = write_text(archive, path, 0, name);
    std::ignore = archive.unlink_file(path);
    return status;
  });
  co_return probe.has_found_archive_broken() ? status : Status();
}

bool has_copied_nothing(const WorkResult& result) {
  const Totals& totals = result.totals;
  return totals.copied_file_count + totals.precopied_file_count + totals.skipped_file_count == 0 &&
         std::ranges::all_of(result.records,
                             [](const FileRecord& record) { return record.error.has_value(); });
}

}  // namespace

struct Scheduler::ServedWork {
  ServedWork(const StagingEnvironment& environment, RunWork request)
      : attempt(environment, std::move(request.job), std::move(request.lineage)),
        work(std::move(request.work)) {
    const auto* const snapshot = std::get_if<SnapshotWork>(&work);
    const auto* const chunks = std::get_if<ChunkWork>(&work);
    if ((snapshot != nullptr && snapshot->is_cloning()) || (chunks != nullptr && chunks->clone))
      attempt.mark_cloning();
    attempt.get_takeover_state() = {request.earlier_takeover_count};
  }

  bool is_directory() const { return std::holds_alternative<DirectoryWork>(work); }

  Attempt attempt;
  Work work;
  bool is_claimed = false;
  std::optional<Result<WorkResult>> result;
  Condition finished;
};

Scheduler::Scheduler(const StagingEnvironment& environment, Publisher& publisher,
                     TakeoverPlanner& takeover, WorkHandler work_handler, MovePredicate is_movable)
    : environment_(environment),
      publisher_(publisher),
      takeover_(takeover),
      work_handler_(std::move(work_handler)),
      is_movable_(std::move(is_movable)) {
  Endpoint& endpoint = environment.endpoint;
  endpoint.handle_calls<RunWork>([this](CallContext& context, RunWork request) {
    return serve_work(context.sender, std::move(request));
  });
  endpoint.handle_calls<ProbeWrite>([this](CallContext&, ProbeWrite request) {
    return probe_write(environment_, std::move(request.job));
  });
  endpoint.handle_calls<ClaimWork>(
      [this](CallContext&, ClaimWork request) { return serve_claim(request); });
  endpoint.handle_calls<RevokeAttempt>(
      [this](CallContext&, RevokeAttempt request) { return serve_revocation(request); });
}

NodeId Scheduler::choose_node(WorkTarget target, size_t failure_count) const {
  const View& view = environment_.membership.get_view();
  const auto* shard = std::get_if<ShardId>(&target);
  const NodeId node =
      shard != nullptr ? view.get_assignment(*shard).primary.node : std::get<NodeId>(target);
  const bool is_usable = view.is_member(node) && failure_count < kMaxRemoteFailureCount &&
                         !environment_.membership.is_sole_survivor();
  return is_usable ? node : environment_.endpoint.get_self();
}

Task<Result<WorkResult>> Scheduler::run_work(Attempt& parent, WorkTarget target, Work work,
                                             LossHandler on_loss) {
  RunWork request{
      .job = parent.get_job(), .lineage = parent.get_lineage(), .work = std::move(work)};
  AttemptId& attempt = request.lineage.emplace_back();
  std::optional<Handover> handover;
  for (size_t failure_count = 0;;) {
    CO_RETURN_IF_ERROR(co_await parent.confirm_lease());
    const NodeId node =
        handover ? choose_node(handover->successor, 0) : choose_node(target, failure_count);
    attempt = {environment_.executor.get_random()};
    request.worker_lease = environment_.membership.get_view().get_lease_id(node);
    unclaimed_attempts_[attempt] = &parent;
    Result<WorkResult> result = co_await environment_.endpoint.call(node, request);
    const bool was_claimed = unclaimed_attempts_.erase(attempt) == 0;
    parent.count_progress();
    handover = result ? result->handover : std::nullopt;
    if (result ? !handover : !was_claimed && result.get_code() == EBUSY) co_return result;
    if (handover && !handover->is_abandoned) continue;
    if (handover && was_claimed) ++request.earlier_takeover_count;
    if (was_claimed) {
      if (result.get_code() != ECANCELED)
        CO_RETURN_IF_ERROR(co_await revoke_attempt(parent, attempt));
      CO_RETURN_IF_ERROR(co_await publisher_.publish_events(parent, {}, attempt));
      if (on_loss) CO_RETURN_IF_ERROR(co_await on_loss(attempt));
    }
    if (handover) continue;
    ++failure_count;
    co_await sleep_for(kRetryDelay);
  }
}

Task<Status> Scheduler::revoke_attempt(const Attempt& caller, AttemptId attempt) {
  if (is_bug_planted("staging_skips_revocation")) co_return {};
  while (!caller.has_lease_ended()) {
    if (co_await broadcast_revocation(attempt, &RevokeAttempt::Reply::is_running)) co_return {};
    co_await sleep_for(kRetryDelay);
  }
  co_return Error{ECANCELED};
}

Task<Status> Scheduler::fence_attempt(const Attempt& attempt) {
  while (!attempt.has_lease_ended()) {
    if (co_await broadcast_revocation(attempt.get_id(), &RevokeAttempt::Reply::may_change_name))
      co_return {};
    co_await sleep_for(kRetryDelay);
  }
  co_return Error{ECANCELED};
}

// A descendant that starts behind the broadcast has an ancestor that runs throughout it, and that
// ancestor's node reports it. The exception is a node that has meanwhile been evicted or has
// joined, which shows as a missing reply or as a newer epoch.
Task<bool> Scheduler::broadcast_revocation(AttemptId attempt,
                                           bool RevokeAttempt::Reply::* is_busy) {
  const Epoch epoch = environment_.membership.get_view().get_epoch();
  const std::vector<NodeId> nodes = get_participants(environment_);
  bool has_ended = true;
  std::ignore = co_await run_concurrently(
      nodes.size(), kBroadcastConcurrency, [&](size_t index) -> Task<Status> {
        const auto reply =
            co_await environment_.endpoint.call(nodes[index], RevokeAttempt{attempt});
        if (!reply || (*reply).*is_busy || reply->epoch > epoch) has_ended = false;
        co_return {};
      });
  co_return has_ended;
}

Task<Result<WorkResult>> Scheduler::serve_work(NodeId sender, RunWork request) {
  if (request.worker_lease != environment_.membership.get_lease_id()) co_return Error{kLeaseEnded};
  const auto served = std::make_shared<ServedWork>(environment_, std::move(request));
  Attempt& attempt = served->attempt;
  const Job& job = attempt.get_job();
  if (hang_detector_.is_hung() && !job.transfer.is_fallback && job.mode != JobMode::kMeasure &&
      sender != environment_.endpoint.get_self()) {
    co_return Error{kArchiveFault};
  }
  std::optional<NodeId> successor = co_await find_successor(*served);
  if (successor) co_return WorkResult{.handover = Handover{*successor}};
  if (served->is_directory()) {
    // A directory waits for its subdirectories, so queueing them could deadlock.
    if (directory_attempt_count_ >= get_staging_concurrency(environment_.memory_bytes))
      co_return Error{EBUSY};
    ++directory_attempt_count_;
  }
  register_attempt(attempt);
  hang_detector_.start_watching();
  environment_.executor.spawn(store_result(sender, served));
  while (!served->result && !attempt.is_abandoned()) {
    co_await served->finished.wait(environment_.executor.get_time() + kAbandonmentPollInterval);
    if (!served->result) successor = co_await find_successor(*served);
  }
  if (successor) co_return WorkResult{.handover = Handover{*successor, /*is_abandoned=*/true}};
  if (!served->result) co_return Error{kArchiveFault};
  co_return *std::move(served->result);
}

/// Abandons the attempt of `served` if it returns a node.
Task<std::optional<NodeId>> Scheduler::find_successor(ServedWork& served) {
  Attempt& attempt = served.attempt;
  if (served.is_claimed) co_return co_await abandon_if_overdue(attempt, served.is_directory());
  // Unclaimed work has had no effect, even in a stage-out.
  const bool is_late =
      attempt.is_linked() ? takeover_.check_overdue(attempt) : takeover_.is_stalled();
  if (!is_late || !is_movable_(attempt.get_job(), served.work)) co_return std::nullopt;
  const std::optional<NodeId> successor = co_await takeover_.find_idle_node();
  if (!successor || served.is_claimed) co_return std::nullopt;
  attempt.mark_abandoned();
  co_return successor;
}

Task<std::optional<NodeId>> Scheduler::abandon_if_overdue(Attempt& attempt, bool is_directory) {
  // A directory that is listed only waits for other attempts.
  const auto is_overdue = [&] {
    return attempt.is_linked() && takeover_.check_overdue(attempt) &&
           (!is_directory || attempt.get_takeover_state().listing_call_count != 0);
  };
  if (attempt.get_job().transfer.direction != Direction::kStageIn || !is_overdue())
    co_return std::nullopt;
  std::optional<NodeId> successor;
  if (attempt.check_active()) {
    successor = co_await takeover_.find_idle_node();
    if (!successor || !is_overdue()) co_return std::nullopt;
  }
  environment_.throttle.release_running_permits();
  co_await attempt.abandon_stage_in();
  // The root of a measuring walk has no `RunWork` that could abandon it.
  for (Attempt& other : attempts_) {
    if (other.get_job().mode == JobMode::kMeasure &&
        other.get_lineage().front() == attempt.get_id())
      other.mark_abandoned();
  }
  co_return successor;
}

Task<> Scheduler::store_result(NodeId sender, std::shared_ptr<ServedWork> served) {
  const std::shared_ptr<void> tick_token = takeover_.start_ticking();
  takeover_.record_start(served->attempt);
  served->result = co_await claim_and_run_work(sender, *served);
  if (served->is_directory()) --directory_attempt_count_;
  served->attempt.unlink();
  served->finished.notify_all();
}

Task<Result<WorkResult>> Scheduler::claim_and_run_work(NodeId sender, ServedWork& served) {
  Attempt& attempt = served.attempt;
  // The sender of refused work finally runs it itself, so one node's missing mount fails no file.
  const Job& job = attempt.get_job();
  const bool may_refuse = job.transfer.mount && job.mode != JobMode::kMeasure &&
                          sender != environment_.endpoint.get_self();
  if (may_refuse) {
    CO_RETURN_IF_ERROR(co_await attempt.call_archive([](Archive&) { return Status(); }));
    if (co_await is_archive_broken(attempt, sender)) co_return Error{kArchiveFault};
  }
  // Without the claim, a delayed or duplicated request could run after its job has ended.
  const Status claim = co_await environment_.endpoint.call(sender, ClaimWork{attempt.get_id()});
  if (!is_bug_planted("staging_ignores_claim")) CO_RETURN_IF_ERROR(claim);
  served.is_claimed = true;
  Result<WorkResult> result = co_await work_handler_(attempt, served.work);
  if (attempt.has_found_archive_broken()) {
    suspect_directories_.insert(job.transfer.archive_directory);
    if (may_refuse && result && !result->handover && has_copied_nothing(*result) &&
        co_await is_archive_broken(attempt, sender)) {
      attempt.mark_revoked();
    }
  }
  // Errors that an eviction caused must lead to a successor, not to failed files.
  const Status status = co_await attempt.confirm_lease();
  if (attempt.has_lease_ended()) co_return Error{kLeaseEnded};
  CO_RETURN_IF_ERROR(status);
  co_return result;
}

/// One node's client of the archive can fail alone, for example by becoming read-only. After such
/// an error, this node leaves its work to `sender` while only that can write a file.
Task<bool> Scheduler::is_archive_broken(const Attempt& attempt, NodeId sender) {
  const Job& job = attempt.get_job();
  const std::string& directory = job.transfer.archive_directory;
  if (job.mode == JobMode::kDryRun || job.transfer.direction == Direction::kStageIn ||
      !suspect_directories_.contains(directory)) {
    co_return false;
  }
  if (co_await probe_write(environment_, job)) {
    suspect_directories_.erase(directory);
    co_return false;
  }
  const ProbeWrite request{job};
  co_return (co_await environment_.endpoint.call(sender, request)).is_ok();
}

Task<Status> Scheduler::serve_claim(ClaimWork request) {
  const auto found = unclaimed_attempts_.find(request.attempt);
  if (found == unclaimed_attempts_.end() || !is_node_available(environment_.membership)) {
    co_return Error{ECANCELED};
  }
  CO_RETURN_IF_ERROR(found->second->check_active());
  unclaimed_attempts_.erase(found);
  co_return {};
}

Task<Result<RevokeAttempt::Reply>> Scheduler::serve_revocation(RevokeAttempt request) {
  RevokeAttempt::Reply reply{.epoch = environment_.membership.get_view().get_epoch()};
  for (Attempt& attempt : attempts_) {
    if (std::ranges::count(attempt.get_lineage(), request.attempt) == 0 || attempt.is_abandoned())
      continue;
    reply.may_change_name |= attempt.check_active() || attempt.is_changing_name();
    attempt.mark_revoked();
    reply.is_running = true;
  }
  co_return reply;
}

}  // namespace mayfly::staging
