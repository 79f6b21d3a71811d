#pragma once

#include <memory>

#include "staging/archive/lazy_archive_file.h"

namespace mayfly::staging {

/// The steps of one `DirectoryWork` that depend on the direction, in calling order.
class DirectoryCopier {
 public:
  virtual ~DirectoryCopier() = default;

  virtual Task<Status> open_source() = 0;

  /// Creates the destination, or prepares the existing one for writing.
  virtual Task<Status> create_destination() = 0;

  virtual FileId get_store_directory() const = 0;

  /// Returns where a pass puts the precopies of the directory, after `create_destination`.
  virtual PrecopyLocation get_precopy_location() const { return {}; }

  /// Returns the next entries of the source. An empty result is the end.
  virtual Task<Result<std::vector<ListedEntry>>> read_entries() = 0;

  /// Returns one entry of the source. It replaces `read_entries` if only some are selected.
  virtual Task<Result<ListedEntry>> look_up_entry(const std::string& name) = 0;

  /// Fails if the destination cannot have the source's entry `name` beside the others.
  virtual Task<Status> claim_name(const std::string& /*name*/) { co_return {}; }

  /// Ensures that the lost `attempt` to copy `entries` cannot take effect any more.
  virtual Task<> discard_attempt(AttemptId attempt, const std::vector<ListedEntry>& entries) = 0;

  /// Deals with the precopies that the walk has not published. They are removed if `is_complete`,
  /// and otherwise counted.
  virtual Task<Result<uint64_t>> finish_precopies(bool /*is_complete*/) { co_return uint64_t{0}; }

  /// Copies the mode and the mtime, after all entries have been copied.
  virtual Task<Status> finish_destination() = 0;
};

/// The steps of a job that depend on its direction, for one attempt.
class Copier {
 public:
  virtual ~Copier() = default;

  /// `work` must outlive the result.
  virtual std::unique_ptr<DirectoryCopier> create_directory_copier(const DirectoryWork& work) = 0;

  /// Returns false if `entry` is known, without a message, to need neither a copy nor a record.
  virtual bool may_need_copy(const BatchWork& /*batch*/, const ListedEntry& /*entry*/) {
    return true;
  }

  /// Tries once to copy `entry` of `batch`, and returns its record without the path. Fails with
  /// kConflict if a later try may succeed, and with kOutcomeUnknown if another node was lost.
  /// A dry run only returns the type and the size.
  virtual Task<Result<FileRecord>> copy_file(const BatchWork& batch, const ListedEntry& entry) = 0;

  /// Makes the copied files of `batch` durable.
  virtual Task<Status> finish_batch(const BatchWork& batch) = 0;

  /// Undoes what `finish_batch` has failed to make durable, or was not called for.
  virtual Task<> abandon_batch(const BatchWork& /*batch*/) { co_return; }

  virtual Task<Result<FileChecksum>> copy_chunks(const ChunkWork& work) = 0;
};

/// Returns the names that lead from `work.store_parent` to the directory of `work`.
inline std::vector<std::string> get_store_components(const Job& job, const DirectoryWork& work) {
  return split_path(work.path.empty() ? job.transfer.store_path : get_last_component(work.path));
}

inline FileRecord make_symlink_record(std::string_view target) {
  return {.type = EntryType::kSymlink, .size = target.size(), .checksum = compute_crc64(target)};
}

/// Awaits `operation` of the store's file system, and names it in the message of an error.
template <typename T>
Task<Result<T>> call_store(std::string_view name, Task<Result<T>> operation) {
  Result<T> result = co_await operation;
  if (result) co_return result;
  co_return make_error(result.get_code(), "{} in the store: {}", name,
                       result.get_error().to_string());
}

/// Awaits `open` and then `use(const OpenedFile&)`, and closes the store's file.
template <typename Use>
std::invoke_result_t<Use, const OpenedFile&> use_store_file(FileSystem& file_system,
                                                            Task<Result<OpenedFile>> open,
                                                            Use use) {
  CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await call_store("open", std::move(open)));
  auto result = co_await use(file);
  const Status status = co_await call_store("close", file_system.close_file(file.handle));
  if (result) CO_RETURN_IF_ERROR(status);
  co_return result;
}

}  // namespace mayfly::staging
