#include "fs/cache/cache_lending.h"

#include "fs/cache/block_cache.h"
#include "replication/space/space.h"

namespace mayfly {
namespace {

// Amounts of free space, as multiples of the cache's size.
constexpr uint64_t kLendingThreshold = 2;
constexpr uint64_t kReturnThreshold = 5;
constexpr uint64_t kFastPollingThreshold = 32;

constexpr Duration kFastPollingInterval = 50ms;
constexpr Duration kSlowPollingInterval = 500ms;

uint64_t get_free_bytes(const Client& client) {
  const Space free = client.space.get_unused_space();
  return std::min(free.total_bytes, free.metadata_bytes);
}

}  // namespace

Task<> lend_cache_memory(Client& client) {
  const uint64_t cache_bytes = client.node.budget.block_cache_bytes;
  while (true) {
    client.space.set_lending_threshold(kLendingThreshold * cache_bytes);
    while (get_free_bytes(client) >= kLendingThreshold * cache_bytes) {
      const bool is_near = get_free_bytes(client) < kFastPollingThreshold * cache_bytes;
      co_await sleep_for(is_near ? kFastPollingInterval : kSlowPollingInterval);
    }
    client.space.set_borrowed_memory(co_await client.blocks.suspend_table());
    client.space.set_lending_threshold(0);
    while (get_free_bytes(client) < kReturnThreshold * cache_bytes) {
      co_await sleep_for(kSlowPollingInterval);
    }
    client.space.set_borrowed_memory(0);
    co_await client.space.wait_for_memory();
    client.blocks.resume_table();
  }
}

}  // namespace mayfly
