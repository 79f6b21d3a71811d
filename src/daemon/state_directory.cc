#include "daemon/state_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <ranges>
#include <thread>

#include "daemon/system.h"

namespace mayfly {
namespace {

constexpr const char* kLockFileName = "store.lock";
constexpr const char* kSecretFileName = "store.key";
constexpr const char* kNodesFileName = "store.nodes";
constexpr const char* kCleanupFileName = "store.cleanup";
constexpr const char* kTemporaryPrefix = "store.new-";

constexpr Duration kCleanupTimeout = 3s;
constexpr Duration kStorePollInterval = 500ms;
/// A host that can reach no majority must not keep a dead mount and this process for ever.
constexpr Duration kMaxIsolationTime = 1h;

/// Bytes of the lock file. A length of 0 has no end.
struct LockRange {
  off_t offset = 0;
  off_t length = 1;
};

constexpr LockRange kCleanupProcessRange{0};
/// Whoever locks all slots at once may remove the files.
constexpr LockRange kAllSlots{1, 0};

struct flock make_lock(LockRange range, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = range.offset, .l_len = range.length};
}

bool set_lock(const FileDescriptor& file, LockRange range, short type, int command = F_SETLK) {
  struct flock lock = make_lock(range, type);
  return TEMP_FAILURE_RETRY(::fcntl(file.get(), command, &lock)) == 0;
}

/// Returns any one lock of another process in `range`.
std::optional<struct flock> find_lock(const FileDescriptor& file, LockRange range) {
  struct flock lock = make_lock(range, F_WRLCK);
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock;
}

bool is_unlinked(const FileDescriptor& file) {
  struct stat status = {};
  return ::fstat(file.get(), &status) != 0 || status.st_nlink == 0;
}

Error make_no_store_error(const std::filesystem::path& path) {
  return make_error(ENOENT, "no store is running with the state directory {}", path.string());
}

/// Another user who controlled the directory could direct commands to a store of theirs.
Status check_ownership(const std::filesystem::path& path) {
  struct stat link = {};
  struct stat target = {};
  if (::lstat(path.c_str(), &link) != 0 || ::stat(path.c_str(), &target) != 0) {
    if (errno == ENOENT) return make_no_store_error(path);
    return make_system_error(errno, "cannot access the state directory " + path.string());
  }
  const uid_t owner = link.st_uid == 0 || link.st_uid == ::geteuid() ? target.st_uid : link.st_uid;
  if (owner != ::geteuid()) {
    return make_error(EACCES, "the state directory {} belongs to uid {}, not to uid {}",
                      path.string(), owner, ::geteuid());
  }
  if ((target.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(EACCES, "other users can write to the state directory {} (mode {:o})",
                      path.string(), target.st_mode & ALLPERMS);
  }
  return {};
}

Result<FileDescriptor> open_lock_file(const std::filesystem::path& directory, int flags) {
  RETURN_IF_ERROR(check_ownership(directory));
  const std::filesystem::path path = directory / kLockFileName;
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
  if (file) return file;
  if (errno == ENOENT) return make_no_store_error(directory);
  return make_system_error(errno, "cannot open " + path.string());
}

/// Fails with ENOENT while another process removes the directory.
Result<FileDescriptor> create_and_lock(const std::filesystem::path& path, LockSlot slot) {
  for (const std::filesystem::path& directory : find_temporary_directories(path)) {
    RETURN_IF_ERROR(create_temporary_directory(directory));
  }
  ASSIGN_OR_RETURN(FileDescriptor file, open_lock_file(path, O_CREAT));
  if (set_lock(file, {slot.offset}, F_WRLCK)) {
    if (!is_unlinked(file)) return file;
  } else if (errno != EAGAIN && errno != EACCES) {
    return make_system_error(errno, "cannot lock a file in the state directory " + path.string());
  } else if (const auto lock = find_lock(file, {slot.offset}); lock && lock->l_len != 0) {
    return make_error(EBUSY,
                      "the state directory {} is in use by process {}; "
                      "choose another --state-dir, or end that store with 'mayfly down'",
                      path.string(), lock->l_pid);
  }
  return make_error(ENOENT, "the state directory {} is being removed", path.string());
}

void remove_temporary_directories(const std::filesystem::path& path) {
  for (const auto& directory : find_temporary_directories(path) | std::views::reverse) {
    ::rmdir(directory.c_str());
  }
}

Status rename_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (::rename(source.c_str(), target.c_str()) == 0) return {};
  return make_system_error(errno, "cannot write " + target.string());
}

}  // namespace

