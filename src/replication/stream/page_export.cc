#include "replication/stream/page_export.h"

#include <algorithm>
#include <tuple>

#include "base/task_group.h"
#include "storage/block_trimming.h"

namespace mayfly {
namespace {

constexpr uint64_t kMaxRecordBytes = 64 * kKiB;
constexpr size_t kMaxRangeCount = 256;
/// Small strided writes can leave more blocks in `kMaxPageBytes` than a frame has buffers.
constexpr size_t kMaxBlockCount = 4096;
constexpr size_t kReadConcurrency = 16;
constexpr int kReadAttemptCount = 4;

void collect_records(const ShardStore& store, const ChangeSet* changes, ExportCursor& cursor,
                     Mutation& page) {
  const std::string first_key = *std::exchange(cursor.next_key, std::nullopt);
  uint64_t byte_count = 0;
  const auto add_record = [&](std::string_view key, std::optional<std::string_view> value) {
    if (byte_count >= kMaxRecordBytes) {
      cursor.next_key = key;
      return false;
    }
    byte_count += key.size() + value.value_or("").size();
    page.records.push_back({std::string(key), std::optional<std::string>(value)});
    return true;
  };
  if (changes == nullptr) return store.scan_records(first_key, add_record);
  auto key = changes->get_keys().lower_bound(first_key);
  while (key != changes->get_keys().end() && add_record(*key, store.get_record(*key))) ++key;
}

/// As `ShardStore::find_next_range`, but the result does not overlap `excluded`, which may be null.
std::optional<FileRange> find_included_range(const ShardStore& store, const ChangeSet* excluded,
                                             const ExportCursor& cursor, uint64_t max_length) {
  std::optional<FileRange> range = store.find_next_range(cursor.file, cursor.offset, max_length);
  while (range && excluded != nullptr) {
    const std::optional<FileRange> gap = excluded->find_next_range(range->file, range->begin);
    if (!gap || !gap->overlaps(*range)) break;
    if (gap->begin > range->begin) return FileRange{range->file, range->begin, gap->begin};
    range = store.find_next_range(gap->file, gap->end, max_length);
  }
  return range;
}

/// Adds ranges without their blocks.
void collect_ranges(const ShardStore& store, const ChangeSet* changes, const ChangeSet* excluded,
                    ExportCursor& cursor, Mutation& page) {
  uint64_t remaining_bytes = kMaxPageBytes;
  while (remaining_bytes >= kBlockSize && page.data.size() < kMaxRangeCount) {
    const uint64_t max_length = remaining_bytes / kBlockSize * kBlockSize;
    std::optional<FileRange> range = changes != nullptr
                                         ? changes->find_next_range(cursor.file, cursor.offset)
                                         : find_included_range(store, excluded, cursor, max_length);
    if (!range) return;
    const std::optional<FileRange> stored =
        changes != nullptr ? store.find_next_range(range->file, range->begin, max_length) : range;
    if (stored && stored->file == range->file && stored->begin < range->end) {
      range->end = std::min(range->end, stored->end);
      remaining_bytes -= range->end - stored->begin;
    }
    page.data.push_back({*range});
    cursor.file = range->file;
    cursor.offset = range->end;
  }
}

/// Returns the page at `cursor` without its blocks, and advances `cursor`.
Mutation collect_page(const ShardStore& store, const ChangeSet* changes, const ChangeSet* excluded,
                      ExportCursor& cursor) {
  Mutation page;
  if (cursor.next_key) collect_records(store, changes, cursor, page);
  if (!cursor.next_key) collect_ranges(store, changes, excluded, cursor, page);
  return page;
}

/// A block that stays corrupt is exported as it is: its readers get EIO, and the rest of the shard
/// still regains its second copy.
Task<Status> load_blocks(ShardStore& store, DataUpdate& update, const BlockReader& reread_range,
                         bool has_disk_priority) {
  const auto read_range = [&](int attempt) {
    if (attempt > 0 && reread_range) return reread_range(update.range);
    return has_disk_priority ? store.read_blocks_with_priority(update.range)
                             : store.read_blocks(update.range);
  };
  bool is_intact = false;
  for (int attempt = 0; attempt < kReadAttemptCount && !is_intact; ++attempt) {
    Result<BlockList> blocks = co_await read_range(attempt);
    if (!blocks && attempt == 0) continue;
    CO_ASSIGN_OR_RETURN(update.blocks, std::move(blocks));
    co_await RunUnlocked([&] {
      trim_blocks(update.blocks);
      is_intact = verify_blocks(update.blocks);
    });
  }
  co_return {};
}

/// Shortens `page` to `kMaxBlockCount` blocks, and moves `cursor` back to its new end.
void limit_block_count(Mutation& page, ExportCursor& cursor) {
  size_t remaining_count = kMaxBlockCount;
  for (size_t index = 0; index < page.data.size(); ++index) {
    auto& [range, blocks] = page.data[index];
    if (blocks.size() > remaining_count) {
      cursor.file = range.file;
      cursor.offset = range.end = blocks[remaining_count].offset;
      blocks.resize(remaining_count);
      page.data.resize(index + 1);
      return;
    }
    remaining_count -= blocks.size();
  }
}

}  // namespace

bool ExportCursor::is_before(const ExportCursor& other) const {
  if (next_key) return !other.next_key || *next_key < *other.next_key;
  return !other.next_key && std::tie(file, offset) < std::tie(other.file, other.offset);
}

bool skip_page(const ShardStore& store, const ChangeSet* excluded, ExportCursor& cursor) {
  return !collect_page(store, nullptr, excluded, cursor).is_empty();
}

Task<Result<Mutation>> export_page(ShardStore& store, const ChangeSet* changes,
                                   ExportCursor& cursor, BlockReader reread_range,
                                   ExportOptions options) {
  ExportCursor next = cursor;
  Mutation page = collect_page(store, changes, options.excluded, next);
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(page.data.size(), kReadConcurrency, [&](size_t index) {
        return load_blocks(store, page.data[index], reread_range, options.has_disk_priority);
      }));
  limit_block_count(page, next);
  cursor = std::move(next);
  co_return page;
}

}  // namespace mayfly
