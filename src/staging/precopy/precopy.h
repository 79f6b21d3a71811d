#pragma once

#include "staging/transfer/copier.h"
#include "staging/transfer/worker_context.h"

namespace mayfly::staging {

/// Returns the copier of a background pass of stage-out. It gives each closed file that has no
/// current precopy one, and records it in a journal, so that it can be published without a store.
///
/// A precopy has a hidden name in the file's destination directory. If that does not exist, a
/// directory with a hidden name stands in for it, in the same way. So each gets the group, ACL and
/// layout of a direct write, and is published by a rename within one directory.
std::unique_ptr<Copier> create_precopier(WorkerContext& context, Attempt& attempt,
                                         FileSystem& file_system);

}  // namespace mayfly::staging
