// Pieces of a long write that are in flight together.

#include "file_system_fixture.h"
#include "fs/io/chained_write.h"
#include "metadata/protocol/messages.h"
#include "replication/messages.h"

namespace mayfly {
namespace {

/// The client writes consecutive pieces of one block from `offset` on.
struct WriteChain {
  /// As a session of the preload library does.
  static Task<Status> write_piece(FileSystem& file_system, FileHandle handle, uint64_t position,
                                  std::string text, std::shared_ptr<ChainedWrite> link) {
    Status status = Error{ECANCELED};
    if (co_await link->wait_for_turn()) {
      status = co_await file_system.write_file(handle, position, std::as_bytes(std::span(text)),
                                               link.get());
    }
    link->finish(status.is_ok());
    co_return status;
  }

  void start_pieces(size_t count) {
    for (; count > 0; --count) {
      last_link = std::make_shared<ChainedWrite>(last_link);
      const std::string text = make_contents(kBlockSize, pieces.size() + 1);
      pieces.push_back(cluster.client.start_task(write_piece(
          cluster.client.get_file_system(), handle, offset + contents.size(), text, last_link)));
      contents += text;
    }
    cluster.run_briefly();
  }

  void expect_stored() {
    for (const Future<Empty>& piece : pieces) EXPECT_EQ(piece.get_code(), 0);
    cluster.client.close_file(handle).get();
    EXPECT_TRUE(read_contents() == contents);
  }

  std::string read_contents() const {
    const FileHandle reader = cluster.observer.open_file(file.id).get();
    return cluster.observer.read_file(reader, offset, kMaxIoSize).get();
  }

  TestCluster cluster;
  const TestFile file = cluster.add_file("");
  const FileHandle handle = cluster.client.open_file(file.id, kWritable).get();
  uint64_t offset = 0;
  std::shared_ptr<ChainedWrite> last_link;
  std::vector<Future<Empty>> pieces;
  std::string contents;
};

TEST(ChainedWriteTest, PiecesOfOneChunkShareARoundTrip) {
  WriteChain chain;
  chain.cluster.filter_requests<Replicate>(kPrimary, FrameAction::kHold);
  chain.cluster.take_requests();
  chain.start_pieces(4);
  EXPECT_EQ(count_requests<WriteData>(chain.cluster.take_requests()), 4);
  chain.cluster.release_frames();
  chain.expect_stored();
  EXPECT_EQ(count_requests<WriteData>(chain.cluster.take_requests()), 0);
}

TEST(ChainedWriteTest, NextChunkWaitsForTheReply) {
  WriteChain chain;
  chain.cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  chain.cluster.take_requests();
  chain.start_pieces(8);
  EXPECT_EQ(count_requests<WriteData>(chain.cluster.take_requests()), 4);
  chain.cluster.release_frames();
  chain.expect_stored();
}

TEST(ChainedWriteTest, NoPieceOvertakesALostOne) {
  const auto count_surviving_bytes = [] {
    WriteChain chain;
    chain.start_pieces(1);
    chain.cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
    chain.start_pieces(1);
    chain.cluster.clear_filters();
    chain.start_pieces(2);
    chain.cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
    chain.cluster.crash_and_evict(kClient);
    return chain.read_contents().size();
  };
  EXPECT_EQ(count_surviving_bytes(), kBlockSize);
  EXPECT_EQ(run_with_bug("write_overtakes_predecessor", count_surviving_bytes), 4 * kBlockSize);
}

TEST(ChainedWriteTest, RefusedPiecesAreRepeated) {
  WriteChain chain;
  chain.cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
  chain.start_pieces(1);
  chain.cluster.clear_filters();
  chain.start_pieces(5);
  chain.expect_stored();
}

TEST(ChainedWriteTest, PiecesSurviveAFailover) {
  for (const NodeId node : {kPrimary, kBackup}) {
    WriteChain chain;
    chain.cluster.filter_replies<Replicate>(kBackup, FrameAction::kDrop);
    chain.start_pieces(6);
    chain.cluster.crash_and_evict(node);
    chain.cluster.clear_filters();
    chain.expect_stored();
  }
}

TEST(ChainedWriteTest, PiecesSurviveTheEvictionOfTheirNode) {
  WriteChain chain;
  chain.cluster.filter_replies<WriteData>(kPrimary, FrameAction::kDrop);
  chain.start_pieces(6);
  chain.cluster.pause_and_evict(kClient);
  chain.cluster.rejoin_node(kClient);
  chain.expect_stored();
}

TEST(ChainedWriteTest, TruncateDoesNotWaitForAQueuedPiece) {
  WriteChain chain;
  chain.cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  chain.start_pieces(8);
  const auto truncate = chain.cluster.observer.set_attributes(chain.file.id, {.size = 0});
  chain.cluster.run_briefly();
  chain.cluster.release_frames();
  chain.cluster.run_for(1s);
  EXPECT_TRUE(truncate.is_ready());
  for (const Future<Empty>& piece : chain.pieces) EXPECT_TRUE(piece.is_ready());
}

TEST(ChainedWriteTest, PieceFailsAfterItsPredecessor) {
  WriteChain chain;
  const auto predecessor = chain.last_link = std::make_shared<ChainedWrite>(nullptr);
  predecessor->record_request(get_inode_shard(chain.file.id), {kClient, {}, UINT64_MAX});
  chain.start_pieces(3);
  const auto fail_predecessor = [](std::shared_ptr<ChainedWrite> link) -> Task<Status> {
    link->finish(/*is_stored=*/false);
    co_return {};
  };
  chain.cluster.client.start_task(fail_predecessor(predecessor)).get();
  for (const Future<Empty>& piece : chain.pieces) EXPECT_EQ(piece.get_code(), ECANCELED);
  chain.cluster.client.close_file(chain.handle).get();
  EXPECT_EQ(chain.read_contents(), "");
}

}  // namespace
}  // namespace mayfly
