#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/condition.h"
#include "base/disk_health.h"
#include "cluster/placement/view.h"

namespace mayfly {

/// A node's knowledge of the agreed view and of its own lease. All methods run on the executor.
///
/// A view that evicts a node exists only after that node's lease has expired or its daemon has
/// exited. An evicted node rejoins by itself, under a new lease id.
class Membership {
 public:
  using ViewObserver = std::function<void(const ViewChange&, std::span<const ShardId> changed)>;

  virtual ~Membership() = default;

  /// Returns the latest view known here. The object is updated in place.
  virtual const View& get_view() const = 0;

  /// Returns the members that decide the next view. Progress needs a majority of them, in the
  /// incarnations that they have in `get_view()`.
  virtual std::vector<NodeId> get_voters() const = 0;

  /// Returns this daemon's lease id in the view: 0 while it is evicted, and 0 in the views that
  /// precede the first join of a restarted daemon.
  virtual LeaseId get_lease_id() const = 0;

  /// Returns whether the lease `get_lease_id()` is unexpired at this instant, which proves that no
  /// view has ended it. Call it after reading the value that it protects.
  virtual bool has_lease() const = 0;

  /// Returns the time until which `has_lease()` holds unless the daemon exits.
  virtual TimePoint get_lease_expiry() const = 0;

  /// Returns whether this node has no lease, but cannot be outvoted: the latest view that it has
  /// accepted has two members, both voters, or a third that abstains; and its votes support no
  /// lease of the other. It may then serve reads from its in-sync copies.
  virtual bool is_sole_survivor() const = 0;

  /// Returns whether the incarnation that `node` has in the view is known here to have exited.
  virtual bool has_exited(NodeId node) const = 0;

  /// Calls `observer` for every epoch, in order, as soon as `get_view()` has advanced to it.
  /// Calls to evicted nodes have been failed by then.
  virtual void add_observer(ViewObserver observer) = 0;

  /// Is notified when the view advances, and when `has_lease` or `is_sole_survivor` becomes true.
  virtual Condition& get_change_condition() = 0;

  /// Fetches the views up to `epoch`, which `source` has. Returns false at `deadline`.
  virtual Task<bool> wait_for_epoch(Epoch epoch, NodeId source, TimePoint deadline) = 0;

  /// Propose the entries of `ViewChange`, and retry until the shard has changed in the view.
  virtual void report_synced(ShardReport report) = 0;
  virtual void report_merged(ShardReport report) = 0;
  virtual void replace_backup(BackupReplacement replacement) = 0;

  /// Proposes `step` for as long as it is applicable, in place of an earlier step for its shard.
  virtual void propose_migration_step(MigrationStep step) = 0;

  /// Sends `health` with each renewal. The leader retires and reinstates the node accordingly.
  virtual void report_disk_health(DiskHealth health) = 0;
};

}  // namespace mayfly
