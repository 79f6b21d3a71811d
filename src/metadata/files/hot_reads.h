#pragma once

#include "metadata/metadata_shard.h"
#include "metadata/protocol/relay_messages.h"

namespace mayfly {

Task<Result<ReadHotData::Reply>> serve_request(MetadataOperation operation,
                                               const ReadHotData& request);

}  // namespace mayfly
