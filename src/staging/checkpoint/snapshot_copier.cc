#include "staging/checkpoint/snapshot_copier.h"

#include <sys/stat.h>

#include "base/planted_bug.h"
#include "staging/archive/archive_writer.h"
#include "staging/checkpoint/checkpoint_scan.h"
#include "staging/stage_in/symlink_targets.h"

namespace mayfly::staging {
namespace {

Task<Result<FileChecksum>> clone_ranges(Attempt& attempt, FileSystem& file_system,
                                        const ChunkWork& work, FileHandle source, FileHandle clone,
                                        std::span<std::byte> buffer) {
  for (const ByteRange chunk : work.chunks) {
    for (uint64_t offset = chunk.begin; offset < chunk.end; offset += buffer.size()) {
      CO_RETURN_IF_ERROR(attempt.check_active());
      const auto piece = buffer.first(std::min(buffer.size(), chunk.end - offset));
      Result<ReadResult> data =
          co_await call_store("read", file_system.read_file(source, offset, piece.size()));
      CO_RETURN_IF_ERROR(data);
      if (data->blocks.empty()) continue;
      co_await RunUnlocked([&] { copy_blocks(data->blocks, offset, piece); });
      data = {};  // The write would wait for the read's credit.
      CO_RETURN_IF_ERROR(
          co_await call_store("write", file_system.write_file(clone, offset, piece)));
    }
  }
  co_return FileChecksum{work.file_size};
}

Task<Status> clone_file(WorkerContext& context, Attempt& attempt, FileSystem& file_system,
                        const ContentVersion& source, FileId clone) {
  ChunkWork work{.store_file = source.file, .file_size = source.size, .clone = clone};
  const auto find_data = [&](ByteRange range) {
    return call_store("search for data", file_system.find_data(source.file, range));
  };
  CO_RETURN_IF_ERROR(co_await context.distribute_chunks(attempt, work, find_data, nullptr));
  work.chunks = {context.get_first_chunk(source.size)};
  CO_RETURN_IF_ERROR(co_await clone_chunks(context, attempt, file_system, work));
  CO_ASSIGN_OR_RETURN(const Attributes current, co_await file_system.collect_attributes(clone));
  if (current.size != source.size) {
    CO_RETURN_IF_ERROR(co_await file_system.set_attributes(clone, {.size = source.size}));
  }
  co_return {};
}

Task<Result<VerifiedCopy>> write_to_archive(WorkerContext& context, Attempt& attempt,
                                            FileSystem& file_system, const SnapshotWork& work) {
  const SnapshotEntry& entry = work.entry;
  // An unlink raises the version of a file that the snapshot keeps open, so no version is too high.
  const Attributes source{
      .id = work.clone.value_or(entry.contents.file),
      .type = entry.type == EntryType::kSymlink ? FileType::kSymlink : FileType::kRegular,
      .mode = entry.attributes.mode | S_IRUSR,  // A restart has to read the copy.
      .size = entry.contents.size,
      .mtime_ns = entry.attributes.mtime_ns,
      .version = UINT64_MAX};
  ArchiveWriter writer(context, attempt, file_system);
  if (entry.type == EntryType::kSymlink) {
    // A hidden directory has the depth of the one that it stands in for.
    const Transfer& transfer = attempt.get_job().transfer;
    const std::string target = relocate_symlink_target(
        transfer, get_parent_path(strip_directory(work.archive_path, transfer.archive_directory)),
        work.symlink_target);
    co_return co_await writer.write_symlink(source, target, work.archive_path);
  }
  co_return co_await writer.write_copy(source, work.archive_path);
}

}  // namespace

Task<Result<VerifiedCopy>> copy_snapshot_file(WorkerContext& context, Attempt& attempt,
                                              FileSystem& file_system, const SnapshotWork& work) {
  const ContentVersion& contents = work.entry.contents;
  const bool is_cloning = work.archive_path.empty();
  // An empty file of a cut has nothing to protect, so it may be truncated without a clone.
  const bool is_known_empty = work.is_protected && contents.size == 0;
  const bool reads_original =
      !is_known_empty && work.entry.type == EntryType::kRegular && (is_cloning || !work.clone);
  const auto check_original = [&] {
    if (work.is_protected) return check_open_file(file_system, contents, std::nullopt);
    return work.entry.unsynced_serial != 0
               ? check_open_file(file_system, contents, work.entry.attributes.mtime_ns)
               : check_contents(file_system, contents);
  };
  if (reads_original) CO_RETURN_IF_ERROR(co_await check_original());
  Result<VerifiedCopy> copy;
  if (!is_cloning) {
    copy = co_await write_to_archive(context, attempt, file_system, work);
  } else if (const Status status =
                 co_await clone_file(context, attempt, file_system, contents, *work.clone);
             !status) {
    copy = status.get_error();
  }
  // A change explains any other error.
  const bool needs_check = copy || attempt.check_active();
  if (reads_original && needs_check && !is_bug_planted("checkpoint_ignores_changes")) {
    CO_RETURN_IF_ERROR(co_await check_original());
  }
  co_return copy;
}

Task<Result<FileChecksum>> clone_chunks(WorkerContext& context, Attempt& attempt,
                                        FileSystem& file_system, const ChunkWork& work) {
  const BudgetedBuffer memory = co_await context.acquire_buffer(attempt, work.file_size);
  const auto copy_from = [&](const OpenedFile& source) {
    return use_store_file(file_system, file_system.open_file(*work.clone, {.is_writable = true}),
                          [&, handle = source.handle](const OpenedFile& clone) {
                            return clone_ranges(attempt, file_system, work, handle, clone.handle,
                                                memory.buffer.get_bytes());
                          });
  };
  co_return co_await use_store_file(file_system, file_system.open_file(work.store_file, {}),
                                    copy_from);
}

}  // namespace mayfly::staging
