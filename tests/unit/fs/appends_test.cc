// An append that is delayed or interrupted leaves no hole before the append of another node.

#include "file_system_fixture.h"
#include "fs/io/append_call.h"
#include "metadata/protocol/growth_messages.h"
#include "metadata/writers/eviction_log.h"

namespace mayfly {
namespace {

/// The client and the observer append to a file that ends `head_length` bytes before a chunk of
/// `kOtherShard`.
struct SharedLog {
  explicit SharedLog(uint64_t head_length = 0)
      : offset(cluster.find_chunk_offset(file.id, kOtherShard) - head_length) {
    cluster.observer.set_attributes(file.id, {.size = offset}).get();
  }

  /// Starts an append of the client, of which only the first `head_length` bytes are stored.
  Future<uint64_t> start_partial_append() {
    cluster.drop_requests_to<WriteData>(kOtherShard.primary);
    return start_append();
  }

  Future<uint64_t> start_append() {
    const Future<uint64_t> append = cluster.client.append_file(client_handle, "1111");
    cluster.run_briefly();
    return append;
  }

  Future<uint64_t> append_on_observer() {
    return cluster.observer.append_file(observer_handle, "22");
  }

  std::string read_records() { return cluster.observer.read_file(observer_handle, offset).get(); }

  TestCluster cluster;
  const TestFile file = cluster.add_file();
  const uint64_t offset;
  const FileHandle client_handle = cluster.client.open_file(file.id, kWritable).get();
  const FileHandle observer_handle = cluster.observer.open_file(file.id, kWritable).get();
};

TEST(AppendTest, AppendWaitsForThatOfAnotherNode) {
  SharedLog log;
  log.cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  const auto first = log.start_append();
  const auto second = log.append_on_observer();
  log.cluster.run_briefly();
  EXPECT_EQ(log.read_records(), "");
  log.cluster.release_frames();
  EXPECT_EQ(first.get(), log.offset);
  EXPECT_EQ(second.get(), log.offset + 4);
  EXPECT_EQ(log.read_records(), "111122");
}

TEST(AppendTest, PausedAppendGetsANewRange) {
  const auto scenario = [](bool has_received_range) {
    SharedLog log;
    if (has_received_range) {
      log.cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
    } else {
      log.cluster.filter_replies<ReserveAppend>(kPrimary, FrameAction::kDrop);
    }
    const auto append = log.start_append();
    log.cluster.pause_and_evict(kClient);
    log.cluster.clear_filters();
    log.append_on_observer().get();
    log.cluster.run_for(20s);
    const std::string paused_records = log.read_records();
    log.cluster.rejoin_node(kClient);
    append.get();
    return paused_records + "," + log.read_records();
  };
  EXPECT_EQ(scenario(true), "22,221111");
  EXPECT_EQ(scenario(false), "22,221111");
  const auto with_range = [&] { return scenario(true); };
  EXPECT_EQ(run_with_bug("appends_overlap", with_range).front(), '\0');
  EXPECT_EQ(run_with_bug("cancelled_append_resumed", with_range), "22,1111");
}

TEST(AppendTest, CancelledRangeStaysCancelledAfterASecondEviction) {
  SharedLog log;
  log.cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
  const auto append = log.start_append();
  log.cluster.pause_and_evict(kClient);
  log.append_on_observer().get();
  log.cluster.filter_replies<ReserveAppend>(kPrimary, FrameAction::kDrop);
  log.cluster.resume_node(kClient);
  log.cluster.run_for(10s);
  log.cluster.pause_and_evict(kClient);
  log.cluster.clear_filters();
  log.append_on_observer().get();
  log.cluster.rejoin_node(kClient);
  EXPECT_EQ(append.get(), log.offset + 4);
  EXPECT_EQ(log.read_records(), "22221111");
}

TEST(AppendTest, StoredAppendWithoutAReplyIsNotRepeated) {
  SharedLog log;
  log.cluster.filter_replies<WriteData>(kOtherShard.primary, FrameAction::kDrop);
  const auto append = log.start_append();
  log.cluster.pause_and_evict(kClient);
  log.cluster.clear_filters();
  log.append_on_observer().get();
  log.cluster.rejoin_node(kClient);
  EXPECT_EQ(append.get(), log.offset);
  EXPECT_EQ(log.read_records(), "111122");
}

TEST(AppendTest, PrimaryCompletesAPartialAppendBeforeTheNextOne) {
  const auto scenario = [](Duration pause_duration) {
    SharedLog log(2);
    const auto first = log.start_partial_append();
    log.cluster.pause_and_evict(kClient);
    log.cluster.clear_filters();
    const auto second = log.append_on_observer();
    log.cluster.run_for(pause_duration);
    const std::string paused_records = log.read_records();
    log.cluster.rejoin_node(kClient);
    second.get();
    const int code = first.get_code();
    return std::pair(code, paused_records + "," + log.read_records());
  };
  const auto expected = std::pair(0, std::string("111122,111122"));
  EXPECT_EQ(scenario(1s), expected);
  EXPECT_EQ(scenario(kGracePeriod + 10s), expected);
  EXPECT_EQ(run_with_bug("append_tail_not_written", [&] { return scenario(1s); }),
            std::pair(EIO, std::string("1122,1122")));
}

TEST(AppendTest, PrimaryCompletesAPartialAppendBeforeAnotherNodesFirstWrite) {
  SharedLog log(2);
  const auto append = log.start_partial_append();
  log.cluster.pause_and_evict(kClient);
  log.cluster.clear_filters();
  log.cluster.observer.write_file(log.observer_handle, log.offset + 4, "22").get();
  EXPECT_EQ(log.read_records(), "111122");
  log.cluster.rejoin_node(kClient);
  EXPECT_EQ(append.get(), log.offset);
  EXPECT_EQ(log.read_records(), "111122");
}

TEST(AppendTest, PrimaryCompletesAPartialAppendForAReader) {
  SharedLog log(2);
  const auto append = log.start_partial_append();
  log.cluster.pause_and_evict(kClient);
  log.cluster.clear_filters();
  log.cluster.run_for(20s);
  EXPECT_EQ(log.read_records(), "1111");
  log.cluster.rejoin_node(kClient);
  EXPECT_EQ(append.get(), log.offset);
  EXPECT_EQ(log.read_records(), "1111");
}

TEST(AppendTest, NewPrimaryCompletesThePartialAppendOfACrashedNode) {
  SharedLog log(2);
  std::ignore = log.start_partial_append();
  log.cluster.crash_and_evict(kClient);
  log.cluster.clear_filters();
  log.cluster.run_for(20s);
  log.cluster.pause_and_evict(kPrimary);
  log.cluster.rejoin_node(kPrimary);
  EXPECT_EQ(log.append_on_observer().get(), log.offset + 4);
  EXPECT_EQ(log.read_records(), "111122");
}

TEST(AppendTest, PrimaryCompletesAPartialAppendThatHasTimedOut) {
  SharedLog log(2);
  ASSERT_EQ(log.start_partial_append().get_code(), EIO);
  log.cluster.clear_filters();
  log.append_on_observer().get();
  EXPECT_EQ(log.read_records(), "111122");
}

TEST(AppendTest, TailDoesNotFollowTheBytesOfAnotherWrite) {
  const auto scenario = [] {
    SharedLog log(2);
    log.cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
    std::ignore = log.start_append();
    log.cluster.observer.write_file(log.observer_handle, log.offset, "33").get();
    log.cluster.crash_and_evict(kClient);
    log.append_on_observer().get();
    return log.read_records();
  };
  EXPECT_EQ(scenario(), "3322");
  EXPECT_EQ(run_with_bug("tail_follows_foreign_head", scenario), "331122");
}

TEST(AppendTest, AppendFollowsAWriteThatHasTakenItsRange) {
  const auto scenario = [] {
    SharedLog log;
    log.cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
    const auto append = log.start_append();
    log.cluster.observer.write_file(log.observer_handle, log.offset, "22").get();
    log.cluster.release_frames();
    append.get();
    return log.read_records();
  };
  EXPECT_EQ(scenario(), "221111");
  EXPECT_EQ(run_with_bug("append_overwrites_write", scenario), "1111");
}

/// The client has made the first append of `call`.
struct SplitCall : SharedLog {
  SplitCall() {
    call->request_end = [this] { ++end_request_count; };
    cluster.client.get_file_system().set_append_call(client_handle, call);
    start_append().get();
  }

