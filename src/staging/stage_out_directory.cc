#include "staging/stage_out_directory.h"

#include <sys/stat.h>

#include <map>

#include "base/planted_bug.h"
#include "staging/archive_directories.h"
#include "staging/temporary_name.h"

namespace mayfly::staging {
namespace {

constexpr size_t kScanPageSize = 256;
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

EntryType convert_type(FileType type) {
  if (type == FileType::kDirectory) return EntryType::kDirectory;
  return type == FileType::kSymlink ? EntryType::kSymlink : EntryType::kRegular;
}

class StageOutDirectory final : public DirectoryCopier {
 public:
  StageOutDirectory(FileSystem& file_system, const Attempt& attempt, const DirectoryWork& work)
      : file_system_(file_system),
        attempt_(attempt),
        work_(work),
        archive_path_(attempt.get_archive_path(work.path)) {}

  Task<Status> open_source() override {
    // The record names only the archive path, which does not reveal a mistyped store path.
    const std::string operation =
        work_.path.empty() ? "lookup of " + attempt_.get_job().transfer.store_path : "lookup";
    CO_ASSIGN_OR_RETURN(Attributes source, co_await call_store(operation, look_up_source()));
    if (attempt_.get_job().mode == JobMode::kCopy) {
      // The mtime may lack the latest changes of other nodes.
      CO_ASSIGN_OR_RETURN(source,
                          co_await call_store("stat", file_system_.collect_attributes(source.id)));
    }
    cursor_.directory = source.id;
    attributes_ = {source.mode, source.mtime_ns};
    co_return {};
  }

  Task<Status> create_destination() override {
    CO_RETURN_IF_ERROR(co_await (work_.path.empty() ? create_root() : create_subdirectory()));
    co_return co_await attempt_.call_archive(
        [this](Archive& archive) { return scan_temporary_files(archive); });
  }

  FileId get_store_directory() const override { return cursor_.directory; }

  Task<Result<std::vector<ListedEntry>>> read_entries() override {
    CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> page,
                        co_await call_store("readdir", read_source_page()));
    std::vector<ListedEntry> entries;
    entries.reserve(page.size());
    for (DirectoryEntry& entry : page) {
      if (!foreign_temporaries_.empty()) co_await unlink_foreign_temporary_files(entry.name);
      entries.push_back({std::move(entry.name), convert_type(entry.type), entry.id.value});
    }
    co_return entries;
  }

