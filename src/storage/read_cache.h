#pragma once

#include <memory>

#include "storage/extent_index.h"
#include "storage/spiller.h"

namespace mayfly {

/// Brings whole blocks that are read repeatedly from the disk back into RAM, as clean blocks.
///
/// A block is admitted at its second read within a *period* if RAM is free. Otherwise it needs a
/// third, since neighbouring unaligned reads share a block that nobody reads again. A period ends
/// when more blocks were read than RAM could take, so repeated scans of more data displace nothing.
class ReadCache {
 public:
  ReadCache(Tiers& tiers, Spiller& spiller) : tiers_(tiers), spiller_(spiller) {}

  /// Counts the reads of `snapshot`, which is loaded. Returns the blocks that should be cached.
  std::vector<Snapshot::DiskBlock> select_blocks(const Snapshot& snapshot);

  /// Caches `selected` of the `blocks` of `file` if their checksums are right. Their slots must
  /// still be retained.
  Task<> insert_blocks(std::weak_ptr<ExtentIndex> index, FileId file, const BlockList& blocks,
                       std::vector<Snapshot::DiskBlock> selected);

 private:
  Tiers& tiers_;
  Spiller& spiller_;
  uint32_t period_ = 0;
  uint64_t period_bytes_ = 0;  ///< The size of the distinct blocks that were read in `period_`.
};

}  // namespace mayfly
