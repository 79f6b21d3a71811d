#include "staging/precopy/retained_precopies.h"

#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/checkpoint/control_links.h"
#include "staging/precopy/precopy_records.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// Sets only the passes. A checkpoint that cannot be read may need everything.
RetainedPrecopies find_committed_passes(Archive& archive, const std::string& precopy_directory) {
  RetainedPrecopies all_passes{.first_committed_pass = 0};
  const Result<std::vector<ControlLink>> links = read_control_links(archive, precopy_directory);
  if (!links) return all_passes;
  RetainedPrecopies passes{.last_committed_pass = links->empty() ? UINT64_MAX : 0};
  for (const ControlLink& link : *links) {
    if (!link.found_target) return all_passes;
    const auto manifest =
        CheckpointDirectory(get_parent_path(*link.found_target), 0).load_manifest(archive);
    if (!manifest || !*manifest) return all_passes;
    const CommittedResults results = (*manifest)->find_results(precopy_directory);
    passes.first_committed_pass = std::min(passes.first_committed_pass, results.first_pass);
    passes.last_committed_pass = std::max(passes.last_committed_pass, results.last_pass);
  }
  return passes;
}

}  // namespace

Result<RetainedPrecopies> find_retained_precopies(Archive& archive,
                                                  const std::string& precopy_directory) {
  RetainedPrecopies retained = find_committed_passes(archive, precopy_directory);
  ASSIGN_OR_RETURN(const auto records, read_retention_records(archive, precopy_directory));
  // A record shows that the job had a checkpoint, even if its link is missing.
  if (retained.first_committed_pass == UINT64_MAX && !records.empty())
    retained.first_committed_pass = 0;
  for (const RetentionRecord& record : records) {
    if (record.saving_pass < retained.first_committed_pass) retained.obsolete_ids.insert(record.id);
  }
  return retained;
}

}  // namespace mayfly::staging
