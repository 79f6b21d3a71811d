#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "metadata/protocol/file_lock.h"

namespace mayfly::checker {

/// A position in the total order of all starts and ends of operations.
using Tick = uint64_t;
inline constexpr Tick kNever = std::numeric_limits<Tick>::max();

/// A node's clock runs at most this much faster than the true time.
inline constexpr double kMaxClockRate = 1.02;

/// How long the last node waits for the other one before it refuses mutations.
inline constexpr Duration kReadOnlyDelay = 5s;

/// The mode with which the workload creates every regular file.
inline constexpr uint32_t kInitialMode = 0644;

enum class OperationKind : uint8_t {
  // On `entry`.
  kLookUp,
  kCreate,
  kMakeDirectory,
  kMakeSymlink,
  kMakeLink,  ///< Of `file`.
  kUnlink,
  kRemoveDirectory,
  kRename,
  // On `file`.
  kList,
  kOpen,
  kStat,
  kCollectAttributes,
  kChmod,
  kSetMtime,  ///< Of a directory, to `offset`.
  kTruncate,
  kReadSymlink,
  // On the handle of `opener`.
  kRead,
  kWrite,
  kAppend,
  kFlush,
  kClose,
  kLock,  ///< Each handle is a lock owner, and holds one lock at most.
  kUnlock,
};

/// A directory entry. The workload's names have one character.
struct EntryKey {
  FileId directory;
  char name = 0;

  friend auto operator<=>(const EntryKey&, const EntryKey&) = default;
};

struct Instant {
  Tick tick = kNever;
  TimePoint time;      ///< The true time.
  Epoch epoch;         ///< Of the view on the operation's node.
  Epoch latest_epoch;  ///< Of the view on any node.
  bool is_sole_survivor = false;
  int64_t wall_time_ns = 0;
  std::set<NodeId> exited_peers;  ///< On a sole survivor: the daemons whose exit was reported.
};

/// One call of `FileSystem` with its arguments and results. Each kind uses some of the fields.
struct Operation {
  OperationKind kind = OperationKind::kLookUp;
  NodeId node;
  Incarnation incarnation;
  int session = 0;  ///< Of the calling process, or 0 without one.
  Instant start;
  Instant end;  ///< Keeps its default if the node crashed first.
  int error = 0;

  EntryKey entry;
  EntryKey new_entry;
  bool is_exclusive = false;  ///< O_EXCL or RENAME_NOREPLACE.
  bool is_writable = false;
  bool truncates = false;
  /// A write that is an `allocate_range`: of the zeros in `data`, or else of the byte before
  /// `offset`.
  bool is_allocation = false;
  bool ignores_size = false;  ///< The size in `attributes` may be too small.

  FileId file;  ///< An argument, or the result of an operation on `entry`.
  const Operation* opener = nullptr;
  uint64_t offset = 0;  ///< Also the result of an append, and the new size of a truncate.
  uint64_t length = 0;  ///< Requested by a read.
  uint32_t mode = 0;    ///< Set by a chmod.
  std::string data;     ///< The bytes written or read, or a symlink's target.

  FileLock lock;
  Duration lock_timeout{};  ///< How long a lock request waits before it is interrupted.
  const Operation* held_lock = nullptr;  ///< The lock that the handle had taken and not released.

  std::optional<Attributes> attributes;
  std::vector<DirectoryEntry> entries;

  bool has_ended() const { return end.tick != kNever; }
  bool has_succeeded() const { return has_ended() && error == 0; }

  /// Returns whether the operation may or may not take effect, at any time after its start.
  bool is_indeterminate() const { return !has_ended() || error == EIO; }
  bool may_take_effect() const { return error == 0 || error == EIO; }

  /// Returns the tick after which the operation can no longer take effect.
  Tick get_effect_limit() const { return is_indeterminate() ? kNever : end.tick; }

  bool is_on_entry() const { return kind <= OperationKind::kRename; }
  bool is_entry_mutation() const { return is_on_entry() && kind != OperationKind::kLookUp; }
  bool transfers_data() const {
    return kind >= OperationKind::kRead && kind <= OperationKind::kAppend;
  }
  bool is_on_same_daemon(const Operation& other) const {
    return node == other.node && incarnation == other.incarnation;
  }

