#include "storage/snapshot.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>

namespace mayfly {
namespace {

/// The pages that hold a set of slots, in ascending order.
class ReadPlan {
 public:
  void add_slot(const DiskSlot& slot) {
    const size_t old_page_count = pages_.size();
    const size_t first_size = slot.get_size_in_first_page();
    add_page_range(slot.first_page, slot.start, slot.start + first_size);
    if (first_size < slot.size) add_page_range(slot.last_page, 0, slot.size - first_size);
    if (slot.is_packed()) packed_page_count_ += pages_.size() - old_page_count;
  }

  size_t get_packed_page_count() const { return packed_page_count_; }

  Task<Status> read_pages(PageIo& page_io, PageIo::Direction direction) {
    for (PageTransfer& transfer : pages_) transfer.buffer = Buffer::allocate(kBlockSize);
    return page_io.transfer_pages(direction, pages_);
  }

  Buffer extract_buffer(const DiskSlot& slot) {
    const Buffer& first_page = find_page(slot.first_page)->buffer;
    if (!slot.is_packed()) return first_page;
    Buffer& buffer = packed_buffers_[{slot.first_page, slot.start}];
    if (buffer.size() > 0) return buffer;
    const size_t first_size = slot.get_size_in_first_page();
    buffer = Buffer::allocate(slot.size);
    std::byte* rest = std::copy_n(first_page.data() + slot.start, first_size, buffer.data());
    std::copy_n(find_page(slot.last_page)->buffer.data(), slot.size - first_size, rest);
    return buffer;
  }

 private:
  std::vector<PageTransfer>::iterator find_page(DiskPage page) {
    return std::ranges::lower_bound(pages_, page, {}, &PageTransfer::page);
  }

  void add_page_range(DiskPage page, size_t begin, size_t end) {
    const auto transfer = find_page(page);
    if (transfer == pages_.end() || transfer->page != page) {
      pages_.insert(transfer, {page, Buffer(), begin, end});
    } else {
      transfer->begin = std::min(transfer->begin, begin);
      transfer->end = std::max(transfer->end, end);
    }
  }

  std::vector<PageTransfer> pages_;
  size_t packed_page_count_ = 0;
  /// By the start of their slot, which the extents of a split block share.
  absl::flat_hash_map<std::pair<DiskPage, uint16_t>, Buffer> packed_buffers_;
};

}  // namespace

Snapshot::~Snapshot() {
  for (const DiskBlock& block : disk_blocks_) allocator_.release_slot(block.slot);
}

void Snapshot::append_block(Block block, const DiskSlot& slot) {
  if (block.buffer.size() == 0) {
    allocator_.retain_slot(slot);
    disk_blocks_.push_back({blocks_.size(), slot});
  }
  blocks_.push_back(std::move(block));
}

bool Snapshot::is_unchanged_in(const Snapshot& later) const {
  const auto is_same_block = [](const Block& block, const Block& later_block) {
    return block.offset == later_block.offset && block.skip == later_block.skip &&
           block.length == later_block.length &&
           (later_block.buffer.size() == 0 || block.buffer.data() == later_block.buffer.data());
  };
  return disk_blocks_ == later.disk_blocks_ &&
         std::ranges::equal(blocks_, later.blocks_, is_same_block);
}

Task<Status> SnapshotLoader::load_blocks(Snapshot& snapshot, PageIo::Direction direction) {
  constexpr size_t kMaxPagesPerSlot = 2;
  for (auto remaining = snapshot.get_disk_blocks(); !remaining.empty();) {
    ReadPlan plan;
    size_t count = 0;
    do {
      plan.add_slot(remaining[count++].slot);
    } while (count < remaining.size() &&
             plan.get_packed_page_count() + kMaxPagesPerSlot <= packed_page_pool_.get_capacity());

    const Credit credit = co_await packed_page_pool_.acquire(plan.get_packed_page_count());
    if (const Status status = co_await plan.read_pages(page_io_, direction); !status) {
      if (status.get_code() == kNotServing) co_return status;
      co_return make_error(EIO, "cannot read the disk file: {}", status.get_error().to_string());
    }
    const auto extract_buffers = [&] {
      for (const Snapshot::DiskBlock& block : remaining.first(count)) {
        snapshot.get_blocks()[block.block_index].buffer = plan.extract_buffer(block.slot);
      }
    };
    if (plan.get_packed_page_count() == 0) {
      extract_buffers();
    } else {
      co_await RunUnlocked(extract_buffers);
    }
    remaining = remaining.subspan(count);
  }
  co_return Status();
}

}  // namespace mayfly
