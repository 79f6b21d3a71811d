#pragma once

#include <map>
#include <vector>

#include <boost/container/flat_set.hpp>

#include "checker/history.h"

namespace mayfly::checker {

/// The sequential specification of the directory tree.
///
/// It accepts the operations on an entry. Any other operation stands for the observation that its
/// `file` has as many names as its attributes say, or none if it has failed.
class NamespaceModel {
 public:
  enum class Effect : uint8_t { kImpossible, kNone, kChanged };

  /// Executes `operation` if its recorded result is possible in this state. An indeterminate
  /// operation is executed if it would succeed.
  Effect apply_operation(const Operation& operation);

  /// Returns whether the two operations touch a common entry, directory or link count in this
  /// state. Groups of operations that are not connected by this relation commute.
  bool are_dependent(const Operation& first, const Operation& second) const;

  friend bool operator<(const NamespaceModel& left, const NamespaceModel& right) {
    return std::tie(left.entries_, left.used_ids_) < std::tie(right.entries_, right.used_ids_);
  }

 private:
  /// `id` is 0 from an indeterminate creation until some operation observes the inode.
  struct Inode {
    FileId id;
    FileType type = FileType::kRegular;

    bool is_directory() const { return type == FileType::kDirectory; }
    friend auto operator<=>(const Inode&, const Inode&) = default;
  };
  struct Footprint;

  const Inode* find_inode(EntryKey key) const;
  std::optional<EntryKey> find_name(FileId file) const;
  uint32_t count_names(FileId file) const;
  bool is_removed(FileId file) const { return count_names(file) == 0; }
  bool are_same_file(EntryKey first, EntryKey second) const;
  bool has_entries(FileId directory) const;
  bool is_in_subtree(FileId directory, FileId subtree_root) const;
  /// Returns whether `operation` would be the first to observe the id of a directory.
  bool identifies_directory(const Operation& operation) const;

  /// Returns every error that applies. POSIX gives them no precedence.
  std::vector<int> get_errors(const Operation& operation) const;
  std::vector<int> get_rename_errors(const Operation& rename) const;
  Footprint get_footprint(const Operation& operation) const;

  Effect store_inode(const Operation& operation, FileType type);
  Effect observe_inode(const Operation& operation);

  std::map<EntryKey, Inode> entries_;
  boost::container::flat_set<FileId> used_ids_;
};

}  // namespace mayfly::checker
