#include "frontend/fuse/mount/mount.h"

#include <fcntl.h>
#include <fuse.h>
#include <linux/fuse.h>
#include <sys/file.h>
#include <sys/ioctl.h>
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

FileDescriptor open_fuse_device() {
  return FileDescriptor(::open("/dev/fuse", O_RDWR | O_CLOEXEC));
}

Status attach_clone(const FuseConnection& connection) {
  auto device = static_cast<uint32_t>(connection.device.get());
  if (::ioctl(connection.clone.get(), FUSE_DEV_IOC_CLONE, &device) == 0) return {};
  return make_system_error(errno, "cannot clone the FUSE device");
}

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
  if (!open_fuse_device()) {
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

Result<std::unique_ptr<Mount>> Mount::create(const std::filesystem::path& directory,
                                             bool has_read_mount) {
  RETURN_IF_ERROR(check_fuse_access());
  ASSIGN_OR_RETURN(std::filesystem::path path, resolve_directory(directory));
  std::unique_ptr<Mount> mount(new Mount(std::move(path)));
  ASSIGN_OR_RETURN(const FileDescriptor lock, mount->create_and_lock_directory());
  RETURN_IF_ERROR(mount->prepare_directory());
  RETURN_IF_ERROR(mount->create_connections(&Mount::mount_with_libfuse, has_read_mount));
  // fusermount3 needs write permission, so the mode changes only now.
  if (::fchmod(mount->covered_directory_.get(), 0) != 0) {
    return make_system_error(errno, "cannot change the mode of " + mount->directory_.string());
  }
  return mount;
}

Result<std::unique_ptr<Mount>> Mount::cover_dead_mount(const std::filesystem::path& directory) {
  std::unique_ptr<Mount> mount(new Mount(resolve_mount_path(directory)));
  RETURN_IF_ERROR(mount->create_connections(&Mount::mount_directly, /*has_read_mount=*/true));
  return mount;
}

Mount::~Mount() {
  descriptors_ = {};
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

MountDescriptors Mount::take_descriptors() {
  descriptors_.notifier_pipe = watchdog_->become_daemon();
  abandon();
  return std::move(descriptors_);
}

void Mount::close_descriptors() {
  descriptors_ = {};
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

Result<FileDescriptor> Mount::mount_with_libfuse(bool is_read_only) const {
  const StandardErrorCapture capture;
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  const __lsan::ScopedDisabler disabler;  // libfuse 3.14 leaks its parsed options.
#endif
  const std::string options =
      fmt::format("fsname={},{},{}", source_name_, kMountOptions, is_read_only ? "ro" : "rw");
  FileDescriptor device(::fuse_open_channel(directory_.c_str(), options.c_str()));
  if (device) return device;
  return make_error(EIO, "cannot mount over {}: {}", directory_.string(), capture.read_output());
}

Result<FileDescriptor> Mount::mount_directly(bool is_read_only) const {
  const std::string context = "cannot mount over the dead mount " + directory_.string();
  FileDescriptor device = open_fuse_device();
  if (!device) return make_system_error(errno, context);
  const std::string options = fmt::format("fd={},rootmode={:o},user_id={},group_id={}",
                                          device.get(), S_IFDIR, ::getuid(), ::getgid());
  const unsigned long flags = MS_NOSUID | MS_NODEV | MS_NOATIME | (is_read_only ? MS_RDONLY : 0);
  if (::mount(source_name_.c_str(), directory_.c_str(), "fuse.mayfly", flags, options.c_str()) != 0)
    return make_system_error(errno, context);
  return device;
}

/// The read mount is detached at once, and lives through descriptors. Until then the watchdog
/// guards it like the main one.
Status Mount::create_connections(MountFunction mount_device, bool has_read_mount) {
  descriptors_.main.clone = open_fuse_device();
  if (has_read_mount) descriptors_.read.clone = open_fuse_device();
  ASSIGN_OR_RETURN(watchdog_, MountWatchdog::start(directory_, {descriptors_.main.clone.get(),
                                                                descriptors_.read.clone.get()}));
  // fusermount3 may still complete a mount after this process has been killed.
  const FileDescriptor postponement = watchdog_->postpone_unmount();
  const auto connect = [&](FuseConnection& connection, bool is_read_only) -> Status {
    ASSIGN_OR_RETURN(connection.device, (this->*mount_device)(is_read_only));
    should_unmount_ = true;
    return attach_clone(connection);
  };
  if (has_read_mount) {
    RETURN_IF_ERROR(connect(descriptors_.read, /*is_read_only=*/true));
    descriptors_.read_root.reset(::open(directory_.c_str(), O_PATH | O_CLOEXEC));
    if (!descriptors_.read_root || !detach_mount(directory_))
      return make_error(EIO, "cannot detach the read mount from {}", directory_.string());
    should_unmount_ = false;
  }
  return connect(descriptors_.main, /*is_read_only=*/false);
}

}  // namespace mayfly
