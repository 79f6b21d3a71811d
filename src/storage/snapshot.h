#pragma once

#include <span>
#include <vector>

#include "base/block.h"
#include "base/credit_pool.h"
#include "storage/disk_allocator.h"
#include "storage/page_io.h"

namespace mayfly {

/// The blocks of a file range at one moment. It keeps their buffers and disk pages from being
/// reused. Blocks that are on the disk have no buffer until a `SnapshotLoader` reads them.
class Snapshot {
 public:
  struct DiskBlock {
    size_t block_index = 0;
    DiskSlot slot;

    friend bool operator==(const DiskBlock&, const DiskBlock&) = default;
  };

  explicit Snapshot(DiskAllocator& allocator) : allocator_(allocator) {}
  Snapshot(Snapshot&&) = default;
  ~Snapshot();

  /// `slot` matters only if `block` has no buffer.
  void append_block(Block block, const DiskSlot& slot);

  BlockList& get_blocks() { return blocks_; }
  std::span<const DiskBlock> get_disk_blocks() const { return disk_blocks_; }

  /// Returns whether `later`, which is not loaded, shows the same parts of the same storage.
  bool is_unchanged_in(const Snapshot& later) const;

 private:
  DiskAllocator& allocator_;
  BlockList blocks_;
  std::vector<DiskBlock> disk_blocks_;
};

/// Reads blocks from the disk. Full blocks arrive directly in their buffers. Packed ones are copied
/// out of temporary pages, of which at most `max_packed_pages` exist at a time.
class SnapshotLoader {
 public:
  SnapshotLoader(PageIo& page_io, size_t max_packed_pages)
      : page_io_(page_io), packed_page_pool_(max_packed_pages) {}

  /// Gives every block of `snapshot` its buffer, or returns EIO or kNotServing.
  Task<Status> load_blocks(Snapshot& snapshot,
                           PageIo::Direction direction = PageIo::Direction::kRead);

 private:
  PageIo& page_io_;
  CreditPool packed_page_pool_;
};

}  // namespace mayfly
