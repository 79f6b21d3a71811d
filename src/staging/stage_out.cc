#include "staging/stage_out.h"

#include "base/planted_bug.h"
#include "staging/stage_out_directory.h"
#include "staging/temporary_name.h"

namespace mayfly::staging {
namespace {

/// Returns the maximal ranges that `blocks` cover.
std::vector<ByteRange> find_extents(const BlockList& blocks) {
  std::vector<ByteRange> extents;
  for (const Block& block : blocks) {
    if (extents.empty() || extents.back().end != block.offset) extents.push_back({block.offset});
    extents.back().end = block.get_end();
  }
  return extents;
}

/// Makes the chunks of `work` durable, reads them back and compares them with `expected`.
Status sync_and_verify(ArchiveFile& file, const ChunkWork& work, const CopyBuffer& buffer,
                       const FileChecksum& expected) {
  RETURN_IF_ERROR(file.sync_data());
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, file.get_attributes());
  if (attributes.size != work.file_size) {
    return make_error(kConflict, "the copy in the archive has {} bytes, expected {}",
                      attributes.size, work.file_size);
  }
  FileChecksum actual{work.file_size};
  for (const ByteRange chunk : work.chunks) {
    RETURN_IF_ERROR(file.bypass_cache(chunk));
    RETURN_IF_ERROR(RangeReader(file, chunk, buffer, actual).read_remaining_pieces());
  }
  if (actual != expected) return Error{kConflict, "checksum mismatch on reading the archive back"};
  return {};
}

// The lost node may have the temporary file open, and could write into it at any later time. So the
// copy starts again in a new inode.
Task<Status> abandon_temporary_file(AttemptId /*lost_attempt*/) {
  co_return Error{kOutcomeUnknown, "a node was lost while it copied a part of the file"};
}

class StageOutCopier final : public Copier {
 public:
  StageOutCopier(WorkerContext& context, Attempt& attempt)
      : context_(context),
        file_system_(context.environment.file_system),
        archive_(context.environment.archive),
        runner_(context.environment.runner),
        attempt_(attempt) {}

  std::unique_ptr<DirectoryCopier> create_directory_copier(const DirectoryWork& work) override {
    return create_stage_out_directory(context_.environment, attempt_, work);
  }

  Task<Result<FileRecord>> copy_file(const BatchWork& batch, const ListedEntry& entry) override {
    CO_ASSIGN_OR_RETURN(const Attributes source, co_await get_stable_attributes({entry.inode}));
    const std::string directory = attempt_.get_archive_path(batch.directory_path);
    const TemporaryName name{attempt_.get_job().id, attempt_.get_id(), hash_name(entry.name)};
    const std::string temporary_path = join_path(directory, name.to_string());
    Result<FileRecord> record =
        co_await (source.type == FileType::kSymlink ? write_symlink(source, temporary_path)
                                                    : write_regular_file(source, temporary_path));
    const Status status =
        record ? co_await publish_file(source, temporary_path, join_path(directory, entry.name))
               : record.get_error();
    if (status) co_return record;
    std::ignore =
        co_await runner_.run_function([&] { return archive_.unlink_file(temporary_path); });
    co_return status.get_error();
  }

  Task<Status> finish_batch(const BatchWork& batch) override {
    return runner_.run_function([this, path = attempt_.get_archive_path(batch.directory_path)] {
      return archive_.sync_directory(path, {});
    });
  }

  Task<Result<FileChecksum>> copy_chunks(const ChunkWork& work) override {
    co_return co_await use_archive_file(context_.environment, work.archive_path, OpenMode::kUpdate,
                                        [&](ArchiveFile& file) -> Task<Result<FileChecksum>> {
                                          // The next try of a file reuses the temporary name for
                                          // its new inode.
                                          CO_RETURN_IF_ERROR(co_await confirm_no_successor());
                                          co_return co_await write_chunks(work, file, std::nullopt);
                                        });
  }

 private:
  Task<Result<Attributes>> get_stable_attributes(FileId file) {
    Result<Attributes> result = co_await call_store("stat", file_system_.collect_attributes(file));
    if (result ? !result->is_linked : result.get_code() == ESTALE) {
      co_return Error{ENOENT, "the file was removed or replaced during the stage-out"};
    }
    CO_RETURN_IF_ERROR(result);
    if (result->has_writer) co_return Error{kConflict, "the file is open for writing"};
    if (result->is_damaged) co_return Error{EIO, "a writeback of mapped pages of the file failed"};
    co_return result;
  }

  Task<Status> confirm_no_successor() {
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    // One of two members is replaced without an eviction, which only the coordinator learns.
    if (context_.environment.membership.get_view().get_member_count() > 2) co_return {};
    co_return co_await context_.publisher.publish_events(attempt_, {});
  }

  Task<Status> publish_file(const Attributes& source, const std::string& temporary_path,
                            std::string path) {
    CO_ASSIGN_OR_RETURN(const Attributes current, co_await get_stable_attributes(source.id));
    if (current.version != source.version) {
      co_return Error{kConflict, "the file changed during the copy"};
    }
    CO_RETURN_IF_ERROR(co_await confirm_no_successor());
    const Status status =
        co_await runner_.run_function([&] { return archive_.rename_file(temporary_path, path); });
    if (status.get_code() == ENOENT) co_return Error{kConflict, "the temporary file was removed"};
    co_return status;
  }

