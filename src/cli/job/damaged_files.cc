#include "cli/job/damaged_files.h"

#include <sys/stat.h>

#include <filesystem>
#include <map>

#include <fmt/ranges.h>

#include "daemon/system.h"
#include "fs/api/posix_attributes.h"

namespace mayfly {
namespace {

constexpr Duration kSearchTimeout = 5s;

/// An inode does not know its name, so this walks `mount` to fill in the values of `names`.
void find_names(const std::filesystem::path& mount, std::map<FileId, std::string>& names) {
  namespace fs = std::filesystem;
  const TimePoint deadline = get_steady_time() + kSearchTimeout;
  size_t missing_count = names.size();
  std::error_code error;
  for (fs::recursive_directory_iterator
           entry(mount, fs::directory_options::skip_permission_denied, error),
       end;
       !error && entry != end && missing_count > 0 && get_steady_time() < deadline;
       entry.increment(error)) {
    struct stat status = {};
    if (::lstat(entry->path().c_str(), &status) != 0) continue;
    const auto found = names.find(decode_inode_number(status.st_ino));
    if (found == names.end() || !found->second.empty()) continue;
    found->second = fmt::format("{:?}", ("/" / entry->path().lexically_relative(mount)).string());
    --missing_count;
  }
}

}  // namespace

Status check_damaged_files(const StoreAccess& store, const StoreStatus& status) {
  std::map<FileId, std::string> names;
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_member) continue;
    for (const FileId file : node.report.damaged_files) names.try_emplace(file);
  }
  if (names.empty()) return {};
  if (!store.get_local_nodes().empty()) find_names(store.get_nearest_node().mount, names);
  std::vector<std::string> descriptions;
  descriptions.reserve(names.size());
  for (const auto& [file, name] : names) {
    descriptions.push_back(name.empty() ? fmt::format("inode {}", get_inode_number(file)) : name);
  }
  return make_error(EIO, "data could not be written back, which damaged files including {}",
                    fmt::join(descriptions, ", "));
}

}  // namespace mayfly
