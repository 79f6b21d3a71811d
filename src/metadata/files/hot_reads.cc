#include "metadata/files/hot_reads.h"

#include "metadata/files/chunks.h"
#include "metadata/files/relay_table.h"

namespace mayfly {

Task<Result<ReadHotData::Reply>> serve_request(MetadataOperation operation,
                                               const ReadHotData& request) {
  MetadataShard& shard = operation.shard;
  ReadHotData::Reply reply;
  reply.plan = shard.get_relays().assign_relays(shard.get_context().get_view(),
                                                operation.get_sender().node, request);
  if (!request.accepts_data || reply.plan.has_relays()) co_return reply;
  const ReadData read{request.range};
  // After an error the reader sends a `ReadData`, whose error it reports.
  if (Result<BlockList> blocks = co_await serve_request(operation, read))
    reply.blocks = *std::move(blocks);
  co_return reply;
}

}  // namespace mayfly