  Task<Result<FileRecord>> write_symlink(const Attributes& source, const std::string& path) {
    CO_ASSIGN_OR_RETURN(const std::string target,
                        co_await call_store("readlink", file_system_.read_symlink(source.id)));
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    co_return co_await runner_.run_function([&]() -> Result<FileRecord> {
      RETURN_IF_ERROR(archive_.make_symlink(path, target));
      RETURN_IF_ERROR(archive_.set_mtime(path, source.mtime_ns));
      ASSIGN_OR_RETURN(const std::string actual, archive_.read_symlink(path));
      if (actual != target) return Error{kConflict, "target mismatch on reading the archive back"};
      return make_symlink_record(target);
    });
  }

  Task<Result<FileRecord>> write_regular_file(const Attributes& source, const std::string& path) {
    context_.publisher.add_progress(attempt_,
                                    {.opened_file_count = 1, .opened_bytes = source.size});
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    co_return co_await use_archive_file(
        context_.environment, path, OpenMode::kCreateExclusive,
        [&](ArchiveFile& file) { return write_contents(source, path, file); });
  }

  Task<Result<FileRecord>> write_contents(const Attributes& source, const std::string& path,
                                          ArchiveFile& file) {
    CO_RETURN_IF_ERROR(co_await runner_.run_function([&] { return file.set_size(source.size); }));
    ChunkWork work{path, source.id, source.size};
    CO_ASSIGN_OR_RETURN(FileChecksum checksum, co_await context_.distribute_chunks(
                                                   attempt_, work, abandon_temporary_file));
    // The first chunk comes last, so that one fsync covers it and the final attributes.
    work.chunks = {context_.get_first_chunk(source.size)};
    CO_ASSIGN_OR_RETURN(
        const FileChecksum first_chunk,
        co_await write_chunks(work, file, PreservedAttributes{source.mode, source.mtime_ns}));
    checksum.add_ranges(first_chunk);
    co_return FileRecord{.size = source.size, .checksum = checksum.get_value()};
  }

  /// Writes the chunks of `work`, sets `attributes` if present, and verifies the chunks.
  Task<Result<FileChecksum>> write_chunks(const ChunkWork& work, ArchiveFile& file,
                                          std::optional<PreservedAttributes> attributes) {
    const BudgetedBuffer memory = co_await context_.acquire_buffer(work.file_size);
    CO_ASSIGN_OR_RETURN(
        const FileChecksum checksum,
        co_await use_store_file(file_system_, file_system_.open_file(work.store_file, {}),
                                [&](const OpenedFile& source) {
                                  return copy_ranges(work, source.handle, file, memory.buffer);
                                }));
    CO_RETURN_IF_ERROR(co_await runner_.run_function([&]() -> Status {
      if (attributes) RETURN_IF_ERROR(file.set_attributes(*attributes));
      return sync_and_verify(file, work, memory.buffer, checksum);
    }));
    co_return checksum;
  }

  Task<Result<FileChecksum>> copy_ranges(const ChunkWork& work, FileHandle source,
                                         ArchiveFile& file, const CopyBuffer& buffer) {
    const std::span<std::byte> bytes = buffer.get_bytes();
    FileChecksum checksum{work.file_size};
    for (const ByteRange chunk : work.chunks) {
      for (uint64_t offset = chunk.begin; offset < chunk.end; offset += bytes.size()) {
        CO_RETURN_IF_ERROR(attempt_.check_active());
        const auto piece = bytes.first(std::min(bytes.size(), chunk.end - offset));
        CO_RETURN_IF_ERROR(co_await copy_piece(source, file, offset, piece, checksum));
      }
      context_.publisher.add_progress(attempt_, {.copied_bytes = chunk.get_length()});
    }
    co_return checksum;
  }

  Task<Status> copy_piece(FileHandle source, ArchiveFile& file, uint64_t offset,
                          std::span<std::byte> piece, FileChecksum& checksum) {
    CO_ASSIGN_OR_RETURN(const std::vector<ByteRange> extents,
                        co_await read_piece(source, offset, piece));
    if (extents.empty()) co_return {};
    co_return co_await runner_.run_function([&]() -> Status {
      for (const ByteRange extent : extents) {
        const auto bytes = piece.subspan(extent.begin - offset, extent.get_length());
        checksum.add_bytes(extent.begin, bytes);
        RETURN_IF_ERROR(file.write_bytes(extent.begin, bytes));
      }
      return {};
    });
  }

  /// Fills `piece` and returns the ranges that are not holes. The copy frees the read's credit, for
  /// which applications would otherwise wait as long as the archive takes.
  Task<Result<std::vector<ByteRange>>> read_piece(FileHandle source, uint64_t offset,
                                                  std::span<std::byte> piece) {
    CO_ASSIGN_OR_RETURN(
        const ReadResult result,
        co_await call_store("read", file_system_.read_file(source, offset, piece.size())));
    if (result.length != piece.size())
      co_return Error{kConflict, "the file changed during the copy"};
    if (!result.blocks.empty()) {
      co_await RunUnlocked([&] { copy_blocks(result.blocks, offset, piece); });
    }
    co_return find_extents(result.blocks);
  }

  WorkerContext& context_;
  FileSystem& file_system_;
  Archive& archive_;
  BlockingRunner& runner_;
  Attempt& attempt_;
};

}  // namespace

std::unique_ptr<Copier> create_stage_out_copier(WorkerContext& context, Attempt& attempt) {
  return std::make_unique<StageOutCopier>(context, attempt);
}

}  // namespace mayfly::staging
