#pragma once

#include <deque>

#include "fs/api/file_system.h"

namespace mayfly::s3 {

struct WalkedEntry {
  std::string key;  ///< That of a directory ends with a slash.
  FileId parent;
  DirectoryEntry entry;
};

/// Visits the files and directories of a tree in the byte order of their keys, from any key on, in
/// bounded memory. Methods run on the executor, one at a time.
///
/// That order differs from the order of names: the directory "a" has the key "a/", which follows
/// "a.txt". So a directory is deferred until a name beyond its key arrives.
class KeyWalker {
 public:
  /// Visits the keys that start with `prefix`. `directory` is that of the prefix's last slash.
  KeyWalker(FileSystem& file_system, FileId directory, std::string prefix);

  /// Skips all keys below `key`.
  void skip_to_key(std::string key);

  /// Returns nothing at the end. `expected_count` says how many entries are worth reading ahead.
  Task<Result<std::optional<WalkedEntry>>> read_next_entry(size_t expected_count);

  /// Visits the contents of the directory that was returned last, which are otherwise skipped.
  Status enter_directory(const WalkedEntry& directory);

 private:
  struct Level {
    FileId directory;
    std::string key;
    std::optional<std::string> resume_after = "";  ///< Nothing once all entries have been read.
    std::deque<DirectoryEntry> entries;            ///< In the order of their names.
    std::vector<DirectoryEntry> deferred;          ///< The last has the lowest key.
  };

  Task<Result<std::optional<DirectoryEntry>>> take_entry(Level& level, size_t expected_count);
  Task<Status> read_entries(Level& level, size_t expected_count);
  Task<Status> seek_name(Level& level, std::string_view name);

  FileSystem& file_system_;
  const std::string prefix_;
  std::string lowest_key_;
  std::vector<Level> levels_;
};

}  // namespace mayfly::s3
