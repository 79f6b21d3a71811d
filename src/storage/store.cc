#include "storage/store.h"

#include <algorithm>
#include <limits>

#include "storage/block_trimming.h"
#include "storage/compactor.h"
#include "storage/copy_reclaimer.h"
#include "storage/data_move.h"
#include "storage/disk_retirement.h"
#include "storage/extent_index.h"
#include "storage/extent_merger.h"
#include "storage/read_cache.h"
#include "storage/record_set.h"
#include "storage/spiller.h"

namespace mayfly {
namespace {

/// The components that all shard copies of a store share.
struct StoreComponents {
  StoreComponents(Executor& executor, Disk* disk, const StoreOptions& options)
      : tiers(executor, compute_tier_limits(
                            options, disk == nullptr ? 1 : disk->get_device_offsets().size())),
        page_io(executor, disk),
        spill_queue(tiers.get_limits()),
        spiller(executor, tiers, spill_queue, page_io),
        loader(page_io, tiers.get_limits().max_packed_pages_in_reads),
        read_cache(tiers, spiller),
        merger(executor, tiers, loader, spiller),
        compactor(executor, tiers, loader, spiller),
        reclaimer(executor),
        retirement(executor, tiers.get_disk_allocator(), page_io, spiller) {}

  Tiers tiers;
  PageIo page_io;
  SpillQueue spill_queue;
  Spiller spiller;
  SnapshotLoader loader;
  ReadCache read_cache;
  ExtentMerger merger;
  Compactor compactor;
  CopyReclaimer reclaimer;
  DiskRetirement retirement;
};

/// Blocks that are read repeatedly are cached in `cached_index`, unless that is empty.
Task<Result<BlockList>> read_snapshot(StoreComponents& components, Snapshot snapshot,
                                      PageIo::Direction direction,
                                      std::weak_ptr<ExtentIndex> cached_index = {},
                                      FileId file = {}) {
  if (!snapshot.get_disk_blocks().empty()) {
    CO_RETURN_IF_ERROR(co_await components.loader.load_blocks(snapshot, direction));
    std::vector<Snapshot::DiskBlock> selected;
    if (!cached_index.expired()) selected = components.read_cache.select_blocks(snapshot);
    if (!selected.empty()) {
      co_await components.read_cache.insert_blocks(cached_index, file, snapshot.get_blocks(),
                                                   std::move(selected));
    }
  }
  BlockList& blocks = snapshot.get_blocks();
  const uint64_t visible_bytes = count_visible_bytes(blocks);
  if (count_buffer_bytes(blocks) <= visible_bytes + 2 * kBlockSize) co_return std::move(blocks);
  if (visible_bytes <= kBlockSize) {
    trim_blocks(blocks);
  } else {
    co_await RunUnlocked([&] { trim_blocks(blocks); });
  }
  co_return std::move(blocks);
}

class TieredShardStore final : public ShardStore {
 public:
  explicit TieredShardStore(StoreComponents& components)
      : components_(components),
        records_(std::make_unique<RecordSet>(components.tiers)),
        index_(std::make_shared<ExtentIndex>(components.tiers, components.spill_queue)),
        compactor_key_(components.compactor.add_copy(*records_, *index_)) {}
  ~TieredShardStore() override {
    components_.compactor.remove_copy(compactor_key_);
    components_.reclaimer.free_copy({std::move(records_), std::move(index_)});
  }

  std::optional<std::string_view> get_record(std::string_view key) const override {
    return records_->get_record(key);
  }

  void put_record(std::string_view key, std::string_view value) override {
    records_->put_record(key, value);
    components_.spiller.start_batches();
  }

  void erase_record(std::string_view key) override { records_->erase_record(key); }

  void scan_records(std::string_view first_key, RecordVisitor visitor) const override {
    records_->scan_records(first_key, visitor);
  }

  void write_blocks(FileId file, BlockList blocks) override {
    if (blocks.empty()) return;
    const uint64_t begin = blocks.front().offset;
    const uint64_t end = blocks.back().get_end();
    index_->write_blocks(file, blocks);
    if (begin % kBlockSize != 0) components_.merger.schedule_merge(*index_, file, begin);
    if (end % kBlockSize != 0) components_.merger.schedule_merge(*index_, file, end - 1);
    components_.spiller.start_batches();
  }

  void erase_range(FileRange range) override {
    index_->erase_range(range);
    components_.compactor.record_erasure();
  }

