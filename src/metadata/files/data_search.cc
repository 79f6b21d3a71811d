#include "metadata/files/data_search.h"

#include "metadata/metadata_shard.h"

namespace mayfly {

Task<Result<FindDataChunks::Reply>> serve_request(MetadataOperation operation,
                                                  const FindDataChunks& request) {
  const uint64_t chunk_size = operation.shard.get_context().layout.chunk_size;
  const FileRange& range = request.range;
  FindDataChunks::Reply indexes;
  for (uint64_t offset = range.begin; indexes.size() < request.max_count;) {
    const auto data = operation.shard.get_store().find_next_range(range.file, offset, 1);
    if (!data || data->file != range.file || data->begin >= range.end) break;
    indexes.push_back(data->begin / chunk_size);
    offset = (indexes.back() + 1) * chunk_size;
  }
  co_return indexes;
}

}  // namespace mayfly
