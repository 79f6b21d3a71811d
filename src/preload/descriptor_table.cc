#include "preload/descriptor_table.h"

namespace mayfly::preload {
namespace {

constexpr size_t kMaxDescriptionCount = 4096;

struct PooledDescription : Description {
  uint32_t reference_count = 0;
  uint32_t descriptor_count = 0;
  PooledDescription* next_free = nullptr;
};

struct Pool {
  client::Mutex mutex;  ///< Guards the pool, the counts of its elements, and changes of `entries`.
  size_t used_count = 0;
  PooledDescription* first_free = nullptr;
};

constinit Pool pool;
// Raw zeroed storage takes no room in the library's file, and no memory until it is used.
using DescriptionStorage = std::array<std::byte, sizeof(PooledDescription)>;
alignas(
    PooledDescription) constinit std::array<DescriptionStorage, kMaxDescriptionCount> storage = {};
constinit std::array<std::atomic<PooledDescription*>, kMaxDescriptorCount> entries;
constinit std::atomic<int> descriptor_limit;

}  // namespace

void DescriptionReleaser::operator()(Description* description) const {
  auto& pooled = static_cast<PooledDescription&>(*description);
  if (const std::lock_guard lock(pool.mutex); --pooled.reference_count > 0) return;
  pooled.file.close();
  const std::lock_guard lock(pool.mutex);
  pooled.next_free = std::exchange(pool.first_free, &pooled);
}

DescriptionRef create_description() {
  const std::lock_guard lock(pool.mutex);
  if (pool.first_free == nullptr && pool.used_count == storage.size()) return nullptr;
  PooledDescription* const pooled =
      pool.first_free != nullptr
          ? std::exchange(pool.first_free, pool.first_free->next_free)
          : reinterpret_cast<PooledDescription*>(&storage[pool.used_count++]);
  std::construct_at(pooled)->reference_count = 1;
  return DescriptionRef(pooled);
}

bool is_tracked(int descriptor) {
  return descriptor >= 0 && descriptor < descriptor_limit && entries[descriptor] != nullptr;
}

int get_descriptor_limit() { return descriptor_limit; }

DescriptionRef find_description(int descriptor) {
  if (!is_tracked(descriptor)) return nullptr;
  const std::lock_guard lock(pool.mutex);
  PooledDescription* const pooled = entries[descriptor];
  if (pooled != nullptr) ++pooled->reference_count;
  return DescriptionRef(pooled);
}

bool is_descriptor_of(int descriptor, const Description& description) {
  return entries[descriptor] == &description &&
         client::identify_descriptor(descriptor) == description.identity;
}

DescriptionRef exchange_description(int descriptor, Description* description) {
  const std::lock_guard lock(pool.mutex);
  auto* const pooled = static_cast<PooledDescription*>(description);
  if (pooled != nullptr) {
    ++pooled->reference_count;
    ++pooled->descriptor_count;
    descriptor_limit = std::max<int>(descriptor_limit, descriptor + 1);
  }
  PooledDescription* const earlier = entries[descriptor].exchange(pooled);
  if (earlier != nullptr) --earlier->descriptor_count;
  return DescriptionRef(earlier);
}

bool has_descriptors(const Description& description) {
  const std::lock_guard lock(pool.mutex);
  return static_cast<const PooledDescription&>(description).descriptor_count > 0;
}

void reset_descriptor_table() {
  std::fill_n(entries.begin(), descriptor_limit.exchange(0), nullptr);
  std::construct_at(&pool);
}

}  // namespace mayfly::preload
