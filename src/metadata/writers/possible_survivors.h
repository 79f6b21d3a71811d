#pragma once

#include "metadata/protocol/records.h"
#include "replication/node_context.h"

namespace mayfly {

/// Returns once the receiver has adopted `epoch`, and then holds every file that it has in use.
struct RestoreHolds {
  static constexpr std::string_view kName = "metadata.restore_holds";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  Epoch epoch;
};

/// The nodes that may have opened files as a sole survivor, so that no primary knows of it. Those
/// are the members of a view of two, until their lease id ends or they answer `RestoreHolds` in a
/// larger view.
class PossibleSurvivors {
 public:
  explicit PossibleSurvivors(const NodeContext& context);

  std::vector<LeasedNode> list_nodes() const;

 private:
  void record_view();
  Task<> request_holds(LeasedNode node, Epoch epoch);

  const NodeContext& context_;
  absl::btree_map<LeasedNode, Epoch> last_epochs_;  ///< Of each node's last view of two.
};

}  // namespace mayfly
