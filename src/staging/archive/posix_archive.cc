#include "staging/archive/posix_archive.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <thread>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "staging/archive/change_fence.h"
#include "staging/archive/change_time.h"
#include "staging/archive/path_revalidator.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/transfer.h"

namespace mayfly {
namespace {

constexpr uint64_t kStatBlockSize = 512;
/// For how long a call that succeeds may have used a name that another node has since changed.
constexpr Duration kMaxNameAge = 500ms;
/// The file systems whose SEEK_DATA is trusted. Releases of GPFS and OpenZFS have reported holes
/// where there was data, and a network or stacked file system passes such an answer on.
constexpr std::array<int64_t, 4> kTypesWithCertainHoles = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,
                                                           BTRFS_SUPER_MAGIC, TMPFS_MAGIC};

Status check_call(int64_t result, std::string_view operation) {
  if (result >= 0) return {};
  const int code = errno;
  return make_system_error(code, fmt::format("{} in the archive", operation));
}

int64_t to_nanoseconds(const statx_timestamp& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * std::nano::den +
         time.tv_nsec;
}

/// Returns the argument of `utimensat` that sets only the mtime.
std::array<timespec, 2> make_file_times(int64_t mtime_ns) {
  const Duration mtime(mtime_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(mtime);
  return {timespec{0, UTIME_OMIT}, timespec{seconds.count(), (mtime - seconds).count()}};
}

EntryType get_entry_type(mode_t mode) {
  if (S_ISREG(mode)) return EntryType::kRegular;
  if (S_ISDIR(mode)) return EntryType::kDirectory;
  return S_ISLNK(mode) ? EntryType::kSymlink : EntryType::kOther;
}

/// Returns the result of `ArchiveClocks::observe_ctime`.
Duration observe_ctime(const struct statx& status) {
  static staging::ArchiveClocks& clocks = *new staging::ArchiveClocks;  // Threads outlive `exit`.
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  return clocks.observe_ctime(makedev(status.stx_dev_major, status.stx_dev_minor),
                              to_nanoseconds(status.stx_ctime),
                              {std::chrono::steady_clock::now(), wall_time.count()});
}

/// Returns the server's attributes of `name` in `descriptor`, or of `descriptor` if `name` is
/// empty.
Result<ArchiveAttributes> fetch_attributes(int descriptor, const char* name,
                                           bool waits_until_settled = false) {
  const int flags =
      AT_STATX_FORCE_SYNC | AT_SYMLINK_NOFOLLOW | (descriptor >= 0 ? AT_EMPTY_PATH : 0);
  struct statx status{};
  RETURN_IF_ERROR(check_call(::statx(descriptor, name, flags, STATX_BASIC_STATS, &status), "stat"));
  const Duration settling_time = observe_ctime(status);
  if (waits_until_settled) std::this_thread::sleep_for(settling_time);
  return ArchiveAttributes{
      .type = get_entry_type(status.stx_mode),
      .preserved = {status.stx_mode & uint32_t{ALLPERMS}, to_nanoseconds(status.stx_mtime)},
      .size = status.stx_size,
      .ctime_ns = to_nanoseconds(status.stx_ctime),
      .allocated_bytes = status.stx_blocks * kStatBlockSize,
      .inode = status.stx_ino};
}

/// Returns whether an operation on a path may fail with `code` only because of a cache.
bool is_lookup_error(int code) {
  return code == ENOENT || code == ESTALE || code == ENOTDIR || code == EACCES;
}

Result<FileDescriptor> open_path(const std::string& path, int flags) {
  FileDescriptor file(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC)));
  RETURN_IF_ERROR(check_call(file.get(), "open"));
  return file;
}

/// Waits for a lease to be released or a migrated file to be recalled, but never for the writer of
/// a FIFO, which `path` may have become since it was listed.
Result<FileDescriptor> open_for_reading(const std::string& path) {
  Result<FileDescriptor> file = open_path(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (file) RETURN_IF_ERROR(check_call(::fcntl(file->get(), F_SETFL, 0), "fcntl"));
  if (file.get_code() != EAGAIN) return file;
  ASSIGN_OR_RETURN(const FileDescriptor inode, open_path(path, O_PATH | O_NOFOLLOW));
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, fetch_attributes(inode.get(), ""));
  if (attributes.type != EntryType::kRegular) return file;
  return open_path(fmt::format("/proc/self/fd/{}", inode.get()), O_RDONLY);
}

