#include "staging/stage_out/stage_out.h"

#include "base/planted_bug.h"
#include "staging/archive/archive_writer.h"
#include "staging/archive/change_time.h"
#include "staging/archive/temporary_name.h"
#include "staging/checkpoint/input_comparison.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/removal_records.h"
#include "staging/precopy/replaced_results.h"
#include "staging/precopy/restored_files.h"
#include "staging/stage_out/stage_out_directory.h"
#include "staging/transfer/archive_checksum.h"

namespace mayfly::staging {
namespace {

Task<bool> is_intact(WorkerContext& context, const Attempt& attempt, const std::string& path,
                     const VerifiedCopy& copy) {
  const Result<ArchiveAttributes> attributes =
      co_await attempt.call_archive([&](Archive& archive) { return archive.get_attributes(path); });
  if (!attributes || is_bug_planted("staging_ignores_archive_changes"))
    co_return attributes.is_ok();
  if (*attributes != copy.attributes || attributes->inode != copy.attributes.inode) co_return false;
  if (is_ctime_exact(attributes->ctime_ns)) co_return true;
  const auto checksum = co_await get_archive_checksum(context, attempt, path, *attributes);
  co_return checksum.is_ok() && *checksum == copy.checksum;
}

void add_interruption_warning(const Attributes& source, FileRecord& record) {
  if (source.interruption == WriteInterruption::kSuperseded) {
    record.warning = kSupersededDeathWarning;
  } else if (may_be_incomplete(source)) {
    record.warning = kUnclosedFileWarning;
  }
}

class StageOutCopier final : public Copier {
 public:
  StageOutCopier(WorkerContext& context, Attempt& attempt, FileSystem& file_system)
      : context_(context),
        attempt_(attempt),
        job_(attempt.get_job()),
        file_system_(file_system),
        writer_(context, attempt, file_system) {}

  std::unique_ptr<DirectoryCopier> create_directory_copier(const DirectoryWork& work) override {
    return create_stage_out_directory(context_.precopies, file_system_, attempt_, work);
  }

  Task<Result<FileRecord>> copy_file(const BatchWork& batch, const ListedEntry& entry) override {
    const bool allows_unclosed =
        job_.transfer.allows_unclosed(join_path(batch.directory_path, entry.name));
    CO_ASSIGN_OR_RETURN(const Attributes source,
                        co_await writer_.get_stable_attributes({entry.inode}, allows_unclosed));
    CO_ASSIGN_OR_RETURN(FileRecord record, co_await publish_file(batch, entry, source));
    if (!record.error) add_interruption_warning(source, record);
    co_return record;
  }

  Task<Status> finish_batch(const BatchWork& batch) override {
    if (renamed_copies_.empty()) co_return {};
    const std::string path = attempt_.get_archive_path(batch.directory_path);
    CO_RETURN_IF_ERROR(co_await attempt_.call_archive(
        [&](Archive& archive) { return archive.sync_directory(path, {}); }));
    if (!job_.transfer.publication_scopes.empty()) {
      CO_RETURN_IF_ERROR(co_await context_.publication_journals.record_publications(
          attempt_, list_publications()));
    }
    for (auto& [source, file_path, copy] : std::exchange(renamed_copies_, {})) {
      context_.published_copies.add_copy(source.id, file_path, std::move(copy));
    }
    co_return {};
  }

  Task<Result<FileChecksum>> copy_chunks(const ChunkWork& work) override {
    return writer_.copy_chunks(work);
  }

 private:
  struct RenamedCopy {
    Attributes source;
    std::string path;
    VerifiedCopy copy;
  };

  struct AdoptedPrecopy {
    std::string path;
    VerifiedCopy copy;
  };

  std::vector<Publication> list_publications() const {
    std::vector<Publication> publications;
    for (const auto& [source, path, copy] : renamed_copies_) {
      FileRecord record = copy.make_record(CopyMethod::kCopied);
      record.path = path;
      add_interruption_warning(source, record);
      publications.push_back(
          {std::move(record), copy.attributes.preserved.mtime_ns, copy.attributes.ctime_ns});
    }
    return publications;
  }

  Task<Result<FileRecord>> publish_file(const BatchWork& batch, const ListedEntry& entry,
                                        const Attributes& source) {
    const std::string directory = attempt_.get_archive_path(batch.directory_path);
    const std::string path = join_path(directory, entry.name);
    CO_ASSIGN_OR_RETURN(
        const bool is_unchanged,
        co_await is_unchanged_result(context_.environment, job_.transfer, path, source));
    if (is_unchanged) co_return FileRecord{.method = CopyMethod::kCarried};
    if (!job_.transfer.removal_directory.empty() && job_.mode == JobMode::kCopy)
      CO_RETURN_IF_ERROR(
          co_await erase_removal_record(join_path(batch.directory_path, entry.name), source));
    const auto published = context_.published_copies.find_copy(source, path, job_.transfer);
    if (published && co_await is_intact(context_, attempt_, path, *published)) {
      co_return published->make_record(CopyMethod::kSkipped);
    }
    if (job_.mode == JobMode::kDryRun)
      co_return FileRecord{.type = entry.type, .size = source.size};
    if (job_.transfer.keeps_existing_files) {
      CO_ASSIGN_OR_RETURN(const auto existing,
                          co_await attempt_.call_archive(
                              [&](Archive& archive) { return find_entry(archive, path); }));
      if (existing)
        co_return Error{EEXIST, "the file in the archive may be input that has not arrived"};
    }
    const TemporaryName name{job_.id, attempt_.get_id(), hash_name(entry.name)};
    const std::string temporary_path = join_path(directory, name.to_string());
    CO_ASSIGN_OR_RETURN(const std::optional<AdoptedPrecopy> precopy,
                        co_await adopt_precopy(source, batch, entry.name, temporary_path));
    Result<FileRecord> record = co_await write_and_publish(source, precopy, temporary_path, path);
    if (!record) {
      // A precopy stays recoverable, unless a successor may have removed the other precopies.
      const bool keeps_precopy = precopy && co_await attempt_.confirm_lease();
      std::ignore = co_await attempt_.call_archive([&](Archive& archive) {
        return keeps_precopy ? archive.rename_file(temporary_path, precopy->path)
                             : archive.unlink_file(temporary_path);
      });
    }
    if (!precopy && !record && is_space_fault(record.get_error())) {
      record = make_failed_record("", entry.type, record.get_error());
      record->lacks_space = true;
    }
    co_return record;
  }

