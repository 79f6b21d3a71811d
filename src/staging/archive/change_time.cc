#include "staging/archive/change_time.h"

#include <algorithm>

namespace mayfly::staging {
namespace {

/// A second, and the tick of the kernel's clock from which it is truncated.
constexpr Duration kSettlingTime = 1s + 20ms;

}  // namespace

bool is_ctime_exact(int64_t ctime_ns) { return ctime_ns % std::nano::den != 0; }

bool is_ctime_not_after(int64_t first_ctime_ns, int64_t second_ctime_ns) {
  return first_ctime_ns == second_ctime_ns ? is_ctime_exact(first_ctime_ns)
                                           : first_ctime_ns < second_ctime_ns;
}

bool can_hide_write(const ArchiveAttributes& attributes) {
  return !is_ctime_exact(attributes.ctime_ns) &&
         attributes.preserved.mtime_ns == attributes.ctime_ns;
}

Duration ArchiveClocks::observe_ctime(uint64_t device, int64_t ctime_ns, LocalTime now) {
  if (is_ctime_exact(ctime_ns)) return {};
  const Duration steady_time = now.steady.time_since_epoch();
  // Lustre takes a ctime from the writer's clock. One that is ahead must not advance the bound.
  const Duration offset = Duration(std::min(ctime_ns, now.wall_ns)) - steady_time;
  const std::lock_guard lock(mutex_);
  Duration& min_offset = min_offsets_.try_emplace(device, offset).first->second;
  min_offset = std::max(min_offset, offset);
  const Duration min_age = steady_time + min_offset - Duration(ctime_ns);
  return kSettlingTime - std::clamp(min_age, Duration(), kSettlingTime);
}

}  // namespace mayfly::staging
