#include "frontend/fuse/page_cache/page_cache.h"

#include <gtest/gtest-spi.h>

#include "frontend/fuse/mount/lease_monitor.h"
#include "fuse/fake_kernel.h"
#include "fuse/simulated_store.h"

namespace mayfly {
namespace {

/// Plays the kernel's part for a file of four pages.
class PageCacheTest : public SimulatedStoreTest {
 protected:
  PageCacheTest() { write_remotely(0, Page(full_size, std::byte{'.'})); }

  ~PageCacheTest() override {
    for (const KernelFile& file : open_files) local.run_task(cache.remove_file(file));
    local.get_executor().post([this] { cache.drop_closed_file(id); });
    local.run_task(sleep_for(10s));  // The retention and the polling of read-only files end.
  }

  void write_remotely(uint64_t offset, const Page& bytes) {
    const FileHandle handle =
        remote.run_task(remote_files.open_file(id, {.is_writable = true}))->handle;
    EXPECT_TRUE(remote.run_task(remote_files.write_file(handle, offset, bytes)));
    EXPECT_TRUE(remote.run_task(remote_files.close_file(handle)));
  }

  void truncate_remotely(uint64_t size) {
    EXPECT_TRUE(remote.run_task(remote_files.set_attributes(id, {.size = size})));
  }

  /// Returns the size in the reply.
  uint64_t truncate_locally(uint64_t size) {
    Attributes attributes = *local.run_task(local_files.set_attributes(id, {.size = size}));
    local.run_task(cache.prepare_forced_reply(attributes, /*is_truncate=*/true));
    return attributes.size;
  }

  Attributes get_attributes() { return *local.run_task(local_files.get_attributes(id)); }
  void revalidate_file() { EXPECT_TRUE(local.run_task(cache.revalidate_file(get_attributes()))); }

  void look_up_file() {
    const Attributes attributes = get_attributes();
    if (!cache.is_file_open(id)) kernel.size = attributes.size;
  }

  KernelFile open_file(bool is_read_write) {
    const OpenedFile opened =
        *local.run_task(local_files.open_file(id, {.is_writable = is_read_write}));
    open_files.push_back({id, opened.handle, is_read_write, is_read_write});
    EXPECT_TRUE(local.run_task(cache.add_file(open_files.back(), opened.attributes, false)));
    return open_files.back();
  }

  void close_last_file() {
    local.run_task(cache.remove_file(open_files.back()));
    EXPECT_TRUE(local.run_task(local_files.close_file(open_files.back().handle)));
    open_files.pop_back();
    local.get_executor().post([this] { cache.drop_closed_file(id); });
    local.run_task(sleep_for(1s));
  }

  /// Leaves the closed file with its first page.
  void read_and_close_file() {
    local.run_task(sleep_for(5s));  // The writer's registration ends.
    look_up_file();
    kernel.pages[0] =
        copy_page(*local.run_task(cache.read_pages(open_file(false), 0, page_size)), 0);
    close_last_file();
  }

  void map_pages(size_t page_count) {
    look_up_file();
    const KernelFile file = open_file(/*is_read_write=*/true);
    for (uint64_t offset = 0; offset < page_count * page_size; offset += page_size) {
      kernel.pages[offset] =
          copy_page(*local.run_task(cache.read_pages(file, offset, page_size)), offset);
    }
  }

