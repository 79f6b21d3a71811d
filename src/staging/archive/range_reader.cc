#include "staging/archive/range_reader.h"

#include <algorithm>

#include "base/units.h"

namespace mayfly {
namespace {

constexpr uint64_t kAlignment = 4 * kKiB;

uint64_t align_size(uint64_t size) { return divide_rounding_up(size, kAlignment) * kAlignment; }

}  // namespace

CopyBuffer::CopyBuffer(size_t size)
    : size_(std::max(align_size(size), kAlignment)),
      bytes_(static_cast<std::byte*>(std::aligned_alloc(kAlignment, size_)), std::free) {
  MAYFLY_CHECK(bytes_ != nullptr);
}

Result<ByteRange> RangeReader::read_piece() {
  if (extent_.get_length() == 0) {
    ASSIGN_OR_RETURN(extent_, file_.find_data({extent_.end, end_}));
  }
  const uint64_t offset = extent_.begin;
  const uint64_t length = std::min(extent_.get_length(), buffer_.size());
  ASSIGN_OR_RETURN(const size_t count, file_.read_bytes(offset, buffer_.first(align_size(length))));
  if (count < length) {
    return make_error(kConflict, "the archive file ends at offset {}, expected {} bytes",
                      offset + count, checksum_.file_size);
  }
  checksum_.add_bytes(offset, buffer_.first(length));
  extent_.begin += length;
  return ByteRange{offset, offset + length};
}

Status RangeReader::read_remaining_pieces() {
  while (!is_finished()) RETURN_IF_ERROR(read_piece());
  return {};
}

}  // namespace mayfly
