#pragma once

#include "daemon/data_process.h"
#include "daemon/state_directory.h"

namespace mayfly {

/// What a supervisor owns. Destroying it is the node's teardown, which needs no peer.
struct LocalNode {
  explicit LocalNode(Secret secret) : store{std::move(secret)} {}
  ~LocalNode();

  StoreAccess store;
  std::unique_ptr<StateDirectory> state;
  FileDescriptor log;
  Listener supervisor_listener;
  std::unique_ptr<DataProcess> data_process;
  std::unique_ptr<Mount> mount;
  /// Is set if the store goes on and the node's applications may still run. The teardown then
  /// leaves the mount directory failing, until a successor mounts there or the store ends.
  bool should_abandon_mount = false;
};

/// Starts this rank's node: with all other ranks, or, if the store is running already, as a new
/// incarnation in it. Tells the launch monitor, if there is one. The caller must have no threads.
Result<std::unique_ptr<LocalNode>> bring_up_node(const DaemonOptions& options, const Secret& secret,
                                                 const TerminationSignals& signals);

}  // namespace mayfly
