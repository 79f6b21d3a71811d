#include "bench/tree_suite.h"

#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "bench/phases.h"

namespace mayfly::bench {
namespace {

constexpr uint64_t kDirectoryCount = 20;
constexpr uint64_t kBranchCount = 4;
constexpr uint64_t kMaxFileSize = 8 * kKiB;
constexpr off_t kDirectorySize = -1;

/// Directory 0 is the rank's root. Each has a higher index than its parent.
std::string get_directory(const std::string& root, const Rank& rank, uint64_t index) {
  if (index == 0) return fmt::format("{}/rank{}", root, rank.index);
  return fmt::format("{}/part-{}", get_directory(root, rank, (index - 1) / kBranchCount), index);
}

/// Checks that the tree at `root` has exactly the paths and sizes of `expected_sizes`.
Status walk_tree(const std::string& root, std::map<std::string, off_t> expected_sizes,
                 Statistics& statistics) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(root, error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string& path = entry->path().native();
    struct stat attributes = {};
    RETURN_IF_ERROR(statistics.measure_operation(
        0, [&] { return check_system_call(::lstat(path.c_str(), &attributes), "lstat", path); }));
    const auto expected = expected_sizes.extract(path);
    const off_t size = S_ISDIR(attributes.st_mode) ? kDirectorySize : attributes.st_size;
    if (!expected || expected.mapped() != size) {
      return make_error(EBADMSG, "{}: unexpected entry of {} bytes", path, attributes.st_size);
    }
  }
  if (error) return make_system_error(error.value(), fmt::format("walk {}", root));
  if (expected_sizes.empty()) return {};
  return make_error(EBADMSG, "{}: missing from the listing", expected_sizes.begin()->first);
}

}  // namespace

std::vector<Phase> make_tree_suite(const std::string& directory, uint64_t file_count,
                                   uint64_t seed) {
  const auto get_file = [=](const Rank& rank, uint64_t index) {
    const uint64_t value = get_random_value(seed, rank.get_item_index(index));
    const std::string parent = get_directory(directory, rank, index * kDirectoryCount / file_count);
    return FileSpec{fmt::format("{}/{:x}-{}.json", parent, value % UINT32_MAX, index),
                    1 + value % kMaxFileSize, seed};
  };
  const auto create_subdirectory = [=](const StepContext& context, uint64_t index) {
    return create_directory(context, context.tree, get_directory(directory, context.rank, index));
  };
  const auto walk_peer_tree = [=](const StepContext& context, uint64_t) {
    const Rank peer = context.rank.get_peer(1);
    std::map<std::string, off_t> sizes;
    for (uint64_t index = 1; index < kDirectoryCount; ++index) {
      sizes[context.tree.resolve_path(get_directory(directory, peer, index))] = kDirectorySize;
    }
    for (uint64_t index = 0; index < file_count; ++index) {
      const FileSpec file = get_file(peer, index);
      sizes[context.tree.resolve_path(file.path)] = static_cast<off_t>(file.size);
    }
    return walk_tree(context.tree.resolve_path(get_directory(directory, peer, 0)), std::move(sizes),
                     context.statistics);
  };
  const FileSet files = {make_fixed_count(file_count), get_file};
  return {make_mkdir_phase("prepare-tree-root", {directory}),
          {"prepare-tree-directories", make_fixed_count(kDirectoryCount), create_subdirectory},
          make_write_phase("write-tree", files),
          {"walk-tree", make_fixed_count(1), walk_peer_tree},
          make_read_phase("read-small-files", get_peer_files(files, 2))};
}

}  // namespace mayfly::bench
