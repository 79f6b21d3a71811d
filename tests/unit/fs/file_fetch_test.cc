#include "fs/cache/file_fetch.h"

#include <numeric>

#include "base/task_group.h"
#include "file_system_fixture.h"
#include "fs/cache/block_cache.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

constexpr ByteRange kHeader{0, kBlockSize};
constexpr ByteRange kSlab{2 * kBlockSize, 4 * kBlockSize};

/// Yields the bytes of the item's ranges, one after another. Like the prefetcher, it leaves those
/// that the lookup lacks to the block cache.
Task<Result<std::string>> fetch_bytes(Client& client, FetchItem item) {
  const RequestScope scope{.lease = client.node.membership.get_lease_id(), .is_batched = true};
  CO_ASSIGN_OR_RETURN(FetchedFile fetched, co_await fetch_file(client, item, scope));
  if (!BlockCache::is_cacheable(client, *fetched.file)) {
    EXPECT_THAT(fetched.ranges, testing::IsEmpty());
    co_return "";
  }
  std::vector<std::string> parts(item.ranges.size());
  const auto fetch_part = [&](size_t index) -> Task<Status> {
    const ByteRange range{item.ranges[index].begin,
                          std::min(item.ranges[index].end, fetched.attributes.size)};
    if (range.begin >= range.end) co_return {};
    BlockList blocks;
    if (const auto part = std::ranges::find(fetched.ranges, range, &FetchedRange::range);
        part != fetched.ranges.end()) {
      blocks = std::move(part->blocks);
    } else {
      CO_ASSIGN_OR_RETURN(blocks, co_await client.blocks.read_range(client, *fetched.file,
                                                                    range.begin, range.end, scope));
    }
    parts[index].assign(range.get_length(), '?');
    copy_blocks(blocks, range.begin, std::as_writable_bytes(std::span(parts[index])));
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(parts.size(), parts.size(), fetch_part));
  co_return std::accumulate(parts.begin(), parts.end(), std::string());
}

struct FetchCluster : TestCluster {
  Future<std::string> start_fetch(FetchItem item) {
    return client.start_task(fetch_bytes(get_node(kClient).get_stack().get_client(), item));
  }

  /// Fetches `ranges` of all `files` at once, and returns the requests of that.
  std::vector<FrameSummary> fetch_all(const std::vector<TestFile>& files,
                                      const std::vector<ByteRange>& ranges) {
    std::string expected;
    for (const ByteRange range : ranges)
      expected += contents.substr(range.begin, range.get_length());
    run_briefly();
    take_requests();
    std::vector<Future<std::string>> fetches;
    fetches.reserve(files.size());
    for (const TestFile& file : files) fetches.push_back(start_fetch({file.name, {}, ranges}));
    for (const auto& fetch : fetches) EXPECT_TRUE(fetch.get() == expected);
    return take_requests();
  }

  std::vector<TestFile> add_files(size_t count) {
    std::vector<TestFile> files(count);
    for (TestFile& file : files) file = add_file(contents);
    return files;
  }

  const std::string contents = make_contents(8 * kBlockSize - 5);
};

TEST(FileFetchTest, OneRequestBringsTheNameTheInodeAndTheRanges) {
  FetchCluster cluster;
  const std::vector<TestFile> files = cluster.add_files(1);
  EXPECT_EQ(cluster.fetch_all(files, {kHeader, kSlab}).size(), 1);
  cluster.client.look_up(files.front().name).get();
  EXPECT_THAT(cluster.take_requests(), testing::IsEmpty());
}

TEST(FileFetchTest, ConcurrentFetchesSendOneMessageToEachNode) {
  FetchCluster cluster;
  std::vector<TestFile> files = cluster.add_files(5);
  for (const Holders holders : {Holders{kPrimary, kSpare}, kOtherShard, kOtherShard})
    files.push_back(cluster.add_file(cluster.contents, holders));
  const std::vector<FrameSummary> requests = cluster.fetch_all(files, {kHeader, kSlab});
  EXPECT_EQ(requests.size(), 2);
  EXPECT_EQ(count_requests<RequestBatch>(requests), 2);
}

