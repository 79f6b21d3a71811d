#pragma once

#include "staging/checkpoint/checkpoint_scan.h"
#include "staging/checkpoint/cut_messages.h"

namespace mayfly::staging {

/// Decides whether the calls that wait for a round have completed a `--checkpoint-marker`. The
/// nodes know only the last component of a name, so they report more calls than that.
class MarkerMatcher {
 public:
  /// `checkpoint` must outlive the object.
  explicit MarkerMatcher(const Transfer& checkpoint) : checkpoint_(checkpoint) {}

  /// Returns whether `triggers` declare the state `scan`. `latest` has the entries of the latest
  /// cut. An error tells the user why a call that concerns a marker declares nothing.
  Result<bool> match_triggers(const CheckpointScan& scan, const std::vector<CutTrigger>& triggers,
                              const Snapshot& latest);

 private:
  bool is_marker(const std::string& path, const SnapshotEntry& entry) const {
    return checkpoint_.marker.is_excluded(path, entry.type == EntryType::kDirectory);
  }
  Result<std::set<FileId>> select_completed_files(const std::vector<CutTrigger>& triggers);
  void track_unwritten_markers(const Snapshot& entries);
  uint64_t hash_parts(const Snapshot& entries) const;
  bool has_only_renames(const Snapshot& entries, const Snapshot& latest) const;

  const Transfer& checkpoint_;
  /// By marker that is open and empty: `hash_parts` of the first round that found it so.
  std::map<FileId, uint64_t> unwritten_markers_;
  std::set<FileId> overtaken_markers_;  ///< Their next completion declares nothing.
};

}  // namespace mayfly::staging
