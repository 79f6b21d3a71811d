#include "staging/checkpoint/checkpoint_scan.h"

#include "base/task_group.h"
#include "metadata/protocol/snapshot_messages.h"
#include "staging/checkpoint/large_tables.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/store_directory.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {
namespace {

constexpr size_t kDirectoryConcurrency = 32;
constexpr size_t kCallConcurrency = 128;
/// A node that does not answer gets requests for single files, which hide its failover.
constexpr Duration kBatchTimeout = 1s;
constexpr size_t kMaxLookupCount = 4;

ContentVersion get_content_version(const Attributes& attributes) {
  return {attributes.id, attributes.sync_count, attributes.truncate_count, attributes.size};
}

bool is_abandoned(const Attributes& attributes) {
  return attributes.has_lost_writer || attributes.interruption == WriteInterruption::kKilled ||
         attributes.interruption == WriteInterruption::kTerminated;
}

bool is_synced(const Attributes& attributes) {
  return !attributes.has_unsynced_writes && !is_abandoned(attributes);
}

/// Collecting interrupts the writers, and cannot be answered from the cache.
Task<Result<Attributes>> get_exact_attributes(FileSystem& file_system, FileId file) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system.get_attributes(file));
  if (!attributes.has_writer) co_return attributes;
  co_return co_await file_system.collect_attributes(file);
}

class Scanner {
 public:
  Scanner(const StagingEnvironment& environment, const Transfer& checkpoint,
          ProgressHandler on_progress)
      : environment_(environment), checkpoint_(checkpoint), on_progress_(std::move(on_progress)) {}

  ~Scanner() { clear_table(environment_, scan_.entries); }

  Task<Result<CheckpointScan>> scan_tree() {
    const Result<Attributes> root = co_await look_up_root();
    if (root.get_code() == ENOENT) co_return std::move(scan_);
    CO_RETURN_IF_ERROR(classify_error(root, ""));
    scan_.directory_mode = root->mode;
    next_level_.emplace_back("", root->id);
    while (!next_level_.empty()) {
      const auto level = std::exchange(next_level_, {});
      CO_RETURN_IF_ERROR(co_await run_in_steps(
          level.size(), kDirectoryConcurrency,
          [&](size_t index) { return list_directory(level[index].first, level[index].second); }));
      CO_RETURN_IF_ERROR(co_await examine_entries(std::exchange(listed_entries_, {})));
    }
    co_return std::move(scan_);
  }

 private:
  struct FoundEntry {
    std::string path;
    FileId directory;
    DirectoryEntry listed;
  };

  template <typename T>
  Status classify_error(const Result<T>& result, std::string_view path) const {
    if (result) return {};
    if (result.get_code() == ENOENT || result.get_code() == ESTALE) return Error{kConflict};
    return make_error(result.get_code(), "{:?} in the store: {}",
                      join_path(checkpoint_.store_path, path), result.get_error().to_string());
  }

  Task<Result<Attributes>> look_up_root() {
    CO_ASSIGN_OR_RETURN(Attributes root, co_await file_system_.get_attributes(kRootDirectory));
    scan_.path_directories = {kRootDirectory};
    for (const std::string& name : split_path(checkpoint_.store_path)) {
      CO_ASSIGN_OR_RETURN(root, co_await file_system_.look_up(root.id, name));
      if (root.type != FileType::kDirectory) co_return Error{ENOTDIR};
      scan_.path_directories.push_back(root.id);
    }
    co_return root;
  }

  Task<Status> list_directory(const std::string& path, FileId directory) {
    DirectoryCursor cursor{.directory = directory};
    while (true) {
      auto page = co_await file_system_.read_directory(cursor);
      CO_RETURN_IF_ERROR(classify_error(page, path));
      on_progress_();
      if (page->empty()) co_return {};
      for (DirectoryEntry& listed : *page) {
        CO_RETURN_IF_ERROR(
            select_entry({join_path(path, listed.name), directory, std::move(listed)}));
        if (listed_entries_.size() < batch_size_ || !is_large_table(batch_size_)) continue;
        CO_RETURN_IF_ERROR(co_await examine_entries(std::exchange(listed_entries_, {})));
        co_await yield_executor();
      }
    }
  }

  Status select_entry(FoundEntry entry) {
    const std::string& path = entry.path;
    const EntryType type = get_entry_type(entry.listed.type);
    // A copy of another checkpoint directory brings its control directory.
    if (type == EntryType::kOther || is_hidden_name(entry.listed.name) ||
        checkpoint_.filter.is_excluded(path, type == EntryType::kDirectory)) {
      return {};
    }
    if (path.size() >= PATH_MAX) return classify_error(Status(Error{ENAMETOOLONG}), path);
    if (std::ranges::count(checkpoint_.reserved_paths, path) != 0) {
      return classify_error(Status(Error{EEXIST, std::string(kNameConflictMessage)}), path);
    }
    listed_entries_.push_back(std::move(entry));
    return {};
  }

  Task<Status> examine_entries(std::vector<FoundEntry> entries) {
    std::vector<FileId> files;
    for (const FoundEntry& entry : entries) {
      if (entry.listed.type != FileType::kDirectory) files.push_back(entry.listed.id);
    }
    const AttributeMap settled =
        co_await get_settled_attributes(environment_, std::move(files), on_progress_);
    const Status status =
        co_await run_in_steps(entries.size(), kCallConcurrency,
                              [&](size_t index) { return add_entry(entries[index], settled); });
    clear_table(environment_, entries);
    co_return status;
  }

