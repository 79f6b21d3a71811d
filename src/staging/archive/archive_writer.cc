#include "staging/archive/archive_writer.h"

#include <sodium/crypto_hash_sha256.h>

#include <array>

#include "base/planted_bug.h"
#include "staging/archive/archive_directories.h"
#include "staging/stage_in/symlink_targets.h"
#include "staging/transfer/data_locations.h"

namespace mayfly::staging {
namespace {

Error make_change_error() { return {kFileNotClosed, "the file changed during the copy"}; }

Status check_closed(const Attributes& file, bool allows_superseded) {
  if (file.has_writer) return Error{kFileNotClosed, "the file is open for writing"};
  if (file.has_lost_writer && is_bug_planted("staging_ignores_lost_writer")) return {};
  if (file.has_unclosed_writes || file.interruption == WriteInterruption::kKilled) {
    return Error{kFileNotClosed, "the process or node that wrote the file died before closing it"};
  }
  if (file.interruption == WriteInterruption::kUnknown) {
    return Error{kFileNotClosed, "the node that wrote the file failed, and may not have closed it"};
  }
  if (file.interruption == WriteInterruption::kSuperseded && !allows_superseded) {
    return Error{kFileNotClosed,
                 "a writer died before closing the file, and a later one did not truncate it"};
  }
  return {};
}

/// Returns the maximal ranges that `blocks` cover.
std::vector<ByteRange> find_extents(const BlockList& blocks) {
  std::vector<ByteRange> extents;
  for (const Block& block : blocks) {
    if (extents.empty() || extents.back().end != block.offset) extents.push_back({block.offset});
    extents.back().end = block.get_end();
  }
  return extents;
}

/// Adds the hole at the end of `file`, if it has one, and applies the store's `attributes`.
Status finish_file(ArchiveFile& file, uint64_t file_size, PreservedAttributes attributes) {
  ASSIGN_OR_RETURN(const ArchiveAttributes current, file.get_attributes());
  if (current.size < file_size) RETURN_IF_ERROR(file.set_size(file_size));
  const uint32_t mode = get_final_file_mode(current.preserved.mode, attributes.mode);
  if (mode != current.preserved.mode) RETURN_IF_ERROR(file.set_mode(mode));
  return file.set_mtime(attributes.mtime_ns);
}

/// Makes the chunks of `work` durable, reads them back and compares them with `expected`.
Result<ArchiveAttributes> sync_and_verify(ArchiveFile& file, const ChunkWork& work,
                                          uint64_t written_bytes, const CopyBuffer& buffer,
                                          const FileChecksum& expected) {
  RETURN_IF_ERROR(file.sync_data());
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, file.get_attributes());
  if (attributes.size != work.file_size) {
    return make_error(kConflict, "the copy in the archive has {} bytes, expected {}",
                      attributes.size, work.file_size);
  }
  uint64_t total_bytes = 0;
  for (const ByteRange chunk : work.chunks) total_bytes += chunk.get_length();
  FileChecksum actual{work.file_size};
  for (const ByteRange chunk : work.chunks) {
    RETURN_IF_ERROR(file.bypass_cache(chunk));
    RangeReader reader(file, chunk, buffer, actual);
    // The file is sparse until all nodes have written. Each search could then scan far beyond the
    // chunk, under a lock that blocks the writers.
    if (written_bytes == total_bytes) reader.disable_hole_search();
    RETURN_IF_ERROR(reader.read_remaining_pieces());
  }
  if (actual != expected) return Error{kConflict, "checksum mismatch on reading the archive back"};
  return attributes;
}

// The lost node may have the temporary file open, and could write into it at any later time. So the
// copy starts again in a new inode.
Task<Status> abandon_temporary_file(AttemptId /*lost_attempt*/) {
  co_return Error{kOutcomeUnknown, "a node was lost while it copied a part of the file"};
}

}  // namespace

