#include "client/file_size_limit.h"

#include <sys/resource.h>

#include <atomic>

#include "client/clock.h"

namespace mayfly::client {
namespace {

constexpr Duration kCacheDuration = 1s;

/// The process counts as unlimited until then.
constinit std::atomic<TimePoint> cache_expiry;

}  // namespace

bool may_exceed_file_size_limit(std::optional<uint64_t> size) {
  TimePoint expiry = cache_expiry;
  const TimePoint now = get_time();
  if (now < expiry) return false;
  rlimit limit = {};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  if (limit.rlim_cur != RLIM_INFINITY) return !size || *size > limit.rlim_cur;
  // The exchange fails if another thread has changed the limit meanwhile.
  cache_expiry.compare_exchange_strong(expiry, now + kCacheDuration);
  return false;
}

void invalidate_file_size_limit() { cache_expiry = get_time(); }

}  // namespace mayfly::client
