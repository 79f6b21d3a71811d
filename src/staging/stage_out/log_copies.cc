#include "staging/stage_out/log_copies.h"

#include "staging/archive/lazy_archive_file.h"
#include "staging/transfer/copier.h"

namespace mayfly::staging {
namespace {

Task<Result<bool>> is_prefix_of_log(WorkerContext& context, const Attempt& attempt,
                                    const OpenedFile& copy, LazyArchiveFile& log) {
  constexpr size_t kPieceSize = 32 * kKiB;
  std::vector<std::byte> copy_bytes(kPieceSize);
  std::vector<std::byte> log_bytes(kPieceSize);
  for (uint64_t offset = 0;; offset += kPieceSize) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    {
      CO_ASSIGN_OR_RETURN(
          const ReadResult piece,
          co_await context.environment.file_system.read_file(copy.handle, offset, kPieceSize));
      copy_bytes.resize(piece.length);
      copy_blocks(piece.blocks, offset, copy_bytes);
    }
    log_bytes.resize(copy_bytes.size());
    const auto read_log = [&](ArchiveFile& file) { return file.read_bytes(offset, log_bytes); };
    CO_ASSIGN_OR_RETURN(const size_t length, co_await log.run_function(read_log, log_bytes.size()));
    context.publisher.add_progress(attempt, {.hashed_bytes = length});
    if (length != copy_bytes.size() || log_bytes != copy_bytes) co_return false;
    if (length < kPieceSize) co_return true;
  }
}

}  // namespace

Task<bool> is_stale_log_copy(WorkerContext& context, const Attempt& attempt, FileId file,
                             std::string archive_path) {
  FileSystem& file_system = context.environment.file_system;
  const auto examine_copy = [&](const OpenedFile& copy) -> Task<Result<bool>> {
    const auto compare_log = [&](LazyArchiveFile& log) {
      return is_prefix_of_log(context, attempt, copy, log);
    };
    co_return co_await use_archive_file(attempt, archive_path, OpenMode::kRead, compare_log);
  };
  const Result<bool> is_stale =
      co_await use_store_file(file_system, file_system.open_file(file, {}), examine_copy);
  co_return is_stale.is_ok() && *is_stale;
}

}  // namespace mayfly::staging
