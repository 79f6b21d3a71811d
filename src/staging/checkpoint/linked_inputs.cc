#include "staging/checkpoint/linked_inputs.h"

#include <map>

#include "staging/archive/archive_files.h"
#include "staging/archive/posix_archive.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

using FileVisitor = absl::FunctionRef<void(const std::string& path, uint64_t inode)>;

/// Visits the regular files that `stage_in` selects below its relative `directory`. The stage-in
/// itself reports a directory that cannot be listed.
void visit_files(const Transfer& stage_in, const std::string& directory, FileVisitor on_file) {
  std::vector<std::string> subdirectories;
  const auto visit_entry = [&](const ListedEntry& entry) {
    const std::string path = join_path(directory, entry.name);
    const bool is_directory = entry.type == EntryType::kDirectory;
    if (staging::is_hidden_name(entry.name) || stage_in.filter.is_excluded(path, is_directory))
      return Status();
    if (is_directory) subdirectories.push_back(path);
    if (entry.type == EntryType::kRegular)
      on_file(join_path(stage_in.archive_directory, path), entry.inode);
    return Status();
  };
  std::ignore = staging::visit_entries(
      get_posix_archive(), join_path(stage_in.archive_directory, directory), visit_entry);
  for (const std::string& path : subdirectories) visit_files(stage_in, path, on_file);
}

}  // namespace

Status check_linked_inputs(const std::vector<Transfer>& stage_ins) {
  std::multimap<uint64_t, std::string> linked_paths;  // By inode.
  std::error_code error;
  for (const Transfer& restore : stage_ins) {
    if (!restore.is_checkpoint) continue;
    visit_files(restore, "", [&](const std::string& path, uint64_t inode) {
      if (std::filesystem::hard_link_count(path, error) > 1 && !error)
        linked_paths.emplace(inode, path);
    });
  }
  Status status;
  for (const Transfer& stage_in : stage_ins) {
    if (linked_paths.empty() || !status) break;
    visit_files(stage_in, "", [&](const std::string& path, uint64_t inode) {
      for (auto [link, end] = linked_paths.equal_range(inode); status && link != end; ++link) {
        if (link->second == path || !std::filesystem::equivalent(link->second, path, error))
          continue;
        status = make_error(ENOTSUP, "the input {:?} is a hard link of the checkpoint file {:?}",
                            path, link->second);
      }
    });
  }
  return status;
}

}  // namespace mayfly
