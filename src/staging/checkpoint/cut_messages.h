#pragma once

// A *cut* is the state of a checkpoint directory at one instant. The drain's leader takes it in a
// *round*: all nodes lock the directory, the leader scans it, and they unlock it. Afterwards a node
// asks the leader before it overwrites a file of the cut. docs/checkpoints.md has the protocol.

#include "staging/transfer/messages.h"

namespace mayfly::staging {

struct RoundId {
  std::string store_path;  ///< Of the checkpoint.
  uint64_t serial = 0;     ///< Increases, also from one leader to the next.
};

/// An inode in a checkpoint directory, on the path to it, or in one of its cuts.
struct WatchedInode {
  FileId id;
  /// Of a directory: how many components of the checkpoint's store path lead to it.
  std::optional<uint32_t> depth;
  bool is_marker = false;  ///< One of its names may match a `--checkpoint-marker`.
  bool is_unsynced = false;
  bool needs_close_check = false;  ///< The scan finds it closed, and it is not exempt.
  uint64_t protected_size = 0;     ///< A change below this offset needs `PreserveFiles`.

  friend bool operator==(const WatchedInode&, const WatchedInode&) = default;
};

/// An application's call that a node reports to a round.
struct CutTrigger {
  enum class Kind : uint8_t {
    kMarker,         ///< It has completed `file`, a possible marker, or has renamed that directory.
    kFlushedMarker,  ///< It has closed a descriptor, whose duplicate may still write.
    kRelease,        ///< It has released a synced handle. No round gets this kind.
    kStart,          ///< It would make a marker visible, and waits for `CompleteMarkers`.
    /// It has changed the directory after a read of the incomplete marker `file` on its node, or,
    /// without a `file`, after a failed round.
    kOvertake,
    kDeclaration,  ///< It is `mayfly checkpoint` or `mayfly_checkpoint`, and has no `file`.
  };

  FileId file;
  Kind kind = Kind::kMarker;
  bool is_repeated = false;  ///< Its marker has been visible since a failed round.

  bool is_valid() const { return kind <= Kind::kDeclaration; }
};

/// Delays new mutations of the watched inodes, and waits for those in flight.
struct LockDirectory {
  static constexpr std::string_view kName = "staging.LockDirectory";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::vector<CutTrigger>;

  RoundId round;
  LeaseId leader_lease;
  PathFilter marker;
  std::vector<std::string> result_paths;  ///< The store paths that `PreserveResults` concerns.
  bool has_declarations = false;          ///< See `Manifest::has_declarations`.
};

/// Runs the calls with `CutTrigger::Kind::kStart` within the lock, which all nodes have by now, and
/// waits for the completion of their markers. The reply replaces that of `LockDirectory`.
struct CompleteMarkers {
  static constexpr std::string_view kName = "staging.CompleteMarkers";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::vector<CutTrigger>;

  RoundId round;
};

/// Extends the lock to `inodes`. Fails unless the lock has lasted since `LockDirectory`.
struct WatchInodes {
  static constexpr std::string_view kName = "staging.WatchInodes";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  RoundId round;
  std::vector<WatchedInode> inodes;
  std::vector<NodeId> relayed_nodes;  ///< The receiver calls them, and fails if one does.
};

/// Tells a node that the round makes progress, which restarts the timeout of its lock.
struct RenewLock {
  static constexpr std::string_view kName = "staging.RenewLock";
  static constexpr Channel kChannel = Channel::kMetadata;

  RoundId round;
};

/// Ends the scan. Fails like `WatchInodes`, and if the caller of a listed declaration may have
/// returned before the end of the scan. The reply has the files with `needs_close_check` that
/// `OpenHandles` finds unclosed. If there are too
/// many, it has only `FileId()`, which stands for all files with a writer.
struct ConfirmLock {
  static constexpr std::string_view kName = "staging.ConfirmLock";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::vector<FileId>;

  RoundId round;
  /// Those of the triggers with `CutTrigger::Kind::kMarker`. `touch` completes its marker before it
  /// closes it, and the call that waits for the round may hold the kernel's inode lock.
  std::vector<FileId> marker_files;
};

struct UnlockDirectory {
  static constexpr std::string_view kName = "staging.UnlockDirectory";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  enum class Outcome : uint8_t {
    kRepeat,    ///< The triggers wait for another round.
    kSkipped,   ///< The directory cannot be scanned, so the triggers return without a cut.
    kComplete,  ///< Only the inodes of this round stay watched.
    kLast,      ///< The drain has ended, and so does the watch.
  };

  RoundId round;
  Outcome outcome = Outcome::kRepeat;

  bool is_valid() const { return outcome <= Outcome::kLast; }
};

/// Gives a holder of the plan a part of the cut of `round`, for the leader's successor.
struct ReplicateCut {
  static constexpr std::string_view kName = "staging.ReplicateCut";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  struct Entry {
    std::string path;
    SnapshotEntry entry;
  };

  RoundId round;
  std::optional<uint32_t> directory_mode;
  uint64_t entry_count = 0;            ///< Of all parts.
  std::vector<uint64_t> first_passes;  ///< As in `ReplicateSavedResults`; empty if unsaved.
  std::vector<Entry> entries;
};

/// Tells a holder of the plan that the results of the cuts up to `round` are saved. The program may
/// remove them only afterwards, so a successor that lacks this message can save them itself.
struct ReplicateSavedResults {
  static constexpr std::string_view kName = "staging.ReplicateSavedResults";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  RoundId round;
  std::vector<uint64_t> first_passes;  ///< `CommittedResults::first_pass` of each stage-out.
};

/// Keeps a successor from committing the cuts up to `round`.
struct RevokeCuts {
  static constexpr std::string_view kName = "staging.RevokeCuts";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  RoundId round;
};

/// Asks the leader for a round after `last_round`.
struct RequestRound {
  static constexpr std::string_view kName = "staging.RequestRound";
  static constexpr Channel kChannel = Channel::kMetadata;

  RoundId last_round;
};

/// Replies with those of `files` that the sender may overwrite, because no cut reads them any more.
/// It never waits: the calls that make the clones need the receive credit.
struct PreserveFiles {
  static constexpr std::string_view kName = "staging.PreserveFiles";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = std::vector<FileId>;

  std::string store_path;
  uint64_t watch_version = 0;  ///< Changes with each `WatchInodes`, which voids earlier replies.
  std::vector<FileId> files;
};

/// A further reply to a `PreserveFiles`, once the clones that it began exist.
struct AnnouncePreservedFiles {
  static constexpr std::string_view kName = "staging.AnnouncePreservedFiles";
  static constexpr Channel kChannel = Channel::kMetadata;

  std::string store_path;
  uint64_t watch_version = 0;
  std::vector<FileId> files;
};

/// Replies whether the sender may remove results, because those of all cuts up to `last_round` have
/// precopies. It never waits.
struct PreserveResults {
  static constexpr std::string_view kName = "staging.PreserveResults";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = bool;

  RoundId last_round;
  uint64_t creation_serial = 0;  ///< The cuts up to this round do not have the removed entry.
  bool is_waiting = false;       ///< The removal waits for a positive reply.
};

/// Calls `ResultTracker::find_creation_serial` on the receiver.
struct FindCreationSerial {
  static constexpr std::string_view kName = "staging.FindCreationSerial";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = uint64_t;

  std::string store_path;
  std::vector<uint64_t> entry_keys;
};

}  // namespace mayfly::staging
