#pragma once

#include "daemon/listeners.h"
#include "daemon/node_resources.h"
#include "daemon/system.h"
#include "frontend/fuse/mount/mount.h"
#include "runtime/rendezvous/rendezvous.h"
#include "storage/file_disk.h"

namespace mayfly {

/// What the supervisor prepares for the data process.
struct DataServerOptions {
  ClusterSettings settings;
  NodeId rank;
  Incarnation incarnation;
  std::optional<Incarnation> exited_predecessor;  ///< See `MembershipOptions`.
  std::vector<std::string> first_addresses;       ///< See `MembershipOptions`.
  Roster roster;
  std::vector<uint32_t> first_domain_ids;  ///< By rank, in the first view.
  NodeResources resources;
  Listener transport_listener;
  Listener control_listener;
  std::vector<DiskFile> disk_files;  ///< Empty without a disk tier.
};

/// Assembles a node on the real runtime, and serves `mount`, clients, peers and control connections
/// until the process is killed. Sends `supervisor` the encoded `Status` of the start; a second
/// message asks for teardown.
///
/// There is no orderly exit: the kernel frees memory and the disk file faster than destructors do.
[[noreturn]] void run_data_server(DataServerOptions options, const Secret& secret, Mount& mount,
                                  const MessagePipe& supervisor);

}  // namespace mayfly