/// Only the owner may change a mode or an mtime. Network file systems refuse with either code.
Status ignore_missing_ownership(const Status& status) {
  return status.get_code() == EPERM || status.get_code() == EACCES ? Status() : status;
}

/// Clears the umask of the calling thread alone. The store's modes already have the application's
/// umask applied, and a `chmod` after the creation would override a default ACL. Where a seccomp
/// filter refuses `unshare`, the umask stays, as for a direct write.
class ClearedUmask {
 public:
  ClearedUmask() {
    if (::unshare(CLONE_FS) == 0) original_mask_ = ::umask(0);
  }
  ClearedUmask(const ClearedUmask&) = delete;
  ClearedUmask& operator=(const ClearedUmask&) = delete;
  ~ClearedUmask() {
    if (original_mask_) ::umask(*original_mask_);
  }

 private:
  std::optional<mode_t> original_mask_;
};

class PosixFile final : public ArchiveFile {
 public:
  explicit PosixFile(FileDescriptor file) : file_(std::move(file)) {}

  Result<ArchiveAttributes> get_attributes() override { return fetch_attributes(file_.get(), ""); }

  Result<ArchiveAttributes> get_settled_attributes() override {
    return fetch_attributes(file_.get(), "", true);
  }

  Status set_mode(uint32_t mode) override {
    return check_call(::fchmod(file_.get(), mode), "chmod");
  }

  Status set_mtime(int64_t mtime_ns) override {
    return check_call(::futimens(file_.get(), make_file_times(mtime_ns).data()), "utimens");
  }

  Status set_size(uint64_t size) override {
    return check_call(::ftruncate(file_.get(), static_cast<off_t>(size)), "truncate");
  }

  Result<ByteRange> find_data(ByteRange range) override {
    ASSIGN_OR_RETURN(const bool has_holes, may_have_holes());
    return has_holes ? seek_data(range) : range;
  }

  Result<std::optional<ByteRange>> find_certain_data(ByteRange range) override {
    ASSIGN_OR_RETURN(const bool has_holes, may_have_holes());
    if (!has_holes) return range;
    if (!has_certain_holes_) {
      struct statfs status{};
      RETURN_IF_ERROR(check_call(::fstatfs(file_.get(), &status), "statfs"));
      has_certain_holes_ = std::ranges::count(kTypesWithCertainHoles, status.f_type) != 0;
    }
    if (!*has_certain_holes_) return std::nullopt;
    ASSIGN_OR_RETURN(const ByteRange data, seek_data(range));
    return data;
  }

  Result<size_t> read_bytes(uint64_t offset, std::span<std::byte> output) override {
    size_t length = 0;
    while (length < output.size()) {
      const ssize_t count = ::pread(file_.get(), output.data() + length, output.size() - length,
                                    static_cast<off_t>(offset + length));
      if (count == 0) break;
      if (count < 0 && errno == EINTR) continue;
      if (count < 0 && errno == EINVAL && std::exchange(is_direct_, false)) {
        // The file system requires a larger alignment. The cached pages were dropped as well.
        RETURN_IF_ERROR(check_call(::fcntl(file_.get(), F_SETFL, 0), "fcntl"));
        continue;
      }
      RETURN_IF_ERROR(check_call(count, "read"));
      length += count;
    }
    return length;
  }

  Status write_bytes(uint64_t offset, std::span<const std::byte> bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      RETURN_IF_ERROR(check_call(count, "write"));
      offset += count;
      bytes = bytes.subspan(count);
    }
    return {};
  }

  Status sync_data() override { return check_call(::fsync(file_.get()), "fsync"); }
  Status close_file() override { return check_call(::close(file_.release()), "close"); }

  Status try_lock(ArchiveLock kind) override {
    const int operation = kind == ArchiveLock::kShared ? LOCK_SH : LOCK_EX;
    return check_call(::flock(file_.get(), operation | LOCK_NB), "flock");
  }

  // A file system may ignore the advice or refuse O_DIRECT, so this uses both.
  Status bypass_cache(ByteRange range) override {
    is_direct_ = ::fcntl(file_.get(), F_SETFL, O_DIRECT) == 0;
    errno = ::posix_fadvise(file_.get(), static_cast<off_t>(range.begin),
                            static_cast<off_t>(range.get_length()), POSIX_FADV_DONTNEED);
    return check_call(-errno, "fadvise");
  }

 private:
  /// SEEK_HOLE may scan to the end of a dense file, and it would do so for every chunk.
  Result<bool> may_have_holes() const {
    struct stat status{};
    RETURN_IF_ERROR(check_call(::fstat(file_.get(), &status), "stat"));
    return status.st_blocks * kStatBlockSize < static_cast<uint64_t>(status.st_size);
  }

  Result<ByteRange> seek_data(ByteRange range) const {
    const off_t begin = ::lseek(file_.get(), static_cast<off_t>(range.begin), SEEK_DATA);
    if (begin < 0 && errno == ENXIO) return ByteRange{range.end, range.end};
    RETURN_IF_ERROR(check_call(begin, "lseek"));
    const off_t end = ::lseek(file_.get(), begin, SEEK_HOLE);
    RETURN_IF_ERROR(check_call(end, "lseek"));
    return ByteRange{std::min<uint64_t>(begin, range.end), std::min<uint64_t>(end, range.end)};
  }

  FileDescriptor file_;
  std::optional<bool> has_certain_holes_;
  bool is_direct_ = false;
};

