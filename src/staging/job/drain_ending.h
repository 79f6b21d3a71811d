#pragma once

#include "staging/archive/archive_wait.h"

namespace mayfly::staging {

/// Tells the drain of `plan` that COMMAND has ended, and waits for its running pass and its last
/// commits for as long as `wait` allows. Returns what those commits lack.
Task<std::vector<UncommittedFiles>> end_drain(const StageOutPlan& plan, StageOutDriver& driver,
                                              ArchiveWait& wait);

}  // namespace mayfly::staging
