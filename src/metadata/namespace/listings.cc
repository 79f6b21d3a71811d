#include "metadata/namespace/listings.h"

#include "base/planted_bug.h"
#include "metadata/files/chunks.h"
#include "metadata/files/inodes.h"
#include "metadata/locks/locks.h"
#include "metadata/namespace/entries.h"

namespace mayfly {
namespace {

/// Keeps the replies for many shards small.
constexpr uint64_t kMaxListingBytes = 2 * kKiB;

struct ScannedPage {
  DirectoryPage page;
  bool ends_at_prepared_entry = false;  ///< `page.resume_after` names it, and `page` lacks it.
};

class EntryScanner {
 public:
  explicit EntryScanner(const ListEntries& request)
      : max_count_(request.max_count),
        prefix_(make_entry_key({request.directory}).bytes),
        first_key_(prefix_ + request.after_name + '\0') {}

  ScannedPage scan_entries(const ShardStore& store) const {
    ScannedPage result;
    DirectoryPage& page = result.page;
    uint64_t byte_count = 0;
    store.scan_records(first_key_, [&](std::string_view key, std::string_view value) {
      if (!key.starts_with(prefix_)) return false;
      const std::string_view name = key.substr(prefix_.size());
      const auto entry = Decoder(value).read_value<Entry>();
      byte_count += name.size() + value.size();
      result.ends_at_prepared_entry = entry.preparation.has_value();
      if (!entry.preparation) page.entries.push_back({std::string(name), entry.file, entry.type});
      const bool is_full = byte_count >= kMaxListingBytes || page.entries.size() == max_count_;
      if (entry.preparation || is_full) page.resume_after = name;
      return !page.resume_after;
    });
    return result;
  }

 private:
  const std::optional<uint32_t> max_count_;
  const std::string prefix_;
  const std::string first_key_;
};

/// Returns nothing where a `LookUp` would wait, recover the inode or grant less than a delegation.
std::optional<InodeGrant> try_delegate_entry(MetadataShard& shard, FileId file, NodeId sender,
                                             const ListingGrantRequest& request) {
  if (!shard.has_inode_of(file)) return std::nullopt;
  if (shard.is_latched(file) && !is_bug_planted("listing_ignores_latch")) return std::nullopt;
  const Result<Inode> inode = shard.load_inode(file);
  if (!inode || !is_inode_settled(shard, *inode) || has_exclusive_flock(shard, file))
    return std::nullopt;
  const bool is_for_reader = request.max_file_size > 0;
  if (is_for_reader && (inode->type != FileType::kRegular || inode->size > request.max_file_size))
    return std::nullopt;
  if (!shard.get_holders().add_holder(file, {sender, request.lease, request.serial},
                                      /*has_name=*/true, Hold::kDelegated)) {
    return std::nullopt;
  }
  return make_inode_grant(shard, file, *inode, Hold::kDelegated,
                          is_for_reader ? std::optional(sender) : std::nullopt);
}

/// The data of a granted file. Its task has a snapshot from the instant of the grant.
struct GrantedRead {
  size_t grant_index = 0;
  FileRange range;
  Task<Result<BlockList>> blocks;
};

/// Adds the grants to `reply`, and returns the reads of their contents. `entry_shards` has the
/// shard of each entry.
std::vector<GrantedRead> grant_entries(const MetadataShards& shards,
                                       std::span<const ShardId> entry_shards, NodeId sender,
                                       const ListingGrantRequest& request,
                                       ListShards::Reply& reply) {
  std::vector<GrantedRead> reads;
  uint64_t data_bytes = 0;
  reply.grants.reserve(entry_shards.size());
  for (uint32_t index = 0; index < entry_shards.size(); ++index) {
    MetadataShard& shard = *shards.at(entry_shards[index]);
    auto grant = try_delegate_entry(shard, reply.page.entries[index].id, sender, request);
    if (!grant) continue;
    const Attributes& file = grant->state.attributes;
    const FileRange range{file.id, 0, file.size};
    if (request.max_file_size > 0 && file.size > 0 && data_bytes + file.size < kMinBulkBytes &&
        has_settled_data(file) && is_range_resident(shard, grant->state, range)) {
      data_bytes += file.size;
      reads.push_back({reply.grants.size(), range, shard.get_store().read_blocks(range)});
    }
    reply.grants.push_back({index, *std::move(grant)});
  }
  return reads;
}

}  // namespace

void append_page(DirectoryPage& page, DirectoryPage part) {
  if (part.resume_after && (!page.resume_after || *part.resume_after < *page.resume_after)) {
    page.resume_after = std::move(part.resume_after);
  }
  std::ranges::move(part.entries, std::back_inserter(page.entries));
}

Task<Result<ListEntries::Reply>> serve_request(MetadataOperation operation,
                                               const ListEntries& request) {
  ScannedPage scanned = EntryScanner(request).scan_entries(operation.shard.get_store());
  if (scanned.ends_at_prepared_entry) {
    const EntryName name{request.directory, *scanned.page.resume_after};
    CO_ASSIGN_OR_RETURN(const LatchedEntry resolved, co_await read_entry(operation, name));
    if (const auto& entry = resolved.entry) {
      scanned.page.entries.push_back({name.name, entry->file, entry->type});
    }
  }
  co_return std::move(scanned.page);
}

Task<Result<ListShards::Reply>> serve_shard_listing(ShardServer& server,
                                                    const MetadataShards& shards, CallContext& call,
                                                    ListShards listing) {
  const EntryScanner scanner(listing.request);
  ListShards::Reply reply;
  std::vector<ShardId> entry_shards;
  reply.omitted_shards =
      server.read_idle_shards(listing.epoch, listing.shards, [&](PrimaryShard& shard) {
        ScannedPage scanned = scanner.scan_entries(shard.get_store());
        if (scanned.ends_at_prepared_entry) return false;
        append_page(reply.page, std::move(scanned.page));
        entry_shards.resize(reply.page.entries.size(), shard.get_id());
        return true;
      });
  const std::optional<ListingGrantRequest>& request = listing.grant_request;
  if (!request || entry_shards.size() > request->max_entry_count) co_return reply;
  std::vector<GrantedRead> reads =
      grant_entries(shards, entry_shards, call.sender, *request, reply);
  uint64_t block_bytes = 0;
  for (const GrantedRead& read : reads) block_bytes += count_block_bytes(read.range);
  if (reads.empty() || !server.try_acquire_reply_memory(call, block_bytes)) co_return reply;
  for (GrantedRead& read : reads) {
    reply.grants[read.grant_index].contents =
        accept_compact_blocks(co_await read.blocks, read.range, reads.size());
  }
  co_return reply;
}

}  // namespace mayfly
