#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/ids.h"
#include "base/units.h"
#include "runtime/rendezvous/domain_assignment.h"
#include "runtime/tcp/address.h"
#include "runtime/tcp/secret.h"

namespace mayfly {

struct RendezvousOptions {
  Address address;  ///< Where rank 0 listens.
  NodeId rank;
  uint32_t node_count = 1;
  Duration timeout = 30s;         ///< For all phases together, counted from `create`.
  int interrupt_descriptor = -1;  ///< A wait fails with EINTR once this is readable. Never read.
  uint32_t min_node_count = 0;    ///< 0 requires all ranks. Only rank 0's value counts.
  /// On rank 0, returns those of the given ranks whose daemons do not answer. May be empty.
  std::function<std::vector<NodeId>(const std::vector<NodeId>&)> find_silent_ranks;
};

/// What a rank tells the others about itself.
struct Registration {
  std::string listen_address;  ///< The numeric HOST:PORT of the rank's transport.
  std::string host_name;
  std::string fingerprint;  ///< The options that must agree, as text for an error message.
  std::string mount_directory;
  std::string domain_name;  ///< See `NodeLocation`.
  std::string switch_name;
  /// Alternatives to `listen_address`, by network, fastest first; empty for one that the rank
  /// lacks. The roster has the addresses in the first network that all its ranks have.
  std::vector<std::string> fast_addresses;
};

inline constexpr uint32_t kExcludedHostIndex = UINT32_MAX;

/// All registrations, indexed by rank. An excluded rank has no address.
struct Roster {
  std::vector<std::string> addresses;
  /// Hosts are numbered from 0, by their lowest rank. An excluded rank has `kExcludedHostIndex`.
  std::vector<uint32_t> host_indexes;
  std::vector<uint32_t> mount_user_counts;    ///< Ranks with the same host and `mount_directory`.
  std::vector<std::string> exclusion_causes;  ///< Empty for the ranks that take part.
  DomainAssignment domains;
};

/// The error code for a roster that has lost a rank. The caller must end its daemon, and start
/// again with `register_rank`.
inline constexpr int kRosterChanged = ERESTART;

/// Formats ascending ranks as "rank 3" or "ranks 1, 4-7".
std::string format_ranks(const std::vector<size_t>& ranks);

/// One rank's part in bring-up: `register_rank`, `report_started` (on all ranks or on none), then
/// `report_ready`. `report_failure` may replace any call. After an error other than
/// `kRosterChanged`, no call may follow.
///
/// While `min_node_count` ranks remain, rank 0 excludes any other rank that fails, or that has not
/// completed a phase within half of the time that remained at its start. Only that rank fails.
///
/// The calls block and start no thread, so the process may fork between them; the child must
/// destroy its copy or call exec. Rank 0 serves the others only during its own calls. An error's
/// message names the ranks and the cause, and is the same on all ranks that reach rank 0. Not
/// thread-safe.
class Rendezvous {
 public:
  /// Rank 0 serves on `listener`, or binds `options.address` if there is none.
  static Result<std::unique_ptr<Rendezvous>> create(const RendezvousOptions& options,
                                                    const Secret& secret,
                                                    FileDescriptor listener = {});
  virtual ~Rendezvous() = default;

  /// Waits until all ranks have registered.
  virtual Result<Roster> register_rank(const Registration& registration) = 0;

  /// Waits until all ranks have started their daemons, and returns each rank's `details`.
  virtual Result<std::vector<std::string>> report_started(const std::string& details) = 0;

  /// Waits until all ranks are ready.
  virtual Status report_ready() = 0;

  /// Excludes this rank or fails bring-up on all ranks. Returns the verdict: "rank R: `cause`",
  /// unless another failure came first.
  virtual Error report_failure(const Error& cause) = 0;
};

}  // namespace mayfly
