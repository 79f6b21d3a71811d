#pragma once

#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "metadata/protocol/attributes.h"

namespace mayfly {

/// A name in one of the kernel's directories.
struct KernelEntry {
  KernelEntry() = default;
  KernelEntry(uint64_t parent, std::string_view name);

  uint64_t parent_node = 0;
  uint64_t name_hash = 0;

  friend bool operator==(const KernelEntry&, const KernelEntry&) = default;

  template <typename State>
  friend State AbslHashValue(State state, const KernelEntry& entry) {
    return State::combine(std::move(state), entry.parent_node, entry.name_hash);
  }
};

/// Assigns the node ids by which the kernel names inodes. Thread-safe.
///
/// A node id is normally the file id. But the kernel keeps one entry for each directory node, and a
/// lookup that finds the node under another parent must move that entry. That fails with ESTALE
/// during any rename between directories, and with ELOOP if the kernel's tree is outdated. So a
/// directory that has moved without the kernel gets an *alias*: a new node id for the same file.
/// So does one that the kernel takes for removed, because it has had the name that a call removed.
///
/// The alias of any other file is a *placeholder*. It only makes the kernel send a RENAME or
/// UNLINK, which have names and no node. Requests for it are refused, so it needs no row in the
/// table.
class DirectoryNodes {
 public:
  /// The id in the attributes of a placeholder whose file is unknown.
  static constexpr FileId kPlaceholderFile{UINT64_MAX - 3};

  /// When `memory_bytes` are used, the table forgets where the kernel has its directories.
  explicit DirectoryNodes(uint64_t memory_bytes);

  FileId get_file_id(uint64_t node) const;

  /// Returns the nodes that the kernel may have for `directory`.
  std::vector<uint64_t> list_nodes(FileId directory) const;

  /// Returns false only if the kernel has never had a file as `name` in `directory`.
  bool may_have_entry(FileId directory, std::string_view name) const;

  /// Returns whether `file`, a result of `get_file_id`, stands for a placeholder.
  static bool is_placeholder(FileId file);

  /// Returns the directory in which the kernel has `node`, or the root if the table does not know.
  FileId get_parent_id(uint64_t node) const;

  /// Returns the node id for a reply that `entry` is `file`, and counts the kernel's reference.
  /// With `needs_alias`, it differs from the id that the kernel has for the file's other entries.
  uint64_t add_reference(KernelEntry entry, const Attributes& file, bool needs_alias = false);
  void remove_references(uint64_t node, uint64_t count);

  /// Returns the directory that the kernel has as `entry`, if the table knows one.
  std::optional<FileId> find_directory(KernelEntry entry) const;

  /// These record an `rmdir` or a rename that the kernel has made itself.
  void remove_entry(KernelEntry entry);
  void move_entry(KernelEntry source, KernelEntry target);

 private:
  struct Node {
    FileId file;
    KernelEntry entry;
    uint64_t reference_count = 0;
    bool is_dead = false;  ///< The kernel's inode has S_DEAD.
  };

  uint64_t select_node(KernelEntry entry, FileId directory, bool needs_alias);
  size_t get_filter_index(KernelEntry entry) const;
  void mark_dead(KernelEntry entry);
  void link_node(uint64_t node, KernelEntry entry);
  void unlink_node(uint64_t node);

  const size_t max_node_count_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Node> nodes_;
  absl::flat_hash_map<KernelEntry, uint64_t> nodes_by_entry_;
  /// By hash. A collision can cost a hidden call a placeholder.
  std::vector<bool> entry_filter_ = std::vector<bool>(size_t{1} << 20);
  size_t alias_count_ = 0;
  uint64_t alias_serial_ = 0;
};

}  // namespace mayfly
