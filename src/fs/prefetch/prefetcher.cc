#include "fs/prefetch/prefetcher.h"

#include "fs/cache/block_cache.h"
#include "fs/cache/file_fetch.h"
#include "fs/imports/import_waits.h"
#include "fs/namespace/sorted_listing.h"

namespace mayfly {
namespace {

/// The part of the block table, as a divisor, for predictions that have not been read.
constexpr uint64_t kWindowDivisor = 4;
constexpr Duration kPrefetchTimeout = 5s;
constexpr Duration kMaxJoinTime = 20ms;
/// A process whose last so many hits have needed no prefetch rings no doorbell until it misses.
constexpr uint64_t kMaxIdleHitCount = 4 * AccessLog::kCapacity;
constexpr uint64_t kMaxLogBatchSize = AccessLog::kCapacity / 2;
/// Larger ranges follow the lookup, so that a reader gets each piece as soon as it arrives.
constexpr uint64_t kMaxLookupRangeBytes = 256 * kKiB;
/// Bounds the lookups that wait for a failed node, to one for so many bytes of the block table.
constexpr uint64_t kTableBytesPerTask = 2 * kBlockSize;

WindowBytes compute_window_bytes(const MemoryBudget& budget) {
  return {budget.block_cache_bytes / kWindowDivisor, budget.readahead_bytes};
}

std::array<uint64_t, 2> make_file_keys(const FileState& file) {
  return {make_read_key(file.get_id()), file.name ? make_read_key(*file.name) : 0};
}

bool contains_offset(const RangeList& ranges, uint64_t offset) {
  return std::ranges::any_of(
      ranges, [&](ByteRange range) { return range.begin <= offset && offset < range.end; });
}

}  // namespace

Prefetcher::Prefetcher(Client& client)
    : client_(client),
      is_enabled_(client.blocks.can_prefetch()),
      predictor_(is_enabled_ ? compute_window_bytes(client.node.budget) : WindowBytes()) {}

void Prefetcher::add_log(int process_id, AccessLog& log) {
  if (is_enabled_ && !std::exchange(has_populated_table_, true))
    client_.node.executor.spawn(client_.blocks.populate_table());
  logs_[process_id] = {&log};
  set_wake_index(process_id, false);
}

void Prefetcher::remove_log(int process_id, const AccessLog& log) {
  // After `exec`, the new session may precede the end of the old one.
  const auto found = logs_.find(process_id);
  if (found != logs_.end() && found->second.log == &log) logs_.erase(found);
}

void Prefetcher::read_log(int process_id) {
  set_wake_index(process_id, record_logged_reads(process_id));
}

void Prefetcher::record_read(int process_id, const FileState& file, ByteRange range) {
  range.end = std::min(range.end, file.inode.attributes.size);
  if (range.begin >= range.end || file.inode.attributes.has_writer) return;
  const bool has_fetched = record_logged_reads(process_id);  // Those came first.
  // The read itself may start a readahead.
  const bool is_large = range.get_length() >= kLargeRead;
  const bool may_read_ahead = !is_large && client_.blocks.continues_run(file.get_id(), range.begin);
  set_wake_index(process_id,
                 predict_reads(process_id, file, range) || has_fetched || may_read_ahead);
}

void Prefetcher::record_listing(std::span<const DirectoryEntry> entries) {
  if (!is_enabled_) return;
  std::vector<FileId> files;
  for (const DirectoryEntry& entry : entries) {
    if (entry.type == FileType::kRegular) files.push_back(entry.id);
  }
  predictor_.record_listing(files);
}

bool Prefetcher::is_range_pending(const FileState& file, uint64_t offset) const {
  return !pending_lookups_.empty() && std::ranges::any_of(make_file_keys(file), [&](uint64_t key) {
    const auto found = pending_lookups_.find(key);
    return found != pending_lookups_.end() && contains_offset(found->second.ranges, offset);
  });
}

Task<> Prefetcher::wait_for_range(const FileState& file, uint64_t offset) {
  const TimePoint deadline = client_.node.executor.get_time() + kMaxJoinTime;
  for (const uint64_t key : make_file_keys(file)) {
    const auto found = pending_lookups_.find(key);
    if (found != pending_lookups_.end() && contains_offset(found->second.ranges, offset))
      co_await found->second.finished.wait(deadline);
  }
}

bool Prefetcher::record_logged_reads(int process_id) {
  const auto found = logs_.find(process_id);
  if (found == logs_.end()) return false;
  bool has_fetched = false;
  const auto record_hit = [&](FileId id, uint64_t offset, uint64_t length) {
    if (get_inode_shard(id).value >= client_.node.layout.shard_count) return;
    const FileRef file = client_.cache.get_file(id);
    const uint64_t size = file->inode.attributes.size;
    if (!BlockCache::is_cacheable(client_, *file) || offset >= size || length == 0) return;
    length = std::min({length, size - offset, client_.node.budget.block_cache_bytes});
    has_fetched |=
        client_.blocks.record_hit(client_, *file, {offset, offset + length}, make_scope());
    has_fetched |= predict_reads(process_id, *file, {offset, offset + length});
  };
  LogReader& reader = found->second;
  reader.index = reader.log->read_entries(reader.index, record_hit);
  return has_fetched;
}

bool Prefetcher::predict_reads(int process_id, const FileState& file, ByteRange range) {
  if (!is_enabled_) return false;
  ReadPredictor::Output output =
      predictor_.record_read({process_id, file.get_id(), file.inode.attributes.size, file.name,
                              range, client_.node.executor.get_time()});
  client_.node.counters.prefetch_hits = predictor_.get_counts().hit_count;
  client_.node.counters.prefetch_wasted = predictor_.get_counts().waste_count;
  if (!client_.blocks.can_prefetch()) return false;
  bool has_fetched = output.listed_directory.has_value();
  if (has_fetched)
    client_.node.executor.spawn(list_directory(*output.listed_directory, output.small_file_limit));
  for (Prediction& prediction : output.predictions)
    has_fetched |= start_prefetch(std::move(prediction), logs_.contains(process_id));
  return has_fetched;
}

bool Prefetcher::start_prefetch(Prediction prediction, bool is_for_client) {
  const FileRef file = find_predicted_file(prediction);
  if (file && BlockCache::is_cacheable(client_, *file) &&
      !pending_lookups_.contains(prediction.key)) {
    return prefetch_file(*file, prediction, is_for_client, make_scope());
  }
  if (task_count_ > client_.node.budget.block_cache_bytes / kTableBytesPerTask) return false;
  ++task_count_;
  client_.node.executor.spawn(look_up_prediction(std::move(prediction), is_for_client));
  return true;
}

/// `file` is cacheable. A prediction `is_for_client` if its process has a session.
bool Prefetcher::prefetch_file(const FileState& file, const Prediction& prediction,
                               bool is_for_client, RequestScope scope) {
  CachedHandles* const handles = client_.cache.get_cached_handles();
  const Attributes& attributes = file.inode.attributes;
  if (is_for_client && handles != nullptr && attributes.size > 0)
    handles->prepare_open(attributes.id, attributes.version);
  return client_.blocks.prefetch_ranges(client_, file, prediction.ranges, prediction.is_streamed,
                                        scope);
}

void Prefetcher::set_wake_index(int process_id, bool has_fetched) {
  const auto found = logs_.find(process_id);
  if (found == logs_.end()) return;
  LogReader& reader = found->second;
  if (has_fetched) reader.last_awaited_index = reader.index + kMaxIdleHitCount;
  const uint64_t batch_size =
      std::clamp<uint64_t>(predictor_.get_batch_size(process_id), 1, kMaxLogBatchSize);
  reader.log->set_wake_index(
      reader.index < reader.last_awaited_index ? reader.index + batch_size - 1 : UINT64_MAX);
}

FileRef Prefetcher::find_predicted_file(const Prediction& prediction) {
  return prediction.file == FileId() ? client_.cache.find_name(prediction.name)
                                     : client_.cache.get_file(prediction.file);
}

Task<> Prefetcher::look_up_prediction(Prediction prediction, bool is_for_client) {
  const RequestScope scope = make_scope();
  FileRef file;
  if (const auto other = pending_lookups_.find(prediction.key); other != pending_lookups_.end()) {
    co_await other->second.finished.wait();
    file = find_predicted_file(prediction);
  } else {
    Result<FileRef> fetched = co_await fetch_with_lookup(prediction, scope);
    const bool is_missing = fetched.get_code() == ENOENT || fetched.get_code() == ESTALE;
    if (fetched) file = *std::move(fetched);
    if (is_missing && may_be_importing(client_, prediction.name.directory)) {
      // The reader meets the same error, if it does read the file.
      if (auto imported = co_await demand_name(client_, prediction.name, scope))
        file = *std::move(imported);
    }
    if (file ? file->inode.attributes.has_writer : is_missing)
      predictor_.record_missing(prediction.key);
  }
  if (file && file->inode.attributes.type == FileType::kRegular) {
    if (file->inode.attributes.is_importing)
      std::ignore = co_await demand_ranges(client_, *file, prediction.ranges, scope);
    if (BlockCache::is_cacheable(client_, *file))
      prefetch_file(*file, prediction, is_for_client, scope);
  }
  --task_count_;
}

Task<Result<FileRef>> Prefetcher::fetch_with_lookup(const Prediction& prediction,
                                                    RequestScope scope) {
  FetchItem item{prediction.name, prediction.file};
  if (item.file == FileId()) CO_RETURN_IF_ERROR(check_name(item.name.name));
  // A file that is known may have some of its blocks in the table.
  if (item.file == FileId() && !client_.cache.find_name(item.name)) {
    std::ranges::copy_if(prediction.ranges, std::back_inserter(item.ranges), [](ByteRange range) {
      return range.get_length() <= kMaxLookupRangeBytes;
    });
  }
  const auto memory =
      client_.blocks.reserve_readahead_memory(client_, count_range_bytes(item.ranges));
  if (!memory) item.ranges.clear();
  PendingLookup& pending = pending_lookups_[prediction.key];
  pending.ranges.assign(item.ranges.begin(), item.ranges.end());
  Result<FetchedFile> fetched = co_await fetch_file(client_, std::move(item), scope);
  if (fetched) co_await client_.blocks.insert_prefetched(fetched->attributes, fetched->ranges);
  pending.finished.notify_all();
  pending_lookups_.erase(prediction.key);
  CO_RETURN_IF_ERROR(fetched);
  co_return std::move(fetched->file);
}

Task<> Prefetcher::list_directory(FileId directory, uint32_t small_file_limit) {
  // The import has not yet stored all names, and the next reads may ask again.
  DirectoryIndex index{.directory = directory, .is_complete = may_be_importing(client_, directory)};
  if (!index.is_complete) {
    Result<DirectoryPage> page = co_await list_sorted_entries(
        client_, directory, "", predictor_.get_max_index_size(), make_scope(),
        {small_file_limit, small_file_limit > 0 ? ReadPredictor::kMaxSmallFileSize : 0});
    index.is_complete = !page || !page->resume_after;
    for (DirectoryEntry& entry : page ? std::span(page->entries) : std::span<DirectoryEntry>()) {
      if (entry.type == FileType::kRegular) index.names.push_back(std::move(entry.name));
    }
  }
  predictor_.add_index(std::move(index));
}

RequestScope Prefetcher::make_scope() const {
  return {.lease = client_.node.membership.get_lease_id(),
          .deadline = client_.shards.make_deadline(kPrefetchTimeout),
          .is_refusable = true,
          .is_batched = true};
}

}  // namespace mayfly