TEST(FileFetchTest, LaterChunksTakeASecondRoundOfBatches) {
  FetchCluster cluster;
  const std::vector<TestFile> files = cluster.add_files(10);
  const size_t count = cluster.fetch_all(files, {kHeader, {7 * kBlockSize, 8 * kBlockSize}}).size();
  EXPECT_LE(count, cluster.get_options().node_count);
}

TEST(FileFetchTest, FileIsFetchedAfterARenameToAnotherShard) {
  FetchCluster cluster;
  std::vector<TestFile> files = cluster.add_files(4);
  for (TestFile& file : files) {
    const EntryName old_name = std::exchange(file.name, cluster.make_name(kOtherShard));
    cluster.observer.rename_entry(old_name, file.name).get();
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.fetch_all(files, {kSlab}).size(), 3);
}

TEST(FileFetchTest, RangesAreClippedAndHolesAreZeros) {
  FetchCluster cluster;
  const EntryName name = cluster.make_name();
  const FileId file = cluster.observer.store_file(name, "end", kSlab.begin).get();
  cluster.run_briefly();
  const std::vector<ByteRange> ranges{kHeader, kSlab, {kMiB, 2 * kMiB}};
  const std::string expected = std::string(kBlockSize, '\0') + "end";
  EXPECT_EQ(cluster.start_fetch({name, {}, ranges}).get(), expected);
  EXPECT_EQ(cluster.start_fetch({{}, file, ranges}).get(), expected);
  EXPECT_EQ(cluster.start_fetch({cluster.make_name(), {}, ranges}).get_code(), ENOENT);
}

TEST(FileFetchTest, FileWithAWriterYieldsNoData) {
  FetchCluster cluster;
  const TestFile file = cluster.add_file();
  cluster.observer.open_file(file.id, kWritable).get();
  EXPECT_EQ(cluster.start_fetch({file.name, {}, {kHeader}}).get(), "");
}

TEST(FileFetchTest, DataOfAnOvertakenReplyIsNotTakenForThatOfTheNewVersion) {
  const auto fetch_during_write = [] {
    FetchCluster cluster;
    const TestFile file = cluster.add_file("old");
    cluster.filter_replies<LookUp>(kPrimary, FrameAction::kHold);
    const auto fetch = cluster.start_fetch({file.name, {}, {kHeader}});
    cluster.run_briefly();
    cluster.clear_filters();
    cluster.observer.store_file(file.name, "new").get();
    cluster.run_briefly();
    cluster.client.call(&FileSystem::get_attributes, file.id).get();
    cluster.release_frames();
    return fetch.get();
  };
  EXPECT_EQ(fetch_during_write(), "new");
  EXPECT_EQ(run_with_bug("fetch_keeps_old_contents", fetch_during_write), "old");
}

TEST(FileFetchTest, StalledShardDelaysOnlyItsOwnFile) {
  const auto is_other_file_ready = [] {
    FetchCluster cluster;
    const TestFile stalled = cluster.add_file("first");
    const TestFile other = cluster.add_file("second", {kPrimary, kSpare});
    cluster.filter_replies<Replicate>(kBackup, FrameAction::kHold);
    const auto change = cluster.observer.set_attributes(stalled.id, {.mode = 0600});
    cluster.run_briefly();
    const auto stalled_fetch = cluster.start_fetch({stalled.name, {}, {kHeader}});
    const auto other_fetch = cluster.start_fetch({other.name, {}, {kHeader}});
    cluster.run_briefly();
    const bool is_ready = other_fetch.is_ready();
    EXPECT_FALSE(stalled_fetch.is_ready());
    cluster.release_frames();
    EXPECT_EQ(stalled_fetch.get() + other_fetch.get(), "firstsecond");
    return is_ready;
  };
  EXPECT_TRUE(is_other_file_ready());
  EXPECT_FALSE(run_with_bug("batch_awaits_stalled_request", is_other_file_ready));
}

}  // namespace
}  // namespace mayfly
