#include "fs/import_waits.h"

#include "base/planted_bug.h"
#include "fs/chunk_reads.h"

namespace mayfly {

bool may_be_importing(Client& client, FileId file) {
  if (!is_imported_id(file)) return false;
  const FileRef state = client.cache.get_file(file);
  const bool is_inode_known = state->inode.attributes.version > 0;
  return !is_inode_known || state->inode.attributes.is_importing;
}

Task<Result<AwaitImport::Reply>> poll_import(Client& client, const ImportPart& part,
                                             Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const AwaitImport::Reply reply,
                      co_await client.shards.call(get_inode_shard(part.file), AwaitImport{part},
                                                  {.deadline = deadline}));
  if (!reply.is_importing) client.cache.get_file(part.file)->inode.attributes.is_importing = false;
  co_return reply;
}

Task<Status> wait_for_part(Client& client, ImportPart part, ImportAccess access, Duration timeout) {
  const bool is_change = access == ImportAccess::kChange;
  if (is_bug_planted(is_change ? "change_skips_import" : "read_skips_import")) co_return {};
  Deadline deadline = client.shards.make_deadline(timeout);
  std::optional<uint64_t> progress_count;
  while (may_be_importing(client, part.file)) {
    const Result<AwaitImport::Reply> reply = co_await poll_import(client, part, deadline);
    if (reply.get_code() == ENOSPC && is_change) co_return reply.get_error();
    if (!reply) co_return Error{EIO, reply.get_error().to_string()};
    if (reply->has_arrived) break;
    if (is_change && client.shards.is_store_read_only()) co_return Error{EROFS};
    if (progress_count && progress_count != reply->progress_count) {
      deadline = client.shards.make_deadline(timeout);
    }
    progress_count = reply->progress_count;
    if (deadline.has_passed()) {
      co_return make_error(EIO, "file {} was not staged in within the I/O timeout", part.file);
    }
  }
  co_return {};
}

Task<Status> wait_for_range(Client& client, FileId file, uint64_t offset, uint64_t length,
                            ImportAccess access, Duration timeout) {
  if (offset > kMaxFileSize || length > kMaxIoSize) co_return {};  // The operation refuses it.
  const Layout& layout = client.node.layout;
  for (const FileRange& chunk : split_into_chunks(layout, {file, offset, offset + length})) {
    const ImportPart part{file, chunk.begin / layout.chunk_size};
    if (client.arrived_chunks.contains(part.file, part.chunk_index)) continue;
    CO_RETURN_IF_ERROR(co_await wait_for_part(client, part, access, timeout));
    if (may_be_importing(client, part.file)) {
      client.arrived_chunks.add_chunk(part.file, part.chunk_index);
    }
  }
  co_return {};
}

}  // namespace mayfly
