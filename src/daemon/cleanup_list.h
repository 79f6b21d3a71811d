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

  /// Creates and adds `directory` and its ancestors, as far as they are missing.
  Status create_directories(const std::filesystem::path& directory) const;

  /// Creates `directory` likewise, and records that it will be mounted over. An existing mount
  /// point belongs to someone else and is not recorded.
  Status prepare_mount(const std::filesystem::path& directory) const;

  /// Returns whether a killed supervisor has left a mount directory that refuses access.
  bool has_abandoned_mount() const;

  /// Detaches dead mounts and restores their directories' modes. Then removes the list itself,
  /// `last_file` and all listed paths.
  void remove_all(const std::filesystem::path& last_file) const;

 private:
  struct Entry {
    std::string path;
    std::optional<uint32_t> mode_before_mount;
  };

  Status append_entry(const Entry& entry) const;
  std::vector<Entry> read_entries() const;

  std::filesystem::path path_;
};

/// Returns `directory` and its ancestors as far as they are missing, outermost first.
std::vector<std::filesystem::path> find_missing_directories(std::filesystem::path directory);

/// Creates `directory` with mode 0700, unless it exists.
Status create_private_directory(const std::filesystem::path& directory);

/// Unmounts `directory` if it is a FUSE mount whose server has died.
void detach_dead_mount(const std::filesystem::path& directory);

}  // namespace mayfly
