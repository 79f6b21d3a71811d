#include "staging/checkpoint/snapshot_copier.h"

#include <sys/stat.h>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "staging/archive/archive_writer.h"
#include "staging/checkpoint/checkpoint_scan.h"
#include "staging/checkpoint/held_files.h"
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

Task<Result<FileChecksum>> clone_into(WorkerContext& context, Attempt& attempt,
                                      FileSystem& file_system, const ChunkWork& work,
                                      FileHandle clone) {
  const BudgetedBuffer memory = co_await context.acquire_buffer(attempt, work.file_size);
  co_return co_await use_store_file(file_system, file_system.open_file(work.store_file, {}),
                                    [&](const OpenedFile& source) {
                                      return clone_ranges(attempt, file_system, work, source.handle,
                                                          clone, memory.buffer.get_bytes());
                                    });
}

Task<Status> fill_clone(WorkerContext& context, Attempt& attempt, FileSystem& file_system,
                        const ContentVersion& source, const OpenedFile& clone) {
  ChunkWork work{.store_file = source.file, .file_size = source.size, .clone = clone.attributes.id};
  const auto find_data = [&](ByteRange range) {
    return call_store("search for data", file_system.find_data(source.file, range));
  };
  CO_RETURN_IF_ERROR(co_await context.distribute_chunks(attempt, work, find_data, nullptr));
  work.chunks = {context.get_first_chunk(source.size)};
  CO_RETURN_IF_ERROR(co_await clone_into(context, attempt, file_system, work, clone.handle));
  CO_RETURN_IF_ERROR(co_await file_system.flush_file(clone.handle));
  // Collecting ends the registrations of the other writers.
  const bool was_shared = source.size > context.environment.layout.chunk_size;
  CO_ASSIGN_OR_RETURN(const Attributes current,
                      co_await (was_shared ? file_system.collect_attributes(*work.clone)
                                           : file_system.get_attributes(*work.clone)));
  if (current.size != source.size) {
    CO_RETURN_IF_ERROR(co_await file_system.set_attributes(*work.clone, {.size = source.size}));
  }
  co_return {};
}

/// Returns an unnamed copy of `source`, which the pins of `owner` keep after its close.
Task<Result<SnapshotCopy>> create_clone(WorkerContext& context, Attempt& attempt,
                                        FileSystem& file_system, const ContentVersion& source,
                                        PinOwner owner) {
  const std::string name = fmt::format("{:x}", context.environment.executor.get_random());
  co_return co_await use_store_file(
      file_system, file_system.create_unnamed_file(kRootDirectory, name, S_IRUSR | S_IWUSR),
      [&](const OpenedFile& clone) -> Task<Result<SnapshotCopy>> {
        const FileId id = clone.attributes.id;
        CO_RETURN_IF_ERROR(co_await fill_clone(context, attempt, file_system, source, clone));
        CO_RETURN_IF_ERROR(
            co_await pin_inodes(context.environment, attempt, owner, std::vector(1, id)));
        co_return SnapshotCopy{.clone = id};
      });
}

Task<Result<VerifiedCopy>> write_to_archive(WorkerContext& context, Attempt& attempt,
                                            FileSystem& file_system, const SnapshotFile& work) {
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
    CO_ASSIGN_OR_RETURN(const std::string store_target,
                        co_await call_store("readlink", file_system.read_symlink(source.id)));
    // A hidden directory has the depth of the one that it stands in for.
    const Transfer& transfer = attempt.get_job().transfer;
    const std::string target = relocate_symlink_target(
        transfer, get_parent_path(strip_directory(work.archive_path, transfer.archive_directory)),
        store_target);
    co_return co_await writer.write_symlink(source, target, work.archive_path);
  }
  co_return co_await writer.write_copy(source, work.archive_path);
}

Task<Result<SnapshotCopy>> copy_snapshot_file(WorkerContext& context, Attempt& attempt,
                                              FileSystem& file_system, const SnapshotFile& work,
                                              PinOwner clone_owner) {
  const Credit slot = co_await context.get_pools(attempt).running_files.acquire(1);
  CO_RETURN_IF_ERROR(attempt.check_active());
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
  Result<SnapshotCopy> copy;
  if (is_cloning) {
    copy = co_await create_clone(context, attempt, file_system, contents, clone_owner);
  } else if (const auto written = co_await write_to_archive(context, attempt, file_system, work);
             written) {
    copy = SnapshotCopy{*written};
  } else {
    copy = written.get_code() == ESTALE
               ? Error{kFileNotClosed, "the file was removed before its copy"}
               : written.get_error();
  }
  // A change explains any other error.
  const bool needs_check = copy || attempt.check_active();
  if (reads_original && needs_check && !is_bug_planted("checkpoint_ignores_changes")) {
    CO_RETURN_IF_ERROR(co_await check_original());
  }
  co_return copy;
}

}  // namespace

Task<std::vector<Result<SnapshotCopy>>> copy_snapshot_files(WorkerContext& context,
                                                            Attempt& attempt,
                                                            FileSystem& file_system,
                                                            const SnapshotWork& work) {
  std::vector<Result<SnapshotCopy>> copies(work.files.size());
  std::ignore = co_await run_concurrently(
      copies.size(), context.concurrency, [&](size_t index) -> Task<Status> {
        copies[index] = co_await copy_snapshot_file(context, attempt, file_system,
                                                    work.files[index], work.clone_owner);
        co_return {};
      });
  co_return copies;
}

Task<Result<FileChecksum>> clone_chunks(WorkerContext& context, Attempt& attempt,
                                        FileSystem& file_system, const ChunkWork& work) {
  co_return co_await use_store_file(
      file_system, file_system.open_file(*work.clone, {.is_writable = true}),
      [&](const OpenedFile& clone) {
        return clone_into(context, attempt, file_system, work, clone.handle);
      });
}

}  // namespace mayfly::staging