  Task<Result<ListedEntry>> look_up_entry(const std::string& name) override {
    if (source_file_ && source_file_->name != name) co_return Error{ENOENT};
    CO_ASSIGN_OR_RETURN(
        const Attributes entry,
        co_await call_store("lookup", file_system_.look_up(cursor_.directory, name)));
    co_await unlink_foreign_temporary_files(name);
    co_return ListedEntry{name, convert_type(entry.type), entry.id.value};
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
      if (work_.path.empty()) return archive.sync_directory(archive_path_, {});
      if (!original_mode_) return finish_directory(archive, archive_path_, attributes_);
      return archive.sync_directory(archive_path_, {original_mode_, attributes_.mtime_ns});
    }));
    co_return unlink_status_;
  }

 private:
  /// Returns the parent directory if the transfer's store path names a regular file.
  Task<Result<Attributes>> look_up_source() {
    const std::vector<std::string> names = get_store_components(attempt_.get_job(), work_);
    if (names.empty()) co_return co_await file_system_.get_attributes(kRootDirectory);
    Attributes source{.id = work_.store_parent};
    for (const std::string& name : names) {
      const FileId parent = source.id;
      CO_ASSIGN_OR_RETURN(source, co_await file_system_.look_up(parent, name));
      if (source.type == FileType::kRegular && work_.path.empty() && &name == &names.back()) {
        source_file_ = {name, source.id, source.type};
        co_return co_await file_system_.get_attributes(parent);
      }
      if (source.type != FileType::kDirectory) co_return Error{ENOTDIR};
    }
    co_return source;
  }

  Task<Result<std::vector<DirectoryEntry>>> read_source_page() {
    if (!source_file_) co_return co_await file_system_.read_directory(cursor_);
    if (std::exchange(is_source_file_listed_, true)) co_return std::vector<DirectoryEntry>();
    co_return std::vector(1, *source_file_);
  }

  Task<Status> create_root() {
    return attempt_.call_archive([this](Archive& archive) {
      return create_root_directory(archive, archive_path_, attributes_.mode);
    });
  }

  /// Makes an existing read-only directory of this user writable until it is finished.
  Task<Status> create_subdirectory() {
    CO_ASSIGN_OR_RETURN(const std::optional<uint32_t> mode,
                        co_await attempt_.call_archive([&](Archive& archive) {
                          return ensure_subdirectory(archive, archive_path_, attributes_.mode);
                        }));
    if (!mode || (*mode & S_IRWXU) == S_IRWXU) co_return {};
    // After a pause, `mode` may be the final mode that a successor has set.
    CO_RETURN_IF_ERROR(co_await attempt_.confirm_lease());
    const Status status = co_await attempt_.call_archive([&](Archive& archive) {
      return archive.set_mode(archive_path_, get_writable_mode(*mode, attributes_.mode));
    });
    if (status) original_mode_ = mode;
    co_return status.get_code() == EPERM ? Status() : status;
  }

  /// Unlinks what this job's earlier attempts left. Another job may still be running, so its files
  /// are unlinked only when this job reaches the same name.
  Status scan_temporary_files(Archive& archive) {
    ASSIGN_OR_RETURN(const auto listing, archive.open_directory(archive_path_));
    while (true) {
      ASSIGN_OR_RETURN(const std::vector<ListedEntry> entries,
                       listing->read_entries(kScanPageSize));
      if (entries.empty()) return {};
      for (const ListedEntry& entry : entries) {
        const std::optional<TemporaryName> name = parse_temporary_name(entry.name);
        if (!name) continue;
        if (name->job == attempt_.get_job().id ||
            foreign_temporaries_.size() == kMaxForeignTemporaryCount) {
          RETURN_IF_ERROR(unlink_temporary_file(archive, *name));
        } else {
          foreign_temporaries_.emplace(name->name_hash, *name);
        }
      }
    }
  }

  Status unlink_temporary_file(Archive& archive, const TemporaryName& name) const {
    if (is_bug_planted("staging_keeps_temporary_files")) return {};
    Status status = archive.unlink_file(join_path(archive_path_, name.to_string()));
    // A sticky directory protects the temporary files of other users.
    if (status.get_code() == EPERM && name.job != attempt_.get_job().id) return {};
    return status.get_code() == ENOENT ? Status() : status;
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

  FileSystem& file_system_;
  const Attempt& attempt_;
  const DirectoryWork& work_;
  const std::string archive_path_;
  /// Each file is copied by its primary, so a listing node by node would leave most nodes idle.
  DirectoryCursor cursor_{.interleaves_nodes = attempt_.get_job().mode != JobMode::kMeasure};
  std::optional<DirectoryEntry> source_file_;  ///< If set, it counts as the only entry.
  bool is_source_file_listed_ = false;
  PreservedAttributes attributes_;
  std::optional<uint32_t> original_mode_;  ///< Set while the directory is made writable.
  std::multimap<uint64_t, TemporaryName> foreign_temporaries_;  ///< By name hash.
  Status unlink_status_;  ///< A temporary file that remains could still be renamed.
};

}  // namespace

std::unique_ptr<DirectoryCopier> create_stage_out_directory(FileSystem& file_system,
                                                            const Attempt& attempt,
                                                            const DirectoryWork& work) {
  return std::make_unique<StageOutDirectory>(file_system, attempt, work);
}

}  // namespace mayfly::staging
