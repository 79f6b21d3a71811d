#include "staging/precopy/retained_precopies.h"

#include "staging/checkpoint/checkpoint_commit.h"
#include "staging/checkpoint/control_links.h"
#include "staging/precopy/precopy_records.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// See `PassOptions::first_committed_pass`. A checkpoint that cannot be read may need everything.
uint64_t find_first_committed_pass(Archive& archive, const std::string& precopy_directory) {
  const Result<std::vector<ControlLink>> links = read_control_links(archive, precopy_directory);
  if (!links) return 0;
  uint64_t pass = UINT64_MAX;
  for (const ControlLink& link : *links) {
    if (!link.found_target) return 0;
    const auto manifest =
        CheckpointDirectory(get_parent_path(*link.found_target), 0).load_manifest(archive);
    if (!manifest || !*manifest) return 0;
    pass = std::min(pass, (*manifest)->find_results(precopy_directory).first_pass);
  }
  return pass;
}

}  // namespace

Result<RetainedPrecopies> find_retained_precopies(Archive& archive,
                                                  const std::string& precopy_directory) {
  RetainedPrecopies retained{.first_committed_pass =
                                 find_first_committed_pass(archive, precopy_directory)};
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
