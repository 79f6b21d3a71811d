#pragma once

#include "metadata/metadata_shard.h"
#include "metadata/protocol/restore_messages.h"

namespace mayfly {

Task<Result<FileId>> serve_request(MetadataOperation operation, const BeginImport& request);
Task<Result<AwaitImport::Reply>> serve_request(MetadataOperation operation,
                                               const AwaitImport& request);
Task<Status> serve_request(MetadataOperation operation, const ImportEntry& request);
Task<Result<RestoreEntry::Reply>> serve_request(MetadataOperation operation,
                                                const RestoreEntry& request);
Task<Result<std::string>> serve_request(MetadataOperation operation,
                                        const GetRestoredSource& request);
Task<Result<uint64_t>> serve_request(MetadataOperation operation, const ImportChunk& request);
Task<Result<GetImportState::Reply>> serve_request(MetadataOperation operation,
                                                  const GetImportState& request);
Task<Result<ListImportFailures::Reply>> serve_request(MetadataOperation operation,
                                                      const ListImportFailures& request);

}  // namespace mayfly
