#pragma once

#include "base/result.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// Fails with ENOTSUP if a file that one of `stage_ins` restores has another hard link among them.
/// A commit that replaces or removes the file changes the ctime of that link, which an overlapped
/// stage-in takes for a change of its contents. It blocks, and lists the inputs only if a restored
/// file has several links.
Status check_linked_inputs(const std::vector<Transfer>& stage_ins);

}  // namespace mayfly
