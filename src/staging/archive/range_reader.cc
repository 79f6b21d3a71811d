#include "staging/archive/range_reader.h"

#include <algorithm>
#include <cstring>

#include "base/units.h"

namespace mayfly {
namespace {

constexpr uint64_t kAlignment = 4 * kKiB;
/// The unit of zero detection. Each run of data costs a write to the store.
constexpr size_t kZeroBlockSize = 64 * kKiB;

uint64_t align_size(uint64_t size) { return divide_rounding_up(size, kAlignment) * kAlignment; }

/// Returns the length of the blocks at the start of `bytes` that are all zero, or all not.
size_t measure_run(std::span<const std::byte> bytes, bool is_zero) {
  size_t length = 0;
  while (length < bytes.size()) {
    const auto block = bytes.subspan(length, std::min(kZeroBlockSize, bytes.size() - length));
    const bool is_block_zero = block[0] == std::byte{0} &&
                               std::memcmp(block.data(), block.data() + 1, block.size() - 1) == 0;
    if (is_block_zero != is_zero) break;
    length += block.size();
  }
  return length;
}

}  // namespace

CopyBuffer::CopyBuffer(size_t size)
    : size_(std::max(align_size(size), kAlignment)),
      bytes_(static_cast<std::byte*>(::operator new(size_, std::align_val_t{kAlignment})),
             [](void* bytes) { ::operator delete(bytes, std::align_val_t{kAlignment}); }) {}

Status RangeReader::find_next_extent() {
  const ByteRange remainder{extent_.end, end_};
  if (trust_ == HoleTrust::kReportedHoles) {
    ASSIGN_OR_RETURN(extent_, file_.find_data(remainder));
    return {};
  }
  ASSIGN_OR_RETURN(const auto data, file_.find_certain_data(remainder));
  detects_zeros_ = !data;
  extent_ = data.value_or(remainder);
  return {};
}

ByteRange RangeReader::take_nonzero_run() {
  unscanned_ = unscanned_.subspan(measure_run(unscanned_, true));
  const uint64_t offset = extent_.begin - unscanned_.size();
  const size_t length = measure_run(unscanned_, false);
  std::memmove(buffer_.data(), unscanned_.data(), length);
  unscanned_ = unscanned_.subspan(length);
  checksum_.add_bytes(offset, buffer_.first(length));
  return {offset, offset + length};
}

Result<ByteRange> RangeReader::read_piece() {
  if (!unscanned_.empty()) return take_nonzero_run();
  if (extent_.get_length() == 0) RETURN_IF_ERROR(find_next_extent());
  const uint64_t offset = extent_.begin;
  const uint64_t length = std::min(extent_.get_length(), buffer_.size());
  ASSIGN_OR_RETURN(const size_t count, file_.read_bytes(offset, buffer_.first(align_size(length))));
  if (count < length) {
    return make_error(kConflict, "the archive file ends at offset {}, expected {} bytes",
                      offset + count, checksum_.file_size);
  }
  extent_.begin += length;
  if (detects_zeros_) {
    unscanned_ = buffer_.first(length);
    return take_nonzero_run();
  }
  checksum_.add_bytes(offset, buffer_.first(length));
  return ByteRange{offset, offset + length};
}

Status RangeReader::read_remaining_pieces() {
  while (!is_finished()) RETURN_IF_ERROR(read_piece());
  return {};
}

}  // namespace mayfly
