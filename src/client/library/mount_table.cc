#include "client/library/mount_table.h"

#include <fcntl.h>

#include "client/library/call_scope.h"
#include "client/library/clock.h"

namespace mayfly::client {
namespace {

/// How long a process uses the mount before it asks a daemon that has refused it again.
constexpr Duration kReconnectDelay = 1s;

/// Connects at the first use. It is never destroyed, since threads can outlive static destructors.
class LazyConnection {
 public:
  bool is_connected() const { return connection_ != nullptr; }

  Connection* get_connection(std::string_view socket_name) {
    if (connection_ != nullptr) return connection_;
    std::optional<CallScope> scope;
    if (CallScope::is_available()) scope.emplace();
    const std::lock_guard lock(mutex_);
    if (connection_ == nullptr && get_time() >= next_attempt_time_) {
      connection_ = Connection::connect_to_daemon(socket_name, storage_.data());
      next_attempt_time_ = get_time() + kReconnectDelay;
    }
    return connection_;
  }

 private:
  std::atomic<Connection*> connection_ = nullptr;
  Mutex mutex_;
  TimePoint next_attempt_time_;
  alignas(Connection) std::array<std::byte, sizeof(Connection)> storage_ = {};
};

constinit Mutex mount_list_mutex;
std::atomic<bool> has_mount_list = false;
constinit MountList mount_list;
constinit std::array<LazyConnection, MountList::kMaxMountCount> connections;
/// By the index of the mount. A child keeps them, since it inherits descriptors of these devices.
constinit std::array<std::atomic<dev_t>, MountList::kMaxMountCount> read_devices;
constinit std::atomic<bool> has_read_device = false;

const MountEntry* find_mount_of_read_device(dev_t device) {
  if (!has_read_device || device == 0) return nullptr;
  const std::span<const MountEntry> mounts = mount_list.get_entries();
  for (size_t index = 0; index < mounts.size(); ++index) {
    if (read_devices[index] == device) return &mounts[index];
  }
  return nullptr;
}

void load_mount_list() {
  const std::lock_guard lock(mount_list_mutex);
  if (has_mount_list) return;
  const FileDescriptor file(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  if (!file && (errno == EMFILE || errno == ENFILE)) return;  // The next call tries again.
  mount_list.read_file(file.get());
  has_mount_list = true;
}

std::optional<InodeIdentity> identify_store_inode(int directory, const char* path, int flags) {
  if (!has_mounts()) return std::nullopt;
  const int saved_errno = errno;
  const std::optional<InodeIdentity> identity = identify_path(directory, path, flags);
  errno = saved_errno;
  return identity && find_mount_of_device(identity->device) != nullptr ? identity : std::nullopt;
}

/// The child has neither the parent's mappings nor its other threads, so it starts anew.
void reset_after_fork() {
  const CallScope scope;
  CallScope::adopt_process();
  PrivateDescriptor::close_inherited();
  std::construct_at(&mount_list_mutex);
  if (!has_mount_list) mount_list.clear();
  for (size_t index = 0; index < mount_list.get_entries().size(); ++index) {
    std::construct_at(&connections[index]);
  }
}

[[gnu::constructor]] void initialize_library() {
  CallScope::adopt_process();
  ::pthread_atfork(nullptr, nullptr, reset_after_fork);
}

}  // namespace

bool has_mounts() {
  if (!has_mount_list && CallScope::is_available()) {
    const CallScope scope;
    load_mount_list();
  }
  return has_mount_list && !mount_list.get_entries().empty();
}

bool is_regular_store_file(int descriptor) {
  const std::optional<InodeIdentity> file = identify_store_file(descriptor);
  return file && file->type == S_IFREG;
}

std::optional<InodeIdentity> identify_store_file(int descriptor) {
  return identify_store_inode(descriptor, "", AT_EMPTY_PATH);
}

std::optional<InodeIdentity> identify_store_path(int directory, const char* path) {
  return identify_store_inode(directory, path, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT);
}

const MountEntry* find_mount_of_device(dev_t device) {
  if (!has_mounts()) return nullptr;
  const std::span<const MountEntry> mounts = mount_list.get_entries();
  const auto mount = std::ranges::find(mounts, device, &MountEntry::device);
  return mount == mounts.end() ? find_mount_of_read_device(device) : &*mount;
}

bool has_read_mounts() { return has_read_device; }

bool is_read_mount_device(dev_t device) { return find_mount_of_read_device(device) != nullptr; }

const MountEntry* find_mount_of_path(std::string_view path) {
  if (!has_mounts()) return nullptr;
  const std::span<const MountEntry> mounts = mount_list.get_entries();
  const auto mount = std::ranges::find_if(mounts, [path](const MountEntry& candidate) {
    const size_t length = candidate.directory.size();
    return length > 0 && path.starts_with(candidate.directory) &&
           (path.size() == length || path[length] == '/');
  });
  return mount == mounts.end() ? nullptr : &*mount;
}

std::string_view find_socket_name(const char* directory) {
  if (!has_mounts()) return {};
  const std::span<const MountEntry> mounts = mount_list.get_entries();
  const auto mount = std::ranges::find(
      mounts, std::string_view(directory == nullptr ? "" : directory), &MountEntry::directory);
  return (mount == mounts.end() ? mounts.front() : *mount).socket_name;
}

const char* get_mount_point(dev_t device) {
  const MountEntry* const mount = find_mount_of_device(device);
  return mount == nullptr || mount->directory.empty() ? "" : mount->directory.data();
}

MountUsage read_mount_usage(int descriptor, const MountEntry& mount) {
  return mount_list.read_usage(descriptor, mount);
}

bool is_connected(const MountEntry& mount) {
  return connections[&mount - mount_list.get_entries().data()].is_connected();
}

Connection* connect_to_mount(const MountEntry& mount) {
  const size_t index = &mount - mount_list.get_entries().data();
  Connection* const connection = connections[index].get_connection(mount.socket_name);
  if (connection == nullptr || !connection->is_usable()) return nullptr;
  if (const dev_t device = connection->get_read_mount().get_device();
      read_devices[index] != device) {
    read_devices[index] = device;
    has_read_device = true;
  }
  return connection;
}

Connection* connect_to_device(dev_t device) {
  const MountEntry* const mount = find_mount_of_device(device);
  return mount != nullptr ? connect_to_mount(*mount) : nullptr;
}

}  // namespace mayfly::client
