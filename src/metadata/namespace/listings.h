#pragma once

// Listing the entries that shards have of a directory.

#include "metadata/metadata_shard.h"

namespace mayfly {

/// Serves `request` for those of `shards` that the receiver can read without waiting. A small
/// directory is spread over far more shards than it has entries, and this costs each only a seek.
struct ListShards {
  static constexpr std::string_view kName = "metadata.list_shards";
  static constexpr Channel kChannel = Channel::kMetadata;
  struct Reply {
    /// The entries are unsorted, and may go beyond `resume_after`, which is the lowest of a shard.
    DirectoryPage page;
    std::vector<ShardId> omitted_shards;  ///< Each needs a `ListEntries` of its own.
  };

  Epoch epoch;
  std::vector<ShardId> shards;
  ListEntries request;

  bool is_valid() const { return shards.size() <= RequestBatch::kMaxSize; }
};

/// Moves the entries of `part` to the end of `page`, which keeps the lower `resume_after`.
void append_page(DirectoryPage& page, DirectoryPage part);

Task<Result<ListEntries::Reply>> serve_request(MetadataOperation operation,
                                               const ListEntries& request);
Task<Result<ListShards::Reply>> serve_shard_listing(ShardServer& server, ListShards listing);

}  // namespace mayfly
