#include "launcher/mount_paths.h"

#include <map>

#include "frontend/fuse/mount/mount_watchdog.h"

namespace mayfly {

Result<FileDescriptor> block_unmounted_path(const StoreAccess& store,
                                            const CleanupList& cleanup_list) {
  if (!store.get_local_nodes().empty()) return FileDescriptor();
  return cleanup_list.block_directory(store.get_nearest_node().mount);
}

/// A host that stands for several of the scheduler's nodes may show each only its own mount.
Status check_mount_visibility(const StoreAccess& store) {
  for (const NodeDescription& node : store.get_local_nodes()) {
    if (is_mount_point(node.mount)) continue;
    const Error error =
        make_error(ENOENT,
                   "the mount {} of rank {} is not visible to this process: the launcher has "
                   "started the daemon in another mount namespace",
                   node.mount, node.rank);
    if (node.rank == store.get_nearest_node().rank) return error;
    std::fputs(fmt::format("mayfly: warning: {}\n", error.to_string()).c_str(), stderr);
  }
  return {};
}

Status check_common_mount_path(const StoreAccess& store) {
  const std::string path = store.get_nearest_node().mount;
  std::map<std::string, bool> has_mount;
  bool has_shared_host = false;
  for (const NodeDescription& node : store.nodes) {
    has_shared_host |= !node.is_excluded() && has_mount.contains(node.host_name);
    has_mount[node.host_name] |= node.mount == path;
  }
  if (!has_shared_host) return {};  // Each daemon has then mounted at its --mount itself.
  for (const NodeDescription& node : store.nodes) {
    if (node.is_excluded() || has_mount[node.host_name]) continue;
    return make_error(EINVAL,
                      "MAYFLY_ROOT {} would be no mount on {}, which mounts {}: with several "
                      "hosts, --nodes must give each host one daemon",
                      path, node.host_name, node.mount);
  }
  return {};
}

}  // namespace mayfly
