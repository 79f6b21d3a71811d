#include "staging/stage_out/stage_out_directory.h"

#include <sys/stat.h>

#include <map>

#include "base/planted_bug.h"
#include "staging/archive/archive_directories.h"
#include "staging/archive/archive_files.h"
#include "staging/archive/case_collisions.h"
#include "staging/archive/temporary_name.h"
#include "staging/checkpoint/checkpoint_names.h"
#include "staging/precopy/hidden_names.h"
#include "staging/precopy/precopy_cleanup.h"
#include "staging/precopy/replaced_results.h"
#include "staging/transfer/store_directory.h"

namespace mayfly::staging {
namespace {

constexpr size_t kMaxForeignTemporaryCount = 1024;

/// Creates the directory `path` unless it exists. Returns the mode of an existing one.
Result<std::optional<uint32_t>> ensure_subdirectory(Archive& archive, const std::string& path,
                                                    uint32_t store_mode) {
  const Status status = create_directory(archive, path, store_mode);
  if (status) return std::optional<uint32_t>();
  if (status.get_code() != EEXIST) return status.get_error();
  ASSIGN_OR_RETURN(const ArchiveAttributes existing, archive.get_attributes(path));
  if (existing.type == EntryType::kDirectory) return std::optional(existing.preserved.mode);
  return make_system_error(ENOTDIR, "mkdir in the archive");
}

class StageOutDirectory final : public StoreDirectory {
 public:
  StageOutDirectory(PrecopyTables& precopies, FileSystem& file_system, const Attempt& attempt,
                    const DirectoryWork& work)
      : StoreDirectory(file_system, attempt, work),
        precopies_(precopies),
        attempt_(attempt),
        control_directory_(attempt.get_job().transfer.precopy_directory),
        is_root_(work.path.empty()),
        archive_path_(attempt.get_archive_path(work.path)),
        case_collisions_(file_system, attempt, work) {}

  Task<Status> create_destination() override {
    const Transfer& transfer = attempt_.get_job().transfer;
    if (!is_root_ && !transfer.removal_directory.empty()) {
      CO_RETURN_IF_ERROR(co_await attempt_.call_archive([&](Archive& archive) {
        return displace_if_removed(archive, transfer, archive_path_, /*needs_directory=*/true);
      }));
    }
    if (!control_directory_.empty()) CO_RETURN_IF_ERROR(co_await publish_hidden_directory());
    CO_RETURN_IF_ERROR(co_await (is_root_ ? create_root() : create_subdirectory()));
    if (!control_directory_.empty()) {
      case_collisions_.set_name_folding(
          precopies_.get_table(attempt_.get_job()).find_name_folding(get_store_directory()));
    }
    CO_RETURN_IF_ERROR(co_await attempt_.call_archive(
        [this](Archive& archive) { return scan_temporary_files(archive); }));
    may_probe_early_ = true;
    co_return {};
  }

  Task<Result<std::vector<ListedEntry>>> read_entries() override {
    CO_ASSIGN_OR_RETURN(std::vector<ListedEntry> entries, co_await StoreDirectory::read_entries());
    if (std::exchange(may_probe_early_, false))
      co_await case_collisions_.prepare_for_names(get_estimated_entry_count());
    for (const ListedEntry& entry : entries) {
      if (!foreign_temporaries_.empty()) co_await unlink_foreign_temporary_files(entry.name);
    }
    co_return entries;
  }

  Task<Result<ListedEntry>> look_up_entry(const std::string& name) override {
    CO_ASSIGN_OR_RETURN(ListedEntry entry, co_await StoreDirectory::look_up_entry(name));
    co_await unlink_foreign_temporary_files(name);
    co_return entry;
  }

  Task<Status> claim_name(const std::string& name) override {
    if (!checkpoint_names_.is_empty()) {
      CO_RETURN_IF_ERROR(co_await attempt_.call_archive([&](Archive& archive) {
        return checkpoint_names_.check_name(archive, case_collisions_.get_scratch_directory(),
                                            name);
      }));
    }
    co_return co_await case_collisions_.claim_name(get_store_directory(), name);
  }

