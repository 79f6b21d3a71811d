#include "staging/precopy.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "staging/archive_writer.h"
#include "staging/stage_out_directory.h"

namespace mayfly::staging {
namespace {

constexpr uint32_t kMaxBackoffExponent = 5;
constexpr size_t kRemovalPageSize = 64;
/// Each failed try needs another late create by a node that has resumed.
constexpr size_t kMaxRemovalTryCount = 16;

/// Returns how long a file must have been unchanged for another precopy. It grows, so that a log or
/// a checkpoint that is rewritten in place is not copied in every pass.
Duration get_min_file_age(uint32_t copy_count) {
  return copy_count == 0 ? 0s : 1s * (1 << (2 * std::min(copy_count - 1, kMaxBackoffExponent)));
}

Status ignore_error(const Status& status, int code) {
  return status.get_code() == code ? Status() : status;
}

class Precopier final : public Copier {
 public:
  Precopier(WorkerContext& context, Attempt& attempt, FileSystem& file_system)
      : context_(context),
        table_(context.precopies),
        attempt_(attempt),
        job_(attempt.get_job()),
        file_system_(file_system),
        writer_(context, attempt, file_system) {}

  std::unique_ptr<DirectoryCopier> create_directory_copier(const DirectoryWork& work) override {
    return create_stage_out_directory(file_system_, attempt_, work);
  }

  Task<Result<FileRecord>> copy_file(const BatchWork& batch, const ListedEntry& entry) override {
    const FileId file{entry.inode};
    const FileRecord skipped{.method = CopyMethod::kSkipped};
    if (entry.type != EntryType::kRegular || table_.mark_found(job_, file) == nullptr)
      co_return skipped;
    CO_ASSIGN_OR_RETURN(const Attributes source, co_await writer_.get_stable_attributes(file));
    const std::string path = attempt_.get_archive_path(join_path(batch.directory_path, entry.name));
    if (context_.published_copies.find_copy(source, path, job_.transfer)) co_return skipped;
    PrecopyTable::Entry* state = table_.mark_found(job_, file);
    if (state == nullptr || !needs_precopy(*state, source)) co_return skipped;
    ++state->copy_count;
    if (const auto outdated = table_.take_precopy(job_, file))
      co_await unlink_precopy(outdated->name);
    const uint64_t name = context_.environment.executor.get_random();
    Result<FileRecord> record = co_await write_precopy(source, name);
    if (!record) co_await unlink_precopy(name);
    co_return record;
  }

  // The final stage-out syncs the directory into which it renames the files.
  Task<Status> finish_batch(const BatchWork&) override { co_return {}; }

  Task<Result<FileChecksum>> copy_chunks(const ChunkWork& work) override {
    return writer_.copy_chunks(work);
  }

 private:
  std::string get_path(uint64_t name) const {
    return table_.get_path(job_.transfer.precopy_directory, name);
  }

  bool needs_precopy(const PrecopyTable::Entry& state, const Attributes& source) const {
    if (state.precopy && state.precopy->copy.is_current(source, job_.transfer)) return false;
    const Duration age(context_.environment.executor.get_wall_time_ns() - source.ctime_ns);
    return std::chrono::abs(age) >= get_min_file_age(state.copy_count);
  }

  Task<Status> ensure_node_directory() {
    const Credit lock = co_await directory_mutex_.acquire(1);
    if (std::exchange(has_node_directory_, true)) co_return {};
    const std::string path = table_.get_node_directory(job_.transfer.precopy_directory);
    co_return co_await attempt_.call_archive([&](Archive& archive) {
      return ignore_error(archive.make_directory(path, S_IRWXU), EEXIST);
    });
  }

  Task<Result<FileRecord>> write_precopy(const Attributes& source, uint64_t name) {
    CO_RETURN_IF_ERROR(co_await ensure_node_directory());
    CO_ASSIGN_OR_RETURN(VerifiedCopy copy, co_await writer_.write_copy(source, get_path(name)));
    CO_RETURN_IF_ERROR(co_await writer_.check_unchanged(source));
    CO_RETURN_IF_ERROR(co_await attempt_.call_archive(
        [&](Archive& archive) { return copy.update_ctime(archive, get_path(name)); }));
    PrecopyTable::Entry* state = table_.mark_found(job_, source.id);
    if (state == nullptr) co_return Error{ENOMEM, "the table of precopies is full"};
    state->precopy = {name, copy};
    co_return copy.make_record(CopyMethod::kCopied);
  }

  Task<> unlink_precopy(uint64_t name) {
    std::ignore = co_await attempt_.call_archive(
        [path = get_path(name)](Archive& archive) { return archive.unlink_file(path); });
  }

  WorkerContext& context_;
  PrecopyTable& table_;
  Attempt& attempt_;
  const Job& job_;
  FileSystem& file_system_;
  ArchiveWriter writer_;
  CreditPool directory_mutex_{1};
  bool has_node_directory_ = false;
};

Result<std::vector<ListedEntry>> list_first_entries(Archive& archive, const std::string& path) {
  ASSIGN_OR_RETURN(const auto listing, archive.open_directory(path));
  return listing->read_entries(kRemovalPageSize);
}

/// Removes `path`, and everything below it if it is a directory. Succeeds if it does not exist.
Task<Status> remove_tree(const Attempt& attempt, std::string path, EntryType type,
                         size_t concurrency) {
  const auto remove_entry = [&](Archive& archive) {
    return type == EntryType::kDirectory ? archive.remove_directory(path)
                                         : archive.unlink_file(path);
  };
  for (size_t try_count = 0;;) {
    CO_RETURN_IF_ERROR(attempt.check_active());
    const Status status = co_await attempt.call_archive(remove_entry);
    if (status.get_code() != ENOTEMPTY || try_count == kMaxRemovalTryCount) {
      co_return ignore_error(status, ENOENT);
    }
    const auto entries = co_await attempt.call_archive(
        [&](Archive& archive) { return list_first_entries(archive, path); });
    if (!entries) co_return ignore_error(entries.get_error(), ENOENT);
    if (entries->size() < kRemovalPageSize) ++try_count;
    CO_RETURN_IF_ERROR(co_await run_concurrently(entries->size(), concurrency, [&](size_t index) {
      const ListedEntry& entry = (*entries)[index];
      return remove_tree(attempt, join_path(path, entry.name), entry.type, concurrency);
    }));
  }
}

}  // namespace

std::unique_ptr<Copier> create_precopier(WorkerContext& context, Attempt& attempt,
                                         FileSystem& file_system) {
  return std::make_unique<Precopier>(context, attempt, file_system);
}

Task<Status> remove_precopy_directory(const Attempt& attempt, size_t concurrency) {
  const std::filesystem::path path = attempt.get_job().transfer.precopy_directory;
  if (path.empty() || is_bug_planted("staging_keeps_precopies")) co_return {};
  // If it could not be created, its parent may refuse the calls below as well.
  const auto attributes =
      co_await attempt.call_archive([&](Archive& archive) { return archive.get_attributes(path); });
  if (attributes.get_code() == ENOENT) co_return {};
  CO_RETURN_IF_ERROR(co_await remove_tree(attempt, path, EntryType::kDirectory, concurrency));
  co_return co_await attempt.call_archive(
      [&](Archive& archive) { return archive.sync_directory(path.parent_path(), {}); });
}

}  // namespace mayfly::staging
