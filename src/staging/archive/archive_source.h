#pragma once

#include "metadata/imports/import_source.h"
#include "staging/transfer/environment.h"

namespace mayfly::staging {

/// Returns the `SourceFile::filter` for the top directory of `transfer`.
std::string encode_source_filter(const Transfer& transfer);

/// A source that also reads for other nodes.
class SharedSource : public ImportSource {
 public:
  /// As `read_range`, but ahead of the background reads. The caller limits its concurrency.
  virtual Task<Result<uint64_t>> read_for_peer(SourceFile file, uint64_t begin, uint64_t end,
                                               BlockHandler on_blocks) = 0;
};

/// Returns the source through which overlapped stage-in reads the archive, within the limits of
/// `environment.throttle`. `environment` must outlive it.
std::unique_ptr<SharedSource> create_archive_source(const StagingEnvironment& environment);

}  // namespace mayfly::staging
