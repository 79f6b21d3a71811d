#pragma once

// The steps of bring-up that need no other rank. `mayfly doctor` runs them too.

#include "daemon/cleanup_list.h"
#include "daemon/listeners.h"
#include "daemon/node_resources.h"
#include "storage/file_disk.h"

namespace mayfly {

struct NodeStorage {
  std::vector<DiskFile> disk_files;  ///< Empty with `--disk 0`.
  HostCapacity host;
};

/// Returns each `--disk-dir`, or this host's temporary directory.
std::vector<std::filesystem::path> get_disk_parents(const ClusterSettings& settings);

/// Creates each disk file in a new directory, which `cleanup_list` records, and measures the host.
/// The state directory must exist.
Result<NodeStorage> prepare_storage(const ClusterSettings& settings, NodeId rank,
                                    const CleanupList& cleanup_list);

/// Raises the limit on open files. Fails with EMFILE if it is too low for a data process.
Status reserve_descriptors(uint32_t node_count, const NodeResources& resources);

Result<Listener> open_s3_listener(const ClusterSettings& settings);

}  // namespace mayfly