  const uint64_t page_size = get_page_size();
  const uint64_t full_size = 4 * page_size;
  const FileId id = create_file("file");
  std::vector<KernelFile> open_files;
  FakeKernel kernel;
  static constexpr pid_t kFaultingThread = 1;
  static Task<bool> is_in_page_fault(pid_t thread) { co_return thread == kFaultingThread; }
  PageCache cache{local.get_executor(), local_files, kernel, kernel, kMiB, {}, is_in_page_fault};
};

TEST_F(PageCacheTest, FileWithAWriterIsMeasuredAgainOnlyAfterAChangeOfItsSize) {
  look_up_file();
  const KernelFile file = open_file(/*is_read_write=*/true);
  const size_t measurement_count = kernel.measurement_count;
  revalidate_file();
  EXPECT_TRUE(local.run_task(cache.read_pages(file, 0, page_size)));
  EXPECT_EQ(kernel.measurement_count, measurement_count);

  // The kernel adopts a truncate's reply, and another node restores the old size.
  kernel.size = truncate_locally(page_size);
  truncate_remotely(full_size);
  revalidate_file();
  EXPECT_EQ(kernel.size, full_size);
}

TEST_F(PageCacheTest, OpenReturnsTheErrorOfALoadThatSendsNoRequest) {
  kernel.load_status = Error{ENOTCONN};
  const OpenedFile opened = *local.run_task(local_files.open_file(id, {}));
  open_files.push_back({id, opened.handle});
  EXPECT_EQ(local.run_task(cache.add_file(open_files.back(), opened.attributes, false)).get_code(),
            ENOTCONN);
}

TEST_F(PageCacheTest, WritebackForAReadRecoversOnlyItsRange) {
  kernel.can_reference_pages = true;
  map_pages(4);
  for (auto& [offset, page] : kernel.pages)
    local.run_task(cache.write_back_pages(open_files.back(), offset, page));
  kernel.referenced_pages[1][0] = std::byte{'x'};  // A transfer into a dropped page.
  kernel.pages.erase(page_size);
  EXPECT_TRUE(local.run_task(cache.write_back_range({id, page_size, page_size + 1})));
  EXPECT_EQ(kernel.read_reference_count, 1);
  const auto data = local.run_task(local_files.read_file(open_files.back().handle, page_size, 1));
  EXPECT_EQ(copy_page(*data, page_size)[0], std::byte{'x'});
}

TEST_F(PageCacheTest, ReopenOfAnUnchangedFileKeepsItsPagesAndMeasuresNothing) {
  read_and_close_file();
  const size_t measurement_count = kernel.measurement_count;
  open_file(false);
  EXPECT_TRUE(kernel.pages.contains(0));
  EXPECT_EQ(kernel.measurement_count, measurement_count);
  close_last_file();
  local.run_task(sleep_for(5s));
  EXPECT_TRUE(kernel.pages.empty());
}

TEST_F(PageCacheTest, ReopenOfAChangedFileDropsItsPagesAndSetsItsSize) {
  read_and_close_file();
  write_remotely(0, Page(full_size + 1, std::byte{'r'}));
  open_file(false);
  EXPECT_TRUE(kernel.pages.empty());
  EXPECT_EQ(kernel.size, full_size + 1);
}

TEST_F(PageCacheTest, WriterFindsNoPagesOfAClosedFile) {
  read_and_close_file();
  open_file(true);
  EXPECT_TRUE(kernel.pages.empty());
}

TEST_F(PageCacheTest, OpenExtendsTheSizeOfAnOlderLookup) {
  kernel.size = 1;
  open_file(false);
  EXPECT_EQ(kernel.size, full_size);
}

TEST_F(PageCacheTest, OpenSetsTheSizeOfAForgottenLookup) {
  open_file(false);
  EXPECT_EQ(kernel.size, full_size);
}

TEST_F(PageCacheTest, OpenLowersTheSizeOfAnOlderLookupDespiteIgnoredLoads) {
  look_up_file();
  truncate_remotely(100);
  kernel.ignored_load_count = 3;
  open_file(false);
  EXPECT_EQ(kernel.size, 100);
}

TEST_F(PageCacheTest, KernelIgnoresAnOutdatedReplyForAnOpenFile) {
  const Attributes outdated = get_attributes();
  truncate_remotely(100);
  look_up_file();
  open_file(false);
  EXPECT_TRUE(local.run_task(cache.revalidate_file(outdated)));
  EXPECT_EQ(kernel.size, 100);
}

TEST_F(PageCacheTest, ShortReadAfterATruncateFollowsTheLoweringOfTheSize) {
  look_up_file();
  const KernelFile file = open_file(false);
  EXPECT_EQ(local.run_task(cache.read_pages(file, 0, full_size + page_size))->length, full_size);
  truncate_remotely(100);
  EXPECT_EQ(local.run_task(cache.read_pages(file, page_size, page_size))->length, 0);
  EXPECT_EQ(kernel.size, 100);
}

TEST_F(PageCacheTest, ShortReadDuringAResizeFailsNoPageFault) {
  look_up_file();
  const KernelFile file = open_file(false);
  truncate_remotely(100);
  kernel.ignored_load_count = 1'000'000;
  cache.record_resize(id);
  EXPECT_EQ(local.run_task(cache.read_pages(file, 0, page_size)).get_code(), EINTR);
  EXPECT_EQ(local.run_task(cache.read_pages(file, 0, page_size, kFaultingThread)).get_code(), 0);
  kernel.ignored_load_count = 0;
  revalidate_file();
}

TEST_F(PageCacheTest, LoadDoesNotBorrowTheInodeLockThatAWriteHolds) {
  look_up_file();
  const KernelFile file = open_file(/*is_read_write=*/true);
  truncate_remotely(100);
  const Attributes attributes = get_attributes();
  kernel.inode_lock_delay = 45ms;
  kernel.is_mapped = false;  // The last page then delays no update.
  const auto revalidate_after_a_write = [&]() -> Task<Status> {
    cache.find_zeroing(file, 0, Page(1));
    const TimePoint start_time = local.get_executor().get_time();
    const Status status = co_await cache.revalidate_file(attributes);
    EXPECT_GE(local.get_executor().get_time() - start_time, kernel.inode_lock_delay);
    co_return status;
  };
  EXPECT_TRUE(local.run_task(cache.lend_inode_lock(id, revalidate_after_a_write())));
  EXPECT_EQ(kernel.size, 100);
}

class WriteDuringLoadTest : public PageCacheTest {
 protected:
  /// Writes the third page while the load for a READ is between setting a lower size and discarding
  /// the pages beyond it. After a success, it stores into that page.
  Status write_and_store(bool is_direct, Duration truncation_delay) {
    look_up_file();
    KernelFile file = open_file(/*is_read_write=*/true);
    truncate_remotely(100);
    kernel.truncation_delay = truncation_delay;
    EXPECT_TRUE(local.run_task(cache.read_pages(file, page_size, page_size)));
    file.is_direct = is_direct;
    const Page bytes(1, std::byte{'w'});
    EXPECT_TRUE(local.run_task(local_files.write_file(file.handle, offset, bytes)));
    const Status status =
        local.run_task(cache.finish_write(file, {id, offset, offset + 1}, offset));
    if (status) kernel.pages[offset] = bytes;
    local.run_task(sleep_for(truncation_delay));
    return status;
  }

