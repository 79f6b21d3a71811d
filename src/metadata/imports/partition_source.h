#pragma once

#include <memory>

#include "base/executor.h"
#include "metadata/imports/import_source.h"

namespace mayfly {

/// Returns `source`, which runs on the partition `owner`, for use on another partition. Handlers
/// run on the caller's partition.
std::unique_ptr<ImportSource> create_partition_source(ImportSource& source, Executor& owner);

}  // namespace mayfly
