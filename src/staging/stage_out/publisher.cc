#include "staging/stage_out/publisher.h"

namespace mayfly::staging {
namespace {

constexpr Duration kMinProgressInterval = 250ms;
constexpr Duration kCollectionDelayPerNode = 2ms;

/// Repeats `request` until it has an outcome, and revokes `attempt` if that is an error.
template <typename Request>
Task<> call_coordinator(Endpoint& endpoint, Attempt& attempt, Request request) {
  while (attempt.check_active()) {
    const Status status = co_await endpoint.call(attempt.get_job().coordinator, request);
    if (status) co_return;
    if (status.get_code() != kOutcomeUnknown) co_return attempt.mark_revoked();
    co_await sleep_for(kCancellationPollInterval);
  }
}

}  // namespace

Task<Status> Publisher::publish_events(Attempt& attempt, std::vector<ReportEvent> events,
                                       std::optional<AttemptId> revoked_attempt) {
  const AttemptId root_attempt = attempt.get_lineage().front();
  Stream& stream = streams_[root_attempt];
  ++stream.user_count;
  co_await send_events(attempt, stream.mutex,
                       {.lineage = attempt.get_lineage(),
                        .sender_lease = attempt.get_lease(),
                        .events = std::move(events),
                        .revoked_attempt = revoked_attempt});
  if (--stream.user_count == 0) streams_.erase(root_attempt);
  co_return attempt.check_active();
}

Task<> Publisher::send_events(Attempt& attempt, CreditPool& mutex, PublishEvents request) {
  const Credit lock = co_await mutex.acquire(1);
  request.sequence = ++last_sequence_;
  co_await call_coordinator(environment_.endpoint, attempt, std::move(request));
}

Task<Status> Publisher::confirm_client(Attempt& attempt) {
  co_await call_coordinator(environment_.endpoint, attempt,
                            ConfirmClient{attempt.get_lineage().front()});
  co_return attempt.check_active();
}

Duration Publisher::get_collection_delay(Duration min_delay) const {
  const uint32_t node_count = environment_.membership.get_view().get_node_count();
  return std::clamp<Duration>(kCollectionDelayPerNode * node_count, min_delay, 1s);
}

void Publisher::add_progress(const Attempt& attempt, const Progress& increment) {
  if (unsent_progress_.empty()) environment_.executor.spawn(send_progress_later());
  const std::pair key(attempt.get_job().coordinator, attempt.get_lineage().front());
  unsent_progress_[key].add_counters(increment);
}

Task<> Publisher::send_progress_later() {
  co_await sleep_for(get_collection_delay(kMinProgressInterval));
  for (const auto& [key, increment] : std::exchange(unsent_progress_, {})) {
    environment_.endpoint.send(key.first, AddProgress{key.second, increment});
  }
}

}  // namespace mayfly::staging