  Task<Result<BlockList>> read_blocks(FileRange range) override {
    return read_snapshot(components_, index_->take_snapshot(range), PageIo::Direction::kRead,
                         index_, range.file);
  }

  Task<Result<BlockList>> read_blocks_with_priority(FileRange range) override {
    return read_snapshot(components_, index_->take_snapshot(range),
                         PageIo::Direction::kPriorityRead);
  }

  Task<Result<BlockList>> read_disk_blocks(FileRange range) override {
    return read_snapshot(components_, index_->take_disk_snapshot(range),
                         PageIo::Direction::kBackgroundRead);
  }

  std::optional<FileRange> find_next_range(FileId file, uint64_t offset,
                                           uint64_t max_length) const override {
    return index_->find_next_range(file, offset, max_length);
  }

  bool has_hole(FileRange range) const override { return index_->has_hole(range); }

  bool is_resident(FileRange range) const override { return index_->is_resident(range); }

  Space estimate_copy_space() const override {
    Space space = index_->estimate_copy_space();
    records_->scan_records("", [&](std::string_view key, std::string_view value) {
      const uint64_t footprint = RecordSet::get_footprint(key, value);
      space.total_bytes += footprint;
      space.metadata_bytes += footprint;
      return true;
    });
    return space;
  }

  uint64_t get_data_end(FileId file) const override {
    return index_->find_data_end(file, std::numeric_limits<uint64_t>::max());
  }

  void set_primary(bool is_primary) override { index_->set_primary(is_primary); }

  void move_data_from(TieredShardStore& source, FileRange range) {
    index_->move_range_from(*source.index_, range);
    components_.spiller.start_batches();
  }

 private:
  StoreComponents& components_;
  std::unique_ptr<RecordSet> records_;
  std::shared_ptr<ExtentIndex> index_;
  const Compactor::CopyKey compactor_key_;
};

class TieredStore final : public Store {
 public:
  TieredStore(Executor& executor, Disk* disk, const StoreOptions& options)
      : components_(executor, disk, options) {}

  std::unique_ptr<ShardStore> create_shard_store() override {
    return std::make_unique<TieredShardStore>(components_);
  }

  StoreUsage get_usage() const override { return components_.tiers.get_usage(); }

  void charge_metadata(int64_t delta_bytes) override {
    if (delta_bytes <= 0) return components_.tiers.resize_metadata(-delta_bytes, 0);
    components_.tiers.resize_metadata(0, delta_bytes);
    components_.spiller.start_batches();
  }

  void set_borrowed_memory(uint64_t bytes) override {
    components_.tiers.set_borrowed_memory(bytes);
  }

  std::optional<Credit> try_lend_memory(LoanPurpose purpose, uint64_t bytes) override {
    return components_.tiers.try_lend_memory(purpose, bytes);
  }

  Task<> wait_for_memory() override { return components_.spiller.wait_for_memory(); }

  uint64_t get_disk_traffic_bytes() const override {
    return components_.page_io.get_transferred_bytes();
  }

  bool has_read_backlog() const override {
    return components_.page_io.get_pending_read_bytes() >=
           components_.tiers.get_limits().read_backlog_bytes;
  }

  void report_corruption() override { components_.retirement.report_corruption(); }

  DiskHealth get_disk_health() const override { return components_.retirement.get_health(); }
  void set_retired(bool is_retired) override { components_.retirement.set_retired(is_retired); }

 private:
  StoreComponents components_;
};

}  // namespace

Space estimate_record_space(std::string_view key, std::string_view value) {
  const uint64_t footprint = RecordSet::get_footprint(key, value);
  return {footprint, footprint};
}

Space estimate_block_space(std::span<const Block> blocks) {
  const uint64_t index_bytes = ExtentIndex::estimate_growth(blocks);
  Space space{index_bytes, index_bytes};
  for (const Block& block : blocks) space.total_bytes += block.buffer.get_footprint();
  return space;
}

void move_data(ShardStore& source, ShardStore& target, FileRange range) {
  dynamic_cast<TieredShardStore&>(target).move_data_from(dynamic_cast<TieredShardStore&>(source),
                                                         range);
}

std::unique_ptr<Store> create_store(Executor& executor, Disk* disk, const StoreOptions& options) {
  MAYFLY_CHECK(disk != nullptr || options.disk_bytes == 0);
  return std::make_unique<TieredStore>(executor, disk, options);
}

}  // namespace mayfly
