#include "staging/transfer/archive_checksum.h"

#include "staging/archive/lazy_archive_file.h"

namespace mayfly::staging {
namespace {

/// Each piece is a call of its own and counts as progress, so a huge file is no hung archive.
Task<Result<uint64_t>> read_pieces(WorkerContext& context, const Attempt& attempt,
                                   LazyArchiveFile& file, uint64_t size) {
  // The result is cached under the file's ctime.
  CO_RETURN_IF_ERROR(co_await file.run_function(std::mem_fn(&ArchiveFile::get_settled_attributes)));
  const BudgetedBuffer memory = co_await context.acquire_buffer(attempt, size);
  FileChecksum checksum{size};
  std::optional<RangeReader> reader;
  const auto read_piece = [&](ArchiveFile& opened) {
    if (!reader) reader.emplace(opened, ByteRange{0, size}, memory.buffer, checksum);
    return reader->read_piece();
  };
  for (uint64_t offset = 0; offset < size;) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    const uint64_t max_length = std::min(size - offset, memory.buffer.get_bytes().size());
    CO_ASSIGN_OR_RETURN(const ByteRange piece, co_await file.run_function(read_piece, max_length));
    context.publisher.add_progress(attempt, {.hashed_bytes = piece.get_length()});
    offset = piece.end;
  }
  co_return checksum.get_value();
}

}  // namespace

Task<Result<uint64_t>> get_archive_checksum(WorkerContext& context, const Attempt& attempt,
                                            std::string path, ArchiveAttributes attributes) {
  if (attributes.type == EntryType::kSymlink) {
    co_return co_await attempt.call_archive(
        [&](Archive& archive) { return read_checksum(archive, path, attributes); });
  }
  const ChecksumCache::Key key = ChecksumCache::make_key(path, attributes);
  if (const auto cached = context.checksums.find_checksum(key)) co_return *cached;
  CO_ASSIGN_OR_RETURN(
      const uint64_t checksum,
      co_await use_archive_file(attempt, path, OpenMode::kRead, [&](LazyArchiveFile& file) {
        return read_pieces(context, attempt, file, attributes.size);
      }));
  context.checksums.add_checksum(key, checksum);
  co_return checksum;
}

}  // namespace mayfly::staging