class PosixListing final : public ArchiveListing {
 public:
  PosixListing(DIR* directory, HiddenEntries hidden)
      : directory_(directory, ::closedir), hidden_(hidden) {}

  Result<std::vector<ListedEntry>> read_entries(size_t max_count) override {
    std::vector<ListedEntry> entries;
    while (status_ && entries.size() < max_count) {
      errno = 0;
      const dirent* entry = ::readdir(directory_.get());
      if (entry == nullptr) {
        status_ = check_call(-errno, "readdir");
        break;
      }
      const std::string_view name = entry->d_name;
      if (name == "." || name == "..") continue;
      if (hidden_ == HiddenEntries::kOmitted && staging::is_hidden_name(name)) continue;
      entries.push_back({std::string(name), get_type(*entry), entry->d_ino});
    }
    if (entries.empty()) RETURN_IF_ERROR(status_);
    return entries;
  }

 private:
  /// An entry that cannot be examined counts as a regular file, whose copy reports the error.
  EntryType get_type(const dirent& entry) const {
    if (entry.d_type != DT_UNKNOWN) return get_entry_type(DTTOIF(entry.d_type));
    struct stat status{};
    const int result =
        ::fstatat(::dirfd(directory_.get()), entry.d_name, &status, AT_SYMLINK_NOFOLLOW);
    return result == 0 ? get_entry_type(status.st_mode) : EntryType::kRegular;
  }

  std::unique_ptr<DIR, int (*)(DIR*)> directory_;
  const HiddenEntries hidden_;
  Status status_;
};

class PosixArchive final : public Archive {
 public:
  void discard_cached_names() override { discard_time_ = Clock::now(); }

  Result<ArchiveAttributes> get_attributes(const std::string& path) override {
    return use_paths([&] { return fetch_attributes(AT_FDCWD, path.c_str()); }, path);
  }

  Status set_mtime(const std::string& path, int64_t mtime_ns) override {
    return change_mtime(path, mtime_ns, AT_SYMLINK_NOFOLLOW);
  }

  Result<std::unique_ptr<ArchiveFile>> open_file(const std::string& path, OpenMode mode) override {
    // Another node has just created the file, possibly under the name of an earlier one.
    if (mode == OpenMode::kUpdate) revalidator_.revalidate_path(path, Clock::now());
    const auto open = [&] {
      return mode == OpenMode::kRead ? open_for_reading(path)
                                     : open_path(path, O_RDWR | O_NOFOLLOW);
    };
    ASSIGN_OR_RETURN(FileDescriptor file, use_paths(open, path));
    return std::make_unique<PosixFile>(std::move(file));
  }

  Result<std::unique_ptr<ArchiveFile>> create_file(const std::string& path,
                                                   uint32_t mode) override {
    const ClearedUmask cleared_umask;
    FileDescriptor file;
    const auto create = [&](const char* name) {
      file.reset(TEMP_FAILURE_RETRY(::open(name, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, mode)));
      return file.get();
    };
    RETURN_IF_ERROR(change_path("open", create, path));
    return std::make_unique<PosixFile>(std::move(file));
  }

  Status set_mode(const std::string& path, uint32_t mode) override {
    return change_path("chmod", [&](const char* name) { return ::chmod(name, mode); }, path);
  }

  Result<bool> would_lose_setgid(const std::string& path) override {
    struct stat status{};
    RETURN_IF_ERROR(call_on_paths("stat", [&] { return ::stat(path.c_str(), &status); }, path));
    return (status.st_mode & S_ISGID) != 0 && status.st_gid != ::getegid() &&
           ::group_member(status.st_gid) == 0;
  }

