#include "staging/archive/archive_directories.h"

#include <sys/stat.h>

#include <filesystem>

#include <fmt/format.h>

#include "staging/archive/archive_files.h"
#include "staging/archive/temporary_name.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/paths.h"
#include "staging/transfer/transfer.h"

namespace mayfly::staging {
namespace {

constexpr uint32_t kSharedPermissions = S_IRWXG | S_IRWXO;
constexpr uint32_t kProvisionalBits = S_IRWXU | S_ISVTX | S_ISUID;
/// `mkdir` ignores the setuid bit. So until its first `chmod`, a provisional directory has these of
/// `kProvisionalBits`, which are of no use for any other directory.
constexpr uint32_t kUnmarkedBits = S_IRUSR | S_ISVTX;
/// It has these while its marker file is being removed.
constexpr uint32_t kFinishingBits = S_IWUSR | S_IXUSR | S_ISVTX;

bool is_read_only(uint32_t mode) { return (mode & S_IRWXU) != S_IRWXU; }

bool may_be_provisional(uint32_t archive_mode, uint32_t store_mode) {
  return is_read_only(store_mode) && !is_read_only(archive_mode) && (archive_mode & S_ISVTX) != 0 &&
         (archive_mode & kSharedPermissions & ~store_mode) == 0;
}

uint32_t get_final_directory_mode(uint32_t archive_mode, uint32_t store_mode) {
  return (archive_mode & ~kProvisionalBits) | (store_mode & kProvisionalBits);
}

/// Creates the provisional directory `path` atomically with its marker file.
Status create_with_marker_file(Archive& archive, const std::string& path, uint32_t shared_mode) {
  ASSIGN_OR_RETURN(const auto existing, find_entry(archive, path));
  if (existing) return make_system_error(EEXIST, "mkdir in the archive");
  const std::string temporary_path = join_path(
      get_parent_path(path),
      fmt::format("{}-{:016x}", kProvisionalMarkerName, hash_name(get_last_component(path))));
  RETURN_IF_ERROR(ignore_error(
      archive.make_directory(temporary_path, shared_mode | S_IRWXU | S_ISVTX), EEXIST));
  const auto marker = archive.create_file(join_path(temporary_path, kProvisionalMarkerName), 0);
  RETURN_IF_ERROR(ignore_error(marker ? (*marker)->close_file() : marker.get_error(), EEXIST));
  RETURN_IF_ERROR(archive.sync_directory(temporary_path, {}));
  Status status = archive.rename_file(temporary_path, path);
  if (status.get_code() != ENOTEMPTY && status.get_code() != EEXIST) return status;
  RETURN_IF_ERROR(remove_tree(archive, temporary_path, EntryType::kDirectory));
  return make_system_error(EEXIST, "mkdir in the archive");
}

/// Gives the directory `path` the mode `mode | kProvisionalBits`. Returns false if the archive
/// refuses or ignores the setuid bit, although that has no effect on a directory.
Result<bool> try_set_provisional_bits(Archive& archive, const std::string& path, uint32_t mode) {
  if (const Status status = archive.set_mode(path, mode | kProvisionalBits); !status)
    return is_archive_fault(status.get_code()) ? Result<bool>(status.get_error()) : false;
  ASSIGN_OR_RETURN(const ArchiveAttributes marked, archive.get_attributes(path));
  return (marked.preserved.mode & S_ISUID) != 0;
}

/// Also completes the creation that an earlier attempt has begun, and then fails with EEXIST.
Status create_provisional_directory(Archive& archive, const std::string& path,
                                    uint32_t store_mode) {
  const uint32_t shared_mode = store_mode & kSharedPermissions;
  ASSIGN_OR_RETURN(const bool would_lose_setgid,
                   archive.would_lose_setgid(std::filesystem::path(path).parent_path()));
  if (would_lose_setgid) return create_with_marker_file(archive, path, shared_mode);
  Status creation = archive.make_directory(path, shared_mode | kUnmarkedBits);
  if (!creation && creation.get_code() != EEXIST) return creation;
  ASSIGN_OR_RETURN(const ArchiveAttributes current, archive.get_attributes(path));
  const uint32_t mode = current.preserved.mode;
  const bool is_unmarked =
      current.type == EntryType::kDirectory && (mode & kProvisionalBits) == kUnmarkedBits;
  if (creation ? !is_read_only(mode) : !is_unmarked) return creation;
  ASSIGN_OR_RETURN(const bool is_marked,
                   try_set_provisional_bits(archive, path, mode | (store_mode & S_ISGID)));
  if (is_marked) return creation;
  const Status removal = archive.remove_directory(path);
  if (removal.get_code() == ENOTEMPTY) return creation;
  RETURN_IF_ERROR(removal);
  return create_with_marker_file(archive, path, shared_mode);
}

/// Returns whether the directory `path`, which has `mode`, had a marker file.
Result<bool> remove_marker_file(Archive& archive, const std::string& path, uint32_t mode) {
  const std::string marker_path = join_path(path, kProvisionalMarkerName);
  ASSIGN_OR_RETURN(const auto marker, find_entry(archive, marker_path));
  if (!marker) return false;
  const Status status = archive.set_mode(path, (mode & ~kProvisionalBits) | kFinishingBits);
  if (status.get_code() == EPERM) return false;
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(ignore_error(archive.unlink_file(marker_path), ENOENT));
  return true;
}

/// Syncs the parent of `path`, given the result of creating `path`.
Status sync_new_entry(Archive& archive, const std::filesystem::path& path, const Status& creation) {
  if (!creation && creation.get_code() != EEXIST) return creation;
  // An existing directory may come from a lost attempt, but may also have an unreadable parent.
  const Status status = archive.sync_directory(path.parent_path(), {});
  return creation || (is_archive_fault(status.get_code()) && status.get_code() != EROFS) ? status
                                                                                         : Status();
}

/// Calls `create`, and again after creating the ancestors of `path` if they are missing.
template <typename Create>
Status create_with_ancestors(Archive& archive, const std::filesystem::path& path, Create create) {
  // An earlier call may have created the parent, and failed to sync its entry.
  RETURN_IF_ERROR(sync_new_entry(archive, path.parent_path(), Error{EEXIST}));
  Status status = create();
  if (status.get_code() == ENOENT && path.has_relative_path()) {
    RETURN_IF_ERROR(create_ancestors(archive, path));
    status = create();
  }
  return sync_new_entry(archive, path, status);
}

}  // namespace

Status create_directory(Archive& archive, const std::string& path, uint32_t store_mode) {
  RETURN_IF_ERROR(is_read_only(store_mode)
                      ? create_provisional_directory(archive, path, store_mode)
                      : archive.make_directory(path, store_mode & (ACCESSPERMS | S_ISVTX)));
  // mkdir ignores these two bits.
  const uint32_t id_bits = store_mode & (S_ISUID | S_ISGID);
  if (id_bits == 0) return {};
  ASSIGN_OR_RETURN(const ArchiveAttributes created, archive.get_attributes(path));
  if ((created.preserved.mode & id_bits) == id_bits) return {};
  return archive.set_mode(path, created.preserved.mode | id_bits);
}

Status create_ancestors(Archive& archive, const std::string& path) {
  const std::filesystem::path parent = std::filesystem::path(path).parent_path();
  return create_with_ancestors(archive, parent, [&]() -> Status {
    if (parent.filename() != kPartialDirectoryName)
      return archive.make_directory(parent, std::nullopt);
    // Everybody who can stage out to ARCHIVE_DIR needs it, whatever the first user's umask is.
    ASSIGN_OR_RETURN(const ArchiveAttributes outer,
                     archive.get_attributes(parent.parent_path() / "."));
    return archive.make_directory(parent,
                                  (outer.preserved.mode & (ACCESSPERMS | S_ISVTX)) | S_IRWXU);
  });
}

Status create_root_directory(Archive& archive, const std::string& path, uint32_t store_mode) {
  return create_with_ancestors(
      archive, path, [&] { return create_directory(archive, path, store_mode | S_IRWXU); });
}

Result<std::optional<uint32_t>> unlock_directory(Archive& archive, const std::string& path,
                                                 uint32_t archive_mode, uint32_t store_mode) {
  constexpr uint32_t kUnlockedBits = S_ISUID | S_ISVTX | S_IWUSR;
  if ((archive_mode & kProvisionalBits) == kFinishingBits && is_read_only(store_mode)) {
    RETURN_IF_ERROR(remove_marker_file(archive, path, archive_mode));
    archive_mode = get_final_directory_mode(archive_mode, store_mode);
  }
  if (!is_read_only(archive_mode)) {
    const bool is_unlocked = (archive_mode & kUnlockedBits) == kUnlockedBits &&
                             (store_mode & S_ISUID) == 0 &&
                             !may_be_provisional(archive_mode, store_mode);
    return is_unlocked ? std::optional(archive_mode & ~kUnlockedBits) : std::nullopt;
  }
  Status status = archive.set_mode(path, archive_mode | S_IRWXU | kUnlockedBits);
  // A site may forbid the setuid bit, although it has no effect on a directory.
  if (!status) status = archive.set_mode(path, archive_mode | S_IRWXU);
  if (status.get_code() == EPERM) return std::nullopt;
  RETURN_IF_ERROR(status);
  return archive_mode;
}

Status make_directory_writable(Archive& archive, const std::string& path) {
  const Result<ArchiveAttributes> current = archive.get_attributes(path);
  if (current.get_code() == ENOENT || current.get_code() == ENOTDIR) return {};
  RETURN_IF_ERROR(current);
  const uint32_t mode = current->preserved.mode;
  if (current->type != EntryType::kDirectory || !is_read_only(mode)) return {};
  const Status status = archive.set_mode(path, mode | S_IRWXU);
  return status.get_code() == EPERM ? Status() : status;
}

Status finish_directory(Archive& archive, const std::string& path, PreservedAttributes store,
                        bool is_own) {
  DirectoryUpdate update{.mtime_ns = store.mtime_ns};
  if (is_read_only(store.mode)) {
    ASSIGN_OR_RETURN(const ArchiveAttributes current, archive.get_attributes(path));
    const uint32_t mode = current.preserved.mode;
    const uint32_t final_mode = get_final_directory_mode(mode, store.mode);
    bool is_finishing = (mode & kProvisionalBits) == kFinishingBits;
    if ((mode & S_ISUID) == 0 && (is_finishing || !is_read_only(mode))) {
      ASSIGN_OR_RETURN(const bool had_marker, remove_marker_file(archive, path, mode));
      is_finishing |= had_marker;
    }
    // `sync_directory` needs the read permission.
    if (is_finishing) RETURN_IF_ERROR(archive.set_mode(path, final_mode));
    if (may_be_provisional(mode, store.mode) && (is_own || (mode & S_ISUID) != 0))
      update.mode = final_mode;
  }
  return archive.sync_directory(path, update);
}

Status remove_empty_directory(Archive& archive, const std::string& path) {
  Status status = archive.remove_directory(path);
  const std::string marker_path = join_path(path, kProvisionalMarkerName);
  if (status.get_code() != ENOTEMPTY || !archive.get_attributes(marker_path)) return status;
  RETURN_IF_ERROR(visit_entries(archive, path, [&](const ListedEntry& entry) {
    return entry.name == kProvisionalMarkerName ? Status() : status;
  }));
  RETURN_IF_ERROR(archive.unlink_file(marker_path));
  return archive.remove_directory(path);
}

// The nodes that write the other chunks open the file by its name.
uint32_t get_initial_file_mode(uint32_t store_mode) {
  return (store_mode & ACCESSPERMS) | S_IRUSR | S_IWUSR;
}

uint32_t get_final_file_mode(uint32_t archive_mode, uint32_t store_mode) {
  return (archive_mode & kSharedPermissions) | (store_mode & ~kSharedPermissions);
}

}  // namespace mayfly::staging
