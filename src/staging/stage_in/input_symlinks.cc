#include "staging/stage_in/input_symlinks.h"

#include <deque>

#include "metadata/protocol/attributes.h"
#include "staging/stage_in/symlink_targets.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// An overlapped stage-in stores them with each pending directory.
constexpr size_t kMaxInputTreeCount = 16;
/// Every call of a job carries the list.
constexpr size_t kMaxFileListBytes = 16 * kKiB;
constexpr int kMaxSymlinkCount = 40;  ///< That of Linux, for the resolution of one path.

bool is_dangling(int code) {
  return code == ENOENT || code == ENOTDIR || code == ELOOP || code == ENAMETOOLONG;
}

std::vector<std::string> get_listed_paths(const PathSelection& file_list) {
  std::vector<std::string> paths;
  size_t byte_count = 0;
  for (const std::vector<std::string>& part : file_list.split_into_parts()) {
    for (const std::string& path : part) {
      byte_count += path.size() + sizeof(uint64_t);
      if (byte_count > kMaxFileListBytes) return {};
      paths.push_back(path);
    }
  }
  return paths;
}

bool is_unlisted(const InputLayout& layout, const std::string& path) {
  return layout.listed_paths &&
         std::ranges::none_of(*layout.listed_paths, [&](const std::string& listed) {
           return is_path_within(path, listed) || is_path_within(listed, path);
         });
}

/// Returns whether the resolution of the relative `target` in `directory` passes through a path
/// that the stage-in does not copy. A last component that is a symlink gets its own check.
Result<bool> leaves_staged_tree(Archive& archive, const InputLayout& layout,
                                const PathFilter& filter, std::string directory,
                                const std::string& target) {
  const bool may_exclude =
      !layout.has_shared_destination && (!filter.is_empty() || layout.listed_paths);
  std::deque<std::string> names;
  const auto prepend_names = [&](const std::string& path) {
    const std::vector<std::string> components = split_path(path);
    names.insert(names.begin(), components.begin(), components.end());
  };
  prepend_names(target);
  for (int symlink_count = 0; !names.empty() && symlink_count < kMaxSymlinkCount;) {
    if (!may_exclude && std::ranges::count(names, "..") == 0) return false;
    const std::string name = names.front();
    names.pop_front();
    if (name == "..") {
      if (directory.empty()) return true;
      directory = get_parent_path(directory);
      continue;
    }
    const std::string path = join_path(directory, name);
    const std::string archive_path = join_path(layout.tree.archive_directory, path);
    const Result<ArchiveAttributes> entry = archive.get_attributes(archive_path);
    if (is_dangling(entry.get_code()) || entry.get_code() == EACCES) return false;
    RETURN_IF_ERROR(entry);
    if (may_exclude && filter.is_excluded(path, entry->type == EntryType::kDirectory)) return true;
    if (is_unlisted(layout, path)) return true;
    if (entry->type != EntryType::kSymlink || names.empty()) {
      directory = path;
      continue;
    }
    ASSIGN_OR_RETURN(const std::string inner_target, archive.read_symlink(archive_path));
    if (inner_target.starts_with('/')) return false;
    prepend_names(inner_target);
    ++symlink_count;
  }
  return false;
}

/// Returns whether `target`, resolved in the store's copy of `directory`, is a copy of `file`.
bool leads_to_staged_copy(Archive& archive, const InputLayout& layout, const std::string& directory,
                          const std::string& target, const ArchiveAttributes& file) {
  const std::vector<std::string> names = split_path(target);
  const auto is_parent = [](const std::string& name) { return name == ".."; };
  // After a name, which may be a symlink, ".." has no lexical meaning.
  if (!std::ranges::is_partitioned(names, is_parent)) return false;
  const std::filesystem::path store_directory =
      join_path(layout.tree.store_path, directory).substr(1);
  const std::vector<std::string> store_names =
      split_path((store_directory / target).lexically_normal().native());
  if (std::ranges::any_of(store_names, is_parent)) return false;
  const std::string store_path = fmt::to_string(fmt::join(store_names, "/"));
  return std::ranges::any_of(layout.input_trees, [&](const StagedTree& tree) {
    const std::string tree_path = tree.store_path.substr(1);
    if (!is_path_within(store_path, tree_path)) return false;
    const std::string path(strip_directory(store_path, tree_path));
    if (!tree.rules.empty()) {
      const Result<bool> is_excluded =
          leaves_staged_tree(archive, {.tree = tree}, {.rules = tree.rules}, "", path);
      if (!is_excluded || *is_excluded) return false;
    }
    const Result<ArchiveAttributes> source =
        archive.get_attributes(join_path(tree.archive_directory, path));
    return source && *source == file && source->inode == file.inode;
  });
}

}  // namespace