  Result<std::string> read_symlink(const std::string& path) override {
    std::array<char, PATH_MAX> target{};
    ssize_t length = 0;
    const auto read_target = [&] {
      return length = ::readlink(path.c_str(), target.data(), target.size());
    };
    RETURN_IF_ERROR(call_on_paths("readlink", read_target, path));
    return std::string(target.data(), length);
  }

  Status make_symlink(const std::string& path, const std::string& target) override {
    return change_path(
        "symlink", [&](const char* name) { return ::symlink(target.c_str(), name); }, path);
  }

  Status make_link(const std::string& path, const std::string& new_path) override {
    return change_path(
        "link", [&](const char* name) { return ::link(name, new_path.c_str()); }, path, new_path);
  }

  Status rename_file(const std::string& path, const std::string& new_path) override {
    return change_path(
        "rename", [&](const char* name) { return ::rename(name, new_path.c_str()); }, path,
        new_path);
  }

  Status unlink_file(const std::string& path) override {
    return call_on_paths("unlink", [&] { return ::unlink(path.c_str()); }, path);
  }

  Status make_directory(const std::string& path, std::optional<uint32_t> mode) override {
    std::optional<ClearedUmask> cleared_umask;
    if (mode) cleared_umask.emplace();
    return change_path(
        "mkdir", [&](const char* name) { return ::mkdir(name, mode.value_or(ACCESSPERMS)); }, path);
  }

  Status remove_directory(const std::string& path) override {
    return call_on_paths("rmdir", [&] { return ::rmdir(path.c_str()); }, path);
  }

  Result<std::unique_ptr<ArchiveListing>> open_directory(const std::string& path,
                                                         HiddenEntries hidden) override {
    DIR* directory = nullptr;
    const auto open = [&] {
      directory = ::opendir(path.c_str());
      return directory == nullptr ? -1 : 0;
    };
    RETURN_IF_ERROR(call_on_paths("opendir", open, path));
    auto listing = std::make_unique<PosixListing>(directory, hidden);
    // With the mount option `nocto`, opening does not discard outdated entries.
    RETURN_IF_ERROR(fetch_attributes(::dirfd(directory), ""));
    return listing;
  }

  Status sync_directory(const std::string& path, DirectoryUpdate update) override {
    ASSIGN_OR_RETURN(const FileDescriptor directory,
                     use_paths([&] { return open_path(path, O_RDONLY | O_DIRECTORY); }, path));
    if (update.mode) {
      RETURN_IF_ERROR(ignore_missing_ownership(set_mode(path, *update.mode)));
    }
    if (update.mtime_ns) {
      RETURN_IF_ERROR(ignore_missing_ownership(change_mtime(path, *update.mtime_ns, 0)));
    }
    return check_call(::fsync(directory.get()), "fsync of the directory");
  }

 private:
  using Clock = PathRevalidator::Clock;

  /// Returns the `Result` of `operation()`, which resolves `paths`. A failed lookup is repeated
  /// without this node's cache, so it is never that cache's answer.
  template <typename Operation>
  std::invoke_result_t<Operation> use_paths(Operation operation, const auto&... paths) {
    const Clock::time_point start_time = Clock::now();
    const Clock::time_point min_time = std::max(start_time - kMaxNameAge, discard_time_.load());
    (revalidator_.revalidate_path(paths, min_time), ...);
    auto result = operation();
    if (!is_lookup_error(result.get_code())) return result;
    (revalidator_.revalidate_path(paths, start_time), ...);
    return operation();
  }

  /// As `use_paths`, for a system call that sets errno.
  Status call_on_paths(std::string_view name, auto call, const auto&... paths) {
    return use_paths([&] { return check_call(call(), name); }, paths...);
  }

  /// As `call_on_paths`, for a call that can change a directory. Removals are not fenced: they find
  /// only the temporary entries that a cancelled attempt has to remove.
  Status change_path(std::string_view name, staging::PathCall call, const std::string& path,
                     const auto&... other_paths) {
    return call_on_paths(
        name, [&] { return staging::ChangeFence::run_call(path, call); }, path, other_paths...);
  }

  Status change_mtime(const std::string& path, int64_t mtime_ns, int flags) {
    const auto times = make_file_times(mtime_ns);
    return change_path(
        "utimens",
        [&](const char* name) { return ::utimensat(AT_FDCWD, name, times.data(), flags); }, path);
  }

  PathRevalidator revalidator_;
  std::atomic<Clock::time_point> discard_time_;
};

}  // namespace

Archive& get_posix_archive() {
  static PosixArchive archive;
  return archive;
}

}  // namespace mayfly
