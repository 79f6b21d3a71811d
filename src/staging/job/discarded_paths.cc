#include "staging/job/discarded_paths.h"

#include <algorithm>

#include <absl/strings/str_join.h>

#include "fs/api/file_system.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr uint32_t kPageEntryCount = 64;
/// Each empty directory costs a listing and adds no path.
constexpr size_t kMaxEmptyDirectoryCount = 256;

class DiscardSearch {
 public:
  DiscardSearch(FileSystem& file_system, const std::vector<std::string>& staged_paths)
      : file_system_(file_system) {
    for (const std::string& path : staged_paths) {
      staged_paths_.push_back(absl::StrJoin(split_path(path), "/"));
    }
  }

  /// `path` is relative to the root, which itself is empty.
  Task<Status> visit_entry(std::string path, FileId id, bool is_directory) {
    bool has_staged_descendant = path.empty();
    for (const std::string& staged_path : staged_paths_) {
      if (staged_path == path) co_return {};
      has_staged_descendant = has_staged_descendant || is_path_within(staged_path, path);
    }
    if (is_directory && has_staged_descendant) co_return co_await visit_children(path, id);
    if (is_directory) {
      CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                          co_await file_system_.read_sorted_entries(id, "", 1));
      if (page.entries.empty() && !page.resume_after) {
        result_.is_truncated = ++empty_directory_count_ > kMaxEmptyDirectoryCount;
        co_return {};
      }
    }
    result_.is_truncated = result_.paths.size() == kMaxDiscardedPathCount;
    if (!result_.is_truncated) result_.paths.push_back("/" + path + (is_directory ? "/" : ""));
    co_return {};
  }

  const DiscardedPaths& get_result() const { return result_; }

 private:
  Task<Status> visit_children(std::string path, FileId directory) {
    std::optional<std::string> after_name = "";
    while (after_name) {
      CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await file_system_.read_sorted_entries(
                                                        directory, *after_name, kPageEntryCount));
      for (const DirectoryEntry& entry : page.entries) {
        CO_RETURN_IF_ERROR(co_await visit_entry(join_path(path, entry.name), entry.id,
                                                entry.type == FileType::kDirectory));
        if (result_.is_truncated) co_return {};
      }
      after_name = page.resume_after;
    }
    co_return {};
  }

  FileSystem& file_system_;
  std::vector<std::string> staged_paths_;
  DiscardedPaths result_;
  size_t empty_directory_count_ = 0;
};

}  // namespace

Task<Result<DiscardedPaths>> find_discarded_paths(FileSystem& file_system,
                                                  std::vector<std::string> staged_paths) {
  DiscardSearch search(file_system, staged_paths);
  CO_RETURN_IF_ERROR(co_await search.visit_entry("", kRootDirectory, true));
  co_return search.get_result();
}

std::string describe_discarded_paths(const Result<DiscardedPaths>& discarded) {
  if (!discarded) return fmt::format("unknown ({})", discarded.get_error().to_string());
  if (discarded->paths.empty()) {
    return discarded->is_truncated ? "unknown (too many empty directories)" : "nothing";
  }
  return fmt::format("{:?}{}", fmt::join(discarded->paths, ", "),
                     discarded->is_truncated ? " and more" : "");
}

}  // namespace mayfly
