#include "staging/held_files.h"

#include <sys/stat.h>

#include "base/task_group.h"
#include "staging/copier.h"

namespace mayfly::staging {
namespace {

constexpr size_t kConcurrency = 64;

// The lost node may have the file open, and could write into it at any later time.
Task<Status> abandon_file(AttemptId /*lost_attempt*/) { co_return Error{kOutcomeUnknown}; }

}  // namespace

Task<Result<VerifiedCopy>> run_snapshot_work(WorkerContext& context, Attempt& attempt,
                                             SnapshotWork work) {
  const ShardId shard = get_inode_shard(work.entry.contents.file);
  Result<WorkResult> result =
      co_await context.scheduler.run_work(attempt, shard, std::move(work), abandon_file);
  Result<VerifiedCopy> copy = result ? std::move(result->copy) : result.get_error();
  if (copy.get_code() == kOutcomeUnknown) co_return Error{kFileNotClosed, "a node was lost"};
  co_return copy;
}

auto HeldFiles::find_changed_paths(const Snapshot& files, FileFunction function)
    -> Task<Result<std::vector<std::string>>> {
  std::vector<std::string> changed_paths;
  auto next = files.begin();
  const auto visit_next = [&](size_t) -> Task<Status> {
    const auto& [path, entry] = *next++;
    if (entry.type != EntryType::kRegular) co_return {};
    const Status status = co_await function(path, entry);
    if (status.get_code() == kFileNotClosed) changed_paths.push_back(path);
    co_return ignore_error(status, kFileNotClosed);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      files.size(), std::max(kConcurrency, context_.window_size), visit_next));
  co_return changed_paths;
}

Task<Status> HeldFiles::open_file(const std::string& path, const SnapshotEntry& entry) {
  const Key key(path, entry.contents.file);
  if (files_.contains(key)) co_return {};
  const Result<OpenedFile> opened =
      co_await call_store("open", file_system_.open_file(key.second, {}));
  if (opened.get_code() == ESTALE) co_return Error{kFileNotClosed};
  CO_RETURN_IF_ERROR(opened);
  files_[key] = {opened->handle};
  co_return {};
}

Task<Result<std::vector<std::string>>> HeldFiles::open_files(const Snapshot& files) {
  return find_changed_paths(files, std::bind_front(&HeldFiles::open_file, this));
}

/// Without space for the clone, the original is copied.
Task<Status> HeldFiles::clone_file(Attempt& attempt, const std::string& path,
                                   const SnapshotEntry& entry) {
  const std::string name = fmt::format("{:x}", context_.environment.executor.get_random());
  const Result<OpenedFile> clone =
      co_await file_system_.create_unnamed_file(kRootDirectory, name, S_IRUSR | S_IWUSR);
  if (!clone) co_return {};
  HeldFile unused{clone->handle, clone->attributes.id};
  const Result<VerifiedCopy> result =
      co_await run_snapshot_work(context_, attempt, {.entry = entry, .clone = unused.clone});
  if (result) std::swap(files_.at({path, entry.contents.file}), unused);
  std::ignore = co_await file_system_.close_file(unused.handle);
  co_return result.get_code() == kFileNotClosed ? result.get_error() : attempt_.check_active();
}

Task<Result<std::vector<std::string>>> HeldFiles::clone_files(const Snapshot& files) {
  uint64_t byte_count = 0;
  for (const auto& [path, entry] : files) byte_count += entry.contents.size;
  // The clones leave the program at least as much space as they take.
  const Result<FileSystemUsage> usage = co_await file_system_.get_usage();
  if (!usage || usage->available_bytes < 2 * byte_count) co_return std::vector<std::string>();
  // The pools of a fallback transfer do not wait for the archive.
  Job job = attempt_.get_job();
  job.transfer.is_fallback = true;
  Attempt attempt(context_.environment, std::move(job),
                  {attempt_.get_id(), {context_.environment.executor.get_random()}});
  context_.scheduler.register_attempt(attempt);
  co_return co_await find_changed_paths(
      files, std::bind_front(&HeldFiles::clone_file, this, std::ref(attempt)));
}

std::optional<FileId> HeldFiles::find_clone(const std::string& path,
                                            const SnapshotEntry& entry) const {
  const auto found = files_.find({path, entry.contents.file});
  return found == files_.end() ? std::nullopt : found->second.clone;
}

Task<> HeldFiles::release_file(const std::string& path, const SnapshotEntry& entry) {
  if (const auto element = files_.extract({path, entry.contents.file})) {
    std::ignore = co_await file_system_.close_file(element.mapped().handle);
  }
}

Task<> HeldFiles::release_all() {
  std::ignore =
      co_await run_concurrently(files_.size(), kConcurrency, [this](size_t) -> Task<Status> {
        const FileHandle handle = files_.extract(files_.begin()).mapped().handle;
        std::ignore = co_await file_system_.close_file(handle);
        co_return {};
      });
}

}  // namespace mayfly::staging
