#include "metadata/namespace/listings.h"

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
        first_name_(request.after_name + '\0') {}

  ScannedPage scan_entries(const ShardStore& store) const {
    ScannedPage result;
    DirectoryPage& page = result.page;
    uint64_t byte_count = 0;
    scan_prefix(store, prefix_, first_name_, [&](std::string_view name, std::string_view value) {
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
  const std::string first_name_;
};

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

Task<Result<ListShards::Reply>> serve_shard_listing(ShardServer& server, ListShards listing) {
  const EntryScanner scanner(listing.request);
  ListShards::Reply reply;
  reply.omitted_shards =
      server.read_idle_shards(listing.epoch, listing.shards, [&](const ShardStore& store) {
        ScannedPage scanned = scanner.scan_entries(store);
        if (scanned.ends_at_prepared_entry) return false;
        append_page(reply.page, std::move(scanned.page));
        return true;
      });
  co_return reply;
}

}  // namespace mayfly
