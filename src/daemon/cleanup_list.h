#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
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

  /// Puts `directory` into the state of an abandoned mount, unless it is a mount point or already
  /// fails. No list undoes that while the result is open, because several jobs on a login host may
  /// block one directory. The caller must have no threads.
  Result<FileDescriptor> block_directory(const std::filesystem::path& directory) const;

  /// Records the abandoned mount of a predecessor, whose own list may be lost.
  Status adopt_mount(const std::filesystem::path& directory) const;

  /// Atomically replaces `path` with a symbolic link to its sibling `target`. What was at `path`
  /// is kept under another name.
  Status redirect_path(const std::filesystem::path& path,
                       const std::filesystem::path& target) const;

  /// Returns whether a listed directory is still mounted or has mode 0. With no supervisor left,
  /// such a mount is abandoned.
  bool has_remaining_mount() const;

  /// Detaches dead mounts, undoes redirections and restores the directories' modes. Then removes
  /// all listed paths, and the list itself.
  void remove_all() const;

 private:
  struct Entry {
    std::string path;
    std::optional<uint32_t> mode_before_mount;
    std::string link_target;  ///< Is not empty for a redirection.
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

/// Returns whether `directory` is a FUSE mount whose server has died.
bool is_dead_mount(const std::filesystem::path& directory);

/// Returns whether `directory` is in either state in which a killed supervisor leaves its `Mount`.
bool is_abandoned_mount(const std::filesystem::path& directory);

/// Unmounts `directory` for as long as it is a dead mount.
void detach_dead_mounts(const std::filesystem::path& directory);

}  // namespace mayfly
