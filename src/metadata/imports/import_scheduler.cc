#include "metadata/imports/import_scheduler.h"

#include "base/planted_bug.h"
#include "metadata/files/users.h"
#include "metadata/imports/import_steps.h"
#include "metadata/metadata_shard.h"

namespace mayfly {
namespace {

/// Also the interval at which a `DemandChunk`, which may be lost, is repeated.
constexpr Duration kMaxWaitTime = 500ms;
/// How often the background work tries again what did not fit into the store.
constexpr Duration kRetryInterval = 1s;

/// Returns whether `file` has neither a link nor a user. Running steps would delay its freeing.
bool is_unreachable(const MetadataShard& shard, FileId file) {
  return shard.load_inode(file)->count_links() == 0 &&
         load_record(shard.get_store(), make_users_key(file)).value_or(Users()).empty();
}

}  // namespace

void ImportScheduler::start_background_imports() {
  const auto start_queue = [this](FileType type, BackgroundQueue& queue, CreditPool& window) {
    queue.extended.notify_all();
    if (queue.is_active || !find_pending_import(shard_.get_store(), type, {})) return;
    shard_.get_context().executor.spawn(run_background_queue(type, queue, window));
  };
  start_queue(FileType::kDirectory, directories_, importer_.background_directories);
  start_queue(FileType::kRegular, files_, importer_.background_chunks);
}

void ImportScheduler::request_part(const ImportPart& part) {
  const auto found = steps_.find(part);
  if (found == steps_.end()) return start_step(part, true, {});
  found->second->demand.request_stop();
  const NodeContext& context = shard_.get_context();
  const ShardId chunk_shard = context.layout.get_chunk_shard(part.file, part.chunk_index);
  const ShardAssignment& assignment = context.get_view().get_assignment(chunk_shard);
  if (assignment.is_served()) context.endpoint.send(assignment.primary.node, DemandChunk{part});
}

Task<Result<bool>> ImportScheduler::await_part(ImportPart part) {
  request_part(part);
  const auto found = steps_.find(part);
  if (found == steps_.end()) co_return Error{kNotServing};  // Only then does a step end at once.
  const std::shared_ptr<Step> step = found->second;
  co_await step->finished.wait(shard_.get_context().executor.get_time() + kMaxWaitTime);
  if (step->outcome) CO_RETURN_IF_ERROR(*step->outcome);
  co_return step->outcome.has_value();
}

Task<> ImportScheduler::drain_steps(FileId file) {
  while (!is_bug_planted("import_skips_drain")) {
    const std::vector<ImportPart> parts = list_running_parts(file);
    if (parts.empty()) co_return;
    for (const ImportPart& part : parts) request_part(part);
    const TimePoint deadline = shard_.get_context().executor.get_time() + kMaxWaitTime;
    co_await steps_.at(parts.back())->finished.wait(deadline);
  }
}

Result<bool> ImportScheduler::has_part_arrived(const ImportPart& part) const {
  const std::optional<Import> import = load_import(shard_.get_store(), part.file);
  if (!import) return true;
  if (import->type == FileType::kRegular &&
      (!part.name.empty() ||
       find_missing_chunk(shard_, *import, part.chunk_index) != part.chunk_index)) {
    return true;
  }
  if (import->type == FileType::kDirectory && part.chunk_index != 0) return Error{EISDIR};
  if (!import->has_failed) return false;
  return make_error(EIO, "the stage-in of {:?} has failed", import->source.path);
}

std::vector<ImportPart> ImportScheduler::list_running_parts(FileId file) const {
  std::vector<ImportPart> parts;
  for (auto next = steps_.lower_bound({file}); next != steps_.end() && next->first.file == file;
       ++next) {
    if (next->second->is_running) parts.push_back(next->first);
  }
  return parts;
}

std::optional<ImportPart> ImportScheduler::find_unstarted_part(FileType type,
                                                               ImportPart first) const {
  for (; const auto import = find_pending_import(shard_.get_store(), type, first.file);
       first = {{import->file.value + 1}}) {
    const FileId file = import->file;
    if (type == FileType::kDirectory && !steps_.contains({file})) return ImportPart{file};
    if (type == FileType::kDirectory || is_unreachable(shard_, file)) continue;
    auto index = find_missing_chunk(shard_, *import, file == first.file ? first.chunk_index : 0);
    for (; index; index = find_missing_chunk(shard_, *import, *index + 1)) {
      if (!steps_.contains({file, *index})) return ImportPart{file, *index};
    }
  }
  return std::nullopt;
}

// The shards of a node take turns, because `window` serves them in order.
Task<> ImportScheduler::run_background_queue(FileType type, BackgroundQueue& queue,
                                             CreditPool& window) {
  const auto owner = shard_.shared_from_this();
  queue.is_active = true;
  ++importer_.active_queue_count;
  for (ImportPart cursor; true;) {
    Credit window_slot = co_await window.acquire(1);
    if (shard_.get_primary().is_deposed()) break;
    if (const std::optional<ImportPart> part = find_unstarted_part(type, cursor)) {
      start_step(*part, false, std::move(window_slot));
      cursor = type == FileType::kDirectory ? ImportPart{{part->file.value + 1}}
                                            : ImportPart{part->file, part->chunk_index + 1};
      continue;
    }
    if (!find_pending_import(shard_.get_store(), type, {})) break;
    window_slot = {};
    cursor = {};
    co_await queue.extended.wait(shard_.get_context().executor.get_time() + kRetryInterval);
  }
  queue.is_active = false;
  --importer_.active_queue_count;
}

void ImportScheduler::start_step(const ImportPart& part, bool is_demanded, Credit window_slot) {
  const std::shared_ptr<Step> step = steps_[part] = std::make_shared<Step>();
  if (is_demanded) step->demand.request_stop();
  shard_.get_context().executor.spawn(run_step(part, step, std::move(window_slot)));
}

Task<> ImportScheduler::run_step(ImportPart part, std::shared_ptr<Step> step,
                                 Credit /*window_slot*/) {
  const auto owner = shard_.shared_from_this();
  std::ignore = co_await shard_.latch_file(part.file);  // Waits for the caller of `drain_steps`.
  step->is_running = true;
  step->outcome = co_await import_part(part, *step);
  steps_.erase(part);
  step->finished.notify_all();
  if (step->outcome->get_code() == ENOSPC) co_await sleep_for(kRetryInterval);
}

Task<Status> ImportScheduler::import_part(const ImportPart& part, Step& step) {
  // Until the shard is open, its records may include some that only this copy has.
  if (!is_bug_planted("import_precedes_opening")) {
    CO_RETURN_IF_ERROR(co_await shard_.get_primary().wait_until_open());
  }
  CO_ASSIGN_OR_RETURN(const bool has_arrived, has_part_arrived(part));
  if (has_arrived) co_return {};
  const Import import = *load_import(shard_.get_store(), part.file);
  // A failover could undo the inode's creation, and its id would then name another file.
  CO_RETURN_IF_ERROR(co_await shard_.get_primary().wait_for_commit());
  if (import.type == FileType::kRegular) {
    const Result<uint64_t> hole_end =
        co_await import_chunk(shard_, import, part.chunk_index, step.demand.get_token());
    if (hole_end) step.hole_end = *hole_end;
    co_return record_outcome(part, step, hole_end ? Status() : hole_end.get_error());
  }
  if (!part.name.empty()) co_return co_await import_name(shard_, import, part.name);
  const Status outcome = co_await import_directory(shard_, import, step.demand.get_token());
  step.is_running = false;
  const FileLatch latch = co_await shard_.latch_file(part.file);
  co_await drain_steps(part.file);
  co_return record_outcome(part, step, outcome);
}

Status ImportScheduler::record_outcome(const ImportPart& part, const Step& step,
                                       const Status& outcome) {
  if (shard_.get_primary().is_deposed()) return Error{kNotServing};
  const std::optional<Import> import = load_import(shard_.get_store(), part.file);
  const bool is_store_full = outcome.get_code() == ENOSPC;
  if (!import) return outcome;
  // Readers of a regular file fall back to the source.
  if (is_store_full && (!step.demand.stop_requested() || import->type == FileType::kRegular)) {
    return outcome;
  }
  Mutation mutation;
  if (is_store_full) {
    add_import_failure(mutation, part.file, {},
                       {import->source.path, import->type, "the store was full at an access"});
  } else if (!outcome) {
    mark_import_failed(mutation, *import, outcome.get_error());
  } else if (import->type == FileType::kRegular) {
    mark_chunk_arrived(shard_, mutation, *import, part.chunk_index, step.hole_end);
  } else {
    mark_import_complete(shard_, mutation, part.file);
  }
  RETURN_IF_ERROR(shard_.get_primary().submit_mutation(std::move(mutation)));
  return outcome;
}

}  // namespace mayfly
