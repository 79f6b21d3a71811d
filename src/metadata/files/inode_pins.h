#pragma once

#include <deque>
#include <map>

#include <absl/container/flat_hash_set.h>

#include "metadata/protocol/snapshot_messages.h"
#include "replication/node_context.h"

namespace mayfly {

/// The pins of one node. See `PinInodes`. The owner accounts for their memory.
class InodePins {
 public:
  /// `context` must outlive the table.
  explicit InodePins(const NodeContext& context) : context_(context) {}

  void add_pins(const PinInodes& request);
  void remove_pins(const UnpinInodes& request);
  bool is_pinned(FileId file) const;

 private:
  struct PinSet {
    PinOwner owner;
    LeaseId lease;  ///< Of this node, which may miss an `UnpinInodes` while it is evicted.
    absl::flat_hash_set<FileId> files;
  };

  bool has_ended(const PinSet& pins) const;

  const NodeContext& context_;
  std::map<uint64_t, PinSet> sets_;    ///< By `PinOwner::id`.
  std::deque<uint64_t> released_ids_;  ///< The latest, for which a delayed request may arrive.
};

}  // namespace mayfly
