// Which mounts a sync calls, and what it leaves in their kernels. Some tests run one scenario with
// and without a rule that makes it safe to omit a mount.

#include "metadata/files/mount_updates.h"

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "frontend/fuse/mount/lease_monitor.h"
#include "frontend/fuse/page_cache/page_cache.h"
#include "fs/cache/file_cache.h"
#include "fuse/fake_kernel.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr size_t kPageCount = 8;

/// A node that has the file open with O_RDWR.
struct TestMount {
  explicit TestMount(SimulatedNode& simulated_node) : node(simulated_node) {
    node.get_stack().get_file_cache().set_mount_handler(
        std::bind_front(&PageCache::update_mount, &cache));
  }

  void open_file(FileId id) {
    const OpenedFile opened = *node.run_task(node.get_file_system().open_file(id, kWritable));
    file = {id, opened.handle, /*is_writable=*/true, /*is_read_write=*/true};
    EXPECT_TRUE(node.run_task(cache.add_file(file, opened.attributes, /*is_emptied=*/false)));
  }

  void map_page(uint64_t offset) {
    kernel.pages[offset] =
        copy_page(*node.run_task(cache.read_pages(file, offset, get_page_size())), offset);
  }

  SimulatedNode& node;
  FakeKernel kernel;
  PageCache cache{node.get_executor(), node.get_file_system(), kernel, kernel, kMiB};
  KernelFile file;
};

ClusterOptions make_mount_options() {
  ClusterOptions options = make_test_options();
  options.attach_services = [](SimulatedNode& node) { return std::make_shared<TestMount>(node); };
  return options;
}

/// The client writes a file that the observer and the spare node have open.
struct MappedFile {
  MappedFile() {
    mapper.open_file(file.id);
    bystander.open_file(file.id);
  }

  void write_byte(uint64_t offset) { cluster.client.write_file(handle, offset, "x").get(); }

  Future<Empty> start_sync() {
    cluster.client.call(&FileSystem::sync_file, handle).get();
    return cluster.client.call(&FileSystem::update_mounts, file.id, MountAction::kApplyChanges);
  }

  /// Returns the requests of the sync.
  std::vector<FrameSummary> write_and_sync(uint64_t offset) {
    write_byte(offset);
    cluster.take_requests();
    start_sync().get();
    return cluster.take_requests();
  }

  const uint64_t page_size = get_page_size();
  TestCluster cluster{make_mount_options()};
  const TestFile file = cluster.add_file(make_contents(kPageCount * page_size));
  TestMount& mapper = cluster.get_node(kSpare).get_services<TestMount>();
  TestMount& bystander = cluster.get_node(kObserver).get_services<TestMount>();
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
};

size_t count_calls(const std::vector<FrameSummary>& requests, NodeId node) {
  return std::ranges::count_if(requests, [&](const FrameSummary& request) {
    return request.message_type == get_message_type<UpdateMount>() && request.destination == node;
  });
}

TEST(MountUpdatesTest, SyncCallsOnlyTheMountsWithPagesInItsRanges) {
  MappedFile mapped;
  mapped.mapper.map_page(0);
  mapped.mapper.map_page(mapped.page_size);
  mapped.write_and_sync(5 * mapped.page_size);
  auto requests = mapped.write_and_sync(6 * mapped.page_size);
  EXPECT_EQ(count_calls(requests, kSpare) + count_calls(requests, kObserver), 0);
  requests = mapped.write_and_sync(1);
  EXPECT_EQ(count_calls(requests, kSpare), 1);
  EXPECT_EQ(count_calls(requests, kObserver), 0);
  EXPECT_THAT(mapped.mapper.kernel.pages, ElementsAre(Key(mapped.page_size)));
}

TEST(MountUpdatesTest, ExtensionCostsOneCallForEachMountAndNoLookup) {
  MappedFile mapped;
  for (const uint64_t size : {10 * mapped.page_size, 11 * mapped.page_size}) {
    const auto requests = mapped.write_and_sync(size - 1);
    EXPECT_EQ(count_calls(requests, kObserver), 1);
    EXPECT_EQ(count_requests<GetInode>(requests), 0);
    EXPECT_EQ(mapped.bystander.kernel.size, size);
  }
}

