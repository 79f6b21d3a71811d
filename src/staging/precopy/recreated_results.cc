#include "staging/precopy/recreated_results.h"

#include <climits>

#include "base/task_group.h"
#include "fs/api/file_origin.h"
#include "fs/api/forwarding_file_system.h"
#include "metadata/protocol/import_messages.h"
#include "staging/precopy/restored_files.h"
#include "staging/report/carried_report.h"
#include "staging/report/withheld_results.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

constexpr size_t kMaxMessagePathBytes = 256 * kKiB;
constexpr size_t kMaxDismissalCountPerCall = 64;
constexpr Duration kPollTimeout = 5s;

struct WatchCreations {
  static constexpr std::string_view kName = "staging.WatchCreations";
  static constexpr Channel kChannel = Channel::kMetadata;
  /// The watched paths that the receiver has created, in order, from `first_created_index` on.
  using Reply = std::vector<std::string>;

  std::vector<std::string> added_paths;
  uint64_t first_created_index = 0;
};

/// Returns as many of `paths` from `first_index` on as one message takes.
std::vector<std::string> select_message_paths(const std::vector<std::string>& paths,
                                              size_t first_index) {
  std::vector<std::string> selected;
  for (size_t index = first_index, byte_count = 0;
       index < paths.size() && byte_count < kMaxMessagePathBytes; ++index)
    byte_count += selected.emplace_back(paths[index]).size();
  return selected;
}

class RecreationWatcher final : public ForwardingFileSystem {
 public:
  RecreationWatcher(FileSystem& target, const StagingEnvironment& environment)
      : ForwardingFileSystem(target), environment_(environment) {
    environment.endpoint.handle_calls<WatchCreations>(
        [this](CallContext&, WatchCreations request) { return watch_paths(std::move(request)); });
  }

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    if (watched_paths_.empty() || !watched_paths_.contains(name))
      return get_target().create_file(directory, std::move(name), mode, options);
    if (get_file_origin(mode, options) > FileOrigin::kExclusive)
      return open_and_track(get_target().create_file(directory, std::move(name), mode, options));
    return open_and_record({directory, name},
                           get_target().create_file(directory, name, mode, options));
  }

  Task<Result<Attributes>> look_up_for_opening(FileId directory, std::string name) override {
    if (watched_paths_.empty() || !watched_paths_.contains(name))
      return get_target().look_up_for_opening(directory, std::move(name));
    return look_up_and_track({directory, std::move(name)});
  }

  /// A program that has found a restored result replaces it without a create.
  Task<Result<OpenedFile>> open_file(FileId file, OpenOptions options) override {
    if (options.is_writable && untruncated_files_.contains(file))
      return open_and_track(get_target().open_file(file, options));
    if (!options.truncates || !restored_names_.contains(file))
      return get_target().open_file(file, options);
    return open_and_record(restored_names_.at(file), get_target().open_file(file, options));
  }

  Task<Status> write_file(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                          ChainedWrite* link) override {
    return start_write(handle, offset, get_target().write_file(handle, offset, bytes, link));
  }

  Task<Status> write_masked_bytes(FileHandle handle, uint64_t offset,
                                  std::span<const std::byte> bytes, const ByteMask& mask) override {
    return start_write(handle, offset,
                       get_target().write_masked_bytes(handle, offset, bytes, mask));
  }

  Task<Status> write_file_if(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                             WriteCondition condition) override {
    return start_write(handle, offset,
                       get_target().write_file_if(handle, offset, bytes, condition));
  }

  Task<Status> close_file(FileHandle handle) override {
    untruncated_handles_.erase(handle);
    return get_target().close_file(handle);
  }

 private:
  Task<Status> start_write(FileHandle handle, uint64_t offset, Task<Status> write) {
    if (offset != 0 || !untruncated_handles_.contains(handle)) return write;
    return write_and_record(untruncated_handles_.extract(handle).mapped(), std::move(write));
  }

  /// A program that repeats a task without O_TRUNC begins at offset 0. One that continues does not.
  Task<Status> write_and_record(FileId file, Task<Status> write) {
    CO_RETURN_IF_ERROR(co_await std::move(write));
    untruncated_files_.erase(file);
    // Without the note, the file is partial.
    std::ignore = co_await create_note(environment_.file_system, get_rewrite_note_name(file), file);
    co_return {};
  }

  Task<Result<OpenedFile>> open_and_track(Task<Result<OpenedFile>> open) {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await std::move(open));
    if (opened.attributes.origin != FileOrigin::kUntruncated) co_return opened;
    untruncated_files_.insert(opened.attributes.id);
    untruncated_handles_[opened.handle] = opened.attributes.id;
    co_return opened;
  }

  Task<Result<Attributes>> look_up_and_track(EntryName name) {
    Result<Attributes> found = co_await get_target().look_up_for_opening(name.directory, name.name);
    if (found && found->origin == FileOrigin::kUntruncated) untruncated_files_.insert(found->id);
    if (found && is_imported_id(found->id)) restored_names_[found->id] = std::move(name);
    co_return found;
  }

  Task<Result<WatchCreations::Reply>> watch_paths(WatchCreations request) {
    for (const std::string& path : request.added_paths)
      watched_paths_[get_last_component(path)].insert(path);
    co_return select_message_paths(created_paths_, request.first_created_index);
  }

  /// Returns the path of `name` according to the node's cache, which may be outdated.
  std::optional<std::string> peek_path(EntryName name) const {
    std::string path = "/" + name.name;
    while (name.directory != kRootDirectory) {
      std::optional<EntryName> parent = environment_.peek_name(name.directory);
      if (!parent || path.size() > PATH_MAX) return std::nullopt;
      name = *std::move(parent);
      path = fmt::format("/{}{}", name.name, path);
    }
    return path;
  }

  /// It restores no earlier directory.
  Task<bool> has_directory(std::string path, FileId expected) {
    const Result<Attributes> entry =
        co_await look_up_store_path(environment_.file_system, std::move(path));
    co_return entry && entry->id == expected;
  }

  Task<Result<OpenedFile>> open_and_record(EntryName name, Task<Result<OpenedFile>> open) {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await std::move(open));
    std::set<std::string>& paths = watched_paths_.at(name.name);
    if (const std::optional<std::string> path = peek_path(name);
        path && co_await has_directory(get_parent_path(*path), name.directory)) {
      if (paths.erase(*path) != 0) created_paths_.push_back(*path);
      co_return opened;
    }
    for (const std::string& path : std::vector(paths.begin(), paths.end())) {
      if (!co_await has_directory(get_parent_path(path), name.directory)) continue;
      if (paths.erase(path) != 0) created_paths_.push_back(path);
      break;
    }
    co_return opened;
  }

  const StagingEnvironment& environment_;
  /// By last component. A path leaves its set once it is created, and no set is removed.
  std::map<std::string, std::set<std::string>> watched_paths_;
  std::vector<std::string> created_paths_;
  std::map<FileId, EntryName> restored_names_;  ///< Those with a watched last component.
  /// Likewise, the files with `FileOrigin::kUntruncated`, and their handles.
  std::set<FileId> untruncated_files_;
  std::map<FileHandle, FileId> untruncated_handles_;
};

}  // namespace

