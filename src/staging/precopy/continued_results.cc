#include "staging/precopy/continued_results.h"

#include "staging/archive/archive_files.h"
#include "staging/precopy/precopy_recovery.h"
#include "staging/precopy/removal_records.h"
#include "staging/precopy/restored_files.h"
#include "staging/transfer/paths.h"

namespace mayfly::staging {
namespace {

/// Returns whether bytes of `earlier` would have remained if it had been restored.
bool lacks_earlier_bytes(const Attributes& source, const ArchiveAttributes& earlier) {
  // A node that has died since may have published `source` itself.
  if (earlier.type != EntryType::kRegular ||
      (earlier.size == source.size && earlier.preserved.mtime_ns == source.mtime_ns))
    return false;
  return earlier.size > (source.origin == FileOrigin::kUntruncated ? source.size : 0);
}

/// Returns whether the job has replaced the result at `path` by a rename, or an attempt has removed
/// that version of it, so that no file of the job can continue it.
Task<Result<bool>> is_result_discarded(const WorkerContext& context, const Attempt& attempt,
                                       std::string path, ArchiveAttributes version) {
  const Transfer& transfer = attempt.get_job().transfer;
  CO_ASSIGN_OR_RETURN(const bool was_replaced,
                      co_await was_result_replaced(context.environment, transfer, path));
  if (was_replaced || transfer.removal_directory.empty()) co_return was_replaced;
  const std::string store_path =
      join_path(transfer.store_path, strip_directory(path, transfer.archive_directory));
  CO_ASSIGN_OR_RETURN(const RemovalState state,
                      co_await attempt.call_archive([&](Archive& archive) {
                        return RemovalRecords(archive, transfer.removal_directory)
                            .read_state(store_path, path, version);
                      }));
  co_return state == RemovalState::kCommitted;
}

}  // namespace

Task<Status> check_continuation(const WorkerContext& context, const Attempt& attempt,
                                std::string path, Attributes source, bool replaces_result) {
  using enum FileOrigin;
  const Transfer& transfer = attempt.get_job().transfer;
  const std::string relative_path = strip_directory(path, transfer.archive_directory);
  if (source.origin == kTruncated || source.origin == kExclusive ||
      transfer.allows_unclosed(relative_path) || context.published_copies.has_copy(source.id, path))
    co_return {};
  std::vector<std::string> earlier_paths;
  if (replaces_result) earlier_paths.push_back(path);
  for (const std::string& directory : transfer.withheld_directories) {
    if (source.origin != kExtended) earlier_paths.push_back(join_path(directory, relative_path));
  }
  for (const std::string& earlier_path : earlier_paths) {
    const Result<ArchiveAttributes> earlier = co_await attempt.call_archive(
        [&](Archive& archive) { return archive.get_attributes(earlier_path); });
    if (earlier.get_code() == ENOENT || earlier.get_code() == ENOTDIR) continue;
    CO_RETURN_IF_ERROR(earlier);
    if (is_placeholder_directory(get_parent_path(earlier_path)) &&
        earlier->type == EntryType::kRegular) {
      const Result<FileId> rewrite =
          co_await find_note(context.environment.file_system, get_rewrite_note_name(source.id));
      if (rewrite && source.origin == kUntruncated) continue;
      if (!rewrite) CO_RETURN_IF_ERROR(ignore_error(rewrite.get_error(), ENOENT));
      co_return make_error(kFileNotClosed,
                           "the resumed job has continued the file without the earlier attempt's "
                           "bytes, which no fsync had followed; delete {:?} to accept that",
                           earlier_path);
    }
    if (!lacks_earlier_bytes(source, *earlier)) continue;
    CO_ASSIGN_OR_RETURN(const bool is_discarded,
                        co_await is_result_discarded(context, attempt, path, *earlier));
    if (is_discarded) continue;
    co_return make_error(kFileNotClosed,
                         "the resumed job has continued the file without the earlier attempt's "
                         "bytes, which are in {:?}",
                         earlier_path);
  }
  co_return {};
}

Task<Status> check_restored_duplicate(const WorkerContext& context, const Attempt& attempt,
                                      std::string path, Attributes source) {
  const Transfer& transfer = attempt.get_job().transfer;
  if (source.registration_count == 0 || context.published_copies.has_copy(source.id, path) ||
      transfer.allows_unclosed(strip_directory(path, transfer.archive_directory)))
    co_return {};
  CO_ASSIGN_OR_RETURN(const auto earlier, co_await attempt.call_archive([&](Archive& archive) {
    return find_entry(archive, path);
  }));
  if (earlier && earlier->size == source.size) co_return {};
  co_return Error{kFileNotClosed,
                  "the resumed job has continued an earlier attempt's file that it may have "
                  "moved"};
}

}  // namespace mayfly::staging
