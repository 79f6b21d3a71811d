#include "staging/checkpoint/held_files.h"

#include <sys/stat.h>

#include "base/task_group.h"
#include "staging/transfer/copier.h"

namespace mayfly::staging {
namespace {

constexpr size_t kConcurrency = 64;

// The lost node may have the file open, and could write into it at any later time.
Task<Status> abandon_file(AttemptId /*lost_attempt*/) { co_return Error{kOutcomeUnknown}; }

}  // namespace

Task<Result<VerifiedCopy>> HeldFiles::run_work(Attempt& attempt, SnapshotWork work) {
  const FileId file = work.entry.contents.file;
  const bool reads_original = work.archive_path.empty() || !work.clone;
  const bool needs_protection = reads_original && is_protected_ && is_protected_(file);
  work.is_protected = needs_protection;
  Result<WorkResult> result = co_await context_.scheduler.run_work(attempt, get_inode_shard(file),
                                                                   std::move(work), abandon_file);
  Result<VerifiedCopy> copy = result ? std::move(result->copy) : result.get_error();
  if (copy.get_code() == kOutcomeUnknown) co_return Error{kFileNotClosed, "a node was lost"};
  if (needs_protection && !is_protected_(file))
    co_return Error{kFileNotClosed, "the file changed during the copy"};
  co_return copy;
}

Task<Status> HeldFiles::visit_files(const Snapshot& files, FileFunction function) {
  auto next = files.begin();
  const auto visit_next = [&](size_t) -> Task<Status> {
    const auto& [path, entry] = *next++;
    if (entry.type == EntryType::kDirectory) co_return {};
    co_return co_await function(path, entry);
  };
  co_return co_await run_concurrently(files.size(), std::max(kConcurrency, context_.window_size),
                                      visit_next);
}

Task<Status> HeldFiles::open_file(const std::string& path, const SnapshotEntry& entry) {
  const Key key(entry.contents.file, path);
  if (files_.contains(key)) co_return {};
  HeldFile held{entry};
  if (entry.type == EntryType::kSymlink) {
    CO_ASSIGN_OR_RETURN(held.symlink_target,
                        co_await call_store("readlink", file_system_.read_symlink(key.first)));
  } else {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                        co_await call_store("open", file_system_.open_file(key.first, {})));
    held.handle = opened.handle;
  }
  files_[key] = std::move(held);
  co_return {};
}

Task<Status> HeldFiles::open_files(const Snapshot& files) {
  const Status status = co_await visit_files(files, std::bind_front(&HeldFiles::open_file, this));
  if (status.get_code() == ESTALE)
    co_return Error{kFileNotClosed, "a file was removed before its copy"};
  co_return status;
}

/// Without space for the clone, the original is copied.
Task<Status> HeldFiles::clone_file(Attempt& attempt, const std::string& path,
                                   const SnapshotEntry& entry) {
  if (entry.type != EntryType::kRegular) co_return {};
  const View& view = context_.environment.membership.get_view();
  while (true) {
    const Epoch epoch = view.get_epoch();
    const std::string name = fmt::format("{:x}", context_.environment.executor.get_random());
    const Result<OpenedFile> clone =
        co_await file_system_.create_unnamed_file(kRootDirectory, name, S_IRUSR | S_IWUSR);
    if (!clone) co_return {};
    std::optional<Clone> unused = Clone{clone->handle, clone->attributes.id, entry.contents};
    const Result<VerifiedCopy> result =
        co_await run_work(attempt, {.entry = entry, .clone = unused->id});
    const auto held = files_.find({entry.contents.file, path});
    if (result && held != files_.end()) std::swap(held->second.clone, unused);
    if (unused) std::ignore = co_await file_system_.close_file(unused->handle);
    if (result.get_code() != kFileNotClosed) co_return attempt_.check_active();
    // In a new view, the cause may have been the loss of a node.
    if (epoch == view.get_epoch()) co_return result.get_error();
  }
}

Task<Status> HeldFiles::clone_files(const Snapshot& files) {
  // The clones leave the program at least as much space as they take.
  const Result<FileSystemUsage> usage = co_await file_system_.get_usage();
  if (!has_space_for_clones_) {
    uint64_t byte_count = 0;
    for (const auto& [key, held] : files_) byte_count += held.entry.contents.size;
    has_space_for_clones_ = usage && usage->available_bytes >= 2 * byte_count;
  }
  if (!*has_space_for_clones_) co_return {};
  // The pools of a fallback transfer do not wait for the archive.
  Job job = attempt_.get_job();
  job.transfer.is_fallback = true;
  Attempt attempt(context_.environment, std::move(job),
                  {attempt_.get_id(), {context_.environment.executor.get_random()}});
  context_.scheduler.register_attempt(attempt);
  co_return co_await visit_files(files,
                                 std::bind_front(&HeldFiles::clone_file, this, std::ref(attempt)));
}

Snapshot HeldFiles::find_entries(FileId file) const {
  Snapshot entries;
  for (auto next = files_.lower_bound({file, ""});
       next != files_.end() && next->first.first == file; ++next) {
    entries[next->first.second] = next->second.entry;
  }
  return entries;
}

std::optional<FileId> HeldFiles::find_clone(const std::string& path,
                                            const SnapshotEntry& entry) const {
  const auto found = files_.find({entry.contents.file, path});
  if (found == files_.end()) return std::nullopt;
  const std::optional<Clone>& clone = found->second.clone;
  return clone && clone->contents == entry.contents ? std::optional(clone->id) : std::nullopt;
}

Task<Result<VerifiedCopy>> HeldFiles::copy_file(Attempt& attempt, const std::string& path,
                                                const SnapshotEntry& entry,
                                                std::string archive_path) {
  return run_work(attempt,
                  {.entry = entry,
                   .clone = find_clone(path, entry),
                   .archive_path = std::move(archive_path),
                   .symlink_target = files_.at({entry.contents.file, path}).symlink_target});
}

Task<> HeldFiles::release_file(const std::string& path, const SnapshotEntry& entry) {
  const auto element = files_.extract({entry.contents.file, path});
  if (!element) co_return;
  const HeldFile& held = element.mapped();
  if (held.handle) std::ignore = co_await file_system_.close_file(*held.handle);
  if (held.clone) std::ignore = co_await file_system_.close_file(held.clone->handle);
}

Task<> HeldFiles::release_all() {
  std::ignore =
      co_await run_concurrently(files_.size(), kConcurrency, [this](size_t) -> Task<Status> {
        const auto& [key, held] = *files_.begin();
        co_await release_file(key.second, held.entry);
        co_return {};
      });
}

}  // namespace mayfly::staging
