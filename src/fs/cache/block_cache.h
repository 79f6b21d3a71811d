#pragma once

#include <absl/container/btree_map.h>

#include "fs/api/client.h"
#include "fs/cache/access_history.h"
#include "fs/cache/file_fetch.h"
#include "fs/cache/region_usage.h"

namespace mayfly {

class RelayReads;

/// Reads files that are delegated to this node and have no writer.
///
/// Concurrent reads of a range share one fetch, and sequential reads start fetches ahead. The table
/// gets prefetched blocks and those of small reads. Those of a large read enter it only at their
/// second read, so that a stream costs no copy. Blocks that have been read once are replaced first.
class BlockCache {
 public:
  struct ReadaheadMemory {
    Credit credit;
    bool is_loan = false;  ///< Whether it belongs to the store.
  };

  /// `region` holds the `BlockTable`. `readahead_bytes` bounds the data that is fetched ahead,
  /// apart from what the store lends.
  BlockCache(std::span<std::byte> region, uint64_t readahead_bytes);

  static bool is_cacheable(const Client& client, const FileState& file);

  /// Reads from offset `begin` to `end` within a cacheable file. Fails with kConflict if the file
  /// changes meanwhile. Blocks from the table have no checksum. Readahead ends by `read_limit`.
  Task<Result<BlockList>> read_range(Client& client, FileState& file, uint64_t begin, uint64_t end,
                                     RequestScope scope, uint64_t read_limit = UINT64_MAX);

  /// Makes the table's pages resident, so that no insertion waits for its four page faults.
  Task<> populate_table();

  /// Empties the table and keeps it empty. Returns the bytes that the kernel has taken back.
  Task<uint64_t> suspend_table();
  void resume_table() { is_table_suspended_ = false; }

  /// Caches `contents`, the data of `file` before the offset `end`, unless the table is suspended
  /// or they are corrupt.
  void insert_first_blocks(const Attributes& file, uint64_t end, const BlockList& contents);

  bool has_table() const { return table_.get_capacity() > 0 && !is_table_suspended_; }
  bool has_block(const BlockKey& key) const { return table_.contains(key); }
  bool can_prefetch() const { return has_table() && readahead_pool_.get_capacity() > 0; }

  /// Makes `relay_reads` fetch the blocks of hot files.
  void set_relay_reads(RelayReads& relay_reads) { relay_reads_ = &relay_reads; }

  /// Appends the table's blocks of `range` of `version` for another node, up to the first missing
  /// one, with the checksums of their insertion and without blocks of zeros. `range` consists of
  /// whole blocks. Returns the offset that it has reached.
  Task<uint64_t> copy_checksummed_blocks(FileRange range, uint64_t version, BlockList& blocks);

  /// Starts to fetch the missing blocks of `ranges` of a cacheable file, as far as there is memory:
  /// into the table, or with `is_streamed` as a readahead. Returns whether it has started a fetch.
  bool prefetch_ranges(Client& client, const FileState& file, std::span<const ByteRange> ranges,
                       bool is_streamed, RequestScope scope);

  /// Inserts verified data of `file.version`, unless the table is suspended.
  Task<> insert_prefetched(const Attributes& file, std::span<const FetchedRange> ranges);

  /// Notes that a client has read `range` of a cacheable file from the table. Returns whether that
  /// has started a readahead.
  bool record_hit(Client& client, const FileState& file, ByteRange range, RequestScope scope);

  bool continues_run(FileId file, uint64_t offset) const {
    return history_.continues_run(file, offset);
  }

  std::optional<ReadaheadMemory> reserve_readahead_memory(Client& client, uint64_t length);

 private:
  /// A request for whole blocks. It is linked while it is idle: its result is unread, and it lies
  /// in no `ReadaheadWindow`.
  struct Fetch : ListHook {
    FileRange range;
    uint64_t version = 0;
    std::optional<ReadaheadMemory> readahead_memory;
    std::optional<Result<BlockList>> blocks;
    bool is_for_table = false;  ///< It ends with the insertion of its blocks.
    uint32_t window_count = 0;
    TimePoint idle_since;
    Condition completed;
    Condition removed;
  };