void assign_input_layouts(std::vector<Transfer>& transfers, const PathSelection* file_list) {
  for (Transfer& transfer : transfers) {
    // A restore gives back the links that COMMAND has made, whose targets are paths in the store.
    if (transfer.direction != Direction::kStageIn || transfer.is_checkpoint) continue;
    if (transfer.input_layout) continue;
    InputLayout layout{.tree = {transfer.archive_directory, transfer.store_path}};
    if (file_list != nullptr) layout.listed_paths = get_listed_paths(*file_list);
    size_t rule_bytes = 0;
    for (const Transfer& input : transfers) {
      if (input.direction != Direction::kStageIn) continue;
      layout.has_shared_destination |=
          &input != &transfer && are_paths_nested(input.store_path, transfer.store_path);
      for (const PathFilter::Rule& rule : input.filter.rules)
        rule_bytes += rule.pattern.size() + sizeof(uint64_t);
      const bool do_rules_fit = input.filter.rules.empty() || rule_bytes <= kMaxFileListBytes;
      if (do_rules_fit && file_list == nullptr && layout.input_trees.size() < kMaxInputTreeCount)
        layout.input_trees.push_back(
            {input.archive_directory, input.store_path, input.filter.rules});
    }
    transfer.input_layout = std::move(layout);
  }
}

void assign_job_input_layouts(std::vector<Transfer>& stage_ins,
                              const std::vector<Transfer>& stage_outs) {
  assign_input_layouts(stage_ins);
  for (Transfer& stage_in : stage_ins) {
    for (const Transfer& stage_out : stage_outs) {
      if (!stage_in.input_layout || !stage_out.is_checkpoint) continue;
      stage_in.input_layout->input_trees.push_back(
          {stage_out.archive_directory, stage_out.store_path});
    }
  }
}

Result<std::string> get_store_symlink_target(Archive& archive, const InputLayout& layout,
                                             const PathFilter& filter, const std::string& path,
                                             const std::string& target) {
  const std::string directory = get_parent_path(path);
  const std::string archive_directory = join_path(layout.tree.archive_directory, directory);
  if (target.starts_with('/')) {
    // A stage-out would take this one for the result of a stage-in, and shorten it.
    if (!find_original_target(target)) return target;
  } else {
    ASSIGN_OR_RETURN(const bool is_outside,
                     leaves_staged_tree(archive, layout, filter, directory, target));
    if (!is_outside) return target;
    const Result<ArchiveAttributes> file =
        archive.get_attributes(join_path(archive_directory, target));
    // The path of an existing file may be too long only with the directory's.
    if (is_dangling(file.get_code()) && file.get_code() != ENAMETOOLONG) return target;
    if (!file && file.get_code() != EACCES) {
      return make_error(file.get_code(), "cannot resolve the symlink's target {:?}: {}", target,
                        file.get_error().to_string());
    }
    if (file && leads_to_staged_copy(archive, layout, directory, target, *file)) return target;
  }
  std::string anchored = anchor_symlink_target(archive_directory, target);
  if (anchored.size() <= kMaxSymlinkLength) return anchored;
  return make_error(ENAMETOOLONG,
                    "the symlink's target needs {} bytes as an absolute path, and {} are allowed",
                    anchored.size(), kMaxSymlinkLength);
}

}  // namespace mayfly::staging
