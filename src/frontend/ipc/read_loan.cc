#include "frontend/ipc/read_loan.h"

#include <cstring>

#include "base/shared_pages.h"
#include "client/protocol/protocol.h"

namespace mayfly::ipc {

static_assert((kMaxIoSize / kBlockSize + 1) * sizeof(uint32_t) <= kMinBufferSize / kSlotCount);

uint64_t count_unshared_bytes(const ReadResult& data) {
  uint64_t byte_count = data.length;
  for (const Block& block : data.blocks) {
    if (find_shared_offset(block.buffer.data())) byte_count -= block.length;
  }
  return byte_count;
}

bool lend_pages(const ReadResult& data, uint64_t offset, ReadLoan& loan,
                std::span<std::byte> buffer) {
  loan.pages.reserve(data.length / kBlockSize + 2);
  std::span<const Block> rest = data.blocks;
  for (const uint64_t end = offset + data.length; offset < end;) {
    const uint64_t length = std::min(end - offset, kBlockSize - offset % kBlockSize);
    const auto next = std::ranges::find_if(
        rest, [&](const Block& block) { return block.offset >= offset + length; });
    const std::span<const Block> blocks(rest.begin(), next);
    rest = rest.subspan(blocks.size());
    std::optional<uint32_t> shared_offset;
    if (blocks.size() == 1 && blocks.front().length == length)
      shared_offset = find_shared_offset(blocks.front().get_bytes().data());
    loan.pages.push_back(shared_offset ? blocks.front().buffer : try_allocate_shared_buffer());
    if (!shared_offset) {
      shared_offset = find_shared_offset(loan.pages.back().data());
      if (!shared_offset) return false;
      copy_blocks(blocks, offset, loan.pages.back().get_bytes().first(length));
    }
    std::memcpy(buffer.data(), &*shared_offset, sizeof(uint32_t));
    buffer = buffer.subspan(sizeof(uint32_t));
    offset += length;
  }
  return true;
}

}  // namespace mayfly::ipc
