#pragma once

#include "metadata/imports/import_source.h"
#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// Returns the `SourceFile::filter` for the top directory of `transfer`.
std::string encode_source_filter(const Transfer& transfer);

/// Returns the source through which overlapped stage-in reads the archive, within the limits of
/// `environment.throttle`. `environment` must outlive it.
std::unique_ptr<ImportSource> create_archive_source(const StagingEnvironment& environment);

}  // namespace mayfly::staging