  Task<Result<uint64_t>> finish_precopies(bool is_complete) override {
    if (!has_hidden_entries_ || is_bug_planted("staging_keeps_precopies")) co_return uint64_t{0};
    co_return co_await attempt_.call_archive([&](Archive& archive) -> Result<uint64_t> {
      if (!is_complete || keeps_precopies_for_restart(attempt_.get_job().transfer))
        return count_hidden_entries(archive, control_directory_, archive_path_);
      RETURN_IF_ERROR(remove_hidden_entries(archive, control_directory_, archive_path_));
      return uint64_t{0};
    });
  }

  Task<> discard_attempt(AttemptId attempt, const std::vector<ListedEntry>& entries) override {
    std::vector<TemporaryName> names;
    names.reserve(entries.size());
    for (const ListedEntry& entry : entries) {
      names.push_back({attempt_.get_job().id, attempt, hash_name(entry.name)});
    }
    return unlink_temporary_files(std::move(names));
  }

  Task<Status> finish_destination() override {
    CO_RETURN_IF_ERROR(co_await attempt_.call_archive([&](Archive& archive) {
      if (is_root_) return archive.sync_directory(archive_path_, {});
      if (!original_mode_) return finish_directory(archive, archive_path_, get_attributes());
      return archive.sync_directory(archive_path_, {original_mode_, get_attributes().mtime_ns});
    }));
    co_return unlink_status_;
  }

 private:
  /// Gives the directory that has stood in for this one its name, unless that name exists.
  Task<Status> publish_hidden_directory() {
    const std::string parent = get_parent_path(is_root_ ? control_directory_ : archive_path_);
    const std::string hidden_name = get_hidden_name();
    const std::string hidden_path = join_path(parent, hidden_name);
    const auto needs_rename = [&](Archive& archive) -> Result<bool> {
      ASSIGN_OR_RETURN(const auto hidden, find_entry(archive, hidden_path));
      if (!hidden) return false;
      ASSIGN_OR_RETURN(const auto existing, find_entry(archive, archive_path_));
      return !existing;
    };
    CO_ASSIGN_OR_RETURN(const bool is_hidden, co_await attempt_.call_archive(needs_rename));
    if (!is_hidden) co_return {};
    // The directory may have been renamed since the last pass, and a recovery has to find it.
    PrecopyTable& table = precopies_.get_table(attempt_.get_job());
    const DirectoryRecord record{hidden_path, strip_directory(archive_path_, parent),
                                 get_attributes().mode, UINT64_MAX};
    if (!is_root_ && !table.mark_directory_found(get_store_directory(), hidden_name, record.name) &&
        !is_bug_planted("staging_forgets_directory_name")) {
      // A full archive has no space for the record, but needs none for the renames.
      std::ignore = co_await table.add_directory(attempt_, get_store_directory(), record);
    }
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    co_return co_await attempt_.call_archive([&](Archive& archive) -> Status {
      if (is_root_) RETURN_IF_ERROR(create_ancestors(archive, archive_path_));
      // After a failure that waiting does not fix, such as EXDEV, the files are copied again.
      const Status status = archive.rename_file(hidden_path, archive_path_);
      if (!status) return is_archive_fault(status.get_code()) ? status : Status();
      return is_root_ ? archive.sync_directory(get_parent_path(archive_path_), {}) : Status();
    });
  }

  Task<Status> create_root() {
    return attempt_.call_archive([this](Archive& archive) {
      // The final directories of partial files may be less accessible than the store's.
      const bool is_partial = attempt_.get_job().transfer.is_partial;
      return create_root_directory(archive, archive_path_,
                                   is_partial ? S_IRWXU : get_attributes().mode);
    });
  }

