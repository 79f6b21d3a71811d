#include "fs/namespace/listing_grants.h"

#include <deque>

#include "fs/cache/block_cache.h"

namespace mayfly {
namespace {

/// Installs the grants of `reply`. `pending` has an element for each of `listing.shards`.
void install_grants(Client& client, const ListShards& listing,
                    const std::deque<PendingGrant>& pending, uint64_t release_count,
                    ListShards::Reply& reply, RequestScope scope) {
  for (ListingGrant& grant : reply.grants) {
    const Attributes attributes = grant.inode.state.attributes;
    const auto shard = std::ranges::find(listing.shards, get_inode_shard(attributes.id));
    if (grant.entry_index >= reply.page.entries.size() || shard == listing.shards.end()) continue;
    const PendingGrant& shard_pending = pending[shard - listing.shards.begin()];
    const bool is_reader_grant = grant.inode.is_reader_grant;
    const FileRef file = client.cache.get_file(attributes.id);
    client.cache.install_name(
        shard_pending, *file,
        {listing.request.directory, reply.page.entries[grant.entry_index].name});
    FileCache::install_inode(shard_pending, *file, std::move(grant.inode));
    if (is_reader_grant)
      client.users.get_grants().install_grant(shard_pending, release_count, *file);
    if (!grant.contents || !BlockCache::is_cacheable(client, *file)) continue;
    client.blocks.insert_first_blocks(attributes, attributes.size, *grant.contents);
    client.users.prepare_open(*file, scope);
  }
  reply.grants.clear();
}

}  // namespace

Task<Result<ListShards::Reply>> list_with_grants(Client& client, NodeId primary, ListShards listing,
                                                 ListingPrefetch prefetch, RequestScope scope) {
  std::optional<BlockCache::ReadaheadMemory> memory;
  if (prefetch.max_file_size > 0) {
    memory = client.blocks.reserve_readahead_memory(client, kMinBulkBytes);
    if (!memory) prefetch = {};
  }
  std::deque<PendingGrant> pending;
  if (prefetch.max_entry_count > 0) {
    for (const ShardId shard : listing.shards)
      pending.emplace_back(client.cache, shard, scope.lease);
    listing.grant_request = {
        scope.lease, client.shards.allocate_serial(),
        std::min(prefetch.max_entry_count, ListingGrantRequest::kMaxEntryCount),
        prefetch.max_file_size};
  }
  const uint64_t release_count = client.users.get_grants().get_release_count();
  Result<ListShards::Reply> reply =
      co_await client.node.endpoint.call(primary, listing, {scope.deadline.get_earliest_time()});
  if (reply && listing.grant_request)
    install_grants(client, listing, pending, release_count, *reply, scope);
  co_return reply;
}

}  // namespace mayfly
