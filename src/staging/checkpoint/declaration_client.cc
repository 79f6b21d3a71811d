#include "staging/checkpoint/declaration_client.h"

#include "staging/transfer/rotating_channel.h"

namespace mayfly::staging {
namespace {

constexpr Duration kPollTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;
/// Of all failed polls together. It is longer than the eviction of a node.
constexpr Duration kUnavailableTimeout = 30s;

}  // namespace

Status send_declaration(DaemonConnector connector, const ClientRuntime& runtime) {
  RotatingChannel channel(std::move(connector));
  for (Duration unavailable_duration{};;) {
    const TimePoint start_time = runtime.get_time();
    const Result<bool> is_complete = channel.call_daemon(DeclareCheckpoint{}, kPollTimeout);
    if (is_complete && *is_complete) return {};
    if (is_complete) continue;
    // The time during which this process is suspended does not count.
    unavailable_duration += std::min(runtime.get_time() - start_time, kPollTimeout) + kRetryDelay;
    const int code = is_complete.get_code();
    if (code == ENOENT || code == ESRCH || code == EIO || channel.has_no_daemon() ||
        unavailable_duration >= kUnavailableTimeout) {
      return is_complete.get_error();
    }
    runtime.sleep_for(kRetryDelay);
  }
}

}  // namespace mayfly::staging
