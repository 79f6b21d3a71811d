#include "fs/api/client_memory.h"

#include <spdlog/spdlog.h>

#include "replication/space/local_space.h"
#include "replication/space/space.h"

namespace mayfly {
namespace {

/// This much belongs to `MemoryBudget::overhead_bytes`, and is not taken from the store.
constexpr uint64_t kBaseBytes = kMiB;
constexpr uint64_t kChargeUnit = 64 * kKiB;

// Parts of the RAM tier, as divisors.
constexpr uint64_t kLimitDivisor = 2;
constexpr uint64_t kSpareDivisor = 16;
constexpr uint64_t kGuaranteeDivisor = 64;

constexpr Duration kLogInterval = 1min;

int64_t get_store_charge(uint64_t used_bytes) {
  const uint64_t excess_bytes = used_bytes - std::min(used_bytes, kBaseBytes);
  return static_cast<int64_t>(divide_rounding_up(excess_bytes, kChargeUnit) * kChargeUnit);
}

}  // namespace

bool ClientCharge::try_set_bytes(uint64_t bytes) {
  const uint64_t old_bytes = memory_.get_deleter().bytes;
  if (bytes > old_bytes && !memory_->has_space(bytes - old_bytes)) return false;
  set_bytes(bytes);
  return true;
}

void ClientCharge::set_bytes(uint64_t bytes) {
  memory_->replace_bytes(std::exchange(memory_.get_deleter().bytes, bytes), bytes);
}

void ClientCharge::Releaser::operator()(ClientMemory* memory) const {
  memory->replace_bytes(bytes, 0);
}

ClientMemory::ClientMemory(const NodeContext& context, LocalSpace& space)
    : context_(context), space_(space) {}

bool ClientMemory::has_space(uint64_t bytes) const {
  const uint64_t store_bytes = context_.budget.store_bytes;
  if (used_bytes_ + bytes > kBaseBytes + store_bytes / kLimitDivisor) return false;
  if (used_bytes_ + bytes <=
      std::max(kBaseBytes, admitted_bytes_) + store_bytes / kGuaranteeDivisor) {
    return true;
  }
  return space_.has_application_space({bytes, bytes});
}

bool ClientMemory::has_spare_space(uint64_t bytes) const {
  if (used_bytes_ + bytes <= kBaseBytes) return true;
  const uint64_t spare_bytes = context_.budget.store_bytes / kSpareDivisor;
  return used_bytes_ + bytes <= kBaseBytes + spare_bytes &&
         fits_in({spare_bytes, spare_bytes}, space_.get_estimate().free);
}

Result<ClientCharge> ClientMemory::try_charge(uint64_t bytes, int error_code,
                                              std::string_view subject) {
  ClientCharge charge(*this);
  if (charge.try_set_bytes(bytes)) return charge;
  return report_refusal(error_code, subject);
}

Error ClientMemory::report_refusal(int error_code, std::string_view subject) {
  Error error = make_error(error_code,
                           "{} is refused: open files, listings and requests already hold {} MiB, "
                           "which is all that --memory and the store's free space allow",
                           subject, used_bytes_ / kMiB);
  if (const TimePoint now = context_.executor.get_time(); now >= next_log_time_) {
    next_log_time_ = now + kLogInterval;
    spdlog::warn(error.message);
  }
  return error;
}

void ClientMemory::replace_bytes(uint64_t old_bytes, uint64_t new_bytes) {
  const int64_t old_charge = get_store_charge(used_bytes_);
  used_bytes_ += new_bytes - old_bytes;
  const int64_t delta_bytes = get_store_charge(used_bytes_) - old_charge;
  if (delta_bytes != 0) space_.charge_metadata(delta_bytes);
  if (used_bytes_ < admitted_bytes_ || (delta_bytes > 0 && space_.has_application_space({1, 1}))) {
    admitted_bytes_ = used_bytes_;
  }
}

}  // namespace mayfly
