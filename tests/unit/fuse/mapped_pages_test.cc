#include "frontend/fuse/page_cache/mapped_pages.h"

#include "base/planted_bug.h"
#include "fuse/fake_kernel.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

/// Plays the kernel's part for one mapped page, with too little memory for a copy of it.
class MappedPagesTest : public SimulatedStoreTest {
 protected:
  MappedPagesTest() {
    EXPECT_TRUE(remote.run_task(remote_files.write_file(remote_handle, 0, page)));
    EXPECT_TRUE(remote.run_task(remote_files.flush_file(remote_handle)));
    const OpenedFile opened =
        *local.run_task(local_files.open_file(file.id, {.is_writable = true}));
    file.handle = opened.handle;
    cache.add_file(file);
    EXPECT_TRUE(local.run_task(cache.read_pages(file, 0, get_page_size())));
  }

  ~MappedPagesTest() override { local.run_task(sleep_for(1s)); }

  void refresh_page() { EXPECT_TRUE(local.run_task(cache.drop_stale_pages({file.id, 0, kMiB}))); }

  void store_byte(size_t offset) { expected[offset] = page[offset] = std::byte{'l'}; }

  void write_remote_byte(size_t offset) {
    expected[offset] = std::byte{'r'};
    EXPECT_TRUE(
        remote.run_task(remote_files.write_file(remote_handle, offset, {&expected[offset], 1})));
  }

  Task<> write_remote_byte_later(size_t offset, Duration delay) {
    co_await sleep_for(delay);
    expected[offset] = std::byte{'r'};
    EXPECT_TRUE(co_await remote_files.write_file(remote_handle, offset, {&expected[offset], 1}));
  }

  void write_back_during_remote_writes(std::string_view bug = {}) {
    MappedPages copying_cache(local.get_executor(), local_files, kernel, kernel, kMiB);
    copying_cache.add_file(file);
    EXPECT_TRUE(local.run_task(copying_cache.read_pages(file, 0, get_page_size())));
    for (size_t index = 0; index < 500; ++index) {
      store_byte(2 * index);
      remote.get_executor().post([this, index] {
        remote.get_executor().spawn(write_remote_byte_later(2 * index + 1, index * 10us));
      });
    }
    planted_bug = bug;
    EXPECT_TRUE(local.run_task(copying_cache.write_back(file, 0, page)));
    local.run_task(sleep_for(1s));
    planted_bug = {};
  }

  Page read_stored_page() {
    Page stored(get_page_size());
    copy_blocks(remote.run_task(remote_files.read_file(remote_handle, 0, get_page_size()))->blocks,
                0, stored);
    return stored;
  }

  bool is_damaged() { return remote.run_task(remote_files.get_attributes(file.id))->is_damaged; }

  KernelFile file = {.id = create_file("mapped"), .is_writable = true, .is_read_write = true};
  FileHandle remote_handle =
      remote.run_task(remote_files.open_file(file.id, {.is_writable = true}))->handle;
  FakeKernel kernel;
  Page& page = kernel.pages[0] = Page(get_page_size(), std::byte{'.'});
  Page expected = page;
  MappedPages cache{local.get_executor(), local_files, kernel, kernel, kKiB};
};

TEST_F(MappedPagesTest, WritebackKeepsAdjacentBytesOfAnotherNode) {
  store_byte(99);
  write_remote_byte(100);
  EXPECT_TRUE(local.run_task(cache.write_back(file, 0, page)));
  EXPECT_EQ(read_stored_page(), expected);
  EXPECT_FALSE(is_damaged());
}

TEST_F(MappedPagesTest, WritebackKeepsSimultaneousWritesIntoItsGap) {
  write_back_during_remote_writes();
  EXPECT_EQ(read_stored_page(), expected);
}

TEST_F(MappedPagesTest, MergeMustWaitForEarlierWrites) {
  write_back_during_remote_writes("merge_skips_pending_writes");
  EXPECT_NE(read_stored_page(), expected);
}

TEST_F(MappedPagesTest, LaterWritesMustWaitForTheMerge) {
  write_back_during_remote_writes("write_overtakes_merge");
  EXPECT_NE(read_stored_page(), expected);
}

