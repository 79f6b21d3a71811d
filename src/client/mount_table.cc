#include "client/mount_table.h"

#include "client/call_scope.h"
#include "client/clock.h"
#include "client/mount_list.h"
#include "fuse/client_interface.h"
#include "placement/layout.h"

namespace mayfly::client {
namespace {

/// How long a process uses the mount before it asks a daemon that has refused it again.
constexpr Duration kReconnectDelay = 1s;

/// Connects at the first use. It is never destroyed, since threads can outlive static destructors.
class LazyConnection {
 public:
  Connection* get_connection(std::string_view socket_name) {
    if (connection_ != nullptr) return connection_;
    const std::lock_guard lock(mutex_);
    if (connection_ == nullptr && get_time() >= next_attempt_time_) {
      connection_ = Connection::connect_to_daemon(socket_name, storage_.data());
      next_attempt_time_ = get_time() + kReconnectDelay;
    }
    return connection_;
  }

  /// Returns null before the first successful `get_connection`.
  Connection* find_connection() const { return connection_; }

 private:
  std::atomic<Connection*> connection_ = nullptr;
  Mutex mutex_;
  TimePoint next_attempt_time_;
  alignas(Connection) std::array<std::byte, sizeof(Connection)> storage_ = {};
};

pthread_once_t mount_list_once = PTHREAD_ONCE_INIT;
std::atomic<bool> has_mount_list = false;
std::atomic<bool> are_mounts_forgotten = false;
constinit MountList mount_list;
constinit std::array<LazyConnection, MountList::kMaxMountCount> connections;

void load_mount_list() {
  mount_list.read_file(FileDescriptor(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)).get());
  has_mount_list = true;
}

const MountEntry* find_mount(auto predicate) {
  const std::span<const MountEntry> mounts = mount_list.get_entries();
  const auto mount = std::ranges::find_if(mounts, predicate);
  return mount == mounts.end() ? nullptr : &*mount;
}

const MountEntry* find_mount_of_path(std::string_view path) {
  return find_mount([path](const MountEntry& mount) {
    return path.starts_with(mount.directory) &&
           (path.size() == mount.directory.size() || path[mount.directory.size()] == '/');
  });
}

const MountEntry* find_mount_of_device(dev_t device) {
  return find_mount([device](const MountEntry& mount) { return mount.device == device; });
}

std::span<const LazyConnection> get_lazy_connections() {
  return {connections.data(), has_mount_list ? mount_list.get_entries().size() : 0};
}

Connection* connect_to_mount(const MountEntry* mount) {
  if (mount == nullptr) return nullptr;
  Connection* const connection =
      connections[mount - mount_list.get_entries().data()].get_connection(mount->socket_name);
  return connection != nullptr && connection->is_usable() ? connection : nullptr;
}

/// The child has neither the parent's mappings nor its other threads, so it starts anew.
void reset_after_fork() {
  const CallScope scope;
  CallScope::adopt_process();
  PrivateDescriptor::close_inherited();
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

struct stat ConnectedMount::make_status(const Attributes& attributes) const {
  struct stat status = make_stat(attributes, connection->get_visible_owner());
  status.st_dev = device;
  return status;
}

int ConnectedMount::open_by_id(FileId file, int flags) const {
  std::array<char, PATH_MAX> path = {};
  const ReopenName name = make_reopen_name(file);
  if (directory.size() + 1 + name.size() >= path.size()) return -ENAMETOOLONG;
  char* end = std::ranges::copy(directory, path.data()).out;
  *end++ = '/';
  std::ranges::copy(name, end);
  const int descriptor = ::open(path.data(), flags);
  return descriptor >= 0 ? descriptor : -errno;
}

bool may_be_in_mount(const char* path) {
  if (path == nullptr || *path == '\0' || are_mounts_forgotten) return false;
  if (!has_mount_list) return true;
  return *path == '/' ? find_mount_of_path(path) != nullptr : !mount_list.get_entries().empty();
}

void forget_mounts() { are_mounts_forgotten = true; }

bool is_store_directory(int descriptor) {
  const std::optional<InodeIdentity> identity = identify_descriptor(descriptor);
  if (!identity || identity->type != S_IFDIR) return false;
  ::pthread_once(&mount_list_once, load_mount_list);
  return find_mount_of_device(identity->device) != nullptr;
}

std::optional<Location> locate_path(int directory, const char* path) {
  ::pthread_once(&mount_list_once, load_mount_list);
  if (!may_be_in_mount(path)) return std::nullopt;
  StorePath store_path{kRootDirectory, path};
  if (store_path.path.size() >= PATH_MAX) return std::nullopt;
  const MountEntry* mount = nullptr;
  if (*path == '/') {
    mount = find_mount_of_path(store_path.path);
    store_path.path.remove_prefix(mount->directory.size());
  } else if (const std::optional<InodeIdentity> start = identify_descriptor(directory)) {
    // The inode stays right when the directory is renamed, and needs no tracking of chdir.
    if (start->type == S_IFDIR) mount = find_mount_of_device(start->device);
    store_path.directory = {start->inode};
  }
  Connection* const connection = connect_to_mount(mount);
  if (connection == nullptr) return std::nullopt;
  return Location{{connection, mount->device, mount->directory}, store_path};
}

Connection* connect_to_device(dev_t device) {
  ::pthread_once(&mount_list_once, load_mount_list);
  return connect_to_mount(find_mount_of_device(device));
}

bool is_any_mount_watched() {
  return std::ranges::any_of(get_lazy_connections(), [](const LazyConnection& lazy) {
    const Connection* const connection = lazy.find_connection();
    return connection != nullptr && !connection->get_mirror().get_watches().is_empty();
  });
}

[[gnu::destructor]] void announce_exit() {
  for (const LazyConnection& lazy : get_lazy_connections()) {
    Connection* const connection = lazy.find_connection();
    if (connection != nullptr && !CallScope::is_foreign_process()) connection->announce_exit();
  }
}

void send_to_connected_daemons(const ipc::Request& request) {
  for (const LazyConnection& lazy : get_lazy_connections()) {
    if (Connection* const connection = lazy.find_connection()) connection->send_request(request);
  }
}

}  // namespace mayfly::client
