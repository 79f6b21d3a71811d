#pragma once

#include <absl/container/btree_map.h>

#include "metadata/protocol/attributes.h"
#include "staging/report/report_format.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {

/// A file in the archive that was synced, read back and found equal to one version of a store file.
struct VerifiedCopy {
  uint64_t store_version = 0;
  /// While the archive file has these, nothing has modified or replaced it.
  ArchiveAttributes attributes;
  uint64_t checksum = 0;
  std::string sha256;   ///< Empty if it was not computed.
  std::string warning;  ///< That of its publication.

  /// Returns whether this is what `transfer` would write for the store file `source` now.
  bool is_current(const Attributes& source, const Transfer& transfer) const;

  /// Records the ctime that closing or renaming has given the file, which is at `path`. Fails if
  /// its size has changed. It blocks.
  Status update_ctime(Archive& archive, const std::string& path);

  FileRecord make_record(CopyMethod method) const;
};

/// The `FileRecord::warning` for a file with `WriteInterruption::kSuperseded`.
inline constexpr std::string_view kSupersededDeathWarning =
    "the file may be incomplete: a writer died before closing it, and a later one did not truncate "
    "it";

/// The same for a file with any other mark, or with a writer.
inline constexpr std::string_view kUnclosedFileWarning =
    "the file may be incomplete: its writer had not closed it";

/// Returns how many copies fit into a table that has an eighth of staging's `memory_bytes`.
constexpr size_t get_copy_table_capacity(uint64_t memory_bytes) { return memory_bytes / 8 / 256; }

/// The copies that this node has durably published, so that a repeated stage-out can skip them. It
/// is a cache: a file whose entry was evicted, or whose node has died, is copied again.
class PublishedCopies {
 public:
  explicit PublishedCopies(size_t capacity) : capacity_(capacity) {}

  /// Returns the copy at `path` if it is current for `source`. The caller must compare its
  /// attributes.
  std::optional<VerifiedCopy> find_copy(const Attributes& source, std::string_view path,
                                        const Transfer& transfer) const;
  /// Returns whether any version of `file` has been published as `path`.
  bool has_copy(FileId file, std::string_view path) const;
  bool has_file(FileId file) const;
  /// Removes and returns the copy at `path`, whichever version of `file` it has.
  std::optional<VerifiedCopy> take_copy(FileId file, std::string_view path);
  void add_copy(FileId file, std::string_view path, VerifiedCopy copy);

 private:
  const size_t capacity_;
  /// By the hashes of the file's id and of the archive path.
  absl::btree_map<std::pair<uint64_t, uint64_t>, VerifiedCopy> copies_;
};

}  // namespace mayfly::staging
