#include "staging/archive/change_fence.h"

#include <future>

namespace mayfly::staging {
namespace {

constexpr Duration kRefreshInterval = 250ms;
/// A sole survivor has no lease. The other member can replace it only after a longer silence.
constexpr Duration kSoleSurvivorValidity = 1s;

thread_local ChangeFence* thread_fence = nullptr;

}  // namespace

NodeLeaseGate::NodeLeaseGate(Executor& executor, const Membership& membership)
    : executor_(executor), membership_(membership) {
  executor.spawn(refresh_periodically());
}

uint64_t NodeLeaseGate::refresh_term() {
  const TimePoint now = executor_.get_time();
  return gate_.extend_deadline(membership_.is_sole_survivor() ? now + kSoleSurvivorValidity
                                                              : membership_.get_lease_expiry());
}

Task<> NodeLeaseGate::refresh_periodically() {
  while (true) {
    refresh_term();
    co_await sleep_for(kRefreshInterval);
  }
}

ChangeFence::Scope::Scope(ChangeFence* fence) { thread_fence = fence; }
ChangeFence::Scope::~Scope() { thread_fence = nullptr; }

int ChangeFence::run_call(const std::string& path, PathCall call) {
  ChangeFence* const fence = thread_fence;
  if (fence == nullptr) return call(path.c_str());
  do {
    if (const std::optional<int> result =
            fence->gate_.get_gate().run_call(fence->term_, path, call))
      return *result;
  } while (fence->wait_for_confirmation());
  errno = ECANCELED;
  return -1;
}

bool ChangeFence::wait_for_confirmation() {
  const auto is_confirmed = std::make_shared<std::promise<bool>>();
  std::future<bool> future = is_confirmed->get_future();
  executor_.post([this, is_confirmed] {
    executor_.spawn(confirm_term([is_confirmed](bool value) { is_confirmed->set_value(value); }));
  });
  return future.get();
}

Task<> ChangeFence::confirm_term(std::function<void(bool)> on_result) {
  const uint64_t term = gate_.refresh_term();
  const Status status = co_await confirm_();
  if (status) term_ = term;
  on_result(status.is_ok());
}

}  // namespace mayfly::staging
