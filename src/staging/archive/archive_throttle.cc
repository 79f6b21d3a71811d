#include "staging/archive/archive_throttle.h"

#include <algorithm>

namespace mayfly {
namespace {

/// Keeps a grantor's message rate independent of the node count.
constexpr uint32_t kNodesPerGrantor = 16;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kActivityWindow = 50ms;
/// Long, because hashing spreads demanded reads: this node's stand for those of all nodes.
constexpr Duration kDemandWindow = 3s;

}  // namespace

/// Returns after the permit was granted and released.
struct ArchiveThrottle::RequestPermit {
  static constexpr std::string_view kName = "staging.RequestPermit";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  PermitId permit;
  ArchiveOperation operation;
};

/// Returns when the operation has ended. Fails with EALREADY if it does not wait for a permit.
struct ArchiveThrottle::GrantPermit {
  static constexpr std::string_view kName = "staging.GrantPermit";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  PermitId permit;
};

ArchiveThrottle::ArchiveThrottle(Executor& executor, Endpoint& endpoint,
                                 const Membership& membership, BlockingRunner& runner,
                                 ArchiveThrottleOptions options)
    : executor_(executor),
      endpoint_(endpoint),
      membership_(membership),
      runner_(runner),
      options_(std::move(options)),
      background_queue_(executor, {}),
      thread_queue_(executor, {.concurrency = options_.thread_count}),
      grantor_queue_(executor, options_.limits, AdmissionQueue::DrainPolicy::kMinimumShare),
      request_count_(endpoint.get_self().value) {
  endpoint.handle_calls<RequestPermit>([this](CallContext& context, RequestPermit request) {
    return serve_request(context.sender, request);
  });
  endpoint.handle_calls<GrantPermit>(
      [this](CallContext&, GrantPermit grant) { return serve_grant(grant); });
}

Task<> ArchiveThrottle::run_callback(ArchiveOperation operation, Callback function,
                                     std::stop_token promotion) {
  update_background_limit();
  std::optional<AdmissionQueue::Slot> background_slot;
  if (operation.priority == ArchivePriority::kBackground)
    background_slot = co_await background_queue_.acquire_slot(operation, promotion);
  auto thread_slot = co_await thread_queue_.acquire_slot(operation, promotion);
  if (!thread_slot) {
    operation.priority = ArchivePriority::kDemand;
    promotion = {};
    thread_slot = co_await thread_queue_.acquire_slot(operation);
  }
  // An import's first names precede the job's first reads, which would find the archive saturated.
  const bool is_first_demand = demand_active_until_ == TimePoint::min();
  if (operation.priority == ArchivePriority::kDemand &&
      (operation.byte_count != 0 || is_first_demand)) {
    demand_active_until_ = executor_.get_time() + kDemandWindow;
    update_background_limit();
  }
  std::optional<PermitId> permit;
  if (!options_.limits.is_unlimited()) permit = co_await acquire_permit(operation, promotion);
  const auto running = running_permits_.emplace(++started_count_, permit).first;
  co_await runner_.run_callback(std::move(function));
  ++finished_count_;
  if (running->second) release_permit(*running->second);
  running_permits_.erase(running);
  thread_queue_.release_slot(*thread_slot);
  if (background_slot) background_queue_.release_slot(*background_slot);
}

Task<> ArchiveThrottle::run_probe(Callback function) {
  co_await runner_.run_callback(std::move(function));
  ++finished_count_;
}

void ArchiveThrottle::release_running_permits() {
  for (auto& [serial, permit] : running_permits_) {
    if (permit) release_permit(*permit);
    permit.reset();
  }
}

void ArchiveThrottle::update_background_limit() {
  const uint64_t io_count = options_.get_application_io_count();
  if (std::exchange(application_io_count_, io_count) != io_count) {
    application_active_until_ = executor_.get_time() + kActivityWindow;
  }
  uint32_t concurrency = options_.thread_count * 3 / 4;
  if (executor_.get_time() < application_active_until_)
    concurrency = std::max(1U, options_.thread_count / 4);
  if (executor_.get_time() < demand_active_until_) concurrency = 1;
  background_queue_.set_limits({.concurrency = concurrency});
}

uint32_t ArchiveThrottle::count_grantors() const {
  const auto count = static_cast<uint32_t>(
      divide_rounding_up(membership_.get_view().get_member_count(), kNodesPerGrantor));
  return options_.limits.concurrency == 0 ? count : std::min(count, options_.limits.concurrency);
}

NodeId ArchiveThrottle::choose_grantor() {
  if (membership_.is_sole_survivor()) return endpoint_.get_self();
  return membership_.get_view().get_members()[++request_count_ % count_grantors()];
}

Task<ArchiveThrottle::PermitId> ArchiveThrottle::acquire_permit(ArchiveOperation operation,
                                                                std::stop_token promotion) {
  const PermitId id{executor_.get_random()};
  Permit& permit = permits_[id];
  executor_.spawn(request_until_granted({id, operation}));
  // The first of the two requests that is granted counts.
  const std::stop_callback request_on_promotion(promotion, [&] {
    // Only one of them may use the drain's share.
    executor_.spawn(request_until_granted({id, {ArchivePriority::kDemand, operation.byte_count}}));
  });
  while (!permit.is_granted) co_await permit.changed.wait();
  co_return id;
}

void ArchiveThrottle::release_permit(PermitId permit) {
  permits_.extract(permit).mapped().changed.notify_all();
}

Task<> ArchiveThrottle::request_until_granted(RequestPermit request) {
  while (true) {
    std::ignore = co_await endpoint_.call(choose_grantor(), request);
    const auto found = permits_.find(request.permit);
    if (found == permits_.end() || found->second.is_granted) co_return;
    co_await sleep_for(kRetryDelay);
  }
}

Task<Status> ArchiveThrottle::serve_request(NodeId sender, RequestPermit request) {
  const uint32_t grantor_count = count_grantors();
  grantor_queue_.set_limits({divide_rounding_up(options_.limits.bytes_per_second, grantor_count),
                             options_.limits.concurrency / grantor_count});
  const auto slot = co_await grantor_queue_.acquire_slot(request.operation);
  // Each call to an evicted node would hold the slot until the endpoint gives up on the node.
  const bool is_used =
      membership_.get_view().is_member(sender) &&
      (co_await endpoint_.call(sender, GrantPermit{request.permit})).get_code() != EALREADY;
  grantor_queue_.release_slot(*slot, is_used ? 0 : request.operation.byte_count);
  co_return {};
}

Task<Status> ArchiveThrottle::serve_grant(GrantPermit grant) {
  const auto found = permits_.find(grant.permit);
  if (found == permits_.end() || std::exchange(found->second.is_granted, true)) {
    co_return Error{EALREADY};
  }
  found->second.changed.notify_all();
  co_await found->second.changed.wait();
  co_return {};
}

}  // namespace mayfly
