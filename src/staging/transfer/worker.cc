#include "staging/transfer/worker.h"

#include "base/task_group.h"
#include "staging/checkpoint/snapshot_copier.h"
#include "staging/precopy/evicted_precopies.h"
#include "staging/precopy/precopy.h"
#include "staging/stage_in/stage_in.h"
#include "staging/stage_out/stage_out.h"
#include "staging/transfer/data_locations.h"
#include "staging/transfer/directory_walk.h"

namespace mayfly::staging {
namespace {

/// Decides whether, and after which delay, the failed copy of a file is tried again.
class RetryPolicy {
 public:
  std::optional<Duration> get_next_delay(int error_code) {
    if (error_code == kConflict || error_code == kFileNotClosed) {
      // The delays add up to 1.55 s, which covers the asynchronous release of a FUSE handle.
      if (conflict_delay_ > kMaxConflictDelay) return std::nullopt;
      return std::exchange(conflict_delay_, 2 * conflict_delay_);
    }
    size_t& remaining_count = error_code == kOutcomeUnknown ? node_loss_retries_ : other_retries_;
    if (remaining_count == 0) return std::nullopt;
    --remaining_count;
    return Duration::zero();
  }

 private:
  static constexpr Duration kMaxConflictDelay = 800ms;

  Duration conflict_delay_ = 50ms;
  size_t node_loss_retries_ = 16;
  size_t other_retries_ = 1;
};

Task<Status> confirm_after_lease_lapse(WorkerContext& context, Attempt& attempt) {
  CO_RETURN_IF_ERROR(co_await attempt.confirm_lease());
  // One of two members is replaced without an eviction: a worker by the coordinator, and a
  // coordinator by the client.
  if (context.environment.membership.get_view().get_member_count() > 2) co_return {};
  CO_RETURN_IF_ERROR(co_await context.publisher.publish_events(attempt, {}));
  co_return co_await context.publisher.confirm_client(attempt);
}

/// The other jobs have a lower priority, which the throttle applies, or their own pools.
bool is_queued(const Job& job) { return job.mode == JobMode::kCopy && !job.transfer.is_fallback; }

}  // namespace

Worker::Worker(const StagingEnvironment& environment)
    : context_(
          environment,
          [this](Attempt& attempt, const Work& work) { return run_work(attempt, work); },
          std::bind_front(&Worker::is_movable, this)) {
  handle_location_queries(context_);
}

Task<Result<Totals>> Worker::walk_root_directory(Attempt& attempt,
                                                 std::vector<std::string> selected_paths) {
  const Work work =
      DirectoryWork{.store_parent = kRootDirectory, .selected_paths = std::move(selected_paths)};
  CO_ASSIGN_OR_RETURN(const WorkResult result, co_await run_work(attempt, work));
  co_return result.totals;
}

std::shared_ptr<FileSystem> Worker::get_fenced_file_system(LeaseId lease) {
  if (!fenced_file_system_ || fenced_lease_ != lease) {
    fenced_lease_ = lease;
    fenced_file_system_ = context_.environment.create_fenced_file_system(lease);
  }
  return fenced_file_system_;
}

std::unique_ptr<Copier> Worker::create_copier(Attempt& attempt, FileSystem& file_system) {
  const Job& job = attempt.get_job();
  if (job.transfer.direction == Direction::kStageIn) {
    return create_stage_in_copier(context_, attempt, file_system);
  }
  return job.is_pass() ? create_precopier(context_, attempt, file_system)
                       : create_stage_out_copier(context_, attempt, file_system);
}

/// The files of a stage-out stay on the node that knows their precopies and earlier copies.
bool Worker::is_movable(const Job& job, const Work& work) {
  if (job.transfer.direction == Direction::kStageIn) return true;
  if (!is_queued(job)) return false;
  const auto* const batch = std::get_if<BatchWork>(&work);
  if (batch == nullptr) {
    const auto* const chunks = std::get_if<ChunkWork>(&work);
    return chunks != nullptr && !chunks->clone;
  }
  return std::ranges::none_of(batch->entries, [&](const ListedEntry& entry) {
    return context_.has_known_copy(job, {entry.inode});
  });
}

/// Returns an empty turn for work that has no queue.
auto Worker::wait_for_turn(Attempt& attempt, const Work& work)
    -> Task<Result<std::variant<WorkQueue::Turn, NodeId>>> {
  const auto* const batch = std::get_if<BatchWork>(&work);
  const Job& job = attempt.get_job();
  if (!is_queued(job) || (batch == nullptr && !std::holds_alternative<ChunkWork>(work)))
    co_return std::variant<WorkQueue::Turn, NodeId>();
  TakeoverPlanner& takeover = context_.takeover;
  WorkQueue& queue = batch != nullptr ? takeover.get_file_queue() : takeover.get_chunk_queue();
  const size_t slot_count = batch != nullptr ? batch->entries.size() : 1;
  auto turn = co_await queue.wait_for_turn(attempt, slot_count, is_movable(job, work));
  takeover.record_start(attempt);
  co_return turn;
}

Task<Result<WorkResult>> Worker::run_work(Attempt& attempt, const Work& work) {
  CO_ASSIGN_OR_RETURN(auto admission, co_await wait_for_turn(attempt, work));
  if (const NodeId* const successor = std::get_if<NodeId>(&admission))
    co_return WorkResult{.handover = Handover{*successor}};
  WorkQueue::Turn& turn = std::get<WorkQueue::Turn>(admission);
  CO_RETURN_IF_ERROR(attempt.check_active());
  attempt.fence_archive_changes([&] { return confirm_after_lease_lapse(context_, attempt); });
  // Another host may have replaced a directory just before the job began.
  if (std::exchange(last_job_, attempt.get_job().id) != attempt.get_job().id)
    context_.environment.archive.discard_cached_names();
  const std::shared_ptr<FileSystem> file_system = get_fenced_file_system(attempt.get_lease());
  attempt.set_file_system(file_system);
  const std::unique_ptr<Copier> copier = create_copier(attempt, *file_system);
  WorkResult result;
  if (const auto* directory = std::get_if<DirectoryWork>(&work)) {
    CO_ASSIGN_OR_RETURN(result.totals,
                        co_await walk_directory(context_, attempt, *copier, *directory));
  } else if (const auto* batch = std::get_if<BatchWork>(&work)) {
    if (attempt.get_job().is_pass()) {
      result.totals = co_await precopy_batch(attempt, *file_system, *copier, *batch);
    } else {
      result.records = co_await copy_batch(attempt, *copier, *batch, std::move(turn));
      co_await moved_copies_.send_to_primaries(attempt, *batch);
    }
  } else if (const auto* snapshot = std::get_if<SnapshotWork>(&work)) {
    result.copies = co_await copy_snapshot_files(context_, attempt, *file_system, *snapshot);
  } else {
    const auto& chunks = std::get<ChunkWork>(work);
    const Credit slot = co_await context_.get_pools(attempt).running_chunk_work.acquire(1);
    turn.reset();
    CO_RETURN_IF_ERROR(attempt.check_active());
    result.checksum = co_await (chunks.clone ? clone_chunks(context_, attempt, *file_system, chunks)
                                             : copier->copy_chunks(chunks));
  }
  co_return result;
}

/// Most files of a pass need no copy. The others become recoverable in batches of the usual size.
Task<Totals> Worker::precopy_batch(Attempt& attempt, FileSystem& file_system, Copier& copier,
                                   const BatchWork& batch) {
  std::vector<BatchWork> parts;
  for (const ListedEntry& entry : batch.entries) {
    if (!copier.may_need_copy(batch, entry)) continue;
    if (parts.empty() || parts.back().entries.size() == kMaxBatchSize) {
      parts.push_back({batch.directory_path, batch.store_directory, {}, batch.precopy_location});
    }
    parts.back().entries.push_back(entry);
  }
  Totals totals;
  std::ignore = co_await run_concurrently(parts.size(), 2, [&](size_t index) -> Task<Status> {
    const std::unique_ptr<Copier> part_copier = create_copier(attempt, file_system);
    const std::vector<FileRecord> records =
        co_await copy_batch(attempt, *part_copier, parts[index], nullptr);
    for (const FileRecord& record : records) {
      totals.add_record(record, attempt.get_job());
      if (!record.error) continue;
      const ListedEntry& entry = *std::ranges::find(
          parts[index].entries, get_last_component(record.path), &ListedEntry::name);
      add_unsaved_file_keys(totals.unsaved_files, attempt, {entry.inode}, record.path);
    }
    co_return attempt.check_active();
  });
  co_return totals;
}

Task<std::vector<FileRecord>> Worker::copy_batch(const Attempt& attempt, Copier& copier,
                                                 const BatchWork& batch, WorkQueue::Turn turn) {
  std::vector<FileRecord> records;
  const auto record_copy = [&](const ListedEntry& entry, Credit file_slot) -> Task<Status> {
    const auto result =
        co_await copy_with_retries(attempt, copier, batch, entry, std::move(file_slot));
    records.push_back(result ? *result : make_failed_record("", entry.type, result.get_error()));
    records.back().path = join_path(batch.directory_path, entry.name);
    context_.publisher.add_progress(attempt, {.finished_file_count = 1});
    co_return attempt.check_active();
  };
  TaskGroup copies(context_.environment.executor);
  for (const ListedEntry& entry : batch.entries) {
    copies.spawn(record_copy(entry, co_await context_.get_pools(attempt).running_files.acquire(1)));
  }
  turn.reset();
  Status status = co_await copies.join();
  if (status) status = co_await copier.finish_batch(batch);
  if (!status) co_await copier.abandon_batch(batch);
  for (FileRecord& record : records) {
    if (status || record.error) continue;
    record = make_failed_record(record.path, record.type, status.get_error());
  }
  co_return records;
}

Task<Result<FileRecord>> Worker::copy_with_retries(const Attempt& attempt, Copier& copier,
                                                   const BatchWork& batch, const ListedEntry& entry,
                                                   Credit file_slot) {
  RetryPolicy policy;
  while (true) {
    CO_RETURN_IF_ERROR(co_await attempt.confirm_lease());
    Result<FileRecord> result = co_await copier.copy_file(batch, entry);
    const int code = result ? result->error_code : result.get_code();
    if (code == 0 || attempt.get_job().is_pass()) co_return result;
    const std::optional<Duration> delay = policy.get_next_delay(code);
    if (!delay) co_return result;
    file_slot = {};
    co_await sleep_for(*delay);
    file_slot = co_await context_.get_pools(attempt).running_files.acquire(1);
  }
}

}  // namespace mayfly::staging
