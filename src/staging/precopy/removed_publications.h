#pragma once

// A file that `mayfly stage-out` has published is a result (see publication_journal.h), but has no
// precopy that a commit could retire. So it gets a removal record once the job has removed it.

#include <absl/container/flat_hash_map.h>

#include "staging/job/drain_context.h"
#include "staging/precopy/precopy_records.h"

namespace mayfly::staging {

/// The drain leader's part, for one stage-out of a job with a checkpoint.
class RemovedPublications {
 public:
  using ArchiveCaller = std::function<Task<Status>(std::function<Status(Archive&)>)>;

  /// The arguments must outlive the object.
  RemovedPublications(DrainContext& context, const Transfer& stage_out)
      : context_(context), stage_out_(stage_out) {}

  /// Follows the passes of a commit, and precedes the removals that wait for those. With
  /// `has_predecessor`, another leader may have made commits.
  Task<Status> update_records(ArchiveCaller call_archive, bool has_predecessor);

 private:
  struct PublishedFile {
    std::string store_path;
    FileIdentity version;
    bool is_removed = false;

    uint64_t compute_key() const;
  };

  Task<Status> find_removed_files(std::vector<PublishedFile>& files) const;

  DrainContext& context_;
  const Transfer& stage_out_;
  absl::flat_hash_map<uint64_t, bool> recorded_states_;  ///< `is_removed`, by key.
  std::optional<uint64_t> checked_serial_;  ///< The round that preceded the last update.
};

}  // namespace mayfly::staging
