#include "fuse/page_cache.h"

#include "base/planted_bug.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

/// Plays the kernel's part for one mapped page, with too little memory for a copy of it.
class PageCacheTest : public SimulatedStoreTest {
 protected:
  PageCacheTest() {
    EXPECT_TRUE(remote.run_task(remote_files.write_file(remote_handle, 0, page)));
    EXPECT_TRUE(remote.run_task(remote_files.flush_file(remote_handle)));
    const OpenedFile opened =
        *local.run_task(local_files.open_file(file.id, {.is_writable = true}));
    file.handle = opened.handle;
    EXPECT_TRUE(local.run_task(cache.add_file(file, opened.attributes)));
    EXPECT_TRUE(local.run_task(cache.read_pages(file, 0, page.size())));
  }

  Task<Status> record_invalidation(FileRange range, uint64_t /*minimum_size*/) {
    if (range.begin < range.end) invalidated_offsets.push_back(range.begin);
    co_return {};
  }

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
    PageCache copying_cache(local.get_executor(), local_files, kMiB, nullptr);
    EXPECT_TRUE(local.run_task(copying_cache.add_file(file, {file.id})));
    EXPECT_TRUE(local.run_task(copying_cache.read_pages(file, 0, page.size())));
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
    Page stored(page.size());
    copy_blocks(remote.run_task(remote_files.read_file(remote_handle, 0, page.size()))->blocks, 0,
                stored);
    return stored;
  }

  bool is_damaged() { return remote.run_task(remote_files.get_attributes(file.id))->is_damaged; }

  KernelFile file = {.id = create_file("mapped"), .is_writable = true, .is_read_write = true};
  FileHandle remote_handle =
      remote.run_task(remote_files.open_file(file.id, {.is_writable = true}))->handle;
  Page page = Page(get_page_size(), std::byte{'.'});
  Page expected = page;
  std::vector<uint64_t> invalidated_offsets;
  PageCache cache{local.get_executor(), local_files, kKiB,
                  std::bind_front(&PageCacheTest::record_invalidation, this)};
};

TEST_F(PageCacheTest, WritebackKeepsAdjacentBytesOfAnotherNode) {
  store_byte(99);
  write_remote_byte(100);
  EXPECT_TRUE(local.run_task(cache.write_back(file, 0, page)));
  EXPECT_EQ(read_stored_page(), expected);
  EXPECT_FALSE(is_damaged());
}

TEST_F(PageCacheTest, WritebackKeepsSimultaneousWritesIntoItsGap) {
  write_back_during_remote_writes();
  EXPECT_EQ(read_stored_page(), expected);
}

TEST_F(PageCacheTest, MergeMustWaitForEarlierWrites) {
  write_back_during_remote_writes("merge_skips_pending_writes");
  EXPECT_NE(read_stored_page(), expected);
}

TEST_F(PageCacheTest, LaterWritesMustWaitForTheMerge) {
  write_back_during_remote_writes("write_overtakes_merge");
  EXPECT_NE(read_stored_page(), expected);
}

TEST_F(PageCacheTest, UnknownBaseFailsWithoutWritingAndMarksTheFile) {
  write_remote_byte(98);
  write_remote_byte(100);
  const Page stored = expected;
  store_byte(99);
  EXPECT_EQ(local.run_task(cache.write_back(file, 0, page)).get_code(), EIO);
  EXPECT_EQ(read_stored_page(), stored);
  EXPECT_TRUE(is_damaged());
}

TEST_F(PageCacheTest, OnlyAnotherNodesWriteDropsMappablePages) {
  const auto revalidate_file = [&] {
    const Attributes attributes = *local.run_task(local_files.get_attributes(file.id));
    EXPECT_TRUE(local.run_task(cache.revalidate_file(attributes)));
    EXPECT_TRUE(cache.record_reply(attributes));
    return !std::exchange(invalidated_offsets, {}).empty();
  };
  EXPECT_TRUE(remote.run_task(remote_files.close_file(remote_handle)));
  local.run_task(sleep_for(1s));
  EXPECT_TRUE(revalidate_file());

  EXPECT_TRUE(local.run_task(local_files.write_file(file.handle, page.size(), page)));
  EXPECT_TRUE(remote.run_task(remote_files.set_attributes(file.id, {.mode = 0600})));
  EXPECT_FALSE(revalidate_file());

  remote_handle = remote.run_task(remote_files.open_file(file.id, {.is_writable = true}))->handle;
  write_remote_byte(0);
  EXPECT_TRUE(remote.run_task(remote_files.close_file(remote_handle)));
  EXPECT_TRUE(revalidate_file());
}

TEST_F(PageCacheTest, RecordsAreEvictedOnlyAfterAnInvalidation) {
  EXPECT_THAT(invalidated_offsets, testing::IsEmpty());
  EXPECT_TRUE(local.run_task(cache.read_pages(file, kGiB, page.size())));
  EXPECT_THAT(invalidated_offsets, testing::ElementsAre(0));
  EXPECT_EQ(local.run_task(cache.write_back(file, 0, page)).get_code(), EIO);
}

TEST_F(PageCacheTest, OpenExtendsTheSizeOfAnOlderLookup) {
  uint64_t kernel_size = 0;
  const auto extend_file = [&](FileRange, uint64_t minimum_size) -> Task<Status> {
    kernel_size = minimum_size;
    co_return {};
  };
  Attributes current = *local.run_task(local_files.get_attributes(file.id));
  current.has_several_writers = false;  // The node that extended the file has closed it.
  for (const bool is_lookup_forgotten : {false, true}) {
    PageCache new_cache(local.get_executor(), local_files, kKiB, extend_file);
    kernel_size = 1;
    if (!is_lookup_forgotten) new_cache.record_reply({.id = file.id, .size = kernel_size});
    EXPECT_TRUE(local.run_task(new_cache.add_file({.id = file.id}, current)));
    EXPECT_EQ(kernel_size, page.size()) << is_lookup_forgotten;
    new_cache.remove_file({.id = file.id});
    local.run_task(sleep_for(1s));  // The polling of read-only files ends.
  }
}

TEST_F(PageCacheTest, PollingSkipsAFileThatHasHadASizeQuery) {
  for (const bool has_size_query : {false, true}) {
    size_t invalidation_count = 0;
    PageCache new_cache(local.get_executor(), local_files, kKiB,
                        [&](FileRange, uint64_t) -> Task<Status> {
                          ++invalidation_count;
                          co_return {};
                        });
    const Attributes current = *local.run_task(local_files.get_attributes(file.id));
    EXPECT_TRUE(local.run_task(new_cache.add_file({.id = file.id}, current)));
    if (has_size_query) new_cache.record_size_query(file.id);
    invalidation_count = 0;
    EXPECT_TRUE(remote.run_task(remote_files.set_attributes(file.id, {.size = current.size + 1})));
    local.run_task(sleep_for(1s));
    EXPECT_EQ(invalidation_count, has_size_query ? 0 : 1);
    new_cache.remove_file({.id = file.id});
    local.run_task(sleep_for(1s));
  }
}

}  // namespace
}  // namespace mayfly
