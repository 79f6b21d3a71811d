#pragma once

#include <functional>
#include <map>
#include <ostream>

#include "staging/archive/archive.h"

namespace mayfly {

struct TreeEntry {
  EntryType type = EntryType::kRegular;
  PreservedAttributes attributes;
  std::string contents;  ///< Of a regular file, or the target of a symlink.

  friend bool operator==(const TreeEntry&, const TreeEntry&) = default;
  friend void PrintTo(const TreeEntry& entry, std::ostream* output);
};

/// The contents of a directory, by relative path.
using Tree = std::map<std::string, TreeEntry>;

/// An archive in memory, with holes, a model of durability, and faults.
class SimulatedArchive final : public Archive {
 public:
  struct Operation {
    std::string_view name;  ///< The name of the system call.
    std::string path;
    std::string new_path;  ///< Of a rename.
  };

  struct Faults {
    bool is_read_only = false;
    /// Is called before each operation. An error replaces the operation.
    std::function<Status(const Operation&)> before_operation;
    /// Returns whether a read that bypasses the cache flips a bit. Cached reads are always right.
    std::function<bool(uint64_t file_size)> corrupts_read;
    std::function<void(const std::string& path)> on_hole_search;
  };

  SimulatedArchive();

  void set_faults(Faults faults) { faults_ = std::move(faults); }

  /// Creates `directory`, whose parent must exist, and adds `tree`. Pages of zeros become holes.
  void add_tree(const std::string& directory, const Tree& tree);
  Tree get_tree(const std::string& directory) const;

  /// Returns an archive with what is in this one now, as after a kill of all its users.
  SimulatedArchive make_copy() const;

  /// Returns the paths whose entry, data or attributes a power failure could lose.
  std::vector<std::string> get_unsynced_paths() const;
  uint64_t get_allocated_bytes(const std::string& path) const;

  Result<ArchiveAttributes> get_attributes(const std::string& path) override;
  Status set_mtime(const std::string& path, int64_t mtime_ns) override;
  Result<std::unique_ptr<ArchiveFile>> open_file(const std::string& path, OpenMode mode) override;
  Result<std::unique_ptr<ArchiveFile>> create_file(const std::string& path, uint32_t mode) override;
  Status set_mode(const std::string& path, uint32_t mode) override;
  Result<std::string> read_symlink(const std::string& path) override;
  Status make_symlink(const std::string& path, const std::string& target) override;
  Status make_link(const std::string& path, const std::string& new_path) override;
  Status rename_file(const std::string& path, const std::string& new_path) override;
  Status unlink_file(const std::string& path) override;
  Status make_directory(const std::string& path, std::optional<uint32_t> mode) override;
  Status remove_directory(const std::string& path) override;
  Result<std::unique_ptr<ArchiveListing>> open_directory(const std::string& path,
                                                         HiddenEntries hidden) override;
  Status sync_directory(const std::string& path, DirectoryUpdate update) override;

 private:
  struct Inode;
  class File;

  Status inject_fault(const Operation& operation, bool is_mutation = false) const;
  Result<std::shared_ptr<Inode>> find_inode(const Operation& operation,
                                            bool is_mutation = false) const;
  /// Removes "." and "..". Fails if a directory before ".." does not exist.
  Result<std::string> resolve_path(const std::string& path) const;
  Status modify_parent(const std::string& path);
  Result<std::shared_ptr<Inode>> create_inode(const Operation& operation, TreeEntry entry);
  std::vector<ListedEntry> list_directory(const std::string& path) const;

  Faults faults_;
  std::map<std::string, std::shared_ptr<Inode>> inodes_;  ///< By absolute path.
};

}  // namespace mayfly
