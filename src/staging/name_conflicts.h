#pragma once

#include <absl/container/flat_hash_set.h>

#include "staging/archive.h"
#include "staging/transfer_ledger.h"

namespace mayfly::staging {

/// The archive paths to which several ledgers have copied different contents, so that one may have
/// overwritten the others. The methods block.
class NameConflicts {
 public:
  /// `directories` are the ledgers' archive directories without aliases.
  explicit NameConflicts(std::vector<std::string> directories);

  Status find_conflicts(const std::vector<TransferLedger*>& ledgers);

  /// Returns whether some paths differ only in case, and need `read_similar_paths`.
  bool has_similar_paths() const { return !similar_files_.empty(); }

  /// Counts such paths as conflicts unless each has its own contents in `archive`.
  void read_similar_paths(Archive& archive);

  /// Fails the records of the conflicting paths with EEXIST.
  Status reject_conflicts(const std::vector<TransferLedger*>& ledgers) const;

 private:
  struct SimilarFile {
    std::string path;
    uint64_t checksum = 0;
  };

  using FileHandler = std::function<void(const std::string& path, uint64_t checksum)>;
  Status visit_files(const std::vector<TransferLedger*>& ledgers, const FileHandler& on_file) const;

  const std::vector<std::string> directories_;
  std::vector<size_t> overlapping_indexes_;
  std::vector<SimilarFile> similar_files_;
  absl::flat_hash_set<uint64_t> conflicts_;         ///< Hashes of paths.
  absl::flat_hash_set<uint64_t> folded_conflicts_;  ///< Hashes of folded paths.
};

}  // namespace mayfly::staging
