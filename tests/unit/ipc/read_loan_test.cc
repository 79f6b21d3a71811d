#include "frontend/ipc/read_loan.h"

#include <cstring>

#include <gtest/gtest.h>

#include "base/shared_pages.h"
#include "frontend/ipc/shared_memory.h"

namespace mayfly::ipc {
namespace {

constexpr size_t kPageCount = 4;

/// Returns a client's view of the pool, whose first page holds the reference counts.
std::span<const std::byte> get_region() {
  static const SharedMemory memory = [] {
    SharedMemory created =
        *SharedMemory::create("pages", (1 + kPageCount) * kBlockSize, ClientAccess::kReadOnly);
    EXPECT_TRUE(create_shared_pages(created.mapping.get_bytes()));
    return created;
  }();
  return memory.mapping.get_bytes();
}

struct ReadLoanTest : testing::Test {
  void add_block(Buffer buffer, uint64_t offset, uint16_t skip, uint16_t length, char value) {
    std::memset(buffer.data(), 0, buffer.size());
    std::memset(buffer.data() + skip, value, length);
    data.blocks.push_back({offset, skip, length, 0, std::move(buffer)});
  }

  bool lend_data(uint64_t offset) {
    return lend_pages(data, offset, loan, std::as_writable_bytes(std::span(table)));
  }

  std::string_view get_lent_text(size_t index, size_t length) const {
    return {reinterpret_cast<const char*>(&region[table.at(index)]), length};
  }

  const std::span<const std::byte> region = get_region();
  ReadResult data;
  ReadLoan loan;
  std::array<uint32_t, 2 * kPageCount> table = {};
};

TEST_F(ReadLoanTest, OnlyBlocksOutsideThePoolAreCopied) {
  add_block(try_allocate_shared_buffer(), kBlockSize - 2, kBlockSize - 2, 2, 'a');
  add_block(Buffer::allocate(1), 2 * kBlockSize, 0, 1, 'b');
  add_block(Buffer::allocate(kBlockSize), 2 * kBlockSize + 2, 2, 1, 'c');
  data.length = 2 + kBlockSize + 3;
  EXPECT_EQ(count_unshared_bytes(data), kBlockSize + 3);
  ASSERT_TRUE(lend_data(kBlockSize - 2));
  EXPECT_EQ(loan.pages.front().data(), data.blocks.front().buffer.data());
  data.blocks.clear();
  EXPECT_EQ(get_lent_text(0, 2), "aa");
  EXPECT_EQ(get_lent_text(1, kBlockSize), std::string(kBlockSize, '\0'));
  EXPECT_EQ(get_lent_text(2, 3), std::string_view("b\0c", 3));
}

TEST_F(ReadLoanTest, PagesAreFreeOnlyAfterTheirLoan) {
  data.length = (kPageCount + 1) * kBlockSize;
  EXPECT_FALSE(lend_data(0));
  loan = {};
  data.length = kPageCount * kBlockSize;
  EXPECT_TRUE(lend_data(0));
  EXPECT_EQ(try_allocate_shared_buffer().size(), 0);
  loan = {};
  EXPECT_EQ(try_allocate_shared_buffer().size(), kBlockSize);
}

}  // namespace
}  // namespace mayfly::ipc
