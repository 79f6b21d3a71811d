#include "cli/commands/checkpoint_command.h"

#include "cli/commands/staging_commands.h"
#include "daemon/system.h"
#include "staging/transfer/rotating_channel.h"

namespace mayfly {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;
/// Longer than the eviction of a node, during which the plan may be unreachable.
constexpr Duration kUnavailableTimeout = 30s;

}  // namespace

Status declare_checkpoint(const std::filesystem::path& state_directory) {
  ASSIGN_OR_RETURN(const StoreAccess store, connect_to_store(state_directory));
  staging::RotatingChannel channel(make_daemon_connector(store));
  Status status;
  // A repeated declaration is harmless, because the program still waits.
  poll_until(
      [&] {
        status = channel.call_daemon(staging::DeclareCheckpoint{}, kConnectTimeout);
        const int code = status.get_code();
        return status || code == ENOENT || code == ESRCH || code == EIO || channel.has_no_daemon();
      },
      kUnavailableTimeout, kRetryDelay);
  return status;
}

}  // namespace mayfly
