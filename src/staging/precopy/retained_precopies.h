#pragma once

#include <absl/container/flat_hash_set.h>

#include "staging/archive/archive.h"

namespace mayfly::staging {

/// The precopies that have outlasted their files, because a commit included them.
struct RetainedPrecopies {
  absl::flat_hash_set<uint64_t> obsolete_ids;  ///< Later commits have followed.
  /// See `PassOptions::first_committed_pass`. It is UINT64_MAX if no commit relies on a pass.
  uint64_t first_committed_pass = UINT64_MAX;
  /// The highest `CommittedResults::last_pass`, or UINT64_MAX if that is unknown.
  uint64_t last_committed_pass = UINT64_MAX;
};

/// Compares the journals of `precopy_directory` with the manifests of its job. It blocks.
Result<RetainedPrecopies> find_retained_precopies(Archive& archive,
                                                  const std::string& precopy_directory);

}  // namespace mayfly::staging
