#include "fs/cache/block_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/commit_reserve.h"
#include "base/planted_bug.h"
#include "fs/cache/relay_reads.h"
#include "fs/io/chunk_reads.h"

namespace mayfly {
namespace {

/// A fetch that has been idle for this time may be dropped for other readahead.
constexpr Duration kReadaheadRetention = 200ms;
/// A fetch whose memory is a loan may be dropped when it has been idle for a whole interval.
constexpr Duration kLoanCheckInterval = 1s;
/// The reader of an idle fetch may only be queued behind others, and would then fetch it again. So
/// until this time, the dropped bytes are at most those that are read, over `kDropDivisor`.
constexpr Duration kMaxReadaheadRetention = 10s;
constexpr uint64_t kDropDivisor = 32;
constexpr uint64_t kMinDropAllowance = 8 * kMiB;
/// Releasing this much memory occupies a thread for a few milliseconds.
constexpr uint64_t kReleaseStepBytes = 16 * kMiB;
constexpr uint64_t kPopulationStepBytes = 512 * kKiB;
/// The part of the table, as a divisor, that one run of small reads may fetch ahead.
constexpr uint64_t kSmallReadaheadDivisor = 4;

uint64_t round_down(uint64_t offset) { return offset - offset % kBlockSize; }

/// Is false for a block that has become zeros by corruption.
bool is_zero_block(const Block& block) {
  const std::span<const std::byte> bytes = block.get_bytes();
  return bytes[0] == std::byte{0} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0 &&
         compute_crc32c(bytes) == block.checksum;
}

}  // namespace

uint64_t BlockCache::Reader::round_up(uint64_t offset) const {
  return std::min(round_down(offset + kBlockSize - 1), file.size);
}

BlockCache::BlockCache(std::span<std::byte> region, uint64_t readahead_bytes)
    : table_(region),
      checksums_(table_.get_capacity()),
      history_(table_.get_capacity()),
      readahead_pool_(readahead_bytes),
      max_drop_allowance_(std::max(readahead_bytes, kMinDropAllowance)),
      drop_allowance_(max_drop_allowance_) {}

bool BlockCache::is_cacheable(const Client& client, const FileState& file) {
  // Readahead would take a chunk that is not yet imported for a hole.
  const Attributes& attributes = file.inode.attributes;
  if (attributes.is_importing && !is_bug_planted("importing_file_cached")) return false;
  return !attributes.has_writer && client.cache.has_hold(file, Hold::kDelegated);
}

Task<Result<BlockList>> BlockCache::read_range(Client& client, FileState& file, uint64_t begin,
                                               uint64_t end, RequestScope scope,
                                               uint64_t read_limit) {
  const Reader reader{client, file.inode.attributes, scope};
  drop_allowance_ = std::min(drop_allowance_ + (end - begin) / kDropDivisor, max_drop_allowance_);
  uint64_t readahead =
      std::min(history_.record_read_position(file.get_id(), begin, end), read_limit - end);
  if (RelayReads::is_hot(client, file)) {
    hot_usage_.record_read(reader.file, {begin, end}, client.node.executor.get_time());
    if (end - begin < kLargeRead) prefetch_regions(reader, {begin, end});
  }
  if (end - begin < kLargeRead && can_prefetch())
    read_ahead_into_table(reader, {begin, end}, std::exchange(readahead, 0));
  BlockList blocks;
  while (begin < end) {
    if (table_.contains(reader.get_key(begin)))
      begin = co_await read_from_table(reader, begin, end, blocks);
    if (begin == end) break;
    CO_ASSIGN_OR_RETURN(begin, co_await read_from_fetch(reader, begin, end, readahead, blocks));
  }
  co_return blocks;
}

void BlockCache::insert_first_blocks(const Attributes& file, uint64_t end,
                                     const BlockList& contents) {
  end = std::min(end, file.size);
  if (is_table_suspended_ || !are_blocks_within(contents, 0, end) || !verify_blocks(contents))
    return;
  for (uint64_t offset = 0; offset < end; offset += kBlockSize) {
    ++inserted_block_count_;
    insert_block(file, offset, contents, make_use(true));
  }
}

bool BlockCache::prefetch_ranges(Client& client, const FileState& file,
                                 std::span<const ByteRange> ranges, bool is_streamed,
                                 RequestScope scope) {
  const Reader reader{client, file.inode.attributes, scope};
  bool has_started = false;
  for (const ByteRange& range : ranges) {
    if (!is_streamed && RelayReads::is_hot(client, file))
      has_started |= prefetch_regions(reader, range);
    has_started |= prefetch_range(reader, range, is_streamed);
  }
  return has_started;
}

Task<> BlockCache::insert_prefetched(const Attributes& file, std::span<const FetchedRange> ranges) {
  return insert_ranges(file, ranges, /*is_retained=*/true);
}

bool BlockCache::record_hit(Client& client, const FileState& file, ByteRange range,
                            RequestScope scope) {
  const Reader reader{client, file.inode.attributes, scope};
  record_block_reads(reader, range);
  if (RelayReads::is_hot(client, file))
    hot_usage_.record_read(reader.file, range, client.node.executor.get_time());
  const uint64_t readahead = history_.record_read_position(file.get_id(), range.begin, range.end);
  return range.get_length() < kLargeRead && read_ahead_into_table(reader, range, readahead);
}

bool BlockCache::prefetch_range(const Reader& reader, ByteRange range, bool is_streamed) {
  const uint64_t limit = reader.round_up(range.end);
  bool has_started = false;
  for (uint64_t offset = round_down(range.begin); offset < limit && can_prefetch();) {
    if (table_.contains(reader.get_key(offset))) {
      table_.record_use(reader.get_key(offset), make_use(/*is_retained=*/true));
      offset += kBlockSize;
      continue;
    }
    std::shared_ptr<Fetch> fetch = find_next_fetch(reader, offset);
    if (!fetch || fetch->range.begin > offset) {
      uint64_t end = offset + kBlockSize;
      while (end < limit && end % kMaxIoSize != 0 && !table_.contains(reader.get_key(end)))
        end += kBlockSize;
      end = std::min(end, limit);
      auto memory = reserve_readahead_memory(reader.client, end - offset);
      if (!memory) break;
      fetch = start_fetch(reader, offset, end, std::move(memory));
      fetch->is_for_table = !is_streamed;
      has_started = true;
    }
    offset = fetch->range.end;
  }
  return has_started;
}

bool BlockCache::prefetch_regions(const Reader& reader, ByteRange range) {
  const uint64_t end = std::min(range.end, reader.file.size);
  if (range.begin >= end || !hot_usage_.is_dense() || is_bug_planted("hot_slabs_fetched_singly"))
    return false;
  return prefetch_range(reader,
                        {range.begin - range.begin % kRelayRegionSize,
                         divide_rounding_up(end, kRelayRegionSize) * kRelayRegionSize},
                        /*is_streamed=*/false);
}

/// The next reads then need no request. Only a read that completes a piece extends the range.
bool BlockCache::read_ahead_into_table(const Reader& reader, ByteRange read, uint64_t readahead) {
  const uint64_t table_bytes = table_.get_capacity() * kBlockSize;
  readahead = std::min({readahead, kMaxIoSize / 2, table_bytes / kSmallReadaheadDivisor});
  const uint64_t piece_length = std::bit_floor(std::max(readahead / 2, kBlockSize));
  if (readahead == 0 || read.begin / piece_length == read.end / piece_length) return false;
  const uint64_t end = divide_rounding_up(read.end + readahead, piece_length) * piece_length;
  return prefetch_range(reader, {reader.round_up(read.end), end}, /*is_streamed=*/false);
}

bool BlockCache::record_block_reads(const Reader& reader, ByteRange range) {
  const uint64_t first = round_down(range.begin);
  const bool is_repeated = history_.record_block_reads(
      reader.get_key(first), divide_rounding_up(range.end - first, kBlockSize));
  for (uint64_t offset = first; offset < range.end; offset += kBlockSize)
    table_.record_use(reader.get_key(offset), make_use(is_repeated));
  return is_repeated;
}

Task<> BlockCache::insert_ranges(const Attributes& file, std::span<const FetchedRange> ranges,
                                 bool is_retained) {
  if (is_table_suspended_ || ranges.empty()) co_return;
  uint64_t byte_count = 0;
  for (const FetchedRange& part : ranges) {
    for (uint64_t offset = part.range.begin; offset < part.range.end; offset += kBlockSize) {
      // A relay has inserted the blocks of a hot file already.
      if (!table_.contains({file.id, file.version, offset / kBlockSize}))
        byte_count += std::min(kBlockSize, part.range.end - offset);
    }
  }
  if (byte_count == 0) co_return;
  inserted_block_count_ += divide_rounding_up(byte_count, kBlockSize);
  const BlockUse use = make_use(is_retained);
  ++insertion_count_;
  co_await RunUnlocked(
      [&] {
        for (const auto& [range, blocks] : ranges) {
          for (uint64_t offset = range.begin; offset < range.end; offset += kBlockSize)
            insert_block(file, offset, blocks, use);
        }
      },
      byte_count >= kMinBulkBytes);
  --insertion_count_;
}

void BlockCache::insert_block(const Attributes& file, uint64_t offset, const BlockList& blocks,
                              BlockUse use) {
  const auto fill_block = [&](std::span<std::byte> bytes) {
    bytes = bytes.first(std::min(kBlockSize, file.size - offset));
    const BlockList parts = slice_blocks(blocks, offset, offset + bytes.size());
    copy_blocks(parts, offset, bytes);
    const bool is_whole_buffer = parts.size() == 1 && parts[0].length == bytes.size() &&
                                 parts[0].buffer.get_bytes().size() == bytes.size();
    checksums_[get_block_index(bytes.data())] =
        is_whole_buffer ? parts[0].checksum : compute_crc32c(bytes);
  };
  table_.insert_block({file.id, file.version, offset / kBlockSize}, use, fill_block);
}

size_t BlockCache::get_block_index(const std::byte* table_byte) const {
  return static_cast<size_t>(table_byte - table_.get_block_memory().data()) / kBlockSize;
}

uint64_t BlockCache::copy_table_blocks(FileRange range, uint64_t version, BlockList& blocks) const {
  uint64_t offset = range.begin;
  while (offset < range.end) {
    const auto length =
        static_cast<uint16_t>(std::min(round_down(offset) + kBlockSize, range.end) - offset);
    Buffer buffer = Buffer::allocate(length);
    uint32_t checksum = 0;
    const auto copy_block = [&](const std::byte* source, std::span<std::byte> output) {
      checksum = checksums_[get_block_index(source)];
      return BlockTable::copy_racy_bytes(source, output);
    };
    if (table_.copy_bytes(range.file, version, offset, buffer.get_bytes(), copy_block) == 0) break;
    blocks.push_back(
        {.offset = offset, .length = length, .checksum = checksum, .buffer = std::move(buffer)});
    offset += length;
  }
  return offset;
}

Task<uint64_t> BlockCache::copy_checksummed_blocks(FileRange range, uint64_t version,
                                                   BlockList& blocks) {
  const size_t first_index = blocks.size();
  uint64_t end = 0;
  co_await RunUnlocked(
      [&] {
        end = copy_table_blocks(range, version, blocks);
        // The table stores a hole as zeros, and the receiver reads a missing block as zeros.
        const auto first = blocks.begin() + static_cast<ptrdiff_t>(first_index);
        blocks.erase(std::remove_if(first, blocks.end(), is_zero_block), blocks.end());
      },
      range.end - range.begin >= kMinBulkBytes);
  co_return end;
}

Task<uint64_t> BlockCache::read_from_table(const Reader& reader, uint64_t begin, uint64_t end,
                                           BlockList& blocks) {
  const std::shared_ptr<Fetch> fetch = find_next_fetch(reader, begin);
  const uint64_t first = begin;
  co_await RunUnlocked([&] {
    begin = copy_table_blocks({reader.file.id, begin, end}, reader.file.version, blocks);
  });
  if (begin > first) record_block_reads(reader, {first, begin});
  // Small reads put a fetch's last block into the table before they have finished it.
  if (fetch && fetch->blocks && !fetch->is_for_table && fetch->range.end <= begin)
    remove_fetch(*fetch);
  co_return begin;
}

Task<Result<uint64_t>> BlockCache::read_from_fetch(const Reader& reader, uint64_t begin,
                                                   uint64_t end, uint64_t readahead,
                                                   BlockList& blocks) {
  const uint64_t first = round_down(begin);
  std::shared_ptr<Fetch> fetch = find_next_fetch(reader, begin);
  if (!fetch || fetch->range.begin > begin)
    fetch = start_fetch(reader, first, reader.round_up(end), std::nullopt);
  const bool is_small = end - begin < kLargeRead;
  const ReadaheadWindow window = start_readahead(reader, reader.round_up(end), readahead);
  while (!fetch->blocks && !reader.scope.deadline.has_passed()) {
    co_await fetch->completed.wait(reader.scope.deadline.get_earliest_time());
  }
  for (const std::shared_ptr<Fetch>& later : window) {
    --later->window_count;
    link_if_idle(*later, reader.client.node.executor.get_time());
  }
  if (!fetch->blocks) co_return Error{ETIMEDOUT};
  // The fetch may have had the earlier deadline of another read.
  if (fetch->blocks->get_code() == ETIMEDOUT) co_return Error{kConflict};
  // Or it may have failed for a block that this read does not need.
  const bool has_other_blocks =
      fetch->range.begin < first || fetch->range.end > reader.round_up(end);
  if (!*fetch->blocks && has_other_blocks && !is_bug_planted("shared_fetch_spreads_error")) {
    co_return Error{kConflict};
  }
  CO_RETURN_IF_ERROR(*fetch->blocks);

  const BlockList& fetched = **fetch->blocks;
  end = std::min(end, fetch->range.end);
  append_blocks(blocks, slice_blocks(fetched, begin, end));
  const bool is_repeated = record_block_reads(reader, {begin, end});
  if (fetch->is_for_table) co_return end;
  if (end == fetch->range.end) remove_fetch(*fetch);
  if (is_small || is_repeated) {
    const FetchedRange range{{first, end}, slice_blocks(fetched, first, reader.round_up(end))};
    co_await insert_ranges(reader.file, {&range, 1}, is_repeated);
  }
  co_return end;
}

Task<> BlockCache::populate_table() {
  const std::span<std::byte> memory = table_.get_block_memory();
  bool is_supported = true;  // From Linux 5.14.
  for (uint64_t offset = 0; offset < memory.size() && is_supported && !is_table_suspended_;
       offset += kPopulationStepBytes) {
    const uint64_t size = std::min(kPopulationStepBytes, memory.size() - offset);
    ++insertion_count_;
    co_await RunUnlocked(
        [&] { is_supported = madvise(&memory[offset], size, MADV_POPULATE_WRITE) == 0; },
        /*is_bulk=*/true);
    --insertion_count_;
  }
}

Task<uint64_t> BlockCache::suspend_table() {
  if (has_commit_reserve()) co_return 0;  // At CommitLimit, a removed page would raise SIGBUS.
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

std::shared_ptr<BlockCache::Fetch> BlockCache::start_fetch(
    const Reader& reader, uint64_t begin, uint64_t end,
    std::optional<ReadaheadMemory> readahead_memory) {
  if (const auto next = find_next_fetch(reader, begin)) end = std::min(end, next->range.begin);
  end = std::min(end, begin + kMaxIoSize);  // Rounding to blocks lengthens an unaligned read.
  auto fetch = std::make_shared<Fetch>();
  fetch->range = {reader.file.id, begin, end};
  fetch->version = reader.file.version;
  fetch->readahead_memory = std::move(readahead_memory);
  fetches_[{reader.file.id, reader.file.version, end}] = fetch;
  reader.client.node.executor.spawn(run_fetch(reader.client, fetch, reader.scope));
  return fetch;
}

Task<> BlockCache::run_fetch(Client& client, std::shared_ptr<Fetch> fetch, RequestScope scope) {
  FileRef file = client.cache.get_file(fetch->range.file);
  Task<Result<BlockList>> read =
      relay_reads_ != nullptr && RelayReads::is_hot(client, *file)
          ? relay_reads_->read_range(*file, fetch->version, fetch->range, scope)
          : read_chunks(client, *file, fetch->range, file->backup_reads, scope);
  fetch->blocks = co_await read;
  const bool is_unchanged =
      is_cacheable(client, *file) && file->inode.attributes.version == fetch->version;
  if (*fetch->blocks && !is_unchanged && !is_bug_planted("trimmed_data_reads_as_hole")) {
    fetch->blocks = Error{kConflict};
  }
  fetch->completed.notify_all();
  if (fetch->is_for_table && *fetch->blocks) {
    const Attributes attributes = file->inode.attributes;
    const FetchedRange range{{fetch->range.begin, fetch->range.end}, **fetch->blocks};
    file.reset();
    co_await insert_prefetched(attributes, {&range, 1});
    co_return remove_fetch(*fetch);
  }
  if (!fetch->readahead_memory || !*fetch->blocks) co_return remove_fetch(*fetch);
  Executor& executor = client.node.executor;
  link_if_idle(*fetch, executor.get_time());
  file.reset();
  while (fetch->readahead_memory && fetch->readahead_memory->is_loan) {
    const TimePoint start_time = executor.get_time();
    co_await fetch->removed.wait(start_time + kLoanCheckInterval);
    if (fetch->is_linked() && fetch->idle_since <= start_time)
      try_drop_fetch(*fetch, executor.get_time());
  }
}

bool BlockCache::try_drop_fetch(Fetch& fetch, TimePoint now) {
  const uint64_t length = fetch.range.end - fetch.range.begin;
  if (now < fetch.idle_since + kReadaheadRetention) return false;
  if (now < fetch.idle_since + kMaxReadaheadRetention && !is_bug_planted("drops_are_unlimited")) {
    if (drop_allowance_ < length) return false;
    drop_allowance_ -= length;
  }
  remove_fetch(fetch);
  return true;
}

void BlockCache::remove_fetch(Fetch& fetch) {
  const auto found = fetches_.find({fetch.range.file, fetch.version, fetch.range.end});
  if (found == fetches_.end() || found->second.get() != &fetch) return;
  fetch.readahead_memory.reset();
  fetch.removed.notify_all();
  fetch.unlink();
  fetches_.erase(found);
}

void BlockCache::link_if_idle(Fetch& fetch, TimePoint now) {
  if (!fetch.blocks || !fetch.readahead_memory || fetch.is_for_table || fetch.window_count > 0)
    return;
  fetch.idle_since = now;
  idle_fetches_.push_back(fetch);
}

BlockCache::ReadaheadWindow BlockCache::start_readahead(const Reader& reader, uint64_t offset,
                                                        uint64_t length) {
  ReadaheadWindow window;
  const uint64_t piece_length = std::clamp(round_down(length / 2), kBlockSize, kMaxIoSize);
  const uint64_t limit = offset + length;
  while (offset + piece_length <= limit && offset < reader.file.size) {
    std::shared_ptr<Fetch> fetch = find_next_fetch(reader, offset);
    if (!fetch || fetch->range.begin > offset) {
      if (table_.contains(reader.get_key(offset))) break;
      // A piece that crossed a multiple of 1 MiB would need two disk reads.
      const uint64_t end =
          reader.round_up(offset + std::min(piece_length, kMaxIoSize - offset % kMaxIoSize));
      auto memory = reserve_readahead_memory(reader.client, end - offset);
      if (!memory) break;
      fetch = start_fetch(reader, offset, end, std::move(memory));
    }
    offset = fetch->range.end;
    ++fetch->window_count;
    fetch->unlink();
    window.push_back(std::move(fetch));
  }
  return window;
}

std::optional<BlockCache::ReadaheadMemory> BlockCache::reserve_readahead_memory(Client& client,
                                                                                uint64_t length) {
  while (true) {
    if (auto credit = readahead_pool_.try_acquire(length)) return {{*std::move(credit)}};
    if (auto loan = client.space.try_lend_memory(length)) {
      return {{*std::move(loan), /*is_loan=*/true}};
    }
    if (idle_fetches_.empty() ||
        !try_drop_fetch(idle_fetches_.front(), client.node.executor.get_time())) {
      return std::nullopt;
    }
  }
}

}  // namespace mayfly
