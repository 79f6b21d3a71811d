#pragma once

#include <map>

#include "storage/extent_index.h"
#include "storage/record_set.h"
#include "storage/spiller.h"

namespace mayfly {

/// Returns the space between the small files that remain after many were deleted, in the
/// background.
///
/// A packed disk page is free only when all its slots are, so the slots of sparse pages are read
/// and written again. A heap page can become a block's buffer only when all its allocations are
/// free, so records, segments and small buffers are allocated again, which fills the smallest holes
/// first. A run follows a number of erasures in proportion to the metadata, so its cost is
/// amortized.
class Compactor {
 public:
  using CopyKey = uint64_t;

  Compactor(Executor& executor, Tiers& tiers, SnapshotLoader& loader, Spiller& spiller)
      : executor_(executor), tiers_(tiers), loader_(loader), spiller_(spiller) {}

  /// The arguments must exist until `remove_copy`.
  CopyKey add_copy(RecordSet& records, ExtentIndex& index);
  void remove_copy(CopyKey key) { copies_.erase(key); }

  void record_erasure();

 private:
  struct Copy {
    RecordSet& records;
    ExtentIndex& index;
  };

  bool is_run_due() const;
  Task<> run_compactions();
  Task<> compact_heap(CopyKey key);
  Task<> compact_disk();
  Task<> evacuate_pages(CopyKey key, PageRange pages);
  /// Moves `range` from the disk to RAM, unless it is damaged or changes meanwhile.
  Task<Status> reload_range(CopyKey key, FileRange range);
  std::vector<CopyKey> list_copies() const;

  Executor& executor_;
  Tiers& tiers_;
  SnapshotLoader& loader_;
  Spiller& spiller_;
  std::map<CopyKey, Copy> copies_;
  CopyKey next_key_ = 0;
  uint64_t erasure_count_ = 0;  ///< Since the last run began.
  bool was_memory_scarce_ = false;
  bool is_running_ = false;
};

}  // namespace mayfly
