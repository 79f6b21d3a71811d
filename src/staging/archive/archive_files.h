#pragma once

// Blocking helpers for the hidden entries that precopies and checkpoints keep in the archive.

#include <functional>

#include <absl/functional/function_ref.h>

#include "staging/archive/archive.h"

namespace mayfly::staging {

/// Independent archive operations. The daemons and `mayfly recover` each run them concurrently in
/// their own way.
struct ArchiveStep {
  size_t operation_count = 0;
  std::function<Status(Archive&, size_t index)> run_operation;
  /// The bytes that an operation reads and writes, for `ArchiveLimits`. None if it is empty.
  std::function<uint64_t(size_t index)> count_bytes;
};

Status ignore_error(const Status& status, int code);

/// Returns nothing if `path` does not exist.
Result<std::optional<ArchiveAttributes>> find_entry(Archive& archive, const std::string& path);

/// Calls `on_entry` for each entry of the directory `path`, hidden ones included.
Status visit_entries(Archive& archive, const std::string& path,
                     absl::FunctionRef<Status(const ListedEntry&)> on_entry);

/// Removes `path`, and everything below it if it is a directory. Succeeds if it does not exist.
Status remove_tree(Archive& archive, const std::string& path, EntryType type);

/// Calls `on_line` for each line. A last line without a newline is an unfinished append, and is
/// skipped. An error names the file and the line.
Status read_lines(Archive& archive, const std::string& path,
                  absl::FunctionRef<Status(std::string_view)> on_line);

/// Writes `text` at `offset` and syncs it. Offset 0 creates the file, but does not sync its entry.
Status write_text(Archive& archive, const std::string& path, uint64_t offset,
                  std::string_view text);

/// Replaces the file `path`, which has one writer, atomically. It does not sync the directory.
Status replace_text(Archive& archive, const std::string& path, std::string_view text);

/// Returns the CRC-64/XZ of the regular file or the symlink `path`, which has `attributes`.
Result<uint64_t> read_checksum(Archive& archive, const std::string& path,
                               const ArchiveAttributes& attributes);

}  // namespace mayfly::staging
