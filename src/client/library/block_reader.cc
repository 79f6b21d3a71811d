#include "client/library/block_reader.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <utility>

namespace mayfly::client {

BlockReader::BlockReader(std::span<std::byte> region, uint64_t table_offset,
                         FileDescriptor descriptor)
    : region_(region.data()), table_(region.subspan(table_offset)) {
  if (table_.get_block_memory().size() > kMaxWindowCount * kWindowSize)
    descriptor_ = PrivateDescriptor::create(std::move(descriptor));
}

size_t BlockReader::copy_bytes(FileId file, uint64_t version, uint64_t offset,
                               std::span<std::byte> output) {
  if (descriptor_ == nullptr) return table_.copy_bytes(file, version, offset, output);
  const auto copy_touched = [&](const std::byte* source, std::span<std::byte> part) {
    return try_touch_window(source) && BlockTable::copy_racy_bytes(source, part);
  };
  const size_t count = table_.copy_bytes(file, version, offset, output, copy_touched);
  if (count == output.size() || !contains({file, version, (offset + count) / kBlockSize}))
    return count;
  return count + descriptor_->use_number([&](int number) {
    const auto copy = [&](const std::byte* source, std::span<std::byte> part) {
      return copy_touched(source, part) ||
             std::cmp_equal(
                 ::syscall(SYS_pread64, number, part.data(), part.size(), source - region_),
                 part.size());
    };
    return table_.copy_bytes(file, version, offset + count, output.subspan(count), copy);
  });
}

bool BlockReader::try_touch_window(const std::byte* address) {
  const uintptr_t window = std::bit_cast<uintptr_t>(address) / kWindowSize;
  std::atomic<uint8_t>& entry = windows_[window % windows_.size()];
  const auto tag = static_cast<uint8_t>(1 + window / windows_.size() % UINT8_MAX);
  uint8_t touched = entry;
  return touched == tag || (touched == 0 && entry.compare_exchange_strong(touched, tag));
}

}  // namespace mayfly::client