  /// Returns one line with the ticks, the arguments and the results.
  std::string to_string() const;
};

/// An interval of true time.
struct Period {
  TimePoint begin;
  TimePoint end = TimePoint::max();
};

/// A period during which a node was the sole survivor.
struct SoleSurvival {
  NodeId node;
  TimePoint begin;
  TimePoint end = TimePoint::max();
  /// When the node had certainly been running alone for `kReadOnlyDelay`.
  TimePoint read_only_time = TimePoint::max();
};

/// Everything that the clients of one run did and saw, and the facts that can justify an error.
struct History {
  std::deque<Operation> operations;  ///< In starting order.
  Tick next_tick = 1;
  Epoch latest_epoch;

  uint64_t chunk_size = 0;
  Duration io_timeout{};
  /// When a node with copies had little space: in a small store, or without the use of its disk.
  std::vector<Period> space_shortages;
  bool is_fault_free = false;
  uint32_t crash_count = 0;
  bool has_slow_source = false;          ///< The source of an import can outlast the I/O timeout.
  bool may_have_corrupt_blocks = false;  ///< A copy keeps such a block until a read repairs it.

  std::set<std::pair<NodeId, Epoch>> lease_ends;  ///< The epochs that ended a node's lease id.
  std::set<std::pair<NodeId, Epoch>> lease_starts;
  /// The epochs from which a node's daemon was known to be dead.
  std::set<std::pair<NodeId, Epoch>> daemon_ends;
  /// When nodes learned of each epoch, in ascending order. A restarted daemon does so again.
  std::map<Epoch, std::vector<TimePoint>> epoch_times;
  std::deque<SoleSurvival> sole_survivals;
  Tick data_loss_tick = kNever;   ///< When the faults first exceeded what two copies tolerate.
  Tick block_loss_tick = kNever;  ///< When a damaged disk first held the only copy of a shard.
  TimePoint recovery_deadline;    ///< No fault justifies a timeout after this.
  Tick quiescent_tick = kNever;   ///< When all faults had healed and all handles were closed.

  std::set<EntryKey> lost_entries;  ///< The targets of renames whose shards are lost.

  /// The aligned words of the data that a disk has failed to return, with the last tick at which it
  /// did so, or `kNever` if the damage is permanent. The data is random, so a word names its write.
  absl::flat_hash_map<uint64_t, Tick> damaged_words;
  /// The same data by sector, with the same ticks, for extents too short to contain such a word.
  absl::flat_hash_map<std::string, Tick> damaged_sectors;

  void record_damage(std::span<const std::byte> sector, bool is_permanent);
  void allow_data_loss() { data_loss_tick = std::min(data_loss_tick, next_tick); }

  /// Returns whether a lease id of `node` ended after epoch `after` and up to epoch `up_to`.
  bool has_lease_ended(NodeId node, Epoch after, Epoch up_to) const {
    return lease_ends.upper_bound({node, after}) != lease_ends.upper_bound({node, up_to}) &&
           after < up_to;
  }

  /// Returns whether the node of `first` was evicted between its start and the end of `last`.
  bool was_evicted_during(const Operation& first, const Operation& last) const {
    return has_lease_ended(first.node, first.start.epoch, last.end.latest_epoch);
  }

  /// Returns the epoch of the first such eviction.
  std::optional<Epoch> find_eviction(const Operation& first, const Operation& last) const {
    if (!was_evicted_during(first, last)) return std::nullopt;
    return lease_ends.upper_bound({first.node, first.start.epoch})->second;
  }

  /// Returns the earliest time at which the grace period after `eviction` can have ended.
  TimePoint get_earliest_grace_end(Epoch eviction) const;

  bool was_space_short(Period period) const;

  /// Returns whether the node of `operation` was the sole survivor at some time during it.
  bool was_alone_during(const Operation& operation) const;
};

}  // namespace mayfly::checker