TEST(MountUpdatesTest, TruncateDoesNotWaitForTheMountOfAConcurrentLocalOpen) {
  MappedFile mapped;
  TestMount& mount = mapped.cluster.get_node(kClient).get_services<TestMount>();
  const uint64_t size = 2 * kPageCount * mapped.page_size;
  mapped.write_byte(0);  // Without a change there is no round.
  mapped.cluster.filter_requests<UpdateMounts>(kClient, FrameAction::kDrop);
  const Future<Empty> truncate =
      mapped.cluster.client.start_task(mount.cache.propagate_resize(mapped.file.id, size));
  mapped.cluster.run_briefly();
  mount.open_file(mapped.file.id);
  mapped.cluster.client.set_attributes(mapped.file.id, {.size = size}).get();
  mount.kernel.ignored_load_count = SIZE_MAX;  // Until the truncate has its reply.
  const TimePoint start_time = mount.node.get_executor().get_time();
  mount.node.run_task(mount.cache.update_mount({mapped.file.id, MountAction::kResize}));
  EXPECT_LT(mount.node.get_executor().get_time() - start_time, 1s);
  EXPECT_FALSE(truncate.is_ready());
  mount.kernel.ignored_load_count = 0;
  mapped.cluster.filter_requests<UpdateMounts>(kClient, FrameAction::kDeliver);
  truncate.get();
}

/// Each node appends one record to a log that all have open, and closes it. Returns the number of
/// calls to mounts.
size_t count_calls_of_shared_log(uint32_t node_count) {
  ClusterOptions options = make_mount_options();
  options.node_count = node_count;
  options.shard_count = node_count * (node_count - 1);
  TestCluster cluster(options);
  const FileId file = cluster.add_file().id;
  const auto append_and_close = [](FileSystem& file_system, KernelFile log) -> Task<Status> {
    const std::array<std::byte, 80> record = {};
    CO_RETURN_IF_ERROR(co_await file_system.append_file(log.handle, record));
    CO_RETURN_IF_ERROR(co_await file_system.flush_file(log.handle));
    co_return co_await file_system.update_mounts(log.id, MountAction::kApplyChanges);
  };
  for (uint32_t index = 0; index < node_count; ++index)
    cluster.get_node({index}).get_services<TestMount>().open_file(file);
  cluster.take_requests();
  std::vector<Future<Empty>> closes;
  for (uint32_t index = 0; index < node_count; ++index) {
    TestMount& mount = cluster.get_node({index}).get_services<TestMount>();
    closes.push_back(cluster.get_client({index}).start_task(
        append_and_close(mount.node.get_file_system(), mount.file)));
  }
  for (const Future<Empty>& close : closes) close.get();
  for (uint32_t index = 0; index < node_count; ++index)
    EXPECT_EQ(cluster.get_node({index}).get_services<TestMount>().kernel.size, 4 + 80 * node_count);
  return count_requests<UpdateMount>(cluster.take_requests());
}

TEST(MountUpdatesTest, ClosesOfQueuedAppendsShareTheirRounds) {
  for (const uint32_t node_count : {6, 24})
    EXPECT_LE(count_calls_of_shared_log(node_count), 3 * node_count);
}

TEST(MountUpdatesTest, RevalidationsBesideALocalExtensionShareTheirRequests) {
  constexpr size_t kOpenCount = 64;
  MappedFile mapped;
  TestMount& mapper = mapped.mapper;
  const TestClient client = mapped.cluster.get_client(kSpare);
  const Attributes attributes =
      *mapper.node.run_task(mapper.node.get_file_system().get_attributes(mapped.file.id));
  client.write_file(mapper.file.handle, attributes.size, "x").get();
  mapper.kernel.size = attributes.size + 1;
  mapped.cluster.take_requests();
  std::vector<Future<Empty>> revalidations;
  revalidations.reserve(kOpenCount);
  for (size_t index = 0; index < kOpenCount; ++index)
    revalidations.push_back(client.start_task(mapper.cache.revalidate_file(attributes)));
  for (const Future<Empty>& revalidation : revalidations) revalidation.get();
  EXPECT_LE(count_requests<GetInode>(mapped.cluster.take_requests()), 2);
  EXPECT_EQ(mapper.kernel.size, attributes.size + 1);
}

