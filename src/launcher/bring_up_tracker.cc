#include "launcher/bring_up_tracker.h"

#include <algorithm>

#include "daemon/options.h"
#include "daemon/system.h"
#include "runtime/rendezvous/rendezvous.h"

namespace mayfly {
namespace {

/// The daemons give up this much earlier, so that their more precise verdict arrives in time.
constexpr Duration kVerdictMargin = 250ms;

}  // namespace

BringUpTracker::BringUpTracker(FileDescriptor listener, std::vector<Listener> fast_listeners,
                               const Secret& secret, uint32_t node_count, TimePoint deadline)
    : daemon_deadline_(deadline - std::min(kVerdictMargin, (deadline - get_steady_time()) / 4)),
      has_started_(std::max(node_count, 1U)) {
  const std::lock_guard lock(mutex_);
  start_server(std::move(listener), secret);
  for (Listener& fast_listener : fast_listeners) {
    fast_addresses_.push_back(fast_listener.address);
    start_server(std::move(fast_listener.socket), secret);
  }
}

void BringUpTracker::start_server(FileDescriptor listener, const Secret& secret) {
  const auto open_session = [this] {
    return ControlServer::make_session<LaunchMonitorRequest>(
        [this](const auto& request, const Responder& respond) {
          const std::lock_guard lock(mutex_);
          serve_request(request, respond);
        });
  };
  servers_.emplace_back(std::move(listener), ControlService::kLaunchMonitor, secret, kMaxNodeCount,
                        open_session);
}

std::optional<Result<NodeTable>> BringUpTracker::get_verdict() const {
  const std::lock_guard lock(mutex_);
  return verdict_;
}

std::string BringUpTracker::get_slurm_step_id() const {
  const std::lock_guard lock(mutex_);
  return slurm_step_id_;
}

Error BringUpTracker::make_timeout_error() const {
  const std::lock_guard lock(mutex_);
  std::vector<size_t> missing_ranks;
  for (size_t rank = 0; rank < has_started_.size(); ++rank) {
    if (!has_started_[rank]) missing_ranks.push_back(rank);
  }
  if (missing_ranks.empty()) return {ETIMEDOUT, "no verdict at the deadline from rank 0"};
  return {ETIMEDOUT, "missing at the deadline: " + format_ranks(missing_ranks)};
}

void BringUpTracker::serve_request(const ProbeNetwork& /*request*/, const Responder& respond) {
  respond(encode(Status()));
}

void BringUpTracker::serve_request(const LocateRendezvous& request, const Responder& respond) {
  if (request.rank.value >= request.node_count || request.node_count > kMaxNodeCount) {
    return respond(encode(Status(Error{EINVAL})));
  }
  has_started_.resize(std::max<size_t>(has_started_.size(), request.node_count));
  has_started_[request.rank.value] = true;
  waiting_ranks_.push_back(respond);
  if (request.address && rendezvous_ && !verdict_) verdict_ = Error{EEXIST, "duplicate rank 0"};
  if (!rendezvous_) rendezvous_ = request.address;
  if (!rendezvous_) return;
  const Result<RendezvousLocation> location = RendezvousLocation{
      *rendezvous_, (daemon_deadline_ - get_steady_time()) / 1ms, fast_addresses_};
  for (const Responder& responder : std::exchange(waiting_ranks_, {})) responder(encode(location));
}

void BringUpTracker::serve_request(const ReportBringUp& request, const Responder& respond) {
  if (!verdict_) {
    verdict_ = request.verdict;
    slurm_step_id_ = request.slurm_step_id;
  }
  respond(encode(Status()));
}

}  // namespace mayfly