Task<Result<Attributes>> ArchiveWriter::get_stable_attributes(FileId file, bool allows_unclosed) {
  // Collecting interrupts every writer, and a precopy can wait for the next pass.
  const bool is_precopy = attempt_.get_job().mode == JobMode::kPrecopy;
  Result<Attributes> result =
      co_await call_store("stat", is_precopy ? file_system_.get_attributes(file)
                                             : file_system_.collect_attributes(file));
  if (result ? !result->is_linked : result.get_code() == ESTALE) {
    co_return Error{ENOENT, "the file was removed or replaced during the stage-out"};
  }
  CO_RETURN_IF_ERROR(result);
  const Transfer& transfer = attempt_.get_job().transfer;
  if (transfer.is_partial) co_return result;
  if (!allows_unclosed || attempt_.get_job().is_pass())
    CO_RETURN_IF_ERROR(check_closed(*result, allows_unclosed));
  if (result->has_writer) result->version = UINT64_MAX;
  if (!result->is_damaged) co_return result;
  // With kFileNotClosed, the final stage-out saves the acknowledged bytes as a partial file.
  co_return Error{attempt_.get_job().mode == JobMode::kCopy ? kFileNotClosed : EIO,
                  "a writeback of mapped pages of the file failed"};
}

Task<Status> ArchiveWriter::check_unchanged(const Attributes& source) {
  if (attempt_.get_job().transfer.is_partial) co_return {};
  CO_ASSIGN_OR_RETURN(const Attributes current,
                      co_await get_stable_attributes(source.id, may_be_incomplete(source)));
  if (source.has_writer) co_return {};
  co_return current.version == source.version ? Status() : make_change_error();
}

Task<Result<VerifiedCopy>> ArchiveWriter::write_copy(const Attributes& source,
                                                     const std::string& path,
                                                     std::string directory_path) {
  if (source.type == FileType::kSymlink) {
    CO_ASSIGN_OR_RETURN(const std::string target,
                        co_await call_store("readlink", file_system_.read_symlink(source.id)));
    const std::string relocated =
        relocate_symlink_target(attempt_.get_job().transfer, directory_path, target);
    co_return co_await write_symlink(source, relocated, path);
  }
  context_.publisher.add_progress(attempt_, {.opened_file_count = 1, .opened_bytes = source.size});
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  CO_ASSIGN_OR_RETURN(VerifiedCopy copy,
                      co_await use_archive_file(
                          attempt_, path, NewFile{get_initial_file_mode(source.mode)},
                          [&](LazyArchiveFile& file) { return write_contents(source, file); }));
  if (!attempt_.get_job().transfer.computes_sha256) co_return copy;
  CO_ASSIGN_OR_RETURN(copy.sha256,
                      co_await use_store_file(file_system_, file_system_.open_file(source.id, {}),
                                              [&](const OpenedFile& file) {
                                                return compute_sha256(file.handle, source.size);
                                              }));
  co_return copy;
}

Task<Result<FileChecksum>> ArchiveWriter::copy_chunks(const ChunkWork& work) {
  const auto write_into = [&](LazyArchiveFile& file) -> Task<Result<FileChecksum>> {
    // The next try of a file reuses the temporary name for its new inode.
    CO_RETURN_IF_ERROR(co_await file.run_function([](ArchiveFile&) { return Status(); }));
    CO_RETURN_IF_ERROR(co_await confirm_no_successor());
    CO_ASSIGN_OR_RETURN(const WrittenChunks written,
                        co_await write_chunks(work, file, std::nullopt));
    co_return written.checksum;
  };
  co_return co_await use_archive_file(attempt_, work.archive_path, OpenMode::kUpdate, write_into);
}

Task<Status> ArchiveWriter::confirm_no_successor() {
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  // One of two members is replaced without an eviction, which only the coordinator learns.
  if (context_.environment.membership.get_view().get_member_count() > 2) co_return {};
  co_return co_await context_.publisher.publish_events(attempt_, {});
}

