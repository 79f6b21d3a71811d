#include "metadata/imports/import_requests.h"

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "metadata/namespace/entries.h"

namespace mayfly {
namespace {

constexpr uint32_t kDestinationMode = 0755;

/// Fails if the sender is no longer the primary that waits for this attempt.
Status submit_fenced_mutation(MetadataOperation operation, Mutation mutation) {
  if (is_bug_planted("import_not_fenced")) {
    return operation.shard.get_primary().submit_mutation(std::move(mutation));
  }
  return operation.attempt.submit_mutation(std::move(mutation));
}

/// Adds the entry `name`, and an inode with the attributes of `source`.
FileId add_imported_entry(const MetadataShard& shard, Mutation& mutation, const EntryName& name,
                          const SourceEntry& source, const RestoreEntry* restoration = nullptr) {
  const NodeContext& context = shard.get_context();
  Inode inode{.type = source.type,
              .mode = source.mode & kModeMask,
              .size = source.file.size,
              .mtime_ns = source.file.mtime_ns,
              .ctime_ns = context.executor.get_wall_time_ns(),
              .symlink_target = source.symlink_target};
  if (source.type == FileType::kDirectory) {
    inode.parent = name.directory;
    inode.birth_time_ns = inode.mtime_ns;
  }
  if (restoration != nullptr) {
    inode.origin = restoration->origin;
    inode.has_killed_synced_writer = inode.has_crashed_writer = restoration->has_dead_writer;
  }
  inode.chunk_limit =
      std::max(inode.chunk_limit, divide_rounding_up(inode.size, context.layout.chunk_size));
  FileId file{shard.allocate_id(mutation)};
  if (!source.file.path.empty()) {
    file.value |= kImportedIdBit;
    const bool is_lazy = restoration != nullptr && !restoration->has_dead_writer;
    add_import(shard, mutation, file, inode, source, is_lazy);
  }
  put_inode(mutation, file, inode);
  put_record(mutation, make_entry_key(name), {file, source.type});
  return file;
}

/// Adds the directory of `request`, and returns its id.
Result<FileId> add_destination(const MetadataShard& shard, Mutation& mutation,
                               const BeginImport& request) {
  const SourceEntry source{{.path = request.source_path,
                            .mtime_ns = shard.get_context().executor.get_wall_time_ns(),
                            .filter = request.filter},
                           FileType::kDirectory,
                           kDestinationMode};
  if (request.name.empty()) {
    ASSIGN_OR_RETURN(Inode root, shard.load_inode(kRootDirectory));
    add_import(shard, mutation, kRootDirectory, root, source);
    put_inode(mutation, kRootDirectory, root);
    return kRootDirectory;
  }
  const EntryName name{request.parent, request.name};
  const std::optional<Entry> entry = shard.load_entry(name);
  if (!entry) return add_imported_entry(shard, mutation, name, source);
  if (entry->type != FileType::kDirectory || !request.source_path.empty()) return Error{EEXIST};
  return entry->file;
}

/// Returns nothing if the source is missing or has another type.
Task<Result<std::optional<SourceEntry>>> read_restored_entry(MetadataShard& shard,
                                                             const RestoreEntry& request) {
  const int64_t now_ns = shard.get_context().executor.get_wall_time_ns();
  if (request.source_path.empty())
    co_return SourceEntry{{.mtime_ns = now_ns}, FileType::kDirectory, kDestinationMode};
  CO_ASSIGN_OR_RETURN(ImportSource* const source, shard.get_imports().get_importer().get_source());
  Result<SourceEntry> entry =
      co_await source->read_entry(request.source_path, request.filter, true);
  if (entry ? entry->type != request.type
            : entry.get_code() == ENOENT || entry.get_code() == ENOTSUP)
    co_return std::nullopt;
  CO_RETURN_IF_ERROR(entry);
  if (entry->type == FileType::kDirectory) entry->file.path.clear();
  co_return *std::move(entry);
}

Task<Status> store_blocks(MetadataOperation operation, FileId file, BlockList blocks) {
  CO_RETURN_IF_ERROR(co_await operation.attempt.reserve_space(estimate_block_space(blocks)));
  const FileRange range{file, blocks.front().offset, blocks.back().get_end()};
  const uint64_t byte_count = count_visible_bytes(blocks);
  Mutation mutation;
  mutation.data.push_back({range, std::move(blocks)});
  CO_RETURN_IF_ERROR(submit_fenced_mutation(operation, std::move(mutation)));
  CO_RETURN_IF_ERROR(co_await operation.shard.get_primary().wait_for_commit());
  operation.shard.get_context().counters.staged_in_bytes += byte_count;
  co_await operation.shard.get_context().store.wait_for_memory();
  co_return {};
}

Task<Result<uint64_t>> copy_chunk(MetadataOperation operation, const ImportChunk& request) {
  const FileRange& range = request.range;
  Importer& importer = operation.shard.get_imports().get_importer();
  CO_ASSIGN_OR_RETURN(ImportSource* const source, importer.get_source());
  // A full store would otherwise read the same bytes from the source at each retry. Checking
  // always would make the backups promise space for every request that only waits.
  if (importer.has_refused_last_chunk) {
    CO_RETURN_IF_ERROR(
        co_await operation.attempt.check_space({std::min(range.end - range.begin, kMaxIoSize)}));
  }

  const ImportPart part{range.file, range.begin / operation.shard.get_context().layout.chunk_size};
  const auto served = importer.served_chunks.emplace(part, std::stop_source());
  const absl::Cleanup erase_served = [&] { importer.served_chunks.erase(served); };
  if (request.is_demanded) served->second.request_stop();
  const auto on_blocks = std::bind_front(store_blocks, operation, range.file);
  co_return co_await source->read_range(request.source, range.begin, range.end,
                                        served->second.get_token(), on_blocks);
}

}  // namespace

Task<Result<FileId>> serve_request(MetadataOperation operation, const BeginImport& request) {
  MetadataShard& shard = operation.shard;
  const RecordKey<FileId> token_key = make_import_token_key(request.token);
  if (const auto directory = load_record(shard.get_store(), token_key)) co_return *directory;
  Mutation mutation;
  CO_ASSIGN_OR_RETURN(const FileId directory, add_destination(shard, mutation, request));
  put_record(mutation, token_key, directory);
  CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  shard.get_imports().start_background_imports();
  co_return directory;
}

Task<Result<AwaitImport::Reply>> serve_request(MetadataOperation operation,
                                               const AwaitImport& request) {
  ImportScheduler& imports = operation.shard.get_imports();
  const bool is_read_only = operation.attempt.is_read_only();
  // The other node may have shown an inode that this copy has yet to receive.
  if (is_read_only && !operation.shard.load_inode(request.part.file) &&
      !is_bug_planted("missing_inode_has_arrived")) {
    co_return Error{kNotServing};
  }
  Result<bool> has_arrived = imports.has_part_arrived(request.part);
  if (has_arrived && !*has_arrived && !is_read_only) {
    has_arrived = co_await imports.await_part(request.part);
  }
  const bool is_store_full = has_arrived.get_code() == ENOSPC;
  if (is_store_full) has_arrived = imports.has_part_arrived(request.part);
  CO_RETURN_IF_ERROR(has_arrived);

  const std::optional<Import> import = load_import(operation.shard.get_store(), request.part.file);
  AwaitImport::Reply reply{*has_arrived, import || is_read_only,
                           imports.get_importer().progress_count, is_read_only};
  if (!*has_arrived && (is_store_full || is_read_only)) {
    reply.unstored_source = {import->source, import->end};
  }
  co_return reply;
}

Task<Status> serve_request(MetadataOperation operation, const ImportEntry& request) {
  MetadataShard& shard = operation.shard;
  if (shard.load_entry(request.name)) co_return {};
  CO_ASSIGN_OR_RETURN(ImportSource* const source, shard.get_imports().get_importer().get_source());
  CO_ASSIGN_OR_RETURN(
      const SourceEntry entry,
      co_await source->read_entry(request.source_path, request.filter, request.is_demanded));
  CO_RETURN_IF_ERROR(co_await operation.attempt.reserve_space(
      estimate_metadata_space(request.name.name.size() + request.source_path.size() +
                              entry.file.filter.size() + entry.symlink_target.size())));
  if (shard.load_entry(request.name)) co_return {};
  Mutation mutation;
  add_imported_entry(shard, mutation, request.name, entry);
  CO_RETURN_IF_ERROR(submit_fenced_mutation(operation, std::move(mutation)));
  shard.get_imports().start_background_imports();
  co_return {};
}

Task<Result<RestoreEntry::Reply>> serve_request(MetadataOperation operation,
                                                const RestoreEntry& request) {
  MetadataShard& shard = operation.shard;
  const RecordKey<RestoreEntry::Reply> token_key{make_import_token_key(request.token).bytes};
  const auto find_binding = [&]() -> std::optional<RestoreEntry::Reply> {
    if (is_bug_planted("restore_ignores_token")) return std::nullopt;
    return load_record(shard.get_store(), token_key);
  };
  if (const auto binding = find_binding()) co_return *binding;
  std::optional<SourceEntry> source;
  if (!shard.load_entry(request.name)) {
    CO_ASSIGN_OR_RETURN(source, co_await read_restored_entry(shard, request));
  }
  CO_ASSIGN_OR_RETURN(const LatchedEntry existing,
                      co_await latch_entry(shard, request.name, kNoTransaction));
  if (const auto binding = find_binding()) co_return *binding;
  Mutation mutation;
  RestoreEntry::Reply binding{existing.entry ? existing.entry->file : FileId()};
  if (!existing.entry && source)
    binding = {add_imported_entry(shard, mutation, request.name, *source, &request), true};
  put_record(mutation, token_key, binding);
  CO_RETURN_IF_ERROR(operation.attempt.submit_mutation(std::move(mutation)));
  shard.get_imports().start_background_imports();
  co_return binding;
}

Task<Result<std::string>> serve_request(MetadataOperation operation,
                                        const GetRestoredSource& request) {
  const Result<Inode> inode = operation.shard.load_inode(request.file);
  const std::optional<Import> import = load_import(operation.shard.get_store(), request.file);
  const bool is_unchanged = inode && inode->version == kImportedVersion;
  co_return is_unchanged&& import && import->is_lazy ? import->source.path : std::string();
}

Task<Result<uint64_t>> serve_request(MetadataOperation operation, const ImportChunk& request) {
  const Result<uint64_t> result = co_await copy_chunk(operation, request);
  // A reader must not wait for migrations, since it can use the source meanwhile.
  const bool is_refused = result.get_code() == ENOSPC || result.get_code() == kSpacePending;
  operation.shard.get_imports().get_importer().has_refused_last_chunk = is_refused;
  co_return is_refused ? Error{ENOSPC} : result;
}

Task<Result<GetImportState::Reply>> serve_request(MetadataOperation operation,
                                                  const GetImportState& /*request*/) {
  co_return load_import_state(operation.shard.get_store());
}

Task<Result<ListImportFailures::Reply>> serve_request(MetadataOperation operation,
                                                      const ListImportFailures& request) {
  co_return list_import_failures(operation.shard.get_store(), request.after_key);
}

}  // namespace mayfly