StateDirectory::StateDirectory(std::filesystem::path path, FileDescriptor lock_file)
    : path_(std::move(path)),
      lock_file_(std::move(lock_file)),
      cleanup_list_(path_ / kCleanupFileName) {}

Result<std::unique_ptr<StateDirectory>> StateDirectory::acquire(const std::filesystem::path& path,
                                                                LockSlot slot) {
  Result<FileDescriptor> file;
  poll_until(
      [&] {
        file = create_and_lock(path, slot);
        return file.get_code() != ENOENT;
      },
      kCleanupTimeout);
  if (file.get_code() == EACCES) remove_temporary_directories(path);
  RETURN_IF_ERROR(file);
  std::unique_ptr<StateDirectory> state(new StateDirectory(path, *std::move(file)));
  if (!find_lock(state->lock_file_, kCleanupProcessRange)) state->start_cleanup_process();
  return state;
}

Result<std::unique_ptr<StateDirectory>> StateDirectory::open(const std::filesystem::path& path) {
  Result<FileDescriptor> file = open_lock_file(path, 0);
  // A process may have been killed just before it created the lock file, or just after removing it.
  if (file.get_code() == ENOENT) remove_temporary_directories(path);
  RETURN_IF_ERROR(file);
  return std::unique_ptr<StateDirectory>(new StateDirectory(path, *std::move(file)));
}

void StateDirectory::resume_cleanup(const std::filesystem::path& path) {
  Result<FileDescriptor> file = open_lock_file(path, 0);
  if (!file || find_lock(*file, kAllSlots) || find_lock(*file, kCleanupProcessRange)) return;
  StateDirectory state(path, *std::move(file));
  state.abandon();
  // The store may run on elsewhere, so only that process may remove a mount.
  if (state.cleanup_list_.has_remaining_mount()) state.start_cleanup_process();
}

StateDirectory::~StateDirectory() {
  // Unlocking comes first, or two processes that leave together would each defer to the other.
  set_lock(lock_file_, kAllSlots, F_UNLCK);
  if (is_abandoned_ && cleanup_list_.has_remaining_mount()) return;
  // A scheduler kills what outlives its task, so this also waits for the cleanup process.
  poll_until(
      [&] {
        if (!set_lock(lock_file_, kAllSlots, F_WRLCK)) {
          const auto lock = find_lock(lock_file_, kAllSlots);
          return lock && lock->l_len != 0;
        }
        remove_files();
        set_lock(lock_file_, kAllSlots, F_UNLCK);
        const auto cleanup_process = find_lock(lock_file_, kCleanupProcessRange);
        if (cleanup_process && cleanup_process->l_pid > 0) ::kill(cleanup_process->l_pid, SIGKILL);
        return !cleanup_process;
      },
      kCleanupTimeout);
}

bool StateDirectory::try_lock_slot(LockSlot slot) const {
  return set_lock(lock_file_, {slot.offset}, F_WRLCK);
}

void StateDirectory::unlock_slot(LockSlot slot) const {
  set_lock(lock_file_, {slot.offset}, F_UNLCK);
}

bool StateDirectory::is_slot_locked(LockSlot slot) const {
  return find_lock(lock_file_, {slot.offset}).has_value();
}

std::vector<pid_t> StateDirectory::find_slot_holders() const {
  std::vector<pid_t> holders;
  for (std::vector<LockRange> ranges = {kAllSlots}; !ranges.empty();) {
    const LockRange range = ranges.back();
    ranges.pop_back();
    const auto lock = find_lock(lock_file_, range);
    if (!lock || lock->l_len == 0) continue;
    // The pid is not positive for a holder on another host or in another pid namespace.
    if (lock->l_pid > 0) holders.push_back(lock->l_pid);
    const off_t lock_end = lock->l_start + lock->l_len;
    const off_t range_end = range.offset + range.length;
    if (lock->l_start > range.offset)
      ranges.push_back({range.offset, lock->l_start - range.offset});
    if (range.length == 0) ranges.push_back({lock_end, 0});
    if (lock_end < range_end) ranges.push_back({lock_end, range_end - lock_end});
  }
  return holders;
}

