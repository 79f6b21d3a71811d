#include "node/cluster_access.h"

#include "cluster/membership/partition_membership.h"

namespace mayfly {

ClusterAccess::ClusterAccess(Partitions partitions, Transport& transport, NodeId self,
                             int timeout_factor)
    : partitions_(partitions),
      control_endpoint_(partitions.control, transport, self, timeout_factor) {
  if (!partitions.are_separate()) return;
  server_.endpoint.emplace(partitions.server, control_endpoint_);
  client_.endpoint.emplace(partitions.client, control_endpoint_);
}

void ClusterAccess::start_membership(MembershipOptions options) {
  membership_ = create_membership(partitions_.control, control_endpoint_, std::move(options));
  if (!partitions_.are_separate()) return;
  server_.membership = create_partition_membership(*membership_, partitions_.control);
  client_.membership = create_partition_membership(*membership_, partitions_.control);
}

PartitionServices ClusterAccess::select_services(Executor& executor, PartitionState& state) {
  if (!partitions_.are_separate()) return {executor, control_endpoint_, *membership_};
  return {executor, *state.endpoint, *state.membership};
}

}  // namespace mayfly
