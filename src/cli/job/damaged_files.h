#pragma once

#include "cli/output/store_status.h"

namespace mayfly {

/// Returns EIO if `status` lists damaged files. The error names those that a brief search of this
/// node's mount finds.
Status check_damaged_files(const StoreAccess& store, const StoreStatus& status);

}  // namespace mayfly
