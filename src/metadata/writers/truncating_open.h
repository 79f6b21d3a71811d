#pragma once

// Opening a file with O_TRUNC in one request.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Acts as `AddWriter`. If the file has no writer, the same mutation truncates it to size 0.
struct AddTruncatingWriter {
  MAYFLY_SHARD_REQUEST("metadata.add_truncating_writer", kMetadata, kMutate);
  struct Reply {
    InodeGrant grant;
    bool has_truncated = false;
  };

  FileId file;
  SyncReport sync;
  FileId released;  ///< See `RemoveEntry`.
  bool is_write_only = false;
};

Task<Result<AddTruncatingWriter::Reply>> serve_request(MetadataOperation operation,
                                                       const AddTruncatingWriter& request);

}  // namespace mayfly
