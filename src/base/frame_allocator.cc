#include "base/frame_allocator.h"

#include <array>
#include <new>

#include <absl/base/config.h>

#include "base/units.h"

namespace mayfly {
namespace {

constexpr size_t kSizeStep = 128;
constexpr size_t kSizeClassCount = 32;
constexpr size_t kMaxFramesPerClass = 24;
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr size_t kMaxCachedBytes = 0;  // Reuse would hide a use after free.
#else
constexpr size_t kMaxCachedBytes = 192 * kKiB;
#endif

class FrameCache {
 public:
  ~FrameCache() {
    for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
      while (stacks_[size_class].count > 0) ::operator delete(take_frame(size_class));
    }
  }

  void* take_frame(size_t size_class) {
    if (size_class >= kSizeClassCount || stacks_[size_class].count == 0) {
      return ::operator new(size_class * kSizeStep);
    }
    Stack& stack = stacks_[size_class];
    cached_bytes_ -= size_class * kSizeStep;
    return stack.frames[--stack.count];
  }

  void return_frame(void* frame, size_t size_class) {
    if (size_class >= kSizeClassCount || stacks_[size_class].count == kMaxFramesPerClass ||
        cached_bytes_ >= kMaxCachedBytes) {
      return ::operator delete(frame);
    }
    Stack& stack = stacks_[size_class];
    cached_bytes_ += size_class * kSizeStep;
    stack.frames[stack.count++] = frame;
  }

 private:
  struct Stack {
    size_t count = 0;
    std::array<void*, kMaxFramesPerClass> frames{};
  };

  std::array<Stack, kSizeClassCount> stacks_;
  size_t cached_bytes_ = 0;
};

thread_local FrameCache cache;

}  // namespace

void* allocate_frame(size_t size) { return cache.take_frame(divide_rounding_up(size, kSizeStep)); }

void free_frame(void* frame, size_t size) {
  cache.return_frame(frame, divide_rounding_up(size, kSizeStep));
}

}  // namespace mayfly