TEST_F(MappedPagesTest, UnknownBaseFailsWithoutWritingAndMarksTheFile) {
  write_remote_byte(98);
  write_remote_byte(100);
  const auto count_written_bytes = [&] { return local.get_stack().get_counters().written_bytes; };
  const uint64_t written_bytes = count_written_bytes();
  store_byte(99);
  EXPECT_EQ(local.run_task(cache.write_back(file, 0, page)).get_code(), EIO);
  EXPECT_EQ(count_written_bytes(), written_bytes);
  EXPECT_TRUE(is_damaged());
  EXPECT_EQ(remote.run_task(remote_files.read_file(remote_handle, 0, 1)).get_code(), 0);
}

TEST_F(MappedPagesTest, RecordsAreEvictedOnlyAfterAnInvalidationAndItsWritebacks) {
  Page payload = page;
  EXPECT_TRUE(local.run_task(cache.read_pages(file, kGiB, payload.size())));
  EXPECT_FALSE(kernel.pages.contains(0));
  EXPECT_TRUE(local.run_task(cache.write_back(file, 0, payload)));
  local.run_task(sleep_for(2 * FakeKernel::kWritebackDuration));
  EXPECT_EQ(local.run_task(cache.write_back(file, 0, payload)).get_code(), EIO);
}

TEST_F(MappedPagesTest, WritebackThatWouldTearAWordFailsUntilThePageIsReadAgain) {
  write_remote_byte(96);
  write_remote_byte(97);
  page[96] = std::byte{'l'};
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(local.run_task(cache.write_back(file, 0, page)).get_code(), EIO);
  }
  EXPECT_EQ(read_stored_page(), expected);
}

TEST_F(MappedPagesTest, WriteChangesTheBaseOnlyIfItsPageWasNotReplaced) {
  MappedPages large_cache(local.get_executor(), local_files, kernel, kernel, kMiB);
  large_cache.add_file(file);
  const std::array bytes{std::byte{'w'}};
  for (const bool is_replaced : {true, false}) {
    EXPECT_TRUE(local.run_task(large_cache.read_pages(file, 0, get_page_size())));
    if (!is_replaced) page[100] = bytes[0];
    EXPECT_TRUE(local.run_task(large_cache.record_write(file, 100, bytes)));
    EXPECT_EQ(large_cache.finish_write(file.id).size(), is_replaced ? 1 : 0);
  }
}

TEST_F(MappedPagesTest, ZerosBeyondTheKernelsSizeAreNoStores) {
  kernel.size = 100;
  EXPECT_TRUE(local.run_task(cache.read_pages(file, 0, get_page_size())));
  Page payload = expected;
  std::fill(payload.begin() + 100, payload.end(), std::byte{0});
  expected[0] = payload[0] = std::byte{0};
  EXPECT_TRUE(local.run_task(cache.write_back(file, 0, payload)));
  EXPECT_EQ(read_stored_page(), expected);
}

TEST_F(MappedPagesTest, WritebackFromBeforeARefreshKeepsTheRemoteBytes) {
  store_byte(99);
  Page payload = page;
  write_remote_byte(100);
  refresh_page();
  EXPECT_TRUE(local.run_task(cache.write_back(file, 0, payload)));
  EXPECT_EQ(read_stored_page(), expected);
}

TEST_F(MappedPagesTest, WritebackOutlastsAnUnmappedPage) {
  store_byte(99);
  Page payload = page;
  write_remote_byte(100);
  kernel.is_mapped = false;
  refresh_page();
  EXPECT_FALSE(kernel.pages.contains(0));
  EXPECT_TRUE(local.run_task(cache.write_back(file, 0, payload)));
  EXPECT_EQ(read_stored_page(), expected);
}

TEST_F(MappedPagesTest, WriteKeepsTheBaseOfAPageThatAnotherNodeShares) {
  // A write evicts nothing, but there is still no room for a copy.
  MappedPages small_cache(local.get_executor(), local_files, kernel, kernel, 6 * kKiB);
  small_cache.add_file(file);
  EXPECT_TRUE(local.run_task(small_cache.read_pages(file, 0, get_page_size())));
  write_remote_byte(100);
  store_byte(50);
  const PageView written = PageView(page).subspan(50, 1);
  EXPECT_TRUE(local.run_task(small_cache.record_write(file, 50, written)));
  EXPECT_TRUE(local.run_task(local_files.write_file(file.handle, 50, written)));
  store_byte(99);
  EXPECT_TRUE(local.run_task(small_cache.write_back(file, 0, page)));
  EXPECT_EQ(read_stored_page(), expected);
}

}  // namespace
}  // namespace mayfly
