#include "staging/checkpoint/held_files.h"

#include "base/task_group.h"
#include "staging/checkpoint/checkpoint_scan.h"
#include "staging/checkpoint/large_tables.h"
#include "staging/transfer/copier.h"

namespace mayfly::staging {
namespace {

constexpr size_t kConcurrency = 128;
/// A batch that has begun is not superseded, and releases its files together.
constexpr uint64_t kMaxBatchBytes = 4 * kMiB;
/// The space of deleted files returns in this many steps, each with a call to every node.
constexpr uint64_t kUnpinStepCount = 8;

using FilesByNode = std::map<NodeId, std::vector<FileId>>;

// The lost node may have the file open, and could write into it at any later time.
Task<Status> abandon_file(AttemptId /*lost_attempt*/) { co_return Error{kOutcomeUnknown}; }

/// Sends a `PinInodes` or an `UnpinInodes` with its files to each node.
template <typename Request>
Task<Status> send_pin_requests(const StagingEnvironment& environment, const Attempt& attempt,
                               PinOwner owner, FilesByNode files_by_node) {
  std::vector<std::pair<NodeId, Request>> calls;
  for (const auto& [node, files] : files_by_node) {
    for (size_t index = 0; index < files.size(); ++index) {
      if (index % PinInodes::kMaxFileCount == 0) calls.emplace_back(node, Request{owner});
      calls.back().second.files.push_back(files[index]);
    }
  }
  co_return co_await run_concurrently(calls.size(), kConcurrency, [&](size_t index) {
    return call_participant(environment, attempt, calls[index].first, calls[index].second);
  });
}

}  // namespace

Task<Status> pin_inodes(const StagingEnvironment& environment, const Attempt& attempt,
                        PinOwner owner, std::vector<FileId> files) {
  FilesByNode files_by_node;
  for (StepCounter steps; const FileId file : files) {
    if (steps.count_entry()) co_await yield_executor();
    const ShardAssignment& assignment =
        environment.membership.get_view().get_assignment(get_inode_shard(file));
    files_by_node[assignment.primary.node].push_back(file);
    if (assignment.is_served()) files_by_node[assignment.backup.node].push_back(file);
  }
  co_return co_await send_pin_requests<PinInodes>(environment, attempt, owner,
                                                  std::move(files_by_node));
}

HeldFiles::~HeldFiles() { clear_table(environment_, files_); }

Task<Status> HeldFiles::hold_files(const Snapshot& files, bool is_locked) {
  std::vector<FileId> ids;
  for (StepCounter steps; const auto& [path, entry] : files) {
    if (steps.count_entry()) co_await yield_executor();
    const Key key(entry.contents.file, path);
    if (entry.type == EntryType::kDirectory || !files_.try_emplace(key, HeldFile{entry}).second)
      continue;
    if (!pin_epoch_) pin_epoch_ = environment_.membership.get_view().get_epoch();
    ids.push_back(key.first);
    pinned_bytes_ += entry.contents.size;
  }
  if (ids.empty()) co_return {};
  std::erase_if(released_files_, [this](FileId file) { return !find_entries(file).empty(); });
  CO_RETURN_IF_ERROR(co_await pin_inodes(environment_, attempt_, owner_, ids));
  if (is_locked) co_return {};
  co_return co_await check_existence(std::move(ids));
}

Task<Status> HeldFiles::check_existence(std::vector<FileId> files) {
  const AttributeMap settled = co_await get_settled_attributes(environment_, files);
  std::erase_if(files, [&](FileId file) { return settled.contains(file); });
  co_return co_await run_concurrently(
      files.size(), kConcurrency, [&](size_t index) -> Task<Status> {
        const Result<Attributes> attributes =
            co_await call_store("stat", environment_.file_system.get_attributes(files[index]));
        if (attributes.get_code() == ESTALE)
          co_return Error{kFileNotClosed, "a file was removed before its copy"};
        co_return attributes ? Status() : attributes.get_error();
      });
}

bool HeldFiles::has_outdated_pins() const {
  return !files_.empty() && pin_epoch_ != environment_.membership.get_view().get_epoch();
}

Task<> HeldFiles::renew_pins() {
  pin_epoch_ = environment_.membership.get_view().get_epoch();
  std::vector<FileId> ids;
  for (const auto& [key, held] : files_) {
    ids.push_back(key.first);
    if (held.clone) ids.push_back(held.clone->id);
  }
  std::ignore = co_await pin_inodes(environment_, attempt_, owner_, std::move(ids));
}

auto HeldFiles::run_work(Attempt& attempt, WorkTarget target, std::vector<SnapshotFile> files)
    -> Task<std::vector<Result<SnapshotCopy>>> {
  for (SnapshotFile& file : files)
    file.is_protected = !file.clone && is_protected_ && is_protected_(file.entry.contents.file);
  Work work = SnapshotWork{files, owner_};
  Result<WorkResult> result =
      co_await context_.scheduler.run_work(attempt, target, std::move(work), abandon_file);
  std::vector<Result<SnapshotCopy>> copies =
      result ? std::move(result->copies)
             : std::vector<Result<SnapshotCopy>>(files.size(), result.get_error());
  MAYFLY_CHECK(copies.size() == files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    if (copies[index].get_code() == kOutcomeUnknown) {
      copies[index] = Error{kFileNotClosed, "a node was lost"};
    } else if (files[index].is_protected && !is_protected_(files[index].entry.contents.file)) {
      copies[index] = Error{kFileNotClosed, "the file changed during the copy"};
    }
  }
  co_return copies;
}

/// Without space for a clone, the original is copied.
Task<Status> HeldFiles::clone_batch(Attempt& attempt, Snapshot files, NodeId node) {
  const View& view = environment_.membership.get_view();
  while (true) {
    const Epoch epoch = view.get_epoch();
    std::vector<SnapshotFile> work;
    for (const auto& [path, entry] : files) work.push_back({.entry = entry});
    Snapshot changed_files;
    Error change;
    for (const Result<SnapshotCopy>& result : co_await run_work(attempt, node, std::move(work))) {
      auto file = files.extract(files.begin());
      const ContentVersion contents = file.mapped().contents;
      const auto held = files_.find({contents.file, file.key()});
      if (result && held != files_.end()) held->second.clone = {result->clone, contents};
      if (result && held == files_.end()) released_files_.push_back(result->clone);
      if (result.get_code() != kFileNotClosed) continue;
      change = result.get_error();
      changed_files.insert(std::move(file));
    }
    // The clones may have been pinned for the earlier view.
    if (epoch != view.get_epoch()) pin_epoch_ = epoch;
    if (changed_files.empty()) co_return attempt_.check_active();
    // In a new view, the cause may have been the loss of a node.
    if (epoch == view.get_epoch()) co_return change;
    files = std::move(changed_files);
  }
}

Task<Status> HeldFiles::clone_files(const Snapshot& files, NodeId node) {
  // The clones leave the program at least as much space as they take.
  const Result<FileSystemUsage> usage = co_await environment_.file_system.get_usage();
  if (!has_space_for_clones_) {
    uint64_t byte_count = 0;
    for (const auto& [key, held] : files_) byte_count += held.entry.contents.size;
    has_space_for_clones_ = usage && usage->available_bytes >= 2 * byte_count;
  }
  if (!*has_space_for_clones_) co_return {};
  std::vector<Snapshot> batches;
  for (const auto& [path, entry] : files) {
    if (!needs_clone(path, entry)) continue;
    if (batches.empty() || batches.back().size() == 2 * kMaxBatchSize) batches.emplace_back();
    batches.back().emplace(path, entry);
  }
  // The pools of a fallback transfer do not wait for the archive.
  Job job = attempt_.get_job();
  job.transfer.is_fallback = true;
  Attempt attempt(environment_, std::move(job),
                  {attempt_.get_id(), {environment_.executor.get_random()}});
  context_.scheduler.register_attempt(attempt);
  co_return co_await run_concurrently(batches.size(), kConcurrency, [&](size_t index) {
    return clone_batch(attempt, std::move(batches[index]), node);
  });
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

bool HeldFiles::needs_clone(const std::string& path, const SnapshotEntry& entry) const {
  return entry.type == EntryType::kRegular && files_.contains({entry.contents.file, path}) &&
         !find_clone(path, entry);
}

auto HeldFiles::divide_into_batches(const Snapshot& files) const
    -> Task<std::vector<std::vector<Copy>>> {
  struct OpenBatch {
    size_t index = 0;
    uint64_t byte_count = 0;
  };
  const View& view = environment_.membership.get_view();
  std::vector<std::vector<Copy>> batches;
  std::map<NodeId, OpenBatch> open_batches;
  for (StepCounter steps; const auto& [path, entry] : files) {
    if (steps.count_entry()) co_await yield_executor();
    const NodeId node = view.get_assignment(get_inode_shard(entry.contents.file)).primary.node;
    const auto [open, is_new] = open_batches.try_emplace(node, OpenBatch{batches.size()});
    if (is_new) batches.emplace_back();
    std::vector<Copy>& batch = batches[open->second.index];
    batch.push_back({path, entry});
    open->second.byte_count += entry.contents.size;
    if (batch.size() == kMaxBatchSize || open->second.byte_count >= kMaxBatchBytes)
      open_batches.erase(open);
  }
  co_return batches;
}

Task<> HeldFiles::copy_files(Attempt& attempt, std::vector<Copy>& copies) {
  std::vector<SnapshotFile> files;
  files.reserve(copies.size());
  for (const Copy& copy : copies)
    files.push_back({copy.entry, find_clone(copy.path, copy.entry), copy.archive_path});
  const ShardId shard = get_inode_shard(copies.front().entry.contents.file);
  const auto results = co_await run_work(attempt, shard, std::move(files));
  for (size_t index = 0; index < copies.size(); ++index) {
    Copy& copy = copies[index];
    copy.result =
        results[index] ? Result<VerifiedCopy>(results[index]->copy) : results[index].get_error();
    if (copy.result) release_file(copy.path, copy.entry);
  }
  if (!files_.empty() &&
      released_bytes_ > std::max(kMaxBatchBytes, pinned_bytes_ / kUnpinStepCount))
    co_await unpin_released_files();
}

void HeldFiles::release_file(const std::string& path, const SnapshotEntry& entry) {
  const auto element = files_.extract({entry.contents.file, path});
  if (!element) return;
  if (element.mapped().clone) released_files_.push_back(element.mapped().clone->id);
  if (find_entries(entry.contents.file).empty()) released_files_.push_back(entry.contents.file);
  released_bytes_ += entry.contents.size;
}

Task<> HeldFiles::unpin_released_files() {
  const View& view = environment_.membership.get_view();
  FilesByNode files_by_node;
  for (const FileId file : std::exchange(released_files_, {}))
    files_by_node[view.get_assignment(get_inode_shard(file)).primary.node].push_back(file);
  released_bytes_ = 0;
  std::ignore = co_await send_pin_requests<UnpinInodes>(environment_, attempt_, owner_,
                                                        std::move(files_by_node));
}

Task<> HeldFiles::release_all() {
  clear_table(environment_, files_);
  if (!pin_epoch_) co_return;
  const std::vector<NodeId> nodes = get_participants(environment_);
  const UnpinInodes request{owner_};
  // A failure means that this node's lease has ended, or that `attempt_` has been revoked.
  std::ignore =
      co_await run_concurrently(nodes.size(), kConcurrency, [&](size_t index) -> Task<Status> {
        std::ignore = co_await call_participant(environment_, attempt_, nodes[index], request);
        co_return {};
      });
}

}  // namespace mayfly::staging
