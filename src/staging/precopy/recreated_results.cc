#include "staging/precopy/recreated_results.h"

#include <set>

#include "base/task_group.h"
#include "fs/api/file_origin.h"
#include "fs/api/forwarding_file_system.h"
#include "metadata/protocol/import_messages.h"
#include "staging/report/carried_report.h"
#include "staging/report/withheld_results.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// Each poll carries the paths. The results beyond this limit are not watched.
constexpr size_t kMaxWatchedPathBytes = 256 * kKiB;
constexpr Duration kPollTimeout = 5s;

struct WatchCreations {
  static constexpr std::string_view kName = "staging.WatchCreations";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::vector<std::string>;  ///< Those of `paths` that the receiver has created.

  std::vector<std::string> paths;
};

class RecreationWatcher final : public ForwardingFileSystem {
 public:
  RecreationWatcher(FileSystem& target, Endpoint& endpoint) : ForwardingFileSystem(target) {
    endpoint.handle_calls<WatchCreations>(
        [this](CallContext&, WatchCreations request) { return watch_paths(std::move(request)); });
  }

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    if (watched_paths_.empty() || !watched_paths_.contains(name) ||
        get_file_origin(mode, options) > FileOrigin::kExclusive)
      return get_target().create_file(directory, std::move(name), mode, options);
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
    if (!options.truncates || !restored_names_.contains(file))
      return get_target().open_file(file, options);
    return open_and_record(restored_names_.at(file), get_target().open_file(file, options));
  }

 private:
  Task<Result<Attributes>> look_up_and_track(EntryName name) {
    Result<Attributes> found = co_await get_target().look_up_for_opening(name.directory, name.name);
    if (found && is_imported_id(found->id)) restored_names_[found->id] = std::move(name);
    co_return found;
  }

  Task<Result<WatchCreations::Reply>> watch_paths(WatchCreations request) {
    WatchCreations::Reply reply;
    for (const std::string& path : request.paths) {
      watched_paths_[get_last_component(path)].insert(path);
      if (created_paths_.contains(path)) reply.push_back(path);
    }
    co_return reply;
  }

  Task<bool> has_directory(std::string path, FileId expected) {
    FileId directory = kRootDirectory;
    for (const std::string& name : split_path(path)) {
      const Result<Attributes> entry = co_await get_target().look_up_for_opening(directory, name);
      if (!entry) co_return false;
      directory = entry->id;
    }
    co_return directory == expected;
  }

  Task<Result<OpenedFile>> open_and_record(EntryName name, Task<Result<OpenedFile>> open) {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await std::move(open));
    // An insertion invalidates no iterator of these containers.
    for (const std::string& path : watched_paths_.at(name.name)) {
      if (created_paths_.contains(path) ||
          !co_await has_directory(get_parent_path(path), name.directory))
        continue;
      created_paths_.insert(path);
      break;
    }
    co_return opened;
  }

  std::map<std::string, std::set<std::string>> watched_paths_;  ///< By last component.
  std::set<std::string> created_paths_;
  std::map<FileId, EntryName> restored_names_;  ///< Those with a watched last component.
};

Task<std::set<std::string>> list_created_paths(const StagingEnvironment& environment,
                                               WatchCreations request) {
  const std::vector<NodeId> nodes = get_participants(environment);
  const CallOptions options{.deadline = environment.executor.get_time() + kPollTimeout};
  std::set<std::string> paths;
  const auto poll_node = [&](size_t index) -> Task<Status> {
    const auto reply = co_await environment.endpoint.call(nodes[index], request, options);
    if (reply) paths.insert(reply->begin(), reply->end());
    co_return {};
  };
  std::ignore = co_await run_concurrently(nodes.size(), 64, poll_node);
  co_return paths;
}

}  // namespace

std::unique_ptr<FileSystem> create_recreation_watcher(FileSystem& target, Endpoint& endpoint) {
  return std::make_unique<RecreationWatcher>(target, endpoint);
}

auto RecreatedResults::read_copy_paths() const -> Result<CopyPaths> {
  const Transfer& checkpoint =
      *std::ranges::find_if(context_.plan.transfers, &Transfer::is_checkpoint);
  CopyPaths copy_paths;
  size_t byte_count = 0;
  RETURN_IF_ERROR(read_result_list(checkpoint.precopy_directory, [&](const ReportLine& line) {
    const std::optional<std::string> path = find_withheld_path(stage_out_, line);
    if (!path) return;
    const std::string store_path = join_path(stage_out_.store_path, *path);
    byte_count += store_path.size();
    if (byte_count <= kMaxWatchedPathBytes) copy_paths[store_path].push_back(get_file_path(line));
  }));
  return copy_paths;
}

Task<> RecreatedResults::poll_nodes(ArchiveCaller call_archive) {
  if (stage_out_.withheld_directories.empty()) co_return;
  if (!copy_paths_) {
    std::ignore = co_await call_archive([this](Archive&) -> Status {
      ASSIGN_OR_RETURN(copy_paths_, read_copy_paths());
      return {};
    });
  }
  WatchCreations request;
  for (const auto& [path, copies] : copy_paths_.value_or(CopyPaths()))
    request.paths.push_back(path);
  std::set<std::string> created_paths;
  if (!request.paths.empty())
    created_paths = co_await list_created_paths(context_.environment, std::move(request));
  has_polled_ = true;
  if (created_paths.empty()) co_return;
  std::ignore = co_await call_archive([&](Archive& archive) -> Status {
    for (const std::string& store_path : created_paths) {
      const std::string path = strip_directory(store_path, stage_out_.store_path);
      for (const std::string& copy_path : (*copy_paths_)[store_path])
        RETURN_IF_ERROR(dismiss_withheld_result(archive, stage_out_, path, copy_path));
      copy_paths_->erase(store_path);
    }
    return {};
  });
}

}  // namespace mayfly::staging