Status StateDirectory::save_store(const StoreAccess& store) const {
  const std::string contents = encode(store.nodes).bytes;
  // The daemons of one host share the directory, and all save the same table.
  const Result<std::string> saved_contents = read_whole_file(path_ / kNodesFileName);
  if (saved_contents && *saved_contents == contents) return {};
  const auto temporary = path_ / fmt::format("{}{}-{}", kTemporaryPrefix, ::getpid(),
                                             get_steady_time().time_since_epoch().count());
  RETURN_IF_ERROR(store.secret.save_file(temporary));
  RETURN_IF_ERROR(rename_file(temporary, path_ / kSecretFileName));
  const FileDescriptor file(::open(temporary.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  RETURN_IF_ERROR(write_whole_text(file, contents, temporary));
  return rename_file(temporary, path_ / kNodesFileName);
}

Result<NodeTable> StateDirectory::refresh_store() const {
  ASSIGN_OR_RETURN(StoreAccess store, load_store(path_));
  ASSIGN_OR_RETURN(NodeTable nodes, find_running_store(store));
  store.nodes = store.get_current_nodes();
  bool has_changed = false;
  for (const NodeDescription& node : nodes) has_changed |= store.merge_node(node);
  // A teardown may have removed the table during the search. The next search repeats a failed save.
  if (has_changed && load_store(path_)) std::ignore = save_store(store);
  return nodes;
}

void StateDirectory::forget_store() const { ::unlink((path_ / kNodesFileName).c_str()); }

Result<FileDescriptor> StateDirectory::open_log(const std::filesystem::path& log_directory,
                                                const std::string& name) const {
  const std::filesystem::path path = (log_directory.empty() ? path_ : log_directory) / name;
  std::error_code error;
  if (log_directory.empty() && !std::filesystem::exists(path, error)) {
    RETURN_IF_ERROR(cleanup_list_.add_path(path));
  }
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return make_system_error(error.value(), "cannot create " + log_directory.string());
  FileDescriptor file(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file) return make_system_error(errno, "cannot open the log " + path.string());
  // A file system may map owners, as NFS does for root, so a private file's owner is not checked.
  if (struct stat status = {}; ::fstat(file.get(), &status) == 0 && status.st_uid != ::geteuid() &&
                               (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(EACCES, "the log {} belongs to uid {}, not to uid {}", path.string(),
                      status.st_uid, ::geteuid());
  }
  return file;
}

/// Forks twice, so that a launcher that kills its task's descendants spares the process.
void StateDirectory::start_cleanup_process() const {
  const pid_t child = ::fork();
  if (child == 0) {
    detach_process("mayfly-cleanup", lock_file_.get());
    if (::fork() == 0 && set_lock(lock_file_, kCleanupProcessRange, F_WRLCK)) run_cleanup_process();
    ::_exit(0);
  }
  if (child > 0) TEMP_FAILURE_RETRY(::waitpid(child, nullptr, 0));
}

void StateDirectory::run_cleanup_process() const {
  TimePoint isolation_deadline = kNoDeadline;
  while (set_lock(lock_file_, kAllSlots, F_WRLCK, F_SETLKW) && !is_unlinked(lock_file_)) {
    if (!cleanup_list_.has_remaining_mount()) return remove_files();
    // While the store runs, removing a mount directory would turn its programs' errors into ENOENT.
    set_lock(lock_file_, kAllSlots, F_UNLCK);
    const Result<NodeTable> search = refresh_store();
    const TimePoint now = get_steady_time();
    const bool is_isolated = !search && !find_lock(lock_file_, kAllSlots);
    isolation_deadline =
        is_isolated ? std::min(isolation_deadline, now + kMaxIsolationTime) : kNoDeadline;
    if (!have_most_nodes_exited(search) && now < isolation_deadline) {
      std::this_thread::sleep_for(kStorePollInterval);
    } else if (set_lock(lock_file_, kAllSlots, F_WRLCK)) {
      return remove_files();
    }
  }
}

void StateDirectory::remove_files() const {
  if (is_unlinked(lock_file_)) return;  // The path may belong to a new store by now.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name == kNodesFileName || name == kSecretFileName || name.starts_with(kTemporaryPrefix)) {
      ::unlink(entry->path().c_str());
    }
  }
  cleanup_list_.remove_all();
  ::unlink((path_ / kLockFileName).c_str());
  remove_temporary_directories(path_);
}

Result<StoreAccess> load_store(const std::filesystem::path& state_directory) {
  RETURN_IF_ERROR(check_ownership(state_directory));
  const std::filesystem::path path = state_directory / kNodesFileName;
  const Result<std::string> contents = read_whole_file(path);
  if (contents.get_code() == ENOENT) return make_no_store_error(state_directory);
  RETURN_IF_ERROR(contents);
  Result<NodeTable> nodes = decode<NodeTable>(*contents);
  if (!nodes || nodes->empty()) return make_error(EBADMSG, "{} is malformed", path.string());
  ASSIGN_OR_RETURN(Secret secret, Secret::load_file(state_directory / kSecretFileName));
  return StoreAccess{std::move(secret), *std::move(nodes), path};
}

}  // namespace mayfly
