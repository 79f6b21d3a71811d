#pragma once

#include <absl/container/flat_hash_set.h>

#include "staging/archive.h"

namespace mayfly::staging {

/// The precopies that have outlasted their files, because a commit included them.
struct RetainedPrecopies {
  absl::flat_hash_set<uint64_t> obsolete_ids;  ///< Later commits have followed.
  bool has_needed_precopy = false;
};

/// Compares the journals of `precopy_directory` with the manifests of its job. It blocks.
Result<RetainedPrecopies> find_retained_precopies(Archive& archive,
                                                  const std::string& precopy_directory);

}  // namespace mayfly::staging
