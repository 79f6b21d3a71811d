#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "base/block.h"
#include "base/credit_pool.h"
#include "base/disk_health.h"
#include "base/executor.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"

namespace mayfly {

class Disk;

/// The bytes of `file` from offset `begin` up to, but not including, offset `end`.
struct FileRange {
  FileId file;
  uint64_t begin = 0;
  uint64_t end = 0;

  bool is_valid() const { return begin <= end; }
  bool overlaps(const FileRange& other) const {
    return file == other.file && begin < other.end && other.begin < end;
  }
};

/// An amount of storage. Metadata cannot move to the disk, so it has a limit of its own.
struct Space {
  uint64_t total_bytes = 0;     ///< RAM and disk, `metadata_bytes` included.
  uint64_t metadata_bytes = 0;  ///< Records and the block index.
};

/// The contents of one copy of one shard: ordered metadata records, and sparse file data.
/// Mutations take effect at once and cannot fail, since their space was secured beforehand.
/// Destroying it frees its space, gradually if it is large. All methods run on the executor.
class ShardStore {
 public:
  using RecordVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  virtual ~ShardStore() = default;

  /// The result is valid until the next mutation of a record.
  virtual std::optional<std::string_view> get_record(std::string_view key) const = 0;
  virtual void put_record(std::string_view key, std::string_view value) = 0;
  virtual void erase_record(std::string_view key) = 0;

  /// Visits the records from `first_key` on, in bytewise key order, while `visitor` returns true.
  virtual void scan_records(std::string_view first_key, RecordVisitor visitor) const = 0;

  /// Replaces the bytes that `blocks` cover, keeping their buffers and checksums.
  virtual void write_blocks(FileId file, BlockList blocks) = 0;

  /// Turns `range` into a hole. The cost depends on the stored blocks, not on the range's length.
  virtual void erase_range(FileRange range) = 0;

  /// Returns the blocks in `range`, narrowed to it, as they are when this method is called. Later
  /// mutations, and the destruction of this object, do not affect the task. Returns EIO if the
  /// disk fails, and kNotServing while it is stalled. The caller verifies the checksums. The
  /// buffers exceed the visible bytes by at most two blocks. A resident read of at most one block
  /// does not suspend.
  virtual Task<Result<BlockList>> read_blocks(FileRange range) = 0;

  /// As above, but its disk reads overtake queued operations. The caller must limit their rate.
  virtual Task<Result<BlockList>> read_blocks_with_priority(FileRange range) = 0;

  /// As `read_blocks`, but returns only the blocks that the disk has, and reads them from the disk
  /// even if RAM has them too. It does not count as a use of the blocks.
  virtual Task<Result<BlockList>> read_disk_blocks(FileRange range) = 0;

  /// Returns a range of at most `max_length` bytes that starts at the first stored byte at or
  /// after (`file`, `offset`), in that order, and ends with a stored byte. It may contain holes.
  virtual std::optional<FileRange> find_next_range(FileId file, uint64_t offset,
                                                   uint64_t max_length) const = 0;

  /// Returns whether a part of `range` is not stored. Overwriting any other range of a full store
  /// takes space only until the blocks that it splits are merged.
  virtual bool has_hole(FileRange range) const = 0;

  /// Returns whether reading `range` needs no disk access.
  virtual bool is_resident(FileRange range) const = 0;

  /// Returns the offset after the last stored byte of `file`, or 0.
  virtual uint64_t get_data_end(FileId file) const = 0;

  /// Returns the space that a new copy of these contents needs. Takes time linear in their size.
  virtual Space estimate_copy_space() const = 0;

  /// Data of copies that are not primary moves to the disk first. A new copy is not primary.
  virtual void set_primary(bool is_primary) = 0;
};

/// Return upper bounds of the space that `put_record` and `write_blocks` add.
Space estimate_record_space(std::string_view key, std::string_view value);
Space estimate_block_space(std::span<const Block> blocks);

struct StoreUsage {
  Space used;
  Space capacity;  ///< Shrinks if the disk fails or fills early.
  bool is_disk_capacity_reduced = false;
  uint64_t memory_used_bytes = 0;
  uint64_t disk_used_bytes = 0;
  uint64_t disk_allocated_bytes = 0;  ///< Includes the blocks that are in RAM too.
  uint64_t primary_data_bytes = 0;    ///< File data in the copies that are primary.
  uint64_t backup_data_bytes = 0;     ///< File data in the other copies.
};

/// Each has its own limit, since readahead without replies would stall.
enum class LoanPurpose : uint8_t { kReadahead, kReply };

/// A node's RAM and SSD tiers, shared by all its shard copies. It must outlive them.
class Store {
 public:
  virtual ~Store() = default;

  virtual std::unique_ptr<ShardStore> create_shard_store() = 0;

  /// Takes constant time.
  virtual StoreUsage get_usage() const = 0;

  /// Counts `delta_bytes` of memory that another component holds as metadata.
  virtual void charge_metadata(int64_t delta_bytes) = 0;

  /// Lets the RAM tier use `bytes` of another component's budget, which that one has released.
  virtual void set_borrowed_memory(uint64_t bytes) = 0;

  /// Lends `bytes` of free RAM to a read in flight, so that the disk's queue can be deep. Returns
  /// nothing unless the disk has ample free space. The capacity still includes the loan, so it must
  /// end soon after the read.
  virtual std::optional<Credit> try_lend_memory(LoanPurpose purpose, uint64_t bytes) = 0;

  /// Waits until the RAM tier has room for what was written before the call, or no more data can
  /// move to the disk. A writer awaits it before releasing the credit of the written buffers.
  virtual Task<> wait_for_memory() = 0;

  /// Returns the total size of the disk pages that were read or written.
  virtual uint64_t get_disk_traffic_bytes() const = 0;

  /// Returns whether the reads in flight suffice to keep the disk busy, so that another would wait.
  virtual bool has_read_backlog() const = 0;

  /// Notes that a block has failed its checksum. The disk fails if it also corrupts a new page.
  virtual void report_corruption() = 0;

  /// The state of a retired store is kFailed until its disk has passed a series of probes.
  virtual DiskHealth get_disk_health() const = 0;

  /// A retired store moves no more data to the disk, and `wait_for_memory` does not wait for it.
  virtual void set_retired(bool is_retired) = 0;
};

struct StoreOptions {
  uint64_t memory_bytes = 0;  ///< For data, metadata and the store's own disk buffers.
  uint64_t disk_bytes = 0;
};

/// `disk` may be null if `options.disk_bytes` is 0. The store has background tasks, so destroy the
/// executor's tasks first.
std::unique_ptr<Store> create_store(Executor& executor, Disk* disk, const StoreOptions& options);

}  // namespace mayfly
