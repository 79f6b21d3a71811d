#pragma once

#include "staging/archive/archive_source.h"
#include "staging/transfer/takeover.h"

namespace mayfly::staging {

/// Returns a source that calls `local_source`, and reads through another node's while the archive
/// is stalled on this one. Only the node that imports a part stores it, so a late read is dropped.
/// `environment` and `takeover` must outlive the result.
std::unique_ptr<ImportSource> create_hedged_source(const StagingEnvironment& environment,
                                                   TakeoverPlanner& takeover,
                                                   std::unique_ptr<SharedSource> local_source);

}  // namespace mayfly::staging
