#include "fuse/kernel_size.h"

namespace mayfly {

void KernelSize::begin_write(uint64_t end) {
  forced_deadline_ = {};
  bounds_.max = std::max(bounds_.max, end);
  concurrent_max_size_ = std::max(concurrent_max_size_, end);
}

void KernelSize::finish_write(uint64_t end) {
  begin_write(end);
  written_end_ = std::max(written_end_, end);
}

void KernelSize::record_misplaced_append(uint64_t end, TimePoint now) {
  forced_size_ = end;
  forced_deadline_ = now + kMaxReplyDelay;
  may_be_too_long_ = was_forced_ = true;
}

void KernelSize::record_short_read(uint64_t end) {
  if (end < bounds_.max) lower_minimum(end);
}

void KernelSize::record_forced_size(uint64_t size, TimePoint now) {
  lower_minimum(size);
  bounds_ = {size, size};
  concurrent_max_size_ = std::max(concurrent_max_size_, size);
  forced_size_ = size;
  forced_deadline_ = now + kMaxReplyDelay;
  was_forced_ = true;
}

void KernelSize::begin_change(uint64_t max_size) {
  bounds_.max = std::max(bounds_.max, max_size);
  concurrent_max_size_ = 0;
  was_lowered_ = was_forced_ = false;
}

void KernelSize::finish_extension(uint64_t size, TimePoint now) {
  record_patches(size);
  if (was_lowered_) return;
  bounds_.min = std::max(bounds_.min, now < forced_deadline_ ? std::min(size, forced_size_) : size);
}

void KernelSize::finish_shrink(uint64_t kernel_size, TimePoint now) {
  lower_minimum(kernel_size);
  const bool may_grow_back = now < forced_deadline_ && forced_size_ > kernel_size;
  bounds_.max = std::max({kernel_size, concurrent_max_size_, may_grow_back ? forced_size_ : 0});
  may_be_too_long_ = may_grow_back || was_forced_;
}

void KernelSize::record_patches(uint64_t end) {
  may_be_too_long_ |= was_forced_ && end > bounds_.max;
  bounds_.max = std::max(bounds_.max, end);
}

void KernelSize::lower_minimum(uint64_t size) {
  bounds_.min = std::min(bounds_.min, size);
  written_end_ = std::min(written_end_, size);
  was_lowered_ = true;
}

}  // namespace mayfly
