#include "staging/archive/archive_directories.h"

#include <sys/stat.h>

#include <filesystem>

#include "staging/transfer/transfer.h"

namespace mayfly::staging {
namespace {

constexpr uint32_t kSharedPermissions = S_IRWXG | S_IRWXO;
constexpr uint32_t kProvisionalBits = S_IRWXU | S_ISVTX | S_ISUID;
/// `mkdir` ignores the setuid bit. So until its first `chmod`, a provisional directory has these of
/// `kProvisionalBits`, which are of no use for any other directory.
constexpr uint32_t kUnmarkedBits = S_IRUSR | S_ISVTX;

bool is_read_only(uint32_t mode) { return (mode & S_IRWXU) != S_IRWXU; }

bool may_be_provisional(uint32_t archive_mode, uint32_t store_mode) {
  return is_read_only(store_mode) && !is_read_only(archive_mode) && (archive_mode & S_ISVTX) != 0 &&
         (archive_mode & kSharedPermissions & ~store_mode) == 0;
}

/// Returns whether the directory `path`, which has `mode`, lacks the setuid bit only because it
/// cannot get it.
Result<bool> is_setuid_unavailable(Archive& archive, const std::string& path, uint32_t mode) {
  ASSIGN_OR_RETURN(const bool would_lose_setgid, archive.would_lose_setgid(path));
  if (would_lose_setgid) return true;
  if (const Status status = archive.set_mode(path, mode | S_ISUID); !status)
    return is_archive_fault(status.get_code()) ? Result<bool>(status.get_error()) : true;
  const Result<ArchiveAttributes> probed = archive.get_attributes(path);
  RETURN_IF_ERROR(archive.set_mode(path, mode));
  RETURN_IF_ERROR(probed);
  return (probed->preserved.mode & S_ISUID) == 0;
}

/// Gives the directory `path` the mode `mode | kProvisionalBits`.
Status mark_directory(Archive& archive, const std::string& path, uint32_t mode) {
  if (archive.set_mode(path, mode | kProvisionalBits)) return {};
  // A site may forbid the setuid bit, although it has no effect on a directory.
  return archive.set_mode(path, mode | S_IRWXU | S_ISVTX);
}

/// Also completes the creation that an earlier attempt has begun, and then fails with EEXIST.
Status create_provisional_directory(Archive& archive, const std::string& path,
                                    uint32_t store_mode) {
  const uint32_t shared_mode = store_mode & kSharedPermissions;
  ASSIGN_OR_RETURN(const bool would_lose_setgid,
                   archive.would_lose_setgid(std::filesystem::path(path).parent_path()));
  if (would_lose_setgid) return archive.make_directory(path, shared_mode | S_IRWXU | S_ISVTX);
  Status creation = archive.make_directory(path, shared_mode | kUnmarkedBits);
  if (!creation && creation.get_code() != EEXIST) return creation;
  ASSIGN_OR_RETURN(const ArchiveAttributes current, archive.get_attributes(path));
  const uint32_t mode = current.preserved.mode;
  const bool is_unmarked =
      current.type == EntryType::kDirectory && (mode & kProvisionalBits) == kUnmarkedBits;
  if (creation ? is_read_only(mode) : is_unmarked)
    RETURN_IF_ERROR(mark_directory(archive, path, mode | (store_mode & S_ISGID)));
  return creation;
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
    bool is_provisional = may_be_provisional(mode, store.mode);
    if (is_provisional && !is_own && (mode & S_ISUID) == 0) {
      ASSIGN_OR_RETURN(is_provisional, is_setuid_unavailable(archive, path, mode));
    }
    if (is_provisional) update.mode = (mode & ~kProvisionalBits) | (store.mode & kProvisionalBits);
  }
  return archive.sync_directory(path, update);
}

// The nodes that write the other chunks open the file by its name.
uint32_t get_initial_file_mode(uint32_t store_mode) {
  return (store_mode & ACCESSPERMS) | S_IRUSR | S_IWUSR;
}

uint32_t get_final_file_mode(uint32_t archive_mode, uint32_t store_mode) {
  return (archive_mode & kSharedPermissions) | (store_mode & ~kSharedPermissions);
}

}  // namespace mayfly::staging
