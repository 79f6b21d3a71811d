#include "fs/block_cache.h"

#include <sys/mman.h>

#include "base/planted_bug.h"
#include "fs/chunk_reads.h"

namespace mayfly {
namespace {

/// Data that was fetched ahead may be dropped for other readahead after this time.
constexpr Duration kReadaheadRetention = 200ms;
/// Releasing this much memory occupies a thread for a few milliseconds.
constexpr uint64_t kReleaseStepBytes = 16 * kMiB;

uint64_t round_down(uint64_t offset) { return offset - offset % kBlockSize; }

}  // namespace

uint64_t BlockCache::Reader::round_up(uint64_t offset) const {
  return std::min(round_down(offset + kBlockSize - 1), file.size);
}

BlockCache::BlockCache(std::span<std::byte> region, uint64_t readahead_bytes)
    : table_(region), history_(table_.get_capacity()), readahead_limit_(readahead_bytes) {}

bool BlockCache::is_cacheable(const Client& client, const FileState& file) {
  // Readahead would take a chunk that is not yet imported for a hole.
  const Attributes& attributes = file.inode.attributes;
  if (attributes.is_importing && !is_bug_planted("importing_file_cached")) return false;
  return !attributes.has_writer && client.cache.has_hold(file, Hold::kDelegated);
}

Task<Result<BlockList>> BlockCache::read_range(Client& client, FileState& file, uint64_t begin,
                                               uint64_t end, RequestScope scope) {
  const Reader reader{client, file.inode.attributes, scope};
  const uint64_t readahead = history_.record_read_position(file.get_id(), begin, end);
  BlockList blocks;
  while (begin < end) {
    if (table_.contains(reader.get_key(begin)))
      begin = co_await read_from_table(reader, begin, end, blocks);
    if (begin == end) break;
    CO_ASSIGN_OR_RETURN(begin, co_await read_from_fetch(reader, begin, end, readahead, blocks));
  }
  co_return blocks;
}

void BlockCache::insert_small_file(const Attributes& file, const BlockList& contents) {
  if (is_table_suspended_ || file.size > kBlockSize || !are_blocks_within(contents, 0, file.size) ||
      !verify_blocks(contents))
    return;
  table_.insert_block({file.id, file.version, 0}, [&](std::span<std::byte> bytes) {
    copy_blocks(contents, 0, bytes.first(file.size));
  });
}

Task<uint64_t> BlockCache::read_from_table(const Reader& reader, uint64_t begin, uint64_t end,
                                           BlockList& blocks) {
  co_await RunUnlocked([&] {
    while (begin < end) {
      const auto length = static_cast<uint16_t>(std::min(reader.round_up(begin + 1), end) - begin);
      Buffer buffer = Buffer::allocate(length);
      if (table_.copy_bytes(reader.file.id, reader.file.version, begin, buffer.get_bytes()) == 0)
        return;
      blocks.push_back({.offset = begin, .length = length, .buffer = std::move(buffer)});
      begin += length;
    }
  });
  co_return begin;
}

Task<Result<uint64_t>> BlockCache::read_from_fetch(const Reader& reader, uint64_t begin,
                                                   uint64_t end, uint64_t readahead,
                                                   BlockList& blocks) {
  const uint64_t first = round_down(begin);
  std::shared_ptr<Fetch> fetch = find_next_fetch(reader, begin);
  if (!fetch || fetch->range.begin > begin)
    fetch = start_fetch(reader, first, reader.round_up(end), false);
  start_readahead(reader, reader.round_up(end), readahead);
  while (!fetch->blocks) {
    if (reader.scope.deadline.has_passed()) co_return Error{ETIMEDOUT};
    co_await fetch->completed.wait(reader.scope.deadline.get_earliest_time());
  }
  // The fetch may have had the earlier deadline of another read.
  if (fetch->blocks->get_code() == ETIMEDOUT) co_return Error{kConflict};
  CO_RETURN_IF_ERROR(*fetch->blocks);

  const BlockList& fetched = **fetch->blocks;
  end = std::min(end, fetch->range.end);
  if (end == fetch->range.end) remove_fetch(*fetch);
  append_blocks(blocks, slice_blocks(fetched, begin, end));
  if (history_.record_block_reads(reader.get_key(first),
                                  divide_rounding_up(end - first, kBlockSize)) &&
      !is_table_suspended_) {
    ++insertion_count_;
    co_await RunUnlocked([&] {
      for (uint64_t offset = first; offset < end; offset += kBlockSize) {
        table_.insert_block(reader.get_key(offset), [&](std::span<std::byte> bytes) {
          copy_blocks(slice_blocks(fetched, offset, offset + kBlockSize), offset, bytes);
        });
      }
    });
    --insertion_count_;
  }
  co_return end;
}

Task<uint64_t> BlockCache::suspend_table() {
  is_table_suspended_ = true;
  while (insertion_count_ > 0) co_await sleep_for(1ms);
  std::span<std::byte> memory;
  co_await RunUnlocked([&] { memory = table_.remove_blocks(); });
  uint64_t released_bytes = 0;
  for (uint64_t offset = 0; offset < memory.size(); offset += kReleaseStepBytes) {
    const uint64_t size = std::min(kReleaseStepBytes, memory.size() - offset);
    co_await RunUnlocked([&] {
      if (madvise(&memory[offset], size, MADV_REMOVE) == 0) released_bytes += size;
    });
  }
  co_return released_bytes;
}

std::shared_ptr<BlockCache::Fetch> BlockCache::find_next_fetch(const Reader& reader,
                                                               uint64_t offset) const {
  const auto next = fetches_.upper_bound({reader.file.id, reader.file.version, offset});
  if (next == fetches_.end()) return nullptr;
  const Fetch& fetch = *next->second;
  return fetch.range.file == reader.file.id && fetch.version == reader.file.version ? next->second
                                                                                    : nullptr;
}

std::shared_ptr<BlockCache::Fetch> BlockCache::start_fetch(const Reader& reader, uint64_t begin,
                                                           uint64_t end, bool is_readahead) {
  if (const auto next = find_next_fetch(reader, begin)) end = std::min(end, next->range.begin);
  end = std::min(end, begin + kMaxIoSize);  // Rounding to blocks lengthens an unaligned read.
  auto fetch = std::make_shared<Fetch>();
  fetch->range = {reader.file.id, begin, end};
  fetch->version = reader.file.version;
  fetch->is_readahead = is_readahead;
  if (is_readahead) readahead_bytes_ += end - begin;
  fetches_[{reader.file.id, reader.file.version, end}] = fetch;
  reader.client.node.executor.spawn(run_fetch(reader.client, fetch, reader.scope));
  return fetch;
}

Task<> BlockCache::run_fetch(Client& client, std::shared_ptr<Fetch> fetch, RequestScope scope) {
  const FileRef file = client.cache.get_file(fetch->range.file);
  fetch->blocks = co_await read_chunks(client, *file, fetch->range, file->backup_reads, scope);
  const bool is_unchanged =
      is_cacheable(client, *file) && file->inode.attributes.version == fetch->version;
  if (*fetch->blocks && !is_unchanged && !is_bug_planted("trimmed_data_reads_as_hole")) {
    fetch->blocks = Error{kConflict};
  }
  fetch->completed.notify_all();
  if (!fetch->is_readahead || !*fetch->blocks) co_return remove_fetch(*fetch);
  fetch->completion_time = client.node.executor.get_time();
  unread_fetches_.push_back(*fetch);
}

void BlockCache::remove_fetch(Fetch& fetch) {
  const auto found = fetches_.find({fetch.range.file, fetch.version, fetch.range.end});
  if (found == fetches_.end() || found->second.get() != &fetch) return;
  if (fetch.is_readahead) readahead_bytes_ -= fetch.range.end - fetch.range.begin;
  fetch.unlink();
  fetches_.erase(found);
}

void BlockCache::start_readahead(const Reader& reader, uint64_t offset, uint64_t length) {
  const uint64_t piece_length = std::clamp(round_down(length / 2), kBlockSize, kMaxIoSize);
  const uint64_t limit = offset + length;
  while (offset + piece_length <= limit && offset < reader.file.size) {
    std::shared_ptr<Fetch> fetch = find_next_fetch(reader, offset);
    if (!fetch || fetch->range.begin > offset) {
      if (table_.contains(reader.get_key(offset)) ||
          !make_readahead_room(reader.client.node.executor.get_time(), piece_length)) {
        return;
      }
      fetch = start_fetch(reader, offset, reader.round_up(offset + piece_length), true);
    }
    offset = fetch->range.end;
  }
}

bool BlockCache::make_readahead_room(TimePoint now, uint64_t length) {
  while (readahead_bytes_ + length > readahead_limit_) {
    if (unread_fetches_.empty() ||
        now < unread_fetches_.front().completion_time + kReadaheadRetention) {
      return false;
    }
    remove_fetch(unread_fetches_.front());
  }
  return true;
}

}  // namespace mayfly
