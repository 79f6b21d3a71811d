#include "daemon/node_checks.h"

#include "daemon/system.h"
#include "runtime/tcp/socket.h"
#include "runtime/tcp/tcp_transport.h"
#include "storage/file_disk.h"

namespace mayfly {
namespace {

/// For control connections, staged files and the runtime.
constexpr uint64_t kSpareDescriptorCount = 512;

}  // namespace

std::filesystem::path get_disk_parent(const ClusterSettings& settings) {
  if (!settings.disk_directory.empty()) return settings.disk_directory;
  const std::string temporary_directory = get_variable("TMPDIR");
  return temporary_directory.starts_with('/') ? temporary_directory : "/tmp";
}

Result<NodeStorage> prepare_storage(const ClusterSettings& settings, NodeId rank,
                                    const CleanupList& cleanup_list) {
  NodeStorage storage;
  if (settings.disk && settings.disk->to_bytes(kGiB) == 0) {
    ASSIGN_OR_RETURN(storage.host, measure_host_capacity(settings.state_directory));
    return storage;
  }
  const std::filesystem::path directory =
      get_disk_parent(settings) / fmt::format("mayfly-disk-{}-{}", ::getpid(), rank);
  RETURN_IF_ERROR(cleanup_list.create_directories(directory));
  ASSIGN_OR_RETURN(storage.disk_file, open_disk_file(directory));
  ASSIGN_OR_RETURN(storage.host, measure_host_capacity(directory));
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
