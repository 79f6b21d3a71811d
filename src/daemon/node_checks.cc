#include "daemon/node_checks.h"

#include <sys/stat.h>

#include "daemon/system.h"
#include "runtime/tcp/socket.h"
#include "runtime/tcp/tcp_transport.h"

namespace mayfly {
namespace {

/// For control connections, staged files and the runtime.
constexpr uint64_t kSpareDescriptorCount = 512;

}  // namespace

std::vector<std::filesystem::path> get_disk_parents(const ClusterSettings& settings) {
  if (!settings.disk_directories.empty()) return settings.disk_directories;
  const std::string temporary_directory = get_variable("TMPDIR");
  return {temporary_directory.starts_with('/') ? temporary_directory : "/tmp"};
}

Result<NodeStorage> prepare_storage(const ClusterSettings& settings, NodeId rank,
                                    const CleanupList& cleanup_list) {
  NodeStorage storage;
  if (settings.disk && settings.disk->to_bytes(kGiB) == 0) {
    ASSIGN_OR_RETURN(storage.host, measure_host_capacity(settings.state_directory));
    return storage;
  }
  std::vector<dev_t> devices;
  bool has_disk_in_memory = false;
  for (const std::filesystem::path& parent : get_disk_parents(settings)) {
    const std::filesystem::path directory =
        parent / fmt::format("mayfly-disk-{}-{}", ::getpid(), rank);
    RETURN_IF_ERROR(cleanup_list.create_directories(directory));
    ASSIGN_OR_RETURN(FileDescriptor file, open_disk_file(directory));
    ASSIGN_OR_RETURN(storage.host, measure_host_capacity(directory));
    struct stat status = {};
    if (::fstat(file.get(), &status) != 0)
      return make_system_error(errno, "cannot access " + directory.string());
    devices.push_back(status.st_dev);
    has_disk_in_memory |= storage.host.is_disk_in_memory;
    storage.disk_files.push_back({std::move(file), storage.host.free_disk_bytes});
  }
  for (size_t index = 0; index < devices.size(); ++index)
    storage.disk_files[index].free_bytes /= std::ranges::count(devices, devices[index]);
  storage.host.free_disk_bytes = get_striped_capacity(storage.disk_files);
  storage.host.is_disk_in_memory = has_disk_in_memory;
  return storage;
}

Status reserve_descriptors(uint32_t node_count, const NodeResources& resources) {
  const TcpTransportOptions transport{.addresses = std::vector<std::string>(node_count),
                                      .data_connection_count = resources.connection_count,
                                      .replication_connection_count = resources.connection_count};
  return raise_descriptor_limit(transport.count_sockets() + kSpareDescriptorCount);
}

Result<Listener> open_s3_listener(const ClusterSettings& settings) {
  if (settings.s3_interface.empty()) return open_listener("127.0.0.1", settings.s3_ports);
  ASSIGN_OR_RETURN(const std::string host, find_interface_host(settings.s3_interface));
  return open_listener(host, settings.s3_ports);
}

}  // namespace mayfly
