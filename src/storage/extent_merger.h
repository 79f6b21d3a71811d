#pragma once

#include <deque>
#include <memory>

#include "storage/extent_index.h"
#include "storage/spiller.h"

namespace mayfly {

/// Replaces runs of small adjacent extents with one block each, in the background. A run that fails
/// its checksums is left as it is, for the reader to detect; so is one that changes meanwhile.
class ExtentMerger {
 public:
  ExtentMerger(Executor& executor, const Tiers& tiers, SnapshotLoader& loader, Spiller& spiller)
      : executor_(executor), tiers_(tiers), loader_(loader), spiller_(spiller) {}

  /// Schedules a merge if the run that contains byte `offset` of `file` needs one.
  void schedule_merge(ExtentIndex& index, FileId file, uint64_t offset);

 private:
  struct Candidate {
    std::weak_ptr<ExtentIndex> index;
    FileId file;
    uint64_t offset = 0;
  };

  Task<> merge_candidates();
  Task<> merge_candidate(Candidate candidate);

  Executor& executor_;
  const Tiers& tiers_;
  SnapshotLoader& loader_;
  Spiller& spiller_;
  std::deque<Candidate> candidates_;
  bool is_running_ = false;
};

}  // namespace mayfly
