#include "staging/precopy/recreated_results.h"

#include <set>

#include "base/task_group.h"
#include "fs/api/file_origin.h"
#include "fs/api/forwarding_file_system.h"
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
  explicit RecreationWatcher(const StagingEnvironment& environment)
      : ForwardingFileSystem(environment.file_system) {
    environment.endpoint.handle_calls<WatchCreations>(
        [this](CallContext&, WatchCreations request) { return watch_paths(std::move(request)); });
  }

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    if (watched_paths_.empty() || !watched_paths_.contains(name) ||
        get_file_origin(mode, options) > FileOrigin::kExclusive)
      return get_target().create_file(directory, std::move(name), mode, options);
    return create_and_record(directory, std::move(name), mode, options);
  }

 private:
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

  Task<Result<OpenedFile>> create_and_record(FileId directory, std::string name, uint32_t mode,
                                             OpenOptions options) {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                        co_await get_target().create_file(directory, name, mode, options));
    // An insertion invalidates no iterator of these containers.
    for (const std::string& path : watched_paths_.at(name)) {
      if (created_paths_.contains(path) ||
          !co_await has_directory(get_parent_path(path), directory))
        continue;
      created_paths_.insert(path);
      break;
    }
    co_return opened;
  }

  std::map<std::string, std::set<std::string>> watched_paths_;  ///< By last component.
  std::set<std::string> created_paths_;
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

std::unique_ptr<FileSystem> create_recreation_watcher(const StagingEnvironment& environment) {
  return std::make_unique<RecreationWatcher>(environment);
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
