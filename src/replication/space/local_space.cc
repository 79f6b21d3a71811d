#include "replication/space/local_space.h"

#include "base/partitions.h"

namespace mayfly {

LocalSpace::LocalSpace(Executor& client, const NodeContext& server, SpaceLedger& ledger)
    : server_(server.executor),
      store_(server.store),
      ledger_(ledger),
      max_age_(&client == &server_ ? 0ms : 1ms) {}

const LocalSpace::Estimate& LocalSpace::get_estimate() {
  if (const TimePoint now = server_.get_time(); now >= estimate_expiry_) {
    estimate_expiry_ = now + max_age_;
    server_.run_locked([this] { estimate_ = {store_.get_usage(), ledger_.get_free_space()}; });
  }
  return estimate_;
}

bool LocalSpace::has_application_space(Space amount) const {
  return call_locked(server_, [&] { return ledger_.has_application_space(amount); });
}

Space LocalSpace::get_unused_space() const {
  return call_locked(server_, [this] { return ledger_.get_unused_space(); });
}

Task<Result<GetApplicationSpace::Reply>> LocalSpace::sample_application_space() {
  return run_on(server_, [this] { return ledger_.sample_application_space(); });
}

GetApplicationSpace::Reply LocalSpace::get_last_sample() const {
  return call_locked(server_, [this] { return ledger_.get_last_sample(); });
}

void LocalSpace::charge_metadata(int64_t delta_bytes) {
  server_.run_locked([&] { store_.charge_metadata(delta_bytes); });
}

void LocalSpace::set_borrowed_memory(uint64_t bytes) {
  server_.run_locked([&] { store_.set_borrowed_memory(bytes); });
}

void LocalSpace::set_lending_threshold(uint64_t bytes) {
  server_.run_locked([&] { ledger_.set_lending_threshold(bytes); });
}

Task<> LocalSpace::wait_for_memory() {
  return run_on(server_, [this] { return store_.wait_for_memory(); });
}

std::optional<Credit> LocalSpace::try_lend_memory(uint64_t bytes) {
  const TimePoint now = server_.get_time();
  if (now < refusal_expiry_) return std::nullopt;
  std::optional<Credit> loan =
      call_locked(server_, [&] { return store_.try_lend_memory(LoanPurpose::kReadahead, bytes); });
  if (!loan) refusal_expiry_ = now + max_age_;
  return loan;
}

}  // namespace mayfly
