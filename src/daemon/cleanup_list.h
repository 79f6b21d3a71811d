#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace mayfly {

/// A file that lists what a store's processes have created on this host. A process adds an entry
/// before it creates the object, so any other can remove it after a SIGKILL. Processes may add
/// entries concurrently.
class CleanupList {
 public:
  explicit CleanupList(std::filesystem::path path) : path_(std::move(path)) {}

  /// Adds a file, or a directory that is removed only if it is empty.
  Status add_path(const std::filesystem::path& path) const;

  /// Creates and adds the results of `find_temporary_directories`.
  Status create_directories(const std::filesystem::path& directory) const;

  /// Creates `directory` likewise, and records that it will be mounted over. An existing mount
  /// point belongs to someone else and is not recorded.
  Status prepare_mount(const std::filesystem::path& directory) const;

  /// Returns whether a killed supervisor has left a mount directory that refuses access.
  bool has_abandoned_mount() const;

  /// Detaches dead mounts and restores their directories' modes. Then removes all listed paths,
  /// and the list itself.
  void remove_all() const;

 private:
  struct Entry {
    std::string path;
    std::optional<uint32_t> mode_before_mount;
  };

  Status append_entry(const Entry& entry) const;
  std::vector<Entry> read_entries() const;

  std::filesystem::path path_;
};

/// Returns `directory` and its ancestors, outermost first, as far as they are missing or made by
/// `create_temporary_directory`. Of several stores that share such a directory, the last removes
/// it.
std::vector<std::filesystem::path> find_temporary_directories(std::filesystem::path directory);

/// Creates `directory` for this user alone, unless it exists.
Status create_temporary_directory(const std::filesystem::path& directory);

/// Unmounts `directory` if it is a FUSE mount whose server has died.
void detach_dead_mount(const std::filesystem::path& directory);

}  // namespace mayfly