TEST(MountUpdatesTest, PagesOfAFileThatNobodySyncsAreNotAnnounced) {
  MappedFile mapped;
  mapped.cluster.take_requests();
  mapped.mapper.map_page(0);
  EXPECT_EQ(count_requests<UpdateMounts>(mapped.cluster.take_requests()), 0);
}

TEST(MountUpdatesTest, OmittedMountAnnouncesItsFirstPage) {
  const auto count_stale_pages = [] {
    MappedFile mapped;
    mapped.write_and_sync(0);
    mapped.mapper.map_page(0);
    mapped.write_and_sync(1);
    return mapped.mapper.kernel.pages.size();
  };
  EXPECT_EQ(count_stale_pages(), 0);
  EXPECT_EQ(run_with_bug("pages_not_announced", count_stale_pages), 1);
}

TEST(MountUpdatesTest, AnnouncementVoidsTheReportThatItOvertakes) {
  const auto count_stale_pages = [] {
    MappedFile mapped;
    mapped.write_byte(0);
    mapped.cluster.filter_replies<UpdateMount>(kSpare, FrameAction::kHold);
    const Future<Empty> sync = mapped.start_sync();
    mapped.cluster.run_briefly();
    mapped.mapper.map_page(0);
    mapped.cluster.release_frames();
    sync.get();
    mapped.write_and_sync(1);
    return mapped.mapper.kernel.pages.size();
  };
  EXPECT_EQ(count_stale_pages(), 0);
  EXPECT_EQ(run_with_bug("overtaken_page_extent_used", count_stale_pages), 1);
}

TEST(MountUpdatesTest, ReportOutlastsTheCloseOfItsFile) {
  MappedFile mapped;
  TestMount& mapper = mapped.mapper;
  mapped.write_and_sync(0);
  mapper.node.run_task(mapper.cache.remove_file(mapper.file));
  mapper.open_file(mapped.file.id);
  mapper.map_page(0);
  mapped.write_and_sync(1);
  EXPECT_THAT(mapper.kernel.pages, IsEmpty());
}

TEST(MountUpdatesTest, SyncIsRepeatedWithItsRangesAfterAFailover) {
  MappedFile mapped;
  mapped.mapper.map_page(0);
  mapped.write_byte(0);
  mapped.cluster.filter_requests<UpdateMount>(kPrimary, FrameAction::kDrop);
  const Future<Empty> sync = mapped.start_sync();
  mapped.cluster.run_briefly();
  EXPECT_FALSE(sync.is_ready());
  mapped.cluster.crash_and_evict(kPrimary);
  sync.get();
  EXPECT_THAT(mapped.mapper.kernel.pages, IsEmpty());
}

TEST(MountUpdatesTest, IsolatedMountDropsItsPagesDuringARevalidation) {
  MappedFile mapped;
  TestMount& mapper = mapped.mapper;
  mapper.map_page(0);
  mapped.write_byte(0);
  const Attributes attributes =
      *mapper.node.run_task(mapper.node.get_file_system().measure_attributes(mapped.file.id));
  mapped.cluster.partition_nodes({kSpare});
  const Future<Empty> revalidation =
      mapped.cluster.get_client(kSpare).start_task(mapper.cache.revalidate_file(attributes));
  mapped.cluster.run_briefly();
  mapper.node.get_executor().post(
      [&] { mapper.cache.drop_all_pages(/*keeps_writable_mappings=*/false); });
  mapped.cluster.run_briefly();
  EXPECT_FALSE(revalidation.is_ready());
  EXPECT_THAT(mapper.kernel.pages, IsEmpty());
}

TEST(MountUpdatesTest, SyncWaitsUntilAnIsolatedMountHasDroppedItsPages) {
  const auto count_stale_pages = [] {
    MappedFile mapped;
    TestMount& mapper = mapped.mapper;
    Executor& executor = mapper.node.get_executor();
    executor.post([&] {
      executor.spawn(monitor_lease(executor, mapper.node.get_membership(), mapper.cache));
    });
    mapper.map_page(0);
    mapped.write_byte(0);
    mapped.cluster.partition_nodes({kSpare});
    mapped.start_sync().get();
    return mapper.kernel.pages.size();
  };
  EXPECT_EQ(count_stale_pages(), 0);
  EXPECT_EQ(run_with_bug("page_drop_not_awaited", count_stale_pages), 1);
}

}  // namespace
}  // namespace mayfly
