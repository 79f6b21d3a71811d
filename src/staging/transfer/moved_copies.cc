#include "staging/transfer/moved_copies.h"

#include "base/planted_bug.h"
#include "base/task_group.h"

namespace mayfly::staging {
namespace {

constexpr Duration kCallTimeout = 1s;

struct AddPublishedCopies {
  static constexpr std::string_view kName = "staging.AddPublishedCopies";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  struct Item {
    FileId file;
    std::string path;
    VerifiedCopy copy;
  };

  std::vector<Item> items;
};

// A delayed request may replace a newer copy. A stage-out compares each copy with the archive.
Task<Status> add_copies(PublishedCopies& copies, AddPublishedCopies request) {
  for (auto& [file, path, copy] : request.items) copies.add_copy(file, path, std::move(copy));
  co_return {};
}

Task<Status> send_copies(const StagingEnvironment& environment, NodeId node,
                         AddPublishedCopies request) {
  const CallOptions options{.deadline = environment.executor.get_time() + kCallTimeout};
  co_return co_await environment.endpoint.call(node, request, options);
}

}  // namespace

MovedCopies::MovedCopies(const StagingEnvironment& environment, PublishedCopies& copies)
    : environment_(environment), copies_(copies) {
  environment.endpoint.handle_calls<AddPublishedCopies>(
      [&copies](CallContext&, AddPublishedCopies request) {
        return add_copies(copies, std::move(request));
      });
}

Task<> MovedCopies::send_to_primaries(const Attempt& attempt, const BatchWork& batch) const {
  if (attempt.get_job().transfer.direction != Direction::kStageOut ||
      attempt.get_job().mode != JobMode::kCopy || is_bug_planted("primary_misses_moved_copies")) {
    co_return;
  }
  std::map<NodeId, AddPublishedCopies> requests;
  const View& view = environment_.membership.get_view();
  const std::string directory = attempt.get_archive_path(batch.directory_path);
  for (const ListedEntry& entry : batch.entries) {
    const FileId file{entry.inode};
    const NodeId primary = view.get_assignment(get_inode_shard(file)).primary.node;
    if (primary == environment_.endpoint.get_self() || !is_participant(environment_, primary))
      continue;
    std::string path = join_path(directory, entry.name);
    if (std::optional<VerifiedCopy> copy = copies_.take_copy(file, path))
      requests[primary].items.push_back({file, std::move(path), *std::move(copy)});
  }
  TaskGroup calls(environment_.executor);
  for (auto& [primary, request] : requests)
    calls.spawn(send_copies(environment_, primary, std::move(request)));
  std::ignore = co_await calls.join();
}

}  // namespace mayfly::staging
