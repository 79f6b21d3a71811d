#include "fs/namespace/attribute_readahead.h"

#include <algorithm>
#include <ranges>

#include "fs/cache/file_fetch.h"

namespace mayfly {
namespace {

constexpr size_t kMaxPageCount = 256;
constexpr size_t kMinWindowSize = 32;
constexpr size_t kMaxWindowSize = 512;
constexpr size_t kMaxRunningCount = 1024;
/// Two misses are in order if the second is at most this many entries later. A walk skips some.
constexpr size_t kMaxIndexStep = 4;
constexpr size_t kCreditPerWindowEntry = 16;
constexpr size_t kMaxCredit = 4096;
constexpr Duration kFetchTimeout = 2s;

std::optional<size_t> find_entry(const ListingPage& page, const std::string& name) {
  const auto entry = std::ranges::lower_bound(page.entries, name, {}, &DirectoryEntry::name);
  if (entry == page.entries.end() || entry->name != name) return std::nullopt;
  return entry - page.entries.begin();
}

}  // namespace

void AttributeReadahead::record_listing(FileId directory, const ListingCache::PagePointer& page,
                                        std::span<const DirectoryEntry> entries) {
  const auto is_same_page = [&](const ListedPage& listed) {
    return listed.directory == directory && listed.page.lock() == page;
  };
  auto listed = std::ranges::find_if(pages_, is_same_page);
  if (listed == pages_.end()) {
    if (pages_.size() == kMaxPageCount) pages_.pop_front();
    listed = pages_.insert(pages_.end(), {directory, page});
  }
  const size_t index = *find_entry(*page, entries.front().name);
  credit_ -= fetch_entries(*listed, *page, index, index + std::min(entries.size(), credit_));
}

void AttributeReadahead::record_lookup(const EntryName& name) {
  for (ListedPage& listed : std::views::reverse(pages_)) {
    const auto page = listed.directory == name.directory ? listed.page.lock() : nullptr;
    if (!page) continue;
    if (const std::optional<size_t> index = find_entry(*page, name.name)) {
      if (!client_.cache.find_name(name)) record_miss(listed, *page, *index);
      return;
    }
  }
}

uint32_t AttributeReadahead::get_credit() const {
  return client_.client_memory.has_spare_space(0) ? static_cast<uint32_t>(credit_) : 0;
}

void AttributeReadahead::record_miss(ListedPage& listed, const ListingPage& page, size_t index) {
  // A walk that needs only the types of files still looks up each directory.
  if (index < listed.fetched_end_index || page.entries[index].type == FileType::kDirectory) return;
  const std::optional<size_t> previous_index = std::exchange(listed.last_miss_index, index);
  const bool follows_miss =
      previous_index && index > *previous_index && index <= *previous_index + kMaxIndexStep;
  const bool follows_window =
      listed.fetched_end_index > 0 && index < listed.fetched_end_index + kMaxIndexStep;
  if (!follows_miss && !follows_window) return;
  listed.window_size = std::clamp(4 * listed.window_size, kMinWindowSize, kMaxWindowSize);
  credit_ = std::min(credit_ + kCreditPerWindowEntry * listed.window_size, kMaxCredit);
  fetch_entries(listed, page, index + 1,
                std::min(index + 1 + listed.window_size, page.entries.size()));
}

size_t AttributeReadahead::fetch_entries(ListedPage& listed, const ListingPage& page,
                                         size_t begin_index, size_t end_index) {
  if (!client_.client_memory.has_spare_space(0)) return 0;
  begin_index = std::max(begin_index, listed.fetched_end_index);
  end_index = std::min(end_index, begin_index + kMaxRunningCount - running_count_);
  if (begin_index >= end_index) return 0;
  listed.fetched_end_index = end_index;
  const FileId directory = listed.directory;
  for (size_t index = begin_index; index < end_index; ++index) {
    EntryName name{directory, page.entries[index].name};
    if (client_.cache.find_name(name)) continue;
    ++running_count_;
    client_.node.executor.spawn(fetch_entry(std::move(name)));
  }
  return end_index - begin_index;
}

Task<> AttributeReadahead::fetch_entry(EntryName name) {
  std::ignore = co_await fetch_file(client_, {.name = std::move(name), .is_for_reader = false},
                                    {.lease = client_.node.membership.get_lease_id(),
                                     .deadline = client_.shards.make_deadline(kFetchTimeout),
                                     .is_batched = true});
  --running_count_;
}

}  // namespace mayfly
