#include "metadata/files/whole_files.h"

#include "metadata/namespace/entries.h"

namespace mayfly {

std::optional<FileRange> CreateWholeFile::find_created_range(const ShardStore& store) const {
  const std::optional<Entry> entry = load_record(store, make_entry_key(name));
  if (!entry) return std::nullopt;
  return FileRange{entry->file, 0, size};
}

Task<Status> serve_request(MetadataOperation operation, CreateWholeFile& request) {
  MetadataShard& shard = operation.shard;
  const NodeContext& context = shard.get_context();
  if (request.size > context.layout.chunk_size) co_return Error{EINVAL};
  CO_ASSIGN_OR_RETURN(const LatchedEntry existing,
                      co_await latch_entry(shard, request.name, kNoTransaction));
  if (existing.entry) co_return Error{EEXIST};

  Inode inode{.mode = request.mode & kModeMask,
              .size = request.size,
              .mtime_ns = request.mtime_ns,
              .ctime_ns = context.executor.get_wall_time_ns()};
  Mutation mutation;
  const FileId file{shard.allocate_id(mutation)};
  put_inode(mutation, file, inode);
  put_record(mutation, make_entry_key(request.name), {file});
  if (request.size > 0)
    mutation.data.push_back({{file, 0, request.size}, std::move(request.blocks)});
  co_return operation.attempt.submit_with_reply(std::move(mutation));
}

}  // namespace mayfly
