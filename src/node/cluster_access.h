#pragma once

#include <memory>
#include <optional>

#include "base/partitions.h"
#include "cluster/membership/factory.h"
#include "rpc/endpoint.h"

namespace mayfly {

/// What the code of one partition uses to reach the cluster.
struct PartitionServices {
  Executor& executor;
  Endpoint& endpoint;
  Membership& membership;
};

/// The endpoints and the membership of one node, for each of its partitions. Construct it and its
/// `Node` in one callback of the control partition.
class ClusterAccess {
 public:
  /// For `timeout_factor`, see `Endpoint`.
  ClusterAccess(Partitions partitions, Transport& transport, NodeId self, int timeout_factor);

  /// Call it once, before the other methods.
  void start_membership(MembershipOptions options);

  PartitionServices get_client() { return select_services(partitions_.client, client_); }
  PartitionServices get_server() { return select_services(partitions_.server, server_); }

 private:
  /// Both are empty if the node has one partition.
  struct PartitionState {
    std::optional<Endpoint> endpoint;
    std::unique_ptr<Membership> membership;
  };

  PartitionServices select_services(Executor& executor, PartitionState& state);

  const Partitions partitions_;
  Endpoint control_endpoint_;
  std::unique_ptr<Membership> membership_;
  PartitionState server_;
  PartitionState client_;
};

}  // namespace mayfly
