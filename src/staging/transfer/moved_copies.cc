#include "staging/transfer/moved_copies.h"

#include "base/planted_bug.h"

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

}  // namespace

MovedCopies::MovedCopies(const StagingEnvironment& environment, PublishedCopies& copies)
    : environment_(environment), copies_(copies) {
  environment.endpoint.handle_calls<AddPublishedCopies>(
      [&copies](CallContext&, AddPublishedCopies request) {
        return add_copies(copies, std::move(request));
      });
}

Task<> MovedCopies::send_to_first_node(const Attempt& attempt, const BatchWork& batch) const {
  const std::optional<NodeId> node = attempt.get_takeover_state().first_node;
  if (!node || attempt.get_job().transfer.direction != Direction::kStageOut ||
      !is_participant(environment_, *node) || is_bug_planted("first_node_misses_moved_copies")) {
    co_return;
  }
  AddPublishedCopies request;
  const std::string directory = attempt.get_archive_path(batch.directory_path);
  for (const ListedEntry& entry : batch.entries) {
    std::string path = join_path(directory, entry.name);
    if (std::optional<VerifiedCopy> copy = copies_.get_copy({entry.inode}, path))
      request.items.push_back({{entry.inode}, std::move(path), *std::move(copy)});
  }
  if (request.items.empty()) co_return;
  const CallOptions options{.deadline = environment_.executor.get_time() + kCallTimeout};
  std::ignore = co_await environment_.endpoint.call(*node, request, options);
}

}  // namespace mayfly::staging
