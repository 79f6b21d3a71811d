#include "fs/imports/import_waits.h"

#include "base/planted_bug.h"
#include "metadata/imports/import_source.h"

namespace mayfly {
namespace {

/// Returns the reply that says that `part` has arrived or cannot be stored.
Task<Result<AwaitImport::Reply>> poll_until_settled(Client& client, const ImportPart& part,
                                                    ImportAccess access, Duration timeout) {
  const bool is_change = access == ImportAccess::kChange;
  const bool is_skipped = is_bug_planted(is_change ? "change_skips_import" : "read_skips_import");
  Deadline deadline = client.shards.make_deadline(timeout);
  std::optional<uint64_t> progress_count;
  for (Backoff backoff(client.node); may_be_importing(client, part.file) && !is_skipped;) {
    Result<AwaitImport::Reply> reply = co_await poll_import(client, part, deadline);
    if (!reply) co_return Error{EIO, reply.get_error().to_string()};
    const bool needs_other_node = is_change
                                      ? !client.shards.is_store_read_only()
                                      : access == ImportAccess::kReadNames && !reply->has_arrived;
    if (reply->is_read_only && needs_other_node) {
      co_await backoff.wait();
    } else if (reply->has_arrived || reply->unstored_source) {
      co_return reply;
    }
    if (progress_count && progress_count != reply->progress_count) {
      deadline = client.shards.make_deadline(timeout);
    }
    progress_count = reply->progress_count;
    if (deadline.has_passed()) {
      co_return make_error(EIO, "file {} was not staged in within the I/O timeout", part.file);
    }
  }
  co_return AwaitImport::Reply{.has_arrived = true, .is_importing = false};
}

Status check_arrival(const Result<AwaitImport::Reply>& reply, ImportAccess access) {
  RETURN_IF_ERROR(reply);
  if (access == ImportAccess::kChange && reply->is_read_only) return Error{EROFS};
  if (reply->has_arrived) return {};
  if (access == ImportAccess::kChange) return Error{ENOSPC};
  return Error{EIO, "a directory cannot be staged in while the store is full or read-only"};
}

Task<Result<AwaitImport::Reply>> wait_for_chunk(Client& client, FileRange range,
                                                ImportAccess access, Duration timeout) {
  const ImportPart part{range.file, range.begin / client.node.layout.chunk_size};
  if (client.arrived_chunks.contains(part.file, part.chunk_index)) {
    co_return AwaitImport::Reply{.has_arrived = true};
  }
  Result<AwaitImport::Reply> reply = co_await poll_until_settled(client, part, access, timeout);
  if (reply && reply->has_arrived && reply->is_importing && !reply->is_read_only) {
    client.arrived_chunks.add_chunk(part.file, part.chunk_index);
  }
  co_return reply;
}

/// Returns nothing for a range that the operation refuses.
std::vector<FileRange> split_access(const Layout& layout, FileId file, uint64_t offset,
                                    uint64_t length) {
  if (offset > kMaxFileSize || length > kMaxIoSize) return {};
  std::vector<FileRange> ranges;
  for (const ChunkPiece& piece : ChunkMap{layout, file}.split_range(offset, offset + length)) {
    ranges.push_back({file, piece.begin, piece.end});
  }
  return ranges;
}

/// Replaces `range` within `blocks` with the data of `source`.
Task<Status> overlay_source(Client& client, const SourceFile& source, FileRange range,
                            Duration timeout, BlockList& blocks) {
  const auto merged = std::make_shared<BlockList>(slice_blocks(blocks, 0, range.begin));
  const auto on_blocks = [merged](BlockList piece) -> Task<Status> {
    append_blocks(*merged, std::move(piece));
    co_return {};
  };
  const Status status = co_await run_detached(
      client.import_source->read_unstored_range(source, range.begin, range.end, on_blocks),
      client.shards.make_deadline(timeout));
  if (!status) co_return Error{EIO, status.get_error().to_string()};
  append_blocks(*merged, slice_blocks(blocks, range.end, kMaxFileSize));
  blocks = std::move(*merged);
  co_return {};
}

}  // namespace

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
  co_return check_arrival(co_await poll_until_settled(client, part, access, timeout), access);
}

Task<Status> wait_before_write(Client& client, FileId file, uint64_t offset, uint64_t length,
                               Duration timeout) {
  constexpr ImportAccess kAccess = ImportAccess::kChange;
  if (length == 0 || offset > kMaxFileSize || length > kMaxFileSize - offset) co_return {};
  // The range of a `fallocate` may have any number of chunks.
  const uint64_t chunk_size = client.node.layout.chunk_size;
  for (uint64_t begin = offset / chunk_size * chunk_size;
       begin < offset + length && may_be_importing(client, file); begin += chunk_size) {
    const FileRange range{file, begin, begin + chunk_size};
    CO_RETURN_IF_ERROR(
        check_arrival(co_await wait_for_chunk(client, range, kAccess, timeout), kAccess));
  }
  co_return {};
}

Task<Result<ReadResult>> read_importing_file(
    Client& client, FileId file, uint64_t offset, uint64_t length, Duration timeout,
    absl::FunctionRef<Task<Result<ReadResult>>()> read_stored) {
  // Nobody has written to a chunk that is missing, so the source has its contents at that moment.
  std::vector<std::pair<FileRange, ImportedPrefix>> unstored;
  for (const FileRange& range : split_access(client.node.layout, file, offset, length)) {
    CO_ASSIGN_OR_RETURN(const AwaitImport::Reply reply,
                        co_await wait_for_chunk(client, range, ImportAccess::kReadData, timeout));
    if (reply.unstored_source) unstored.emplace_back(range, *reply.unstored_source);
  }
  CO_ASSIGN_OR_RETURN(ReadResult result, co_await read_stored());
  for (auto& [range, prefix] : unstored) {
    range.end = std::min({range.end, prefix.end, offset + result.length});
    if (range.begin >= range.end) continue;
    CO_RETURN_IF_ERROR(
        co_await overlay_source(client, prefix.source, range, timeout, result.blocks));
  }
  co_return result;
}

}  // namespace mayfly
