#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "frontend/fuse/mount/reply.h"
#include "fs/api/client_memory.h"
#include "fs/api/file_system.h"

namespace mayfly {

/// An open directory. Its listing starts with "." and "..". The stream holds a cursor and the
/// previous reply, of which the kernel asks again for whatever did not fit the caller's buffer.
/// Seeking further back lists anew. If the entries before the offset differ by then, the listing
/// omits the names that preceded it, or fails with EINVAL if the node had no memory to record them.
class DirectoryStream {
 public:
  /// The size of replies while the node's clients hold much memory.
  static constexpr size_t kSmallReplyBytes = kKiB;
  /// What a stream with such a reply takes, with its entries in the mount's tables.
  static constexpr uint64_t kMinChargeBytes = 2 * kKiB;

  /// `charge` has `kMinChargeBytes`.
  DirectoryStream(FileSystem& file_system, FileId directory, FileId parent, ClientCharge charge)
      : file_system_(file_system),
        parent_(parent),
        cursor_{directory},
        charge_(std::move(charge)) {}

  /// Returns entries from `offset` that fit into `max_size` bytes; none at the end. The kernel
  /// serializes the calls for one stream.
  Task<Result<ListingReply>> read_entries(uint64_t offset, size_t max_size);

  FileId get_directory() const { return cursor_.directory; }

 private:
  /// Returns the first entries of a new listing that begins at `offset` and omits `omitted_names`.
  std::vector<DirectoryEntry> restart_listing(uint64_t offset,
                                              absl::flat_hash_set<uint64_t> omitted_names);
  void erase_omitted_entries(std::vector<DirectoryEntry>& entries) const;
  void record_names(const std::vector<DirectoryEntry>& entries);

  /// Returns the hashes of all names before `offset`, if they are recorded.
  std::optional<absl::flat_hash_set<uint64_t>> find_preceding_names(uint64_t offset) const;
  uint64_t count_history_bytes() const;

  /// Makes `entries`, which begin at `first_offset_`, begin at the index of `offset` and be empty
  /// only at the end of the listing.
  Task<Status> seek_entries(std::vector<DirectoryEntry>& entries, uint64_t offset);
  void retain_entries(const std::vector<DirectoryEntry>& entries);

  FileSystem& file_system_;
  const FileId parent_;
  DirectoryCursor cursor_;
  ClientCharge charge_;
  uint64_t first_offset_ = 0;  ///< The offset of the first of the retained entries.
  std::string retained_;       ///< Encoded entries. Is empty before the first read.
  absl::flat_hash_map<uint64_t, uint64_t> name_history_;  ///< Hashes, by the following offset.
  absl::flat_hash_set<uint64_t> omitted_names_;           ///< Hashes.
};

}  // namespace mayfly
