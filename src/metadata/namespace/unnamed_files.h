#pragma once

// An unnamed file begins as an orphan: its `OrphanIntent`, whose id is the file's, frees it once no
// node has it open. It lies in the shard of its future entry, so one mutation publishes its size,
// links it, unlinks its predecessor and erases that intent.

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<InodeGrant>> serve_request(MetadataOperation operation,
                                       const CreateUnnamedFile& request);
Task<Status> serve_request(MetadataOperation operation, const LinkFile& request);

}  // namespace mayfly
