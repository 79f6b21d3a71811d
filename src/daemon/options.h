#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "runtime/tcp/address.h"
#include "staging/archive/archive_limits.h"

namespace mayfly {

inline constexpr uint32_t kMaxNodeCount = 4096;

/// The environment variable in which a launcher passes the secret to its daemons.
inline constexpr const char* kSecretVariable = "MAYFLY_SECRET";

/// A number of bytes, or a percentage of what a node has. At most one field is not 0.
struct Size {
  uint64_t bytes = 0;
  double percent = 0;

  uint64_t to_bytes(uint64_t available_bytes) const {
    return bytes + static_cast<uint64_t>(static_cast<double>(available_bytes) * percent / 100);
  }
};

/// Inclusive. The range from 0 to 0 lets the kernel choose.
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

/// The options that all daemons of a store share (docs/command-line.md). Paths are absolute.
struct ClusterSettings {
  uint32_t node_count = 0;      ///< 0 leaves it to the launcher.
  uint32_t min_node_count = 0;  ///< 0 requires all nodes.
  Size memory{.percent = 50};
  std::optional<Size> disk;
  std::filesystem::path state_directory;
  std::filesystem::path mount_directory;
  /// Empty for each node's temporary directory.
  std::vector<std::filesystem::path> disk_directories;
  std::filesystem::path log_directory;  ///< Empty for logs that teardown removes.
  Duration deadline = 30s;
  Duration io_timeout = 60s;
  /// How long applications may still use the store after a termination signal.
  std::optional<Duration> grace_period;
  /// `write` returns once this node's daemon has the data. Small writes to one file become 1.1 to
  /// 1.6 times as fast, and other writes up to 11% slower.
  /// It is off because the death of the writer's node then loses what it has not yet closed or
  /// synchronized. Turn it on for jobs that check `close` and rewrite unfinished files after a
  /// fault. See journal/write-behind.md.
  bool uses_write_behind = false;
  std::string failure_domain_rule;  ///< See `parse_domain_rule`. Empty for the default.
  std::string interface;
  PortRange ports;
  std::string s3_interface;  ///< Empty for the loopback address.
  PortRange s3_ports;
  uint32_t thread_count = 0;  ///< 0 derives it from the cores.
  ArchiveLimits archive_limits;
};

/// Exactly one of `rendezvous` and `launch_monitor` is set.
struct DaemonOptions {
  ClusterSettings settings;
  NodeId rank;
  std::optional<Address> rendezvous;
  std::optional<Address> launch_monitor;
  std::string secret_file;       ///< Empty for `kSecretVariable`.
  std::string first_start_file;  ///< See daemon/first_start.h.
  bool is_detached = false;      ///< See daemon/launcher_loss.h.
};

}  // namespace mayfly
