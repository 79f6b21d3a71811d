#include "client/library/ticket_queue.h"

#include <numeric>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace mayfly::client {
namespace {

TEST(TicketQueueTest, ServesMoreThreadsThanFutexesInOrder) {
  TicketQueue queue;
  std::vector<uint32_t> expected(100);
  std::iota(expected.begin(), expected.end(), queue.take_ticket() + 1);
  std::vector<uint32_t> served;
  {
    std::vector<std::jthread> threads(expected.size());
    for (std::jthread& thread : threads) {
      thread = std::jthread([&, ticket = queue.take_ticket()] {
        EXPECT_TRUE(queue.wait_until_first(ticket, 300s));
        served.push_back(ticket);
        queue.remove_first();
      });
    }
    EXPECT_FALSE(queue.wait_until_first(expected.back(), 1ms));
    EXPECT_FALSE(queue.is_empty());
    queue.remove_first();
  }
  EXPECT_EQ(served, expected);
  EXPECT_TRUE(queue.is_empty());
}

}  // namespace
}  // namespace mayfly::client
