#pragma once

// The messages between the holders of a shard's copies.

#include <algorithm>

#include "cluster/placement/view.h"
#include "replication/stream/page_export.h"
#include "rpc/transport.h"

namespace mayfly {

/// Addresses the receiver's copy of `shard` that was created in epoch `created`.
struct CopyAddress {
  ShardId shard;
  Epoch created;
  Epoch sender_epoch;
};

/// An amount in the space account between two nodes. An account lasts as long as both their lease
/// ids, and is named after the higher one.
struct AccountedSpace {
  LeaseId account;
  Space amount;
};

/// Asks a backup to extend its grant by `missing`. The reply is the total that it has ever granted.
struct GrantSpace {
  static constexpr std::string_view kName = "replication.grant_space";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    AccountedSpace granted;
    bool is_full = false;
    bool is_space_pending = false;  ///< See `SpaceLedger::set_space_pending`.
    Space nominal_capacity;
  };

  AccountedSpace missing;
  bool is_for_overwrite = false;
  Space nominal_capacity;  ///< Of the sender, with an intact disk.
};

/// Makes a primary give up the part of a grant that no mutation in progress holds. The reply is the
/// total of the grants that it has spent, lost or given up.
struct RecallGrant {
  static constexpr std::string_view kName = "replication.recall_grant";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Space;

  AccountedSpace granted;  ///< The total, since the replies that announced it may have been lost.
};

/// Asks whether re-protection could add `amount` to a node's store. Fails with ENOSPC otherwise.
struct CheckRepairSpace {
  static constexpr std::string_view kName = "replication.check_repair_space";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  Space amount;
  /// The shard has a backup that could take it. Only a node with an intact disk accepts, and only
  /// within its limit for applications.
  bool is_optional = false;
};

/// A mutation's position in the stream from a primary to one backup copy.
struct StreamPosition {
  uint64_t sequence = 0;
  uint64_t committed = 0;   ///< The primary has seen acknowledgements up to here.
  uint64_t prefix_end = 0;  ///< The last mutation that was submitted before this stream began.
};

struct Replicate {
  static constexpr std::string_view kName = "replication.replicate";
  static constexpr Channel kChannel = Channel::kReplication;
  struct Reply {
    uint64_t applied_sequence = 0;
    AccountedSpace granted;
  };

  CopyAddress copy;
  StreamPosition position;
  AccountedSpace spent;
  Mutation mutation;
  std::vector<FileRange> skipped_ranges;  ///< See `Replica::get_skipped_ranges`.
};

/// Carries a page of a shard's older contents to a syncing backup, which may refuse it with ENOSPC.
struct Backfill {
  static constexpr std::string_view kName = "replication.backfill";
  static constexpr Channel kChannel = Channel::kBackfill;
  struct Reply {
    uint64_t traffic_rate = 0;  ///< The receiver's `BackfillPacer::measure_traffic_rate`.
  };

  CopyAddress copy;
  Mutation page;
};

/// Asks a node to become the target of a migration. Fails with ENOSPC if it declines.
struct OfferBackup {
  static constexpr std::string_view kName = "replication.offer_backup";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  Space space;
  /// Set if the sender is short of space: the migration helps if the target keeps more than this.
  std::optional<uint64_t> min_free_bytes;
  bool evens_copy_counts = false;
  bool separates_domains = false;  ///< The backup leaves the failure domain of its primary.
};

/// Ends the backfill of a migration's target. Fails with EAGAIN until the target has applied the
/// mutations after `start_sequence` up to `end_sequence`.
struct SealMigration {
  static constexpr std::string_view kName = "replication.seal_migration";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  CopyAddress copy;
  uint64_t start_sequence = 0;
  uint64_t end_sequence = 0;
  Footprint uncertain;  ///< Of the backup at `end_sequence`.
};

/// Reads a page of the mutations that a syncing backup has received.
struct ExportChanges {
  static constexpr std::string_view kName = "replication.export_changes";
  static constexpr Channel kChannel = Channel::kReplication;
  struct Reply {
    Mutation page;
    ExportCursor cursor;
    Footprint uncertain;                    ///< Set with the last, empty page.
    std::vector<FileRange> skipped_ranges;  ///< Set with the first page.

    bool is_valid() const {
      return std::ranges::all_of(skipped_ranges, [](const FileRange& range) {
        return range.end - range.begin <= kMaxPageBytes;
      });
    }
  };

  CopyAddress copy;
  ExportCursor cursor;
};

/// Reads from an in-sync backup what the primary cannot read intact.
struct ReadBackup {
  static constexpr std::string_view kName = "replication.read_backup";
  static constexpr Channel kChannel = Channel::kReplication;
  using Reply = DataUpdate;

  CopyAddress copy;
  FileRange range;

  bool is_valid() const { return range.end - range.begin <= kMaxFramePayloadBytes / 2; }
};

/// Reads from the primary what the scrubber of either copy cannot read intact. `copy` is the
/// backup.
struct ReadPrimary {
  static constexpr std::string_view kName = "replication.read_primary";
  static constexpr Channel kChannel = Channel::kData;
  using Reply = BlockList;

  CopyAddress copy;
  FileRange range;

  bool is_valid() const { return range.end - range.begin <= kBlockSize; }
};

/// From a new primary to its predecessor, if that still has a lease. The reply proves that the
/// predecessor has adopted the view of `epoch`, and serves `shard` no more.
struct FencePrimary {
  static constexpr std::string_view kName = "replication.fence_primary";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  ShardId shard;
  Epoch epoch;
};

/// Asks a storage member for its part of the store's space.
struct GetApplicationSpace {
  static constexpr std::string_view kName = "replication.get_application_space";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    uint64_t limit_bytes = 0;
    uint64_t unused_bytes = 0;
    bool is_representative =
        false;  ///< False if the node is retired, or its disk has filled early.
  };
};

/// Reads a fallback copy of a syncing shard. The reply has the parts of `range` that the copy
/// contributes: all if it was in sync, otherwise those in its overlay.
struct ReadFallback {
  static constexpr std::string_view kName = "replication.read_fallback";
  static constexpr Channel kChannel = Channel::kReplication;
  using Reply = std::vector<DataUpdate>;

  CopyAddress copy;
  FileRange range;

  bool is_valid() const { return range.end - range.begin <= kBlockSize; }
};

}  // namespace mayfly
