#pragma once

// Listing the entries that shards have of a directory.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// The shards whose primary is this node.
using MetadataShards = absl::btree_map<ShardId, std::shared_ptr<MetadataShard>>;

/// Asks a `ListShards` for what a `LookUp` of each entry would grant, where that needs no wait.
struct ListingGrantRequest {
  static constexpr uint32_t kMaxEntryCount = 256;

  LeaseId lease;
  uint64_t serial = 0;  ///< As in a `RequestId`.
  /// A reply with more entries grants none: the sender may need only a few of them.
  uint32_t max_entry_count = 0;
  /// If it is not 0, only regular files up to this size are granted, to a reader and with their
  /// data. A reply has less than `kMinBulkBytes` of that.
  uint64_t max_file_size = 0;

  bool is_valid() const { return max_entry_count <= kMaxEntryCount; }
};

/// Delegates an entry and its inode, which is in the same shard.
struct ListingGrant {
  uint32_t entry_index = 0;
  InodeGrant inode;
  std::optional<BlockList> contents;  ///< The whole file.
};

/// Serves `request` for those of `shards` that the receiver can read without waiting. A small
/// directory is spread over far more shards than it has entries, and this costs each only a seek.
struct ListShards {
  static constexpr std::string_view kName = "metadata.list_shards";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    /// The entries are unsorted, and may go beyond `resume_after`, which is the lowest of a shard.
    DirectoryPage page;
    std::vector<ShardId> omitted_shards;  ///< Each needs a `ListEntries` of its own.
    std::vector<ListingGrant> grants;
  };

  Epoch epoch;
  std::vector<ShardId> shards;
  ListEntries request;
  std::optional<ListingGrantRequest> grant_request;

  bool is_valid() const { return shards.size() <= RequestBatch::kMaxSize; }
};

/// Moves the entries of `part` to the end of `page`, which keeps the lower `resume_after`.
void append_page(DirectoryPage& page, DirectoryPage part);

Task<Result<ListEntries::Reply>> serve_request(MetadataOperation operation,
                                               const ListEntries& request);
Task<Result<ListShards::Reply>> serve_shard_listing(ShardServer& server,
                                                    const MetadataShards& shards, CallContext& call,
                                                    ListShards listing);

}  // namespace mayfly