std::unique_ptr<FileSystem> create_recreation_watcher(FileSystem& target,
                                                      const StagingEnvironment& environment) {
  return std::make_unique<RecreationWatcher>(target, environment);
}

auto RecreatedResults::read_copy_paths() const -> Result<CopyPaths> {
  const Transfer& checkpoint =
      *std::ranges::find_if(context_.plan.transfers, &Transfer::is_checkpoint);
  CopyPaths copy_paths;
  RETURN_IF_ERROR(read_result_list(checkpoint.precopy_directory, [&](const ReportLine& line) {
    const std::optional<std::string> path = find_withheld_path(stage_out_, line);
    if (path) copy_paths[join_path(stage_out_.store_path, *path)].push_back(get_file_path(line));
  }));
  return copy_paths;
}

Task<Status> RecreatedResults::poll_node(NodeId node) {
  const StagingEnvironment& environment = context_.environment;
  NodeProgress& progress = node_progress_[node];
  const LeaseId lease = environment.membership.get_view().get_lease_id(node);
  if (progress.lease != lease) progress = {lease};  // The node may have restarted.
  while (true) {
    const WatchCreations request{select_message_paths(watched_paths_, progress.sent_path_count),
                                 progress.received_path_count};
    const Result<WatchCreations::Reply> reply = co_await environment.endpoint.call(
        node, request, {.deadline = environment.executor.get_time() + kPollTimeout});
    if (!reply) co_return {};
    progress.sent_path_count += request.added_paths.size();
    progress.received_path_count += reply->size();
    for (const std::string& path : *reply) {
      if (copy_paths_->contains(path)) created_paths_.insert(path);
    }
    if (reply->empty() && progress.sent_path_count == watched_paths_.size()) co_return {};
  }
}

Status RecreatedResults::dismiss_created_results(Archive& archive) {
  for (size_t count = 0; count < kMaxDismissalCountPerCall && !created_paths_.empty(); ++count) {
    const std::string& store_path = *created_paths_.begin();
    const std::string path = strip_directory(store_path, stage_out_.store_path);
    for (const std::string& copy_path : copy_paths_->at(store_path))
      RETURN_IF_ERROR(dismiss_withheld_result(archive, stage_out_, path, copy_path));
    copy_paths_->erase(store_path);
    created_paths_.erase(created_paths_.begin());
  }
  return {};
}

Task<> RecreatedResults::poll_nodes(ArchiveCaller call_archive) {
  if (stage_out_.withheld_directories.empty()) co_return;
  if (!copy_paths_) {
    std::ignore = co_await call_archive([this](Archive&) -> Status {
      ASSIGN_OR_RETURN(copy_paths_, read_copy_paths());
      for (const auto& [path, copies] : *copy_paths_) watched_paths_.push_back(path);
      return {};
    });
  }
  if (copy_paths_ && !copy_paths_->empty()) {
    const std::vector<NodeId> nodes = get_participants(context_.environment);
    std::ignore = co_await run_concurrently(nodes.size(), 64,
                                            [&](size_t index) { return poll_node(nodes[index]); });
  }
  has_polled_ = true;
  for (Status status; status && !created_paths_.empty();)
    status =
        co_await call_archive(std::bind_front(&RecreatedResults::dismiss_created_results, this));
}

}  // namespace mayfly::staging
