#include "frontend/fuse/mount/mount.h"

#include <fcntl.h>
#include <fuse.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include <absl/base/config.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/units.h"
#include "frontend/fuse/mount/mount_watchdog.h"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/lsan_interface.h>
#endif

namespace mayfly {
namespace {

// Without allow_other the kernel admits only the mounting user. Without default_permissions it
// leaves mode checks to the server, and sends no GETATTR for each path component.
constexpr const char* kMountOptions = "subtype=mayfly,nosuid,nodev,noatime";
constexpr Duration kLockTimeout = 10s;
constexpr Duration kLockRetryDelay = 2ms;

std::string generate_source_name() {
  std::random_device random;
  return fmt::format("mayfly-{:08x}{:08x}", random(), random());
}

bool is_program_on_path(std::string_view name) {
  const char* search_path = std::getenv("PATH");
  for (const auto directory : absl::StrSplit(search_path ? search_path : "/bin:/usr/bin", ':')) {
    const auto candidate = std::filesystem::path(std::string(directory)) / name;
    if (::access(candidate.c_str(), X_OK) == 0) return true;
  }
  return false;
}

/// Redirects standard error to memory: libfuse and fusermount3 report causes nowhere else.
class StandardErrorCapture {
 public:
  StandardErrorCapture() { ::dup2(output_.get(), STDERR_FILENO); }
  ~StandardErrorCapture() { ::dup2(original_.get(), STDERR_FILENO); }

  std::string read_output() const {
    std::string text(kKiB, '\0');
    text.resize(std::max<ssize_t>(::pread(output_.get(), text.data(), text.size(), 0), 0));
    absl::StripAsciiWhitespace(&text);
    return text;
  }

 private:
  FileDescriptor original_{::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)};
  FileDescriptor output_{::memfd_create("mount-errors", MFD_CLOEXEC)};
};

Error make_busy_error(const std::filesystem::path& directory) {
  return make_error(EBUSY,
                    "{0} is already a mount point: choose another directory, or, if no store "
                    "uses it, run 'fusermount3 -u -z {0}'",
                    directory.string());
}

Result<std::filesystem::path> resolve_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(directory, error);
  if (!error) path = std::filesystem::weakly_canonical(path, error);
  if (!path.has_filename()) path = path.parent_path();
  if (error.value() == ENOTCONN || is_mount_point(path)) return make_busy_error(directory);
  if (error) return make_system_error(error.value(), "cannot mount over " + directory.string());
  return path;
}

}  // namespace

Status check_fuse_access() {
  if (!FileDescriptor(::open("/dev/fuse", O_RDWR | O_CLOEXEC))) {
    Error error = make_system_error(errno, "cannot open /dev/fuse");
    error.message += fmt::format(
        "; ask an administrator to run '{}', or start the container with '--device /dev/fuse'",
        error.code == EACCES || error.code == EPERM ? "chmod 666 /dev/fuse" : "modprobe fuse");
    return error;
  }
  if (::geteuid() != 0 && !is_program_on_path("fusermount3")) {
    return make_error(ENOENT, "fusermount3 is not on PATH; install the package fuse3");
  }
  return {};
}

Mount::Mount(std::filesystem::path directory)
    : directory_(std::move(directory)), source_name_(generate_source_name()) {}

Result<std::unique_ptr<Mount>> Mount::create(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(check_fuse_access());
  ASSIGN_OR_RETURN(std::filesystem::path path, resolve_directory(directory));
  std::unique_ptr<Mount> mount(new Mount(std::move(path)));
  ASSIGN_OR_RETURN(const FileDescriptor lock, mount->create_and_lock_directory());
  RETURN_IF_ERROR(mount->prepare_directory());
  ASSIGN_OR_RETURN(mount->watchdog_, MountWatchdog::start(mount->directory_));
  RETURN_IF_ERROR(mount->attach_device());
  return mount;
}

Result<std::unique_ptr<Mount>> Mount::cover_dead_mount(const std::filesystem::path& directory) {
  const std::string context = "cannot mount over the dead mount " + directory.string();
  std::unique_ptr<Mount> mount(new Mount(resolve_mount_path(directory)));
  ASSIGN_OR_RETURN(mount->watchdog_, MountWatchdog::start(mount->directory_));
  mount->device_.reset(::open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!mount->device_) return make_system_error(errno, context);
  const std::string options = fmt::format("fd={},rootmode={:o},user_id={},group_id={}",
                                          mount->device_.get(), S_IFDIR, ::getuid(), ::getgid());
  if (::mount(mount->source_name_.c_str(), mount->directory_.c_str(), "fuse.mayfly",
              MS_NOSUID | MS_NODEV | MS_NOATIME, options.c_str()) != 0) {
    return make_system_error(errno, context);
  }
  mount->should_unmount_ = true;
  return mount;
}

Mount::~Mount() {
  device_.reset();
  if (should_unmount_) watchdog_->request_unmount();
  watchdog_.reset();
  if (has_created_directory_ && ::rmdir(directory_.c_str()) == 0) return;
  if (covered_directory_) ::fchmod(covered_directory_.get(), covered_mode_);
}

void Mount::abandon() {
  should_unmount_ = false;
  has_created_directory_ = false;
  covered_directory_.reset();
}

FileDescriptor Mount::take_device() {
  watchdog_->become_daemon();
  abandon();
  return std::move(device_);
}

void Mount::close_device() {
  device_.reset();
  watchdog_->become_supervisor();
}

/// Without the lock, two stores that start at once would mount on top of each other. Some file
/// systems cannot lock a directory.
Result<FileDescriptor> Mount::create_and_lock_directory() {
  const std::string context = "cannot mount over " + directory_.string();
  std::error_code error;
  has_created_directory_ = std::filesystem::create_directories(directory_, error);
  if (error) return make_system_error(error.value(), context);
  FileDescriptor lock(::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  for (Duration waited{}; ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
       waited += kLockRetryDelay) {
    if (waited >= kLockTimeout)
      return make_error(EBUSY, "{}: another process has locked it", context);
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  if (is_mount_point(directory_)) return make_busy_error(directory_);
  return lock;
}

Status Mount::prepare_directory() {
  const std::string context = "cannot mount over " + directory_.string();
  std::error_code error;
  covered_mode_ = static_cast<mode_t>(std::filesystem::status(directory_, error).permissions());
  if (covered_mode_ == 0) {  // An earlier supervisor was killed.
    covered_mode_ = S_IRWXU;
    ::chmod(directory_.c_str(), covered_mode_);
  }
  covered_directory_.reset(::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!covered_directory_) return make_system_error(errno, context);
  if (!std::filesystem::is_empty(directory_, error)) return make_system_error(ENOTEMPTY, context);
  return {};
}

Status Mount::attach_device() {
  // fusermount3 may still complete the mount after this process has been killed.
  const FileDescriptor postponement = watchdog_->postpone_unmount();
  const StandardErrorCapture capture;
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  const __lsan::ScopedDisabler disabler;  // libfuse 3.14 leaks its parsed options.
#endif
  const std::string options = fmt::format("fsname={},{}", source_name_, kMountOptions);
  device_.reset(::fuse_open_channel(directory_.c_str(), options.c_str()));
  if (!device_) {
    return make_error(EIO, "cannot mount over {}: {}", directory_.string(), capture.read_output());
  }
  should_unmount_ = true;
  // fusermount3 needs write permission, so the mode changes only now.
  if (::fchmod(covered_directory_.get(), 0) != 0) {
    return make_system_error(errno, "cannot change the mode of " + directory_.string());
  }
  return {};
}

}  // namespace mayfly
