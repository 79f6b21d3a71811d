#pragma once

#include "replication/space/metadata_charge.h"
#include "replication/stream/change_set.h"

namespace mayfly {

/// On a primary: file data that a syncing backup receives through the stream. It is a subset of
/// that backup's overlay, so the backup would discard a backfill of it. Backfill that sent it
/// anyway would never end while applications write to the shard faster than it copies.
class StreamedRanges {
 public:
  explicit StreamedRanges(Store& store) : charge_(store) {}

  const ChangeSet& get_ranges() const { return ranges_; }

  /// Ignores updates below one block, whose entries would cost more than they save.
  void record_mutation(const Mutation& mutation) {
    for (const DataUpdate& update : mutation.data) {
      if (count_visible_bytes(update.blocks) >= kBlockSize)
        ranges_.add_footprint({.ranges = {update.range}});
    }
    charge_.set_bytes(ranges_.estimate_memory_bytes());
  }

 private:
  ChangeSet ranges_;
  MetadataCharge charge_;
};

}  // namespace mayfly