  /// `gzip` and `gunzip`, or two renames, give a removed result its path, size and mtime again.
  Task<Status> erase_removal_record(std::string relative_path, const Attributes& source) {
    co_return co_await attempt_.call_archive([&](Archive& archive) {
      return RemovalRecords(archive, job_.transfer.removal_directory)
          .erase_record(join_path(job_.transfer.store_path, relative_path),
                        {source.size, source.mtime_ns});
    });
  }

  Task<Result<FileRecord>> write_and_publish(const Attributes& source,
                                             const std::optional<AdoptedPrecopy>& precopy,
                                             const std::string& temporary_path,
                                             const std::string& path) {
    std::optional<VerifiedCopy> copy = precopy ? std::optional(precopy->copy) : std::nullopt;
    const CopyMethod method = copy ? CopyMethod::kPrecopied : CopyMethod::kCopied;
    if (!copy) {
      CO_ASSIGN_OR_RETURN(
          copy, co_await writer_.write_copy(
                    source, temporary_path,
                    get_parent_path(strip_directory(path, job_.transfer.archive_directory))));
    }
    CO_ASSIGN_OR_RETURN(const bool must_keep, co_await must_keep_result(context_, attempt_, path,
                                                                        source, copy->checksum));
    CO_RETURN_IF_ERROR(co_await wait_for_restored_data(context_.environment, job_.transfer, path));
    CO_RETURN_IF_ERROR(co_await writer_.check_unchanged(source));
    CO_RETURN_IF_ERROR(co_await writer_.confirm_no_successor());
    const Transfer& transfer = job_.transfer;
    const Status status = co_await attempt_.call_archive([&](Archive& archive) -> Status {
      if (must_keep) {
        ASSIGN_OR_RETURN(copy->warning,
                         keep_replaced_result(archive, transfer.archive_directory, path,
                                              transfer.replaced_directory, kAppendedResultWarning));
      }
      Status renamed = archive.rename_file(temporary_path, path);
      if (renamed.get_code() == EISDIR) {
        ASSIGN_OR_RETURN(const bool is_displaced,
                         displace_if_removed(archive, transfer, path, /*needs_directory=*/false));
        if (is_displaced) renamed = archive.rename_file(temporary_path, path);
      }
      RETURN_IF_ERROR(renamed);
      return copy->update_ctime(archive, path);
    });
    if (status.get_code() == ENOENT) co_return Error{kConflict, "the temporary file was removed"};
    CO_RETURN_IF_ERROR(status);
    renamed_copies_.push_back({source, path, *copy});
    co_return copy->make_record(method);
  }

  /// Renames a current and unmodified precopy of `source` to `temporary_path`, where a successor
  /// would find and unlink it.
  Task<Result<std::optional<AdoptedPrecopy>>> adopt_precopy(const Attributes& source,
                                                            const BatchWork& batch,
                                                            const std::string& name,
                                                            const std::string& temporary_path) {
    const std::string& control_directory = job_.transfer.precopy_directory;
    if (control_directory.empty()) co_return std::nullopt;
    const std::vector<Precopy> precopies =
        context_.precopies.get_table(job_).find_current(source, name);
    if (precopies.empty()) co_return std::nullopt;
    const auto adopt_first = [&](Archive& archive) -> Result<std::optional<AdoptedPrecopy>> {
      for (const Precopy& precopy : precopies) {
        if (!precopy.is_valid_in_directory(batch.directory_path)) continue;
        const std::string path = join_path(get_parent_path(temporary_path),
                                           make_hidden_name(control_directory, precopy.id));
        ASSIGN_OR_RETURN(const std::optional<VerifiedCopy> copy, precopy.load_copy(archive, path));
        if (!copy || can_hide_write(copy->attributes)) continue;
        if (archive.rename_file(path, temporary_path)) return AdoptedPrecopy{path, *copy};
      }
      return std::nullopt;
    };
    co_return co_await attempt_.call_archive(adopt_first);
  }

  WorkerContext& context_;
  Attempt& attempt_;
  const Job& job_;
  FileSystem& file_system_;
  ArchiveWriter writer_;
  /// The files of the batch whose directory entries are not durable yet.
  std::vector<RenamedCopy> renamed_copies_;
};

}  // namespace

std::unique_ptr<Copier> create_stage_out_copier(WorkerContext& context, Attempt& attempt,
                                                FileSystem& file_system) {
  return std::make_unique<StageOutCopier>(context, attempt, file_system);
}

}  // namespace mayfly::staging
