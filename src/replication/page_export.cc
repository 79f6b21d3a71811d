#include "replication/page_export.h"

#include <algorithm>

#include "base/task_group.h"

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

/// Adds ranges without their blocks.
void collect_ranges(const ShardStore& store, const ChangeSet* changes, ExportCursor& cursor,
                    Mutation& page) {
  uint64_t remaining_bytes = kMaxPageBytes;
  while (remaining_bytes >= kBlockSize && page.data.size() < kMaxRangeCount) {
    const uint64_t max_length = remaining_bytes / kBlockSize * kBlockSize;
    std::optional<FileRange> range =
        changes != nullptr ? changes->find_next_range(cursor.file, cursor.offset)
                           : store.find_next_range(cursor.file, cursor.offset, max_length);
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

/// A block that stays corrupt is exported as it is: its readers get EIO, and the rest of the shard
/// still regains its second copy.
Task<Status> load_blocks(ShardStore& store, DataUpdate& update, const RangeReader& reread_range) {
  bool is_intact = false;
  for (int attempt = 0; attempt < kReadAttemptCount && !is_intact; ++attempt) {
    Result<BlockList> blocks = co_await (
        attempt > 0 && reread_range ? reread_range(update.range) : store.read_blocks(update.range));
    if (!blocks && attempt == 0) continue;
    CO_ASSIGN_OR_RETURN(update.blocks, std::move(blocks));
    co_await RunUnlocked([&] { is_intact = verify_blocks(update.blocks); });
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

Task<Result<Mutation>> export_page(ShardStore& store, const ChangeSet* changes,
                                   ExportCursor& cursor, RangeReader reread_range) {
  Mutation page;
  ExportCursor next = cursor;
  if (next.next_key) collect_records(store, changes, next, page);
  if (!next.next_key) collect_ranges(store, changes, next, page);
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      page.data.size(), kReadConcurrency,
      [&](size_t index) { return load_blocks(store, page.data[index], reread_range); }));
  limit_block_count(page, next);
  cursor = std::move(next);
  co_return page;
}

}  // namespace mayfly
