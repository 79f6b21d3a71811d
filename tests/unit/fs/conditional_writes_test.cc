// `FileSystem::write_file_if`.

#include "file_system_fixture.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

std::span<const std::byte> view_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

/// The client and the observer write around `offset`, the start of a chunk of `kOtherShard`.
struct SharedFile {
  Future<Empty> write_if(const TestClient& client, uint64_t position, std::string_view text,
                         std::string_view expected, const ByteMask* mask = nullptr) const {
    const FileHandle handle = client.open_file(file.id, kWritable).get();
    return client.call(&FileSystem::write_file_if, handle, position, view_bytes(text),
                       WriteCondition{view_bytes(expected), mask});
  }

  std::string read_from(uint64_t position) const {
    return cluster.observer.read_file(cluster.observer.open_file(file.id).get(), position).get();
  }

  TestCluster cluster;
  const TestFile file = cluster.add_file("");
  const uint64_t offset = cluster.find_chunk_offset(file.id, kOtherShard);
};

TEST(ConditionalWriteTest, HoleConditionRefusesAnyStoredByte) {
  SharedFile shared;
  const TestClient& client = shared.cluster.client;
  shared.write_if(shared.cluster.observer, 2, std::string_view("\0", 1), "").get();
  EXPECT_EQ(shared.write_if(client, 0, "abc", "").get_code(), ECANCELED);
  EXPECT_EQ(shared.write_if(client, 2, "abc", "").get_code(), ECANCELED);
  shared.write_if(client, 0, "ab", "").get();
  shared.write_if(client, 3, "d", "").get();
  EXPECT_EQ(shared.read_from(0), std::string("ab\0d", 4));
}

TEST(ConditionalWriteTest, OnlyTheBytesInTheMaskAreComparedAndWritten) {
  SharedFile shared;
  const TestClient& client = shared.cluster.client;
  shared.write_if(client, 0, "abc", std::string_view("\0\0\0", 3)).get();
  ByteMask mask;
  mask.add_offset(0);
  mask.add_offset(2);
  EXPECT_EQ(shared.write_if(client, 0, "ABC", "a-c").get_code(), ECANCELED);
  EXPECT_EQ(shared.write_if(client, 0, "ABC", "ab-", &mask).get_code(), ECANCELED);
  EXPECT_EQ(shared.write_if(client, 0, "ABC", "ab").get_code(), EINVAL);
  shared.write_if(client, 0, "ABC", "a-c", &mask).get();
  EXPECT_EQ(shared.read_from(0), "AbC");
}

TEST(ConditionalWriteTest, RefusalInTheSecondChunkReportsTheStoredPart) {
  SharedFile shared;
  const TestClient& client = shared.cluster.client;
  shared.write_if(client, shared.offset - 2, "abcd", "").get();
  EXPECT_EQ(shared.write_if(client, shared.offset - 2, "ABCD", "-bcd").get_code(), ECANCELED);
  EXPECT_EQ(shared.read_from(shared.offset - 2), "abcd");
  EXPECT_EQ(shared.write_if(client, shared.offset - 2, "ABCD", "abc-").get_code(), EALREADY);
  shared.write_if(client, shared.offset - 2, "1234", "ABcd").get();
  EXPECT_EQ(shared.read_from(shared.offset - 2), "1234");
}

TEST(ConditionalWriteTest, UncommittedWriteRefusesASecondOne) {
  const auto count_successes = [](std::string_view expected) {
    SharedFile shared;
    TestCluster& cluster = shared.cluster;
    const FileHandle first = cluster.client.open_file(shared.file.id, kWritable).get();
    const FileHandle second = cluster.observer.open_file(shared.file.id, kWritable).get();
    cluster.client.write_file(first, shared.offset + 1, "-").get();
    cluster.observer.write_file(second, shared.offset + 1, "-").get();
    cluster.filter_requests<Replicate>(kOtherShard.primary, FrameAction::kHold);
    const auto start_write = [&](const TestClient& client, FileHandle handle) {
      return client.call(&FileSystem::write_file_if, handle, shared.offset, view_bytes("1"),
                         WriteCondition{view_bytes(expected)});
    };
    const std::array writes{start_write(cluster.client, first),
                            start_write(cluster.observer, second)};
    cluster.run_briefly();
    cluster.release_frames();
    return std::ranges::count_if(writes, [](const auto& write) { return write.get_code() == 0; });
  };
  const std::string_view zero("\0", 1);
  EXPECT_EQ(count_successes(""), 1);
  EXPECT_EQ(count_successes(zero), 1);
  EXPECT_EQ(run_with_bug("hole_check_skips_pending_writes", [&] { return count_successes(""); }),
            2);
  EXPECT_EQ(run_with_bug("merge_skips_pending_writes", [&] { return count_successes(zero); }), 2);
}

}  // namespace
}  // namespace mayfly
