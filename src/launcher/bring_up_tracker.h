#pragma once

#include <list>
#include <mutex>

#include "base/units.h"
#include "daemon/control_server.h"
#include "daemon/listeners.h"

namespace mayfly {

/// The launch monitor's service to starting daemons. Only the launcher decides where rank 0 runs,
/// so rank 0 leaves the rendezvous address here, and the other ranks ask for it. Thread-safe.
class BringUpTracker {
 public:
  /// `node_count` may be 0 if the launcher decides it. Daemons probe `fast_listeners`.
  BringUpTracker(FileDescriptor listener, std::vector<Listener> fast_listeners,
                 const Secret& secret, uint32_t node_count, TimePoint deadline);

  /// Returns the first verdict that a daemon has reported.
  std::optional<Result<NodeTable>> get_verdict() const;

  /// Returns the step of the daemon that sent the verdict, or an empty string.
  std::string get_slurm_step_id() const;

  /// Describes a bring-up that has no verdict at its deadline.
  Error make_timeout_error() const;

 private:
  using Responder = ControlServer::Responder;

  void start_server(FileDescriptor listener, const Secret& secret);
  static void serve_request(const ProbeNetwork& request, const Responder& respond);
  void serve_request(const LocateRendezvous& request, const Responder& respond);
  void serve_request(const ReportBringUp& request, const Responder& respond);

  const TimePoint daemon_deadline_;
  mutable std::mutex mutex_;
  std::vector<bool> has_started_;  ///< For each rank.
  std::optional<Address> rendezvous_;
  std::vector<Responder> waiting_ranks_;
  std::optional<Result<NodeTable>> verdict_;
  std::string slurm_step_id_;
  std::vector<Address> fast_addresses_;
  std::list<ControlServer> servers_;
};

}  // namespace mayfly
