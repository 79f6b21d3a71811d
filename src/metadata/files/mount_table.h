#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/protocol/mount_update.h"
#include "metadata/protocol/records.h"

namespace mayfly {

/// Lets the rounds of `MountAction::kApplyChanges` omit the mounts that a change does not concern.
///
/// It is not replicated, and any row may be forgotten: a mount without one is called.
struct MountTable {
  /// What a mount has confirmed in the last round that called it.
  struct Row {
    /// Is unset while the call is in flight. An announcement erases the row, so the reply that it
    /// has overtaken is discarded.
    std::optional<ByteRange> page_extent;
    uint32_t truncate_count = 0;
    uint64_t min_size = 0;
    bool ignores_size = false;
  };

  struct PendingChanges {
    LeasedNode sender;
    FileChanges changes;
  };

  Epoch epoch;  ///< In which `rows` are valid.
  absl::flat_hash_map<std::pair<FileId, NodeId>, Row> rows;
  /// The changes that no round has completed, in the order of their arrival.
  absl::flat_hash_map<FileId, std::vector<PendingChanges>> pending_changes;
};

}  // namespace mayfly
