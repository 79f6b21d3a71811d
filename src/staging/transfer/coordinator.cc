#include "staging/transfer/coordinator.h"

#include <sys/stat.h>

#include <atomic>

#include "base/task_group.h"
#include "staging/precopy/precopy_cleanup.h"
#include "staging/precopy/result_restorer.h"

namespace mayfly::staging {
namespace {

/// With paths of PATH_MAX bytes, a full queue still fits into one frame.
constexpr size_t kMaxQueuedEventCount = 512;
constexpr Duration kUpdateInterval = 200ms;
// Ticks, unlike the clock, stand still while the whole batch job is suspended.
constexpr size_t kMaxUnpolledTickCount = 60s / kCancellationPollInterval;
/// A job that ends sooner than this needs no estimate of the time left.
constexpr size_t kMeasureStartTick = 1s / kCancellationPollInterval;
constexpr size_t kMaxPassCount = 2;

}  // namespace

CoordinatedJob::CoordinatedJob(const StagingEnvironment& environment, Worker& worker,
                               const OpenJob& request, JobBody body)
    : environment_(environment),
      worker_(worker),
      root_(environment,
            {request.job, request.transfer, environment.endpoint.get_self(),
             environment.membership.get_lease_id(), request.mode, request.pass},
            {request.root_attempt}),
      earlier_root_attempts_(request.earlier_root_attempts),
      selected_paths_(request.selected_paths),
      body_(std::move(body)) {}

void CoordinatedJob::request_cancellation() {
  is_cancellation_requested_ = true;
  finished_.notify_all();
}

Task<Status> CoordinatedJob::cancel_and_fence() {
  request_cancellation();
  return worker_.get_scheduler().fence_attempt(root_);
}

Task<> CoordinatedJob::wait_until_ended() {
  while (!has_ended_) co_await finished_.wait();
}

Task<Result<JobUpdate>> CoordinatedJob::poll_update() {
  unpolled_tick_count_ = 0;
  ++poll_count_;
  if (!std::exchange(is_polled_, true) || poll_count_ <= awaited_poll_count_) polled_.notify_all();
  if (!outcome_ && poll_count_ >= awaited_poll_count_ &&
      events_.size() < kMaxQueuedEventCount / 2) {
    co_await update_ready_.wait(environment_.executor.get_time() + kUpdateInterval);
  }
  if (root_.is_abandoned()) co_return Error{kArchiveFault, "the archive does not respond there"};
  ++update_count_;
  JobUpdate update{std::exchange(events_, {}), progress_,
                   is_node_available(environment_.membership)};
  polled_.notify_all();
  if (outcome_) {
    CO_ASSIGN_OR_RETURN(update.totals, *outcome_);
  }
  co_return update;
}

Task<> CoordinatedJob::supervise_job() {
  Scheduler& scheduler = worker_.get_scheduler();
  const AttemptId measuring_attempt{environment_.executor.get_random()};
  TaskGroup tasks(environment_.executor);
  scheduler.register_attempt(root_);
  TakeoverPlanner& takeover = worker_.get_context().takeover;
  const std::shared_ptr<void> tick_token = takeover.start_ticking();
  root_.get_takeover_state().earlier_takeover_count = earlier_root_attempts_.size();
  takeover.record_start(root_);
  tasks.spawn(run_job());
  const bool shows_progress = root_.get_job().has_report();
  size_t tick_count = 0;
  while (!outcome_ && root_.check_active() && !is_cancellation_requested_ &&
         ++unpolled_tick_count_ < kMaxUnpolledTickCount) {
    if (is_polled_ && shows_progress && ++tick_count == kMeasureStartTick) {
      tasks.spawn(count_files(measuring_attempt));
    }
    co_await finished_.wait(environment_.executor.get_time() + kCancellationPollInterval);
    // The client restarts an abandoned job on another daemon.
    if (root_.is_restartable() && !outcome_)
      std::ignore = co_await scheduler.abandon_if_overdue(root_, /*is_directory=*/true);
  }
  if (!outcome_ || !*outcome_) {
    root_.mark_revoked();
    tasks.spawn(scheduler.revoke_attempt(root_, root_.get_id()));
  } else if (tick_count >= kMeasureStartTick && !progress_.total_file_count) {
    tasks.spawn(scheduler.revoke_attempt(root_, measuring_attempt));
  }
  polled_.notify_all();
  std::ignore = co_await tasks.join();
  has_ended_ = true;
  finished_.notify_all();
}

Task<Status> CoordinatedJob::run_job() {
  while (!is_polled_ && root_.check_active()) co_await polled_.wait();
  outcome_ = co_await run_phases();
  root_.unlink();
  finished_.notify_all();
  update_ready_.notify_all();
  co_return {};
}

Task<Result<Totals>> CoordinatedJob::run_phases() {
  CO_RETURN_IF_ERROR(root_.check_active());
  for (const AttemptId attempt : earlier_root_attempts_) {
    CO_RETURN_IF_ERROR(co_await worker_.get_scheduler().revoke_attempt(root_, attempt));
  }
  const Job& job = root_.get_job();
  if (body_) co_return co_await body_(root_);
  if (job.mode == JobMode::kPrecopy) co_return co_await run_pass();
  if (job.mode == JobMode::kRemovePrecopies) {
    CO_RETURN_IF_ERROR(co_await remove_precopies());
    co_return Totals();
  }
  const Transfer& transfer = job.transfer;
  // The final stage-out has precopies, or saves files elsewhere that have failed.
  if (transfer.direction == Direction::kStageOut && job.has_report() &&
      transfer.precopy_directory.empty() && !transfer.is_partial && !transfer.is_fallback)
    CO_RETURN_IF_ERROR(co_await restore_stage_out_source(environment_, transfer));
  if (job.transfer.direction == Direction::kStageIn || job.mode != JobMode::kCopy) {
    co_return co_await worker_.walk_root_directory(root_, selected_paths_);
  }
  co_return co_await (job.transfer.precopy_directory.empty() ? stage_out_tree()
                                                             : stage_out_with_precopies());
}

Task<Result<Totals>> CoordinatedJob::run_pass() {
  CO_ASSIGN_OR_RETURN(const Totals totals,
                      co_await worker_.walk_root_directory(root_, selected_paths_));
  worker_.get_context().precopies.sweep_all_nodes(root_.get_job(), totals);
  co_return totals;
}

/// The journals and the unpublished precopies stay until a job with `JobMode::kRemovePrecopies`.
Task<Result<Totals>> CoordinatedJob::stage_out_with_precopies() {
  const std::string& directory = root_.get_job().transfer.precopy_directory;
  std::ignore = co_await root_.call_archive([&](Archive& archive) {
    return archive.create_file(join_path(directory, kPublishingFileName), S_IRUSR).is_ok();
  });
  co_return co_await stage_out_tree();
}

Task<Status> CoordinatedJob::remove_precopies() {
  const std::string& directory = root_.get_job().transfer.precopy_directory;
  WorkerContext& context = worker_.get_context();
  const auto locations = co_await root_.call_archive(
      [&](Archive& archive) { return list_visible_locations(archive, directory); });
  if (locations.get_code() == ENOENT) co_return {};
  CO_RETURN_IF_ERROR(locations);
  // The stage-out has not visited the directories that the store no longer has.
  std::atomic<uint64_t> kept_count = 0;
  const auto finish_location = [&](Archive& archive, size_t index) -> Status {
    const std::string& location = (*locations)[index];
    if (!keeps_precopies_for_restart(root_.get_job().transfer))
      return remove_hidden_entries(archive, directory, location);
    ASSIGN_OR_RETURN(const uint64_t count, count_hidden_entries(archive, directory, location));
    kept_count += count;
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await context.run_archive_step(root_, {locations->size(), finish_location}));
  if (kept_count != 0) co_return {};
  co_await context.locks.release_on_all_holders(directory);
  co_return co_await root_.call_archive(
      [&](Archive& archive) { return remove_precopy_directory(archive, directory); });
}

Task<Result<Totals>> CoordinatedJob::stage_out_tree() {
  for (size_t pass_count = 1;; ++pass_count) {
    CO_ASSIGN_OR_RETURN(Totals totals,
                        co_await worker_.walk_root_directory(root_, selected_paths_));
    if (totals.unlisted_directory_count != 0) co_return totals;
    // A listing is no snapshot: the walk misses a file that is renamed into a part that it has
    // passed. A second listing of the whole tree exposes that.
    CO_ASSIGN_OR_RETURN(const Totals current,
                        co_await measure_tree({environment_.executor.get_random()}));
    if (current.tree_digest == totals.tree_digest) co_return totals;
    if (pass_count == kMaxPassCount) {
      events_.emplace_back(
          make_unlisted_record("", "files were created, renamed or removed during the stage-out"));
      ++totals.failure_count;
      ++totals.kept_precopy_count;
      co_return totals;
    }
    events_.emplace_back(Retraction{});
    progress_ = {.total_file_count = current.found_file_count};
  }
}

Task<Result<Totals>> CoordinatedJob::measure_tree(AttemptId measuring_attempt) {
  CO_RETURN_IF_ERROR(root_.check_active());
  Job job = root_.get_job();
  job.mode = JobMode::kMeasure;
  Attempt attempt(environment_, std::move(job), {root_.get_id(), measuring_attempt});
  worker_.get_scheduler().register_attempt(attempt);
  co_return co_await worker_.walk_root_directory(attempt, selected_paths_);
}

// The copying walk lists only slightly ahead of the copies, so it learns the total too late.
Task<Status> CoordinatedJob::count_files(AttemptId measuring_attempt) {
  CO_ASSIGN_OR_RETURN(const Totals totals, co_await measure_tree(measuring_attempt));
  progress_.total_file_count = totals.found_file_count;
  co_return {};
}

Task<Status> CoordinatedJob::accept_events(NodeId sender, PublishEvents request) {
  while (events_.size() >= kMaxQueuedEventCount && !outcome_ && root_.check_active()) {
    co_await polled_.wait();
  }
  const auto is_revoked = [this](AttemptId attempt) { return revoked_attempts_.contains(attempt); };
  if (outcome_ || std::ranges::any_of(request.lineage, is_revoked)) co_return Error{ECANCELED};
  CO_RETURN_IF_ERROR(root_.check_active());
  uint64_t& last_sequence = last_sequences_[{sender, request.sender_lease}];
  if (request.sequence <= last_sequence) co_return {};
  last_sequence = request.sequence;
  if (request.revoked_attempt) revoked_attempts_.insert(*request.revoked_attempt);
  std::ranges::move(request.events, std::back_inserter(events_));
  if (events_.size() >= kMaxQueuedEventCount / 2) update_ready_.notify_all();
  co_return {};
}

// A client polls only after it has received the previous update.
Task<Status> CoordinatedJob::confirm_client() {
  const uint64_t awaited_count = awaited_poll_count_ = update_count_ + 2;
  update_ready_.notify_all();
  while (poll_count_ < awaited_count && !outcome_ && root_.check_active()) co_await polled_.wait();
  co_return poll_count_ < awaited_count ? Error{ECANCELED} : Status();
}

Coordinator::Coordinator(const StagingEnvironment& environment, Worker& worker)
    : environment_(environment), worker_(worker) {
  environment.endpoint.handle_calls<PublishEvents>(
      [this](CallContext& context, PublishEvents request) {
        return route_events(context.sender, std::move(request));
      });
  environment.endpoint.handle_calls<ConfirmClient>(
      [this](CallContext&, ConfirmClient request) { return route_confirmation(request); });
  environment.endpoint.handle_messages<AddProgress>([this](NodeId, const AddProgress& message) {
    const auto found = jobs_.find(message.root_attempt);
    if (found != jobs_.end()) found->second->progress_.add_counters(message.increment);
  });
}

Result<std::shared_ptr<CoordinatedJob>> Coordinator::open_job(const OpenJob& request,
                                                              JobBody body) {
  if (!is_node_available(environment_.membership)) return Error{EAGAIN, "the node has no lease"};
  auto job = std::make_shared<CoordinatedJob>(environment_, worker_, request, std::move(body));
  if (!jobs_.emplace(request.root_attempt, job).second) return Error{EEXIST};
  environment_.executor.spawn(run_and_remove_job(request.root_attempt));
  if (request.transfer.direction == Direction::kStageOut && !request.transfer.is_fallback)
    worker_.get_scheduler().get_hang_detector().start_watching();
  return job;
}

Result<std::shared_ptr<CoordinatedJob>> Coordinator::open_restartable_job(const OpenJob& request) {
  if (request.transfer.is_fallback) return open_job(request);
  HangDetector& hang_detector = worker_.get_scheduler().get_hang_detector();
  if (request.transfer.direction == Direction::kStageOut && hang_detector.is_hung())
    return Error{EAGAIN, "the archive does not respond on the node"};
  ASSIGN_OR_RETURN(std::shared_ptr<CoordinatedJob> job, open_job(request));
  job->root_.mark_restartable();
  return job;
}

std::vector<TransferActivity> Coordinator::list_transfers() const {
  std::vector<TransferActivity> transfers;
  for (const auto& [attempt, coordinated] : jobs_) {
    const Job& job = coordinated->root_.get_job();
    const bool is_copying_pass =
        job.mode == JobMode::kPrecopy && coordinated->progress_.opened_file_count != 0;
    if (coordinated->outcome_ || (job.mode != JobMode::kCopy && !is_copying_pass)) continue;
    transfers.push_back({job.transfer.direction == Direction::kStageIn, is_copying_pass,
                         job.transfer.store_path, coordinated->progress_,
                         (environment_.executor.get_time() - coordinated->start_time_) / 1ns});
  }
  return transfers;
}

Task<> Coordinator::run_and_remove_job(AttemptId root_attempt) {
  co_await jobs_.at(root_attempt)->supervise_job();
  jobs_.erase(root_attempt);
}

Task<Status> Coordinator::route_confirmation(ConfirmClient request) {
  const auto found = jobs_.find(request.root_attempt);
  if (found == jobs_.end()) co_return Error{ECANCELED};
  const std::shared_ptr<CoordinatedJob> job = found->second;
  co_return co_await job->confirm_client();
}

Task<Status> Coordinator::route_events(NodeId sender, PublishEvents request) {
  const auto found = jobs_.find(request.lineage.front());
  if (found == jobs_.end()) co_return Error{ECANCELED};
  const std::shared_ptr<CoordinatedJob> job = found->second;
  co_return co_await job->accept_events(sender, std::move(request));
}

}  // namespace mayfly::staging