  /// Makes an existing read-only directory of this user writable until it is finished.
  Task<Status> create_subdirectory() {
    CO_ASSIGN_OR_RETURN(const std::optional<uint32_t> mode,
                        co_await attempt_.call_archive([&](Archive& archive) {
                          return ensure_subdirectory(archive, archive_path_, get_attributes().mode);
                        }));
    if (!mode || (*mode & (S_IRWXU | S_ISUID)) == S_IRWXU) co_return {};
    // After a pause, `mode` may be the final mode that a successor has set.
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    CO_ASSIGN_OR_RETURN(original_mode_, co_await attempt_.call_archive([&](Archive& archive) {
      return unlock_directory(archive, archive_path_, *mode, get_attributes().mode);
    }));
    co_return {};
  }

  /// Unlinks what this job's earlier attempts left. Another job may still be running, so its files
  /// are unlinked only when this job reaches the same name.
  Status scan_temporary_files(Archive& archive) {
    const std::string hidden_prefix = get_hidden_name_prefix(control_directory_);
    return visit_entries(archive, archive_path_, [&](const ListedEntry& entry) -> Status {
      has_hidden_entries_ |= !control_directory_.empty() && entry.name.starts_with(hidden_prefix);
      case_collisions_.add_archived_name(entry.name);
      if (entry.name == kCheckpointControlName &&
          attempt_.get_job().transfer.has_committed_precopies) {
        ASSIGN_OR_RETURN(checkpoint_names_,
                         CheckpointNames::load_names(archive, archive_path_, control_directory_));
      }
      const std::optional<TemporaryName> name = parse_temporary_name(entry.name);
      if (!name) return {};
      if (name->job == attempt_.get_job().id ||
          foreign_temporaries_.size() == kMaxForeignTemporaryCount) {
        return unlink_temporary_file(archive, *name);
      }
      foreign_temporaries_.emplace(name->name_hash, *name);
      return {};
    });
  }

  Status unlink_temporary_file(Archive& archive, const TemporaryName& name) const {
    if (is_bug_planted("staging_keeps_temporary_files")) return {};
    // It may be a scratch directory.
    Status status = remove_tree(archive, join_path(archive_path_, name.to_string()), {});
    // A sticky directory protects the temporary files of other users.
    if (status.get_code() == EPERM && name.job != attempt_.get_job().id) return {};
    return status;
  }

  Task<> unlink_foreign_temporary_files(std::string_view final_name) {
    std::vector<TemporaryName> names;
    while (auto element = foreign_temporaries_.extract(hash_name(final_name))) {
      names.push_back(element.mapped());
    }
    return unlink_temporary_files(std::move(names));
  }

  Task<> unlink_temporary_files(std::vector<TemporaryName> names) {
    for (const TemporaryName& name : names) {
      Status status = co_await attempt_.call_archive(
          [&](Archive& archive) { return unlink_temporary_file(archive, name); });
      if (!status) unlink_status_ = std::move(status);
    }
  }

  PrecopyTables& precopies_;
  const Attempt& attempt_;
  const std::string& control_directory_;
  const bool is_root_;
  const std::string archive_path_;
  CaseCollisions case_collisions_;
  CheckpointNames checkpoint_names_;
  bool has_hidden_entries_ = false;
  bool may_probe_early_ = false;           ///< The destination exists, and no entry has been read.
  std::optional<uint32_t> original_mode_;  ///< Set while the directory is made writable.
  std::multimap<uint64_t, TemporaryName> foreign_temporaries_;  ///< By name hash.
  Status unlink_status_;  ///< A temporary file that remains could still be renamed.
};

}  // namespace

std::unique_ptr<DirectoryCopier> create_stage_out_directory(PrecopyTables& precopies,
                                                            FileSystem& file_system,
                                                            const Attempt& attempt,
                                                            const DirectoryWork& work) {
  return std::make_unique<StageOutDirectory>(precopies, file_system, attempt, work);
}

}  // namespace mayfly::staging