  const uint64_t offset = 2 * page_size;
};

TEST_F(WriteDuringLoadTest, StoreAfterADirectWriteSurvives) {
  EXPECT_TRUE(write_and_store(/*is_direct=*/true, 5s));
  EXPECT_TRUE(kernel.pages.contains(offset));
}

TEST_F(WriteDuringLoadTest, StoreAfterACachedWriteSurvives) {
  EXPECT_TRUE(write_and_store(/*is_direct=*/false, 500ms));
  EXPECT_TRUE(kernel.pages.contains(offset));
}

TEST_F(WriteDuringLoadTest, CachedWriteFailsIfTheLoadMayWaitForItsPage) {
  EXPECT_EQ(write_and_store(/*is_direct=*/false, 5s).get_code(), EIO);
}

TEST_F(WriteDuringLoadTest, CachedWriteOfAProcessWithoutAMappingSucceeds) {
  cache.set_mapping_inspector([](pid_t, FileRange) -> Task<bool> { co_return false; });
  EXPECT_TRUE(write_and_store(/*is_direct=*/false, 5s));
}

TEST_F(WriteDuringLoadTest, ExpectedFailureStoreOfAnotherProcessAfterACachedWriteSurvives) {
  cache.set_mapping_inspector([](pid_t, FileRange) -> Task<bool> { co_return false; });
  ASSERT_TRUE(write_and_store(/*is_direct=*/false, 5s));
  const bool has_page = kernel.pages.contains(offset);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_page), "has_page");
}

TEST_F(PageCacheTest, ExtensionByALocalWriteDropsThePaddingThatAnotherNodeHasFilled) {
  truncate_remotely(100);
  look_up_file();
  kernel.pages[0] = copy_page(*local.run_task(cache.read_pages(open_file(false), 0, page_size)), 0);
  write_remotely(100, Page(full_size, std::byte{'r'}));
  EXPECT_TRUE(local.run_task(cache.apply_external_write({id, full_size + 100, full_size + 101})));
  EXPECT_EQ(kernel.size, full_size + 101);
  EXPECT_FALSE(kernel.pages.contains(0));
}

TEST_F(PageCacheTest, LookupRepairsTheLinkCountOfAnOpenFileDespiteContinuousWrites) {
  open_file(false);
  kernel.link_count = 0;
  kernel.is_writing = true;
  kernel.ignored_load_count = 100;
  local.run_task(cache.repair_link_count(get_attributes()));
  EXPECT_EQ(kernel.link_count, 1);
}

TEST_F(PageCacheTest, LookupRepairsTheLinkCountOfAClosedFileLongAfterTheRemoval) {
  local.run_task(cache.repair_link_count({.id = id, .link_count = 2}));
  local.run_task(sleep_for(1min));
  kernel.link_count = 0;
  kernel.ignored_load_count = 100;
  local.run_task(cache.repair_link_count(get_attributes()));
  EXPECT_EQ(kernel.link_count, 1);
}