Task<Result<VerifiedCopy>> ArchiveWriter::write_symlink(const Attributes& source,
                                                        const std::string& target,
                                                        const std::string& path) {
  CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
  co_return co_await attempt_.call_archive([&](Archive& archive) -> Result<VerifiedCopy> {
    RETURN_IF_ERROR(archive.make_symlink(path, target));
    RETURN_IF_ERROR(archive.set_mtime(path, source.mtime_ns));
    ASSIGN_OR_RETURN(const ArchiveAttributes attributes, archive.get_attributes(path));
    ASSIGN_OR_RETURN(const std::string actual, archive.read_symlink(path));
    if (actual != target) return Error{kConflict, "target mismatch on reading the archive back"};
    return VerifiedCopy{source.version, attributes, compute_crc64(target)};
  });
}

Task<Result<VerifiedCopy>> ArchiveWriter::write_contents(const Attributes& source,
                                                         LazyArchiveFile& file) {
  std::optional<LocalRange> local_range;
  if (source.size > context_.environment.layout.chunk_size) {
    local_range = co_await find_local_range(attempt_, source.id);
    CO_RETURN_IF_ERROR(
        co_await file.run_function([&](ArchiveFile& file) { return file.set_size(source.size); }));
  }
  ChunkWork work{file.get_path(), source.id, source.size, {}, source.version};
  const auto find_data = [&](ByteRange range) {
    return call_store("search for data", file_system_.find_data(source.id, range));
  };
  CO_ASSIGN_OR_RETURN(FileChecksum checksum,
                      co_await context_.distribute_chunks(attempt_, work, find_data,
                                                          abandon_temporary_file, local_range));
  // The first chunk comes last, so that one fsync covers it and the final attributes.
  work.chunks = {context_.get_first_chunk(source.size)};
  CO_ASSIGN_OR_RETURN(
      const WrittenChunks first_chunk,
      co_await write_chunks(work, file, PreservedAttributes{source.mode, source.mtime_ns}));
  checksum.add_ranges(first_chunk.checksum);
  co_return VerifiedCopy{source.version, first_chunk.attributes, checksum.get_value()};
}

/// Writes the chunks of `work`, sets `attributes` if present, verifies the chunks and closes
/// `file`.
auto ArchiveWriter::write_chunks(const ChunkWork& work, LazyArchiveFile& file,
                                 std::optional<PreservedAttributes> attributes)
    -> Task<Result<WrittenChunks>> {
  const BudgetedBuffer memory = co_await context_.acquire_buffer(attempt_, work.file_size);
  CO_ASSIGN_OR_RETURN(
      const FileChecksum checksum,
      co_await use_store_file(file_system_, file_system_.open_file(work.store_file, {}),
                              [&](const OpenedFile& source) {
                                return copy_ranges(work, source, file, memory.buffer);
                              }));
  const uint64_t written_bytes = file.get_transferred_bytes();
  const auto verify_chunks = [&](ArchiveFile& file) -> Result<WrittenChunks> {
    if (attributes) RETURN_IF_ERROR(finish_file(file, work.file_size, *attributes));
    ASSIGN_OR_RETURN(const ArchiveAttributes verified,
                     sync_and_verify(file, work, written_bytes, memory.buffer, checksum));
    return WrittenChunks{checksum, verified};
  };
  Result<WrittenChunks> written = co_await file.run_and_close(verify_chunks, written_bytes);
  // Under a bandwidth limit, a long series of read-backs would otherwise look like a hung archive.
  if (written) context_.publisher.add_progress(attempt_, {.hashed_bytes = written_bytes});
  co_return written;
}