  const std::shared_ptr<AppendCall> call = std::make_shared<AppendCall>();
  int end_request_count = 0;
};

TEST(AppendTest, AppendsOfOneCallAreAdjacent) {
  const auto scenario = [] {
    SplitCall log;
    const auto other = log.append_on_observer();
    log.cluster.run_for(3s);
    log.start_append().get();
    log.call->mark_ended();
    other.get();
    return std::pair(log.end_request_count, log.read_records());
  };
  EXPECT_EQ(scenario(), std::pair(1, std::string("1111111122")));
  EXPECT_EQ(run_with_bug("append_turn_ignored", scenario).second, "1111221111");
}

TEST(AppendTest, CallWhoseEndIsNeverFoundDoesNotBlockOtherAppends) {
  SplitCall log;
  log.append_on_observer().get();
  EXPECT_EQ(log.read_records(), "111122");
  EXPECT_EQ(log.end_request_count, 1);
}

TEST(AppendTest, TurnEndsWithTheLastAppendOfItsCallOrWithItsNode) {
  for (const bool is_crash : {false, true}) {
    SplitCall log;
    log.call->may_continue = false;
    if (is_crash) {
      log.cluster.crash_and_evict(kClient);
    } else {
      log.start_append().get();
    }
    log.append_on_observer().get();
    EXPECT_EQ(log.read_records(), is_crash ? "111122" : "1111111122");
    EXPECT_EQ(log.end_request_count, 0);
  }
}

TEST(AppendTest, TruncateDoesNotWaitForTheTurn) {
  SplitCall log;
  const auto other = log.append_on_observer();
  log.cluster.run_briefly();
  log.cluster.get_client(kSpare).set_attributes(log.file.id, {.size = log.offset}).get();
  log.call->mark_ended();
  other.get();
  EXPECT_EQ(log.read_records(), "22");
}

TEST(AppendTest, PausedAppendDoesNotFillTheHoleOfAnotherNodesWrite) {
  const auto scenario = [](uint64_t head_length) {
    SharedLog log(head_length);
    // Its next write then needs no request to the primary, which would complete the append first.
    log.cluster.observer.write_file(log.observer_handle, log.offset - 1, "-").get();
    const auto append = log.start_partial_append();
    log.cluster.pause_and_evict(kClient);
    log.cluster.clear_filters();
    log.cluster.observer.write_file(log.observer_handle, log.offset + 4, "22").get();
    const std::string paused_records = log.read_records();
    log.cluster.rejoin_node(kClient);
    const int code = append.get_code();
    return std::pair(code, paused_records + "," + log.read_records());
  };
  const std::string hole(2, '\0');
  EXPECT_EQ(scenario(0), std::pair(0, hole + hole + "22," + hole + hole + "221111"));
  EXPECT_EQ(scenario(2), std::pair(EIO, "11" + hole + "22,11" + hole + "22"));
  EXPECT_EQ(run_with_bug("append_fills_exposed_hole", [&] { return scenario(0); }).second,
            hole + hole + "22,111122");
}

TEST(AppendTest, PausedAppendIsNotRepeatedAfterAHoleWasPunchedOverIt) {
  const auto scenario = [] {
    SharedLog log(2);
    const auto append = log.start_partial_append();
    log.cluster.pause_and_evict(kClient);
    log.cluster.clear_filters();
    EXPECT_EQ(log.read_records(), "1111");
    log.cluster.observer
        .call(&FileSystem::allocate_range, log.observer_handle,
              {.offset = log.offset, .length = 4, .erases_data = true})
        .get();
    log.cluster.rejoin_node(kClient);
    const int code = append.get_code();
    return std::pair(code, log.read_records());
  };
  const std::string hole(4, '\0');
  EXPECT_EQ(scenario(), std::pair(EIO, hole));
  EXPECT_EQ(run_with_bug("erased_append_repeated", scenario), std::pair(0, hole + "1111"));
}

TEST(AppendTest, StoredAppendWithoutAReplyIsNotRepeatedAfterAHoleWasPunchedOverIt) {
  const auto scenario = [](bool replaces_primary) {
    SharedLog log;
    log.cluster.filter_replies<WriteData>(kOtherShard.primary, FrameAction::kDrop);
    const auto append = log.start_append();
    log.cluster.pause_and_evict(kClient);
    log.cluster.clear_filters();
    log.append_on_observer().get();
    log.cluster.observer
        .call(&FileSystem::allocate_range, log.observer_handle,
              {.offset = log.offset, .length = 4, .keeps_size = true, .erases_data = true})
        .get();
    if (replaces_primary) log.cluster.crash_and_evict(kOtherShard.primary);
    log.cluster.run_for(kGracePeriod + 10s);
    // Concurrent writes use new retry slots, which makes the primary erase finished results.
    constexpr size_t kWriteCount = 64;
    std::vector<Future<Empty>> writes;
    writes.reserve(kWriteCount);
    for (size_t index = 0; index < kWriteCount; ++index)
      writes.push_back(log.cluster.observer.write_file(log.observer_handle, log.offset + 4, "22"));
    for (const auto& write : writes) write.get();
    log.cluster.rejoin_node(kClient);
    const int code = append.get_code();
    return std::pair(code, log.read_records());
  };
  const std::string hole(4, '\0');
  EXPECT_EQ(scenario(false), std::pair(0, hole + "22"));
  EXPECT_EQ(scenario(true), std::pair(0, hole + "22"));
  EXPECT_EQ(run_with_bug("retry_executes_again", [&] { return scenario(false); }),
            std::pair(0, hole + "221111"));
}

TEST(AppendTest, AppendThatIsOvertakenBeforeItsFirstPieceGetsANewRange) {
  const auto scenario = [] {
    SharedLog log(2);
    log.cluster.filter_requests<SetAppendTail>(kClient, FrameAction::kHold);
    const auto append = log.start_append();
    log.cluster.observer.write_file(log.observer_handle, log.offset + 3, "33").get();
    log.append_on_observer().get();
    log.cluster.release_frames();
    const int code = append.get_code();
    return std::pair(code, log.read_records().substr(3));
  };
  EXPECT_EQ(scenario(), std::pair(0, std::string("33221111")));
  EXPECT_EQ(run_with_bug("unused_append_range_resumed", scenario).first, EIO);
}

TEST(AppendTest, CrashedAppenderLeavesNoHole) {
  SharedLog log;
  log.cluster.filter_requests<WriteData>(kClient, FrameAction::kDrop);
  std::ignore = log.start_append();
  const auto append = log.append_on_observer();
  log.cluster.crash_and_evict(kClient);
  EXPECT_EQ(append.get(), log.offset);
  EXPECT_EQ(log.read_records(), "22");
}

TEST(AppendTest, AppendThatHasTimedOutLeavesNoHole) {
  SharedLog log;
  log.cluster.filter_requests<WriteData>(kClient, FrameAction::kHold);
  ASSERT_EQ(log.start_append().get_code(), EIO);
  log.append_on_observer().get();
  log.cluster.release_frames();
  log.cluster.run_for(1s);
  EXPECT_EQ(log.read_records(), "22");
}

TEST(AppendTest, LastNodeReadsNoZerosForTheAppendOfItsPausedPeer) {
  TestCluster cluster({.node_count = 2});
  const TestFile file = cluster.add_file("data", {kObserver, kSpare});
  const TestClient peer = cluster.get_client(kSpare);
  const FileHandle handle = cluster.observer.open_file(file.id, kWritable).get();
  cluster.filter_requests<WriteData>(kSpare, FrameAction::kDrop);
  const auto first = peer.append_file(peer.open_file(file.id, kWritable).get(), "11");
  cluster.run_briefly();
  std::ignore = cluster.observer.append_file(handle, "22");
  cluster.run_briefly();
  cluster.pause_node(kSpare);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.observer.read_file(handle).get(), "data");
  cluster.rejoin_node(kSpare);
  EXPECT_EQ(first.get(), 4);
}

}  // namespace
}  // namespace mayfly
