#pragma once

#include <atomic>

#include <absl/container/flat_hash_set.h>

#include "staging/archive/archive.h"
#include "staging/report/transfer_ledger.h"

namespace mayfly::staging {

/// The archive paths to which several ledgers have copied different contents, so that one may have
/// overwritten the others. The methods block.
class NameConflicts {
 public:
  /// `directories` are the ledgers' archive directories without aliases.
  explicit NameConflicts(std::vector<std::string> directories);

  Status find_conflicts(const std::vector<TransferLedger*>& ledgers);

  /// Returns whether some paths may be one in the archive, and need `read_similar_paths`.
  bool has_similar_paths() const { return !similar_files_.empty(); }

  /// Counts such paths as conflicts if they lead to one file in `archive`.
  void read_similar_paths(Archive& archive, std::atomic<uint64_t>& step_count);

  /// Fails the records of the conflicting paths with EEXIST.
  Status reject_conflicts(const std::vector<TransferLedger*>& ledgers) const;

 private:
  struct SimilarFile {
    std::string path;
    uint64_t checksum = 0;
    std::optional<ArchiveAttributes> attributes;
  };

  using FileHandler = std::function<void(const std::string& path, uint64_t checksum)>;
  Status visit_files(const std::vector<TransferLedger*>& ledgers, const FileHandler& on_file) const;
  void compare_files(Archive& archive, const std::vector<const SimilarFile*>& files,
                     std::atomic<uint64_t>& step_count);

  const std::vector<std::string> directories_;
  std::vector<size_t> overlapping_indexes_;
  std::vector<SimilarFile> similar_files_;
  absl::flat_hash_set<uint64_t> conflicts_;  ///< Hashes of paths.
};

}  // namespace mayfly::staging