Task<Result<FileChecksum>> ArchiveWriter::copy_ranges(const ChunkWork& work,
                                                      const OpenedFile& source,
                                                      LazyArchiveFile& file,
                                                      const CopyBuffer& buffer) {
  // This spares the archive the rest of a large file that `check_unchanged` would refuse.
  // The loss of its name changes the version too, but a precopy of a replaced file is of use.
  const Job& job = attempt_.get_job();
  if (source.attributes.version > work.store_version && !job.transfer.is_partial &&
      (source.attributes.is_linked || job.mode != JobMode::kPrecopy)) {
    co_return make_change_error();
  }
  const std::span<std::byte> bytes = buffer.get_bytes();
  FileChecksum checksum{work.file_size};
  for (const ByteRange chunk : work.chunks) {
    for (uint64_t offset = chunk.begin; offset < chunk.end; offset += bytes.size()) {
      CO_RETURN_IF_ERROR(attempt_.check_active());
      const auto piece = bytes.first(std::min(bytes.size(), chunk.end - offset));
      CO_RETURN_IF_ERROR(co_await copy_piece(source.handle, file, offset, piece, checksum));
      context_.publisher.add_progress(attempt_, {.copied_bytes = piece.size()});
    }
  }
  co_return checksum;
}

Task<Status> ArchiveWriter::copy_piece(FileHandle source, LazyArchiveFile& file, uint64_t offset,
                                       std::span<std::byte> piece, FileChecksum& checksum) {
  CO_ASSIGN_OR_RETURN(const std::vector<ByteRange> extents,
                      co_await read_piece(source, offset, piece));
  if (extents.empty()) co_return {};
  const auto write_extents = [&](ArchiveFile& file) -> Status {
    for (const ByteRange extent : extents) {
      const auto bytes = piece.subspan(extent.begin - offset, extent.get_length());
      checksum.add_bytes(extent.begin, bytes);
      RETURN_IF_ERROR(file.write_bytes(extent.begin, bytes));
    }
    return {};
  };
  co_return co_await file.run_function(write_extents, extents.back().end - extents.front().begin);
}

/// Fills `piece` and returns the ranges that are not holes, or returns none and leaves `piece`
/// unchanged. The copy frees the read's credit, for which applications would otherwise wait as long
/// as the archive takes.
Task<Result<std::vector<ByteRange>>> ArchiveWriter::read_piece(FileHandle source, uint64_t offset,
                                                               std::span<std::byte> piece) {
  CO_ASSIGN_OR_RETURN(
      const ReadResult result,
      co_await call_store("read", file_system_.read_file(source, offset, piece.size())));
  if (result.length != piece.size()) co_return make_change_error();
  if (!result.blocks.empty()) {
    co_await RunUnlocked([&] { copy_blocks(result.blocks, offset, piece); });
  }
  co_return find_extents(result.blocks);
}

/// Digests of parts cannot be combined, so this node reads the whole file from the store in order.
Task<Result<std::string>> ArchiveWriter::compute_sha256(FileHandle source, uint64_t file_size) {
  const BudgetedBuffer memory = co_await context_.acquire_buffer(attempt_, file_size);
  const std::span<std::byte> bytes = memory.buffer.get_bytes();
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  for (uint64_t offset = 0; offset < file_size; offset += bytes.size()) {
    CO_RETURN_IF_ERROR(attempt_.check_active());
    const auto piece = bytes.first(std::min(bytes.size(), file_size - offset));
    CO_ASSIGN_OR_RETURN(const std::vector<ByteRange> extents,
                        co_await read_piece(source, offset, piece));
    // Without progress, the digest of a huge file would look like a hung archive.
    context_.publisher.add_progress(attempt_, {.hashed_bytes = piece.size()});
    co_await context_.environment.runner.run_callback([&] {
      if (extents.empty()) std::ranges::fill(piece, std::byte{0});
      crypto_hash_sha256_update(&state, reinterpret_cast<const uint8_t*>(piece.data()),
                                piece.size());
    });
  }
  std::array<uint8_t, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256_final(&state, digest.data());
  co_return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace mayfly::staging
