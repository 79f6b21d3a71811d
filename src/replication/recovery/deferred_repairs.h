#pragma once

// Repairs of corrupt blocks whose intact data may be on an evicted node.
//
// Backfill does not wait for that node. It sends the corrupt block, and stores a *deferred repair*
// in the shard's records. Each mutation removes the ranges that it writes from those records.
//
// Invariant: the `copies` of a deferred repair, merged as fallback copies are, hold the current
// data of its range. Their nodes offer that data before they free the copies, the last copy first.

#include "replication/messages.h"

namespace mayfly {

class PrimaryShard;

struct DeferredRepair {
  uint64_t id = 0;             ///< Random. Parts of a split range share it.
  FileRange range;             ///< Within one block.
  std::vector<CopyId> copies;  ///< Empty until the mutations before the record are committed.

  bool is_valid() const { return range.end - range.begin <= kBlockSize; }
};

/// What the last copy of `repair` contributes to its range.
struct RepairOffer {
  DeferredRepair repair;
  /// As in `ReadFallback::Reply`. Nothing if the copy cannot tell the data.
  std::optional<std::vector<DataUpdate>> updates;
};

/// Applies `offer`, and returns a deferred repair that needs the sender's `copy`. Fails with EAGAIN
/// if all of those wait for a later copy.
struct OfferRepair {
  static constexpr std::string_view kName = "replication.offer_repair";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = std::optional<DeferredRepair>;

  CopyAddress copy;
  std::optional<RepairOffer> offer;
};

/// Stores a deferred repair of `range`, and returns it. Returns EIO if `shard` has too many.
Task<Result<DeferredRepair>> defer_repair(PrimaryShard& shard, const View& view, uint64_t id,
                                          FileRange range);

/// Makes `mutation` remove the ranges that it writes from the deferred repairs in `store`.
void cancel_overwritten_repairs(const ShardStore& store, Mutation& mutation);

/// Writes the intact data of `offer`, and leaves the ranges that it lacks to the earlier copies.
Status apply_repair_offer(PrimaryShard& shard, const RepairOffer& offer);

/// Returns the reply to an `OfferRepair` for `copy`.
Result<OfferRepair::Reply> find_deferred_repair(const ShardStore& store, const View& view,
                                                CopyId copy);

}  // namespace mayfly
