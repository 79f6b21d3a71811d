#include "frontend/fuse/page_cache/shared_bases.h"

#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

class SharedBasesTest : public SimulatedStoreTest {
 protected:
  static constexpr FileId kFile = {7};

  SharedBasesTest() {
    bases.set_client_memory(memory);
    bases.add_file(kFile);
  }

  ~SharedBasesTest() override {
    bases.remove_file(kFile);
    local.run_task(sleep_for(1s));
    EXPECT_EQ(memory.get_used_bytes(), 0);
  }

  /// The checksum of each page is its index plus 1.
  Task<> add_pages(size_t count) {
    for (size_t index = 0; index < count; ++index)
      bases.update_base(kFile, index * get_page_size(), index + 1, Page(get_page_size()));
    co_return;
  }

  bool has_page(size_t index) const {
    return bases.find_base(kFile, index * get_page_size(), index + 1) != nullptr;
  }

  ClientMemory& memory = local.get_stack().get_client_memory();
  SharedBases bases{local.get_executor()};
};

TEST_F(SharedBasesTest, KeepsTheNewestCopiesAndLeavesAsMuchMemoryFree) {
  size_t count = 1024;
  for (local.run_task(add_pages(count)); has_page(0); local.run_task(add_pages(count))) count *= 2;
  EXPECT_TRUE(has_page(count - 1));
  EXPECT_EQ(bases.find_base(kFile, (count - 1) * get_page_size(), 1), nullptr);
  EXPECT_TRUE(memory.has_space(memory.get_used_bytes()));
}

TEST_F(SharedBasesTest, ReturnsItsMemoryToOtherClients) {
  local.run_task(add_pages(100));
  local.run_task(sleep_for(1s));
  ASSERT_TRUE(has_page(0));
  ClientCharge other(memory);
  const auto charge_all = [&]() -> Task<> {
    for (uint64_t bytes = 0; other.try_set_bytes(bytes);) bytes += kKiB;
    co_await sleep_for(1s);
    other.set_bytes(0);
  };
  local.run_task(charge_all());
  EXPECT_FALSE(has_page(0));
}

}  // namespace
}  // namespace mayfly