TEST_F(PageCacheTest, PollingFollowsAReadOnlyFile) {
  look_up_file();
  open_file(false);
  for (const uint64_t size : {full_size + 1, page_size}) {
    truncate_remotely(size);
    local.run_task(sleep_for(1s));
    EXPECT_EQ(kernel.size, size);
  }
}

TEST_F(PageCacheTest, RevalidationDropsOnlyTheChangedMappedPages) {
  map_pages(4);
  write_remotely(page_size, Page(2 * page_size, std::byte{'r'}));
  revalidate_file();
  EXPECT_THAT(kernel.pages, testing::ElementsAre(testing::Key(0), testing::Key(3 * page_size)));
}

TEST_F(PageCacheTest, RemoteTruncateKeepsTheMappedPagesBeforeTheEnd) {
  map_pages(4);
  truncate_remotely(page_size + 1);
  revalidate_file();
  EXPECT_EQ(kernel.size, page_size + 1);
  EXPECT_THAT(kernel.pages, testing::ElementsAre(testing::Key(0)));
}

TEST_F(PageCacheTest, ReplyToATruncateHasTheNewSize) {
  map_pages(2);
  EXPECT_EQ(truncate_locally(2 * page_size), 2 * page_size);
}

TEST_F(PageCacheTest, KernelIsNotCurrentBetweenACloseAndItsUpdate) {
  read_and_close_file();
  open_file(/*is_read_write=*/false);
  EXPECT_TRUE(cache.is_kernel_current(get_attributes()));
  write_remotely(0, Page(1, std::byte{'r'}));
  EXPECT_FALSE(cache.is_kernel_current(get_attributes()));
  revalidate_file();
  EXPECT_THAT(kernel.pages, testing::IsEmpty());
}

TEST_F(PageCacheTest, CatchUpAppliesTheChangesOfAnEvictionBeforeAndAfterTheRejoin) {
  cache.track_lease(local.get_membership());
  map_pages(3);
  EXPECT_FALSE(cache.is_catching_up());
  cluster.pause_node({0});
  write_remotely(0, Page(1, std::byte{'r'}));
  simulation.run_for(10s);
  cluster.resume_node({0});
  ASSERT_FALSE(local.get_membership().has_lease());
  local.run_task(cache.catch_up());
  EXPECT_THAT(kernel.pages, testing::SizeIs(2));

  cluster.pause_node({0});
  simulation.run_for(10s);
  write_remotely(2 * page_size, Page(3 * page_size, std::byte{'r'}));
  cluster.resume_node({0});
  ASSERT_TRUE(cluster.wait_until_protected());
  simulation.run_for(60s);
  ASSERT_TRUE(local.get_membership().has_lease() && cache.is_catching_up());
  local.run_task(cache.catch_up());
  EXPECT_FALSE(cache.is_catching_up());
  EXPECT_THAT(kernel.pages, testing::ElementsAre(testing::Key(page_size)));
  EXPECT_EQ(kernel.size, 5 * page_size);
}

TEST_F(PageCacheTest, CatchUpRaisesTheSizeWhileTheKernelIgnoresLoads) {
  cache.track_lease(local.get_membership());
  map_pages(1);
  cluster.pause_node({0});
  simulation.run_for(10s);
  write_remotely(full_size, Page(page_size, std::byte{'r'}));
  cluster.resume_node({0});
  kernel.ignored_load_count = SIZE_MAX;  // The reply to a `fallocate` waits for the catch-up.
  local.run_task(cache.catch_up());
  EXPECT_EQ(kernel.size, full_size + page_size);
  kernel.ignored_load_count = 0;
}

TEST_F(PageCacheTest, ReadOnlyPagesAreDroppedWhenTheLeaseExpires) {
  look_up_file();
  const KernelFile file = open_file(/*is_read_write=*/false);
  kernel.pages[0] = copy_page(*local.run_task(cache.read_pages(file, 0, page_size)), 0);
  Executor& executor = local.get_executor();
  Membership& membership = local.get_membership();
  executor.post([&] { executor.spawn(monitor_lease(executor, membership, cache)); });
  simulation.run_for(5s);
  cluster.partition_nodes({NodeId{0}});
  while (membership.has_lease()) {
    ASSERT_THAT(kernel.pages, testing::SizeIs(1));
    simulation.run_for(1ms);
  }
  simulation.run_for(20ms);  // Writable mappings follow after 250 ms.
  EXPECT_THAT(kernel.pages, testing::IsEmpty());
  cluster.heal_partitions();
  simulation.run_for(10s);
}

}  // namespace
}  // namespace mayfly