  /// The fetches ahead of a read in progress. They must outlast its wait for an earlier, slower
  /// one.
  using ReadaheadWindow = std::vector<std::shared_ptr<Fetch>>;

  /// One read, and the version of the file that it began with.
  struct Reader {
    Client& client;
    Attributes file;
    RequestScope scope;

    BlockKey get_key(uint64_t offset) const { return {file.id, file.version, offset / kBlockSize}; }
    uint64_t round_up(uint64_t offset) const;
  };

  std::shared_ptr<Fetch> find_next_fetch(const Reader& reader, uint64_t offset) const;
  std::shared_ptr<Fetch> start_fetch(const Reader& reader, uint64_t begin, uint64_t end,
                                     std::optional<ReadaheadMemory> readahead_memory);
  Task<> run_fetch(Client& client, std::shared_ptr<Fetch> fetch, RequestScope scope);
  bool try_drop_fetch(Fetch& fetch, TimePoint now);
  void remove_fetch(Fetch& fetch);
  ReadaheadWindow start_readahead(const Reader& reader, uint64_t offset, uint64_t length);
  void link_if_idle(Fetch& fetch, TimePoint now);
  bool prefetch_range(const Reader& reader, ByteRange range, bool is_streamed);
  /// Starts to fetch the regions of `range` of a hot file, if the node is likely to read all of
  /// them.
  bool prefetch_regions(const Reader& reader, ByteRange range);
  bool read_ahead_into_table(const Reader& reader, ByteRange read, uint64_t readahead);

  BlockUse make_use(bool is_retained) const { return {inserted_block_count_, is_retained}; }

  /// Returns whether all blocks of `range` have been read before, and retains them only then.
  bool record_block_reads(const Reader& reader, ByteRange range);
  Task<> insert_ranges(const Attributes& file, std::span<const FetchedRange> ranges,
                       bool is_retained);

  /// Inserts the block of `file` at `offset` from the verified `blocks`. Thread-safe.
  void insert_block(const Attributes& file, uint64_t offset, const BlockList& blocks, BlockUse use);
  size_t get_block_index(const std::byte* table_byte) const;

  /// Appends the table's blocks of `range` up to the first missing one, and returns the offset that
  /// it has reached. The checksum is valid only for a whole block. Thread-safe.
  uint64_t copy_table_blocks(FileRange range, uint64_t version, BlockList& blocks) const;

  /// These append the blocks from `begin` on, and return the offset that they have reached.
  Task<uint64_t> read_from_table(const Reader& reader, uint64_t begin, uint64_t end,
                                 BlockList& blocks);
  Task<Result<uint64_t>> read_from_fetch(const Reader& reader, uint64_t begin, uint64_t end,
                                         uint64_t readahead, BlockList& blocks);

  BlockTable table_;
  /// By `get_block_index`. The sequence lock of a block also covers its checksum.
  std::vector<std::atomic<uint32_t>> checksums_;
  RelayReads* relay_reads_ = nullptr;
  bool is_table_suspended_ = false;
  size_t insertion_count_ = 0;  ///< Insertions that run outside the executor.
  uint64_t inserted_block_count_ = 0;
  AccessHistory history_;
  RegionUsage hot_usage_;
  CreditPool readahead_pool_;
  const uint64_t max_drop_allowance_;
  uint64_t drop_allowance_;  ///< The bytes of idle fetches that `try_drop_fetch` may still drop.
  /// By file, version and end offset. The fetches of one version do not overlap.
  absl::btree_map<std::tuple<FileId, uint64_t, uint64_t>, std::shared_ptr<Fetch>> fetches_;
  IntrusiveList<Fetch> idle_fetches_;
};

}  // namespace mayfly
