#pragma once

#include "staging/checkpoint/checkpoint_scan.h"
#include "staging/checkpoint/cut_messages.h"

namespace mayfly::staging {

/// What the leader knows about a cut. The `order_ns` of an entry is the time of the first cut with
/// that version, appends aside.
struct CutState {
  Snapshot entries;
  /// The files whose close or sync still belongs to the generation.
  std::set<FileId> open_parts;
  std::set<FileId> idle_files;      ///< Those of them that were unchanged, as were their siblings.
  std::set<FileId> reopened_files;  ///< Those of them that this generation had written and closed.
  std::set<FileId> new_files;       ///< Those of them that have never had complete contents.
  Snapshot omitted_parts;           ///< Former `new_files`, whose writers have died or are evicted.
  std::set<uint64_t> idle_handle_ids;  ///< The unwritten handles that it waits for.
  std::set<FileId> late_parts;  ///< Former `open_parts`, which may still get their final names.
  /// The markers that are complete if their handles are released without a write.
  std::set<FileId> empty_markers;
  TimePoint open_part_deadline = TimePoint::max();  ///< They then count as logs.
  bool is_void = false;                             ///< It must not be committed.
  /// How many older files the generation supersedes, by the pattern of their names.
  std::map<std::string, size_t> superseded_counts;
  bool has_removed_marker = false;  ///< An older generation has been removed with its own marker.
  Snapshot retained_files;      ///< The superseded `entries` that have been removed without one.
  bool has_protection = false;  ///< Every node asks before it overwrites a file.
  std::set<FileId> overwritten_files;

  bool is_ready() const { return !is_void && open_parts.empty() && empty_markers.empty(); }

  /// Returns whether `file` is known to begin with the bytes that it has in the cut.
  bool is_protected(FileId file) const {
    return has_protection && !overwritten_files.contains(file);
  }
};

/// Decides what the cuts of a checkpoint with declared markers contain. docs/checkpoints.md lists
/// the rules.
class MarkerPolicy {
 public:
  /// One round, in which the directory had the state `scan`.
  struct Round {
    const CheckpointScan& scan;
    const std::vector<CutTrigger>& triggers;
    const CutState& previous;  ///< The latest cut.
    const Snapshot& committed;
    TimePoint time;
    bool has_command_ended = false;
  };

  explicit MarkerPolicy(PathFilter marker) : marker_(std::move(marker)) {}

  bool is_marker(const std::string& path) const { return marker_.is_excluded(path, false); }

  /// Returns the cut for the markers that the triggers have completed, or nothing if there is none.
  /// An error says why the state may not be committed.
  Result<std::optional<CutState>> cut_at_marker(const Round& round);

  /// As `cut_at_marker`, for the state after which the program has succeeded.
  Result<CutState> cut_after_success(const Round& round) const;

  /// Returns the cut of a state that only appends to the previous cut and removes superseded files.
  Result<CutState> amend_cut(const Round& round) const;

  /// Updates `cut` with the files that it waits for.
  void resolve_open_files(CutState& cut, const Round& round) const;

 private:
  /// A file that has been open, without a sync, at all markers since `first_time`.
  struct OpenFile {
    ContentVersion contents;
    TimePoint first_time;
    std::set<std::string> marker_patterns;  ///< Of those markers.
    bool is_log = false;
  };

  uint64_t hash_parts(const CheckpointScan& scan) const;
  void track_unwritten_markers(const CheckpointScan& scan);
  bool is_open(const CheckpointScan& scan, const std::string& path) const;
  bool is_omitted(const Round& round, const std::set<FileId>& new_files,
                  const std::string& path) const;
  std::map<std::string, CutTrigger::Kind> find_completed_markers(const Round& round);
  bool has_rewritten_part_outside(const Round& round, const std::string& directory) const;
  bool is_known_log(const Round& round, const std::string& path, const SnapshotEntry& entry) const;
  OpenFile track_open_file(const Round& round, const std::string& path, const SnapshotEntry& entry,
                           const std::string& marker_pattern, bool has_closed_sibling) const;
  std::map<FileId, std::set<uint64_t>> track_idle_handles(const Round& round);
  void track_damaged_files(const Round& round);
  void add_evicted_parts(CutState& cut, const Round& round, const std::string& marker_pattern);
  void assign_generations(CutState& cut, const Round& round) const;
  bool may_open_parts_be_logs(const CutState& cut, const Snapshot& committed) const;

  const PathFilter marker_;
  std::map<FileId, OpenFile> open_files_;
  std::map<FileId, OpenFile> evicted_files_;  ///< The new ones that the latest marker has found.
  std::map<uint64_t, TimePoint> idle_handle_times_;  ///< Of the first marker that found each.
  /// By file among the `reopened_paths`: the time of the first marker that found it unsynced.
  std::map<FileId, TimePoint> damaged_file_times_;
  /// By marker that is open and empty: `hash_parts` of the first round that found it so.
  std::map<FileId, uint64_t> unwritten_markers_;
  std::set<FileId> overtaken_markers_;  ///< Their next completion ends no generation.
};

}  // namespace mayfly::staging
