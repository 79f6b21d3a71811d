#include "frontend/ipc/session_budget.h"

#include <vector>

#include <gtest/gtest.h>

namespace mayfly::ipc {
namespace {

TEST(SessionBudgetTest, ServesGuaranteedCountWithinItsMemory) {
  for (const uint64_t memory_bytes : {3 * kMiB, 20 * kMiB, kGiB}) {
    SessionBudget budget(memory_bytes);
    std::vector<SessionBudget::Reservation> reservations;
    uint64_t reserved_bytes = 0;
    while (SessionBudget::Reservation reservation = budget.reserve_region()) {
      reserved_bytes += SessionBudget::get_region_size(reservation);
      reservations.push_back(std::move(reservation));
    }
    EXPECT_GE(reservations.size(), SessionBudget::kGuaranteedSessionCount);
    EXPECT_LE(reserved_bytes, memory_bytes);
    const uint64_t first_size = SessionBudget::get_region_size(reservations.front());
    reservations.clear();
    EXPECT_EQ(SessionBudget::get_region_size(budget.reserve_region()), first_size);
  }
}

TEST(SessionBudgetTest, GuaranteedBuffersGrowWithTheMemory) {
  for (const auto& [memory_bytes, buffer_size] :
       {std::pair{10 * kMiB, 64 * kKiB}, {45 * kMiB, 256 * kKiB}, {kGiB, kMaxBufferSize}}) {
    SessionBudget budget(memory_bytes);
    std::vector<SessionBudget::Reservation> reservations;
    while (reservations.size() < SessionBudget::kGuaranteedSessionCount) {
      reservations.push_back(budget.reserve_region());
      EXPECT_GE(SessionBudget::get_region_size(reservations.back()),
                sizeof(SessionHeader) + buffer_size);
    }
    EXPECT_GE(SessionBudget::get_region_size(reservations.front()), kMiB);
  }
}

}  // namespace
}  // namespace mayfly::ipc