  /// Returns the attributes of what has the name now, if the listed file has been replaced.
  Task<Result<Attributes>> examine_entry(FileId directory, const DirectoryEntry& listed) {
    FileId file = listed.id;
    for (size_t try_count = 0; try_count < kMaxLookupCount; ++try_count) {
      Result<Attributes> attributes = co_await get_exact_attributes(file_system_, file);
      if (attributes ? attributes->is_linked : attributes.get_code() != ESTALE)
        co_return attributes;
      CO_ASSIGN_OR_RETURN(const Attributes current,
                          co_await file_system_.look_up(directory, listed.name));
      if (current.type != listed.type) break;
      file = current.id;
    }
    co_return Error{ESTALE};
  }

  Task<Status> add_entry(const FoundEntry& entry, const AttributeMap& settled) {
    const auto& [path, directory, listed] = entry;
    const EntryType type = get_entry_type(listed.type);
    const auto found = settled.find(listed.id);
    Result<Attributes> attributes =
        found != settled.end() ? found->second : Attributes{.is_linked = false};
    if (!attributes->is_linked) attributes = co_await examine_entry(directory, listed);
    if (attributes.get_code() == ENOENT) co_return {};
    CO_RETURN_IF_ERROR(classify_error(attributes, path));
    on_progress_();
    if (attributes->is_damaged) {
      co_return classify_error(Status(Error{EIO, "a writeback of the file failed"}), path);
    }
    if (type == EntryType::kDirectory) next_level_.emplace_back(path, attributes->id);
    // The evicted node of `kUnknown` may have had the file open.
    const bool is_closed =
        is_synced(*attributes) && attributes->interruption != WriteInterruption::kUnknown;
    if (is_closed && attributes->interruption != WriteInterruption::kNone)
      scan_.interrupted_paths.insert(path);
    if (attributes->has_writer) scan_.writable_files.insert(attributes->id);
    scan_.entries[path] = {.type = type,
                           .contents = get_content_version(*attributes),
                           .attributes = {attributes->mode, attributes->mtime_ns},
                           .is_unclosed = !is_closed && !checkpoint_.allows_unclosed(path),
                           .ctime_ns = attributes->ctime_ns,
                           .unsynced_serial = is_synced(*attributes) ? 0U : 1U};
    co_return {};
  }

  const StagingEnvironment& environment_;
  FileSystem& file_system_ = environment_.file_system;
  const Transfer& checkpoint_;
  const ProgressHandler on_progress_;
  /// Of `examine_entries`, which makes about one call to each node.
  const size_t batch_size_ = std::max(
      kEntriesPerStep,
      GetSettledInodes::kMaxFileCount* environment_.membership.get_view().get_member_count());
  CheckpointScan scan_;
  std::vector<std::pair<std::string, FileId>> next_level_;
  std::vector<FoundEntry> listed_entries_;  ///< Not examined yet.
};

}  // namespace

Task<AttributeMap> get_settled_attributes(const StagingEnvironment& environment,
                                          std::vector<FileId> files, ProgressHandler on_progress) {
  AttributeMap settled;
  if (environment.membership.is_sole_survivor()) co_return settled;
  const View& view = environment.membership.get_view();
  auto groups =
      group_by_primary(view, std::move(files), GetSettledInodes::kMaxFileCount, get_inode_shard);
  const auto call_primary = [&](size_t index) -> Task<Status> {
    const ShardAssignment assignment = view.get_assignment(groups[index].shard);
    if (!assignment.is_served()) co_return {};
    const GetSettledInodes request{view.get_epoch(), std::move(groups[index].items)};
    const auto reply = co_await environment.endpoint.call(
        assignment.primary.node, request,
        {.deadline = environment.executor.get_time() + kBatchTimeout});
    if (!reply) co_return {};
    on_progress();
    for (const Attributes& attributes : *reply) settled[attributes.id] = attributes;
    co_return {};
  };
  std::ignore = co_await run_concurrently(groups.size(), kCallConcurrency, call_primary);
  co_return settled;
}

Task<Result<CheckpointScan>> scan_checkpoint(const StagingEnvironment& environment,
                                             const Transfer& checkpoint,
                                             ProgressHandler on_progress) {
  Scanner scanner(environment, checkpoint, std::move(on_progress));
  co_return co_await scanner.scan_tree();
}

Task<Status> check_contents(FileSystem& file_system, ContentVersion expected) {
  const Result<Attributes> current =
      co_await call_store("stat", get_exact_attributes(file_system, expected.file));
  if (current.get_code() != ESTALE) CO_RETURN_IF_ERROR(current);
  if (current && is_synced(*current) && get_content_version(*current) == expected) co_return {};
  co_return Error{kFileNotClosed, "the file changed during the copy"};
}

Task<Status> check_open_file(FileSystem& file_system, ContentVersion expected,
                             std::optional<int64_t> mtime_ns) {
  const Result<Attributes> current =
      co_await call_store("stat", get_exact_attributes(file_system, expected.file));
  if (current.get_code() != ESTALE) CO_RETURN_IF_ERROR(current);
  if (current && current->truncate_count == expected.truncate_count && !current->is_damaged &&
      current->mtime_ns == mtime_ns.value_or(current->mtime_ns)) {
    co_return {};
  }
  co_return Error{kFileNotClosed, "the file changed during the copy"};
}

}  // namespace mayfly::staging
