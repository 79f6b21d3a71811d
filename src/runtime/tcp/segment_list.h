#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <cstddef>
#include <span>

#include <absl/container/inlined_vector.h>

namespace mayfly {

/// The memory ranges that remain to be sent or filled. It does not own the memory.
class SegmentList {
 public:
  void append(const void* data, size_t size) {
    if (size > 0) segments_.push_back({const_cast<void*>(data), size});
    remaining_bytes_ += size;
  }

  /// Returns the first `max_count` ranges at most. None is empty.
  std::span<const iovec> get_segments(size_t max_count) const {
    return {segments_.data() + index_, std::min(max_count, segments_.size() - index_)};
  }

  size_t get_remaining_bytes() const { return remaining_bytes_; }

  /// Removes the first `byte_count` bytes.
  void advance(size_t byte_count) {
    remaining_bytes_ -= byte_count;
    if (remaining_bytes_ == 0) {
      segments_.clear();
      index_ = 0;
      return;
    }
    while (byte_count >= segments_[index_].iov_len) byte_count -= segments_[index_++].iov_len;
    iovec& first = segments_[index_];
    first = {static_cast<std::byte*>(first.iov_base) + byte_count, first.iov_len - byte_count};
  }

 private:
  absl::InlinedVector<iovec, 4> segments_;
  size_t index_ = 0;
  size_t remaining_bytes_ = 0;
};

}  // namespace mayfly
