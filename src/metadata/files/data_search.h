#pragma once

#include "metadata/protocol/messages.h"

namespace mayfly {

struct MetadataOperation;

/// Returns the ascending indexes of the first `max_count` chunks of `range` in which the shard
/// stores data.
struct FindDataChunks {
  MAYFLY_SHARD_REQUEST("metadata.find_data_chunks", kMetadata, kReadRecords);
  using Reply = std::vector<uint64_t>;

  static constexpr uint32_t kMaxCount = 256;

  FileRange range;
  uint32_t max_count = 0;

  bool is_valid() const { return max_count <= kMaxCount && range.end <= kMaxFileSize; }
};

Task<Result<FindDataChunks::Reply>> serve_request(MetadataOperation operation,
                                                  const FindDataChunks& request);

}  // namespace mayfly
