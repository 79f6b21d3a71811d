#include "base/buffer.h"
#include "checker/history_fixture.h"
#include "metadata/protocol/import_messages.h"
#include "metadata/writers/eviction_log.h"

namespace mayfly::checker {
namespace {

using namespace std::string_literals;
using testing::StartsWith;

/// Node 0 has created `kFile` and has it open for writing. Node 1 observes.
class FileChecksTest : public HistoryFixture {
 protected:
  FileChecksTest() {
    Operation create = make_success(kCreate, kA);
    create.is_writable = true;
    writer = add_operation(create);
  }

  Operation make_write(uint64_t offset, std::string data, int error = 0) const {
    return {.kind = kWrite,
            .error = error,
            .opener = writer,
            .offset = offset,
            .data = std::move(data)};
  }

  Operation make_append(uint64_t offset, std::string data, int error = 0) const {
    Operation append = make_write(offset, std::move(data), error);
    append.kind = kAppend;
    return append;
  }

  /// Returns a read of the whole file.
  Operation make_read(std::string data) const {
    return {.kind = kRead, .opener = writer, .length = 1000, .data = std::move(data)};
  }

  static Operation make_stat(uint64_t size, OperationKind kind = kStat,
                             uint32_t mode = kInitialMode) {
    return {.kind = kind,
            .node = {1},
            .file = kFile,
            .offset = size,
            .mode = mode,
            .attributes = {{.id = kFile, .mode = mode, .size = size}}};
  }

  void evict_writer() {
    history.lease_ends.emplace(writer->node, epoch = {epoch.value + 1});
    history.epoch_times[epoch] = {time};
  }

  const Operation* writer;
};

TEST_F(FileChecksTest, RejectsStaleTornAndMissingBytes) {
  add_operation(make_write(0, "old-old-"));
  add_operation(make_write(2, "NEW"));
  EXPECT_EQ(find_violation_with(make_read("olNEWld-")), "");
  for (const std::string& data : {"old-old-"s, "olNEold-"s, "olNEWl\0-"s}) {
    EXPECT_THAT(find_violation_with(make_read(data)), StartsWith("contents")) << data;
  }
}

TEST_F(FileChecksTest, FailedWriteMayAppearChunkByChunk) {
  history.allow_data_loss();
  history.chunk_size = 4;
  add_operation(make_write(0, "XXXXXXXX", EIO));
  add_operation(make_write(0, "yyyyyyyy"));
  EXPECT_EQ(find_violation_with(make_read("yyyyXXXX")), "");
  EXPECT_THAT(find_violation_with(make_read("yyyyyyXX")), StartsWith("contents"));
}

TEST_F(FileChecksTest, ConcurrentWritesMayInterleaveAtTheEndOfTheFirstBlock) {
  history.chunk_size = 4 * kBlockSize;
  const uint64_t size = 3 * kBlockSize;
  const auto make_mixed_read = [&](uint64_t split_offset) {
    Operation read = make_read(std::string(split_offset, 'a').append(size - split_offset, 'b'));
    read.length = size;
    return read;
  };
  Operation& first = start_operation(make_write(0, std::string(size, 'a')));
  add_operation(make_write(0, std::string(size, 'b')));
  end_operation(first);
  EXPECT_EQ(find_violation_with(make_mixed_read(kBlockSize)), "");
  EXPECT_THAT(find_violation_with(make_mixed_read(2 * kBlockSize)), StartsWith("contents"));
  add_operation(make_write(0, std::string(size, 'b')));
  EXPECT_THAT(find_violation_with(make_mixed_read(kBlockSize)), StartsWith("contents"));
}

TEST_F(FileChecksTest, TruncatedBytesDoNotReturn) {
  add_operation(make_write(0, "abcd"));
  add_operation(make_stat(1, kTruncate));
  EXPECT_THAT(find_violation_with(make_stat(4)), StartsWith("size"));
  add_operation(make_stat(4, kTruncate));
  EXPECT_EQ(find_violation_with(make_read("a\0\0\0"s)), "");
  EXPECT_THAT(find_violation_with(make_read("abcd")), StartsWith("contents"));
}

TEST_F(FileChecksTest, SizeIsVisibleLocallyAtOnceAndToAnotherWriterAfterClose) {
  Operation open = make_stat(0, kOpen);
  open.is_writable = true;
  add_operation(open);
  add_operation(make_write(0, "abcd"));
  EXPECT_THAT(find_violation_with(make_read("")), StartsWith("size"));
  EXPECT_EQ(find_violation_with(make_stat(0)), "");
  EXPECT_THAT(find_violation_with(make_stat(0, kCollectAttributes)), StartsWith("size"));
  add_operation({.kind = kClose, .opener = writer});
  EXPECT_THAT(find_violation_with(make_stat(0)), StartsWith("size"));
  EXPECT_EQ(find_violation_with(make_stat(4)), "");
  EXPECT_THAT(find_violation_with(make_stat(5)), StartsWith("size"));
}

TEST_F(FileChecksTest, UnflushedWriteIsVisibleToARemoteReader) {
  Operation open = make_stat(0, kOpen);
  const Operation* read_only = add_operation(open);
  open.is_writable = true;
  const Operation* writable = add_operation(open);
  add_operation(make_write(0, "abcd"));
  Operation read = make_read("");
  read.opener = read_only;
  EXPECT_THAT(find_violation_with(read), StartsWith("size"));
  EXPECT_THAT(find_violation_with(make_stat(0)), StartsWith("size"));
  read.opener = writable;
  EXPECT_THAT(find_violation_with(read), StartsWith("size"));
  read.data = "abcd";
  EXPECT_EQ(find_violation_with(read), "");
}

TEST_F(FileChecksTest, AppendInFlightIsNoHoleEvenIfItsNodeIsEvicted) {
  for (const bool is_evicted : {false, true}) {
    const uint64_t offset = is_evicted ? 4 : 0;
    Operation& first = start_operation(make_append(offset, "ab"));
    add_operation(make_append(offset + 2, "cd"));
    Operation read = make_read("\0\0cd"s);
    read.offset = offset;
    if (is_evicted) evict_writer();
    Operation& started = start_operation(read);
    end_operation(started);
    end_operation(first);
    EXPECT_THAT(find_violation(), StartsWith("hole"));
    started.data = "abcd";
  }
}

TEST_F(FileChecksTest, OverwriteShowsInTheSyncStateAndTheVersion) {
  add_operation(make_write(0, "a"));
  Operation collection = make_stat(1, kCollectAttributes);
  add_operation(collection);
  add_operation(make_write(0, "b"));
  EXPECT_THAT(find_violation_with(collection), StartsWith("sync"));
  collection.attributes->sync_count = 1;
  EXPECT_THAT(find_violation_with(collection), StartsWith("version"));
  collection.attributes->version = 1;
  collection.attributes->has_lost_writer = true;
  EXPECT_EQ(find_violation_with(collection), "");
  add_operation({.kind = kClose, .opener = writer});
  EXPECT_THAT(find_violation_with(collection), StartsWith("sync"));
}

TEST_F(FileChecksTest, CloseOnASoleSurvivorReportsNoSync) {
  add_operation({.kind = kClose, .opener = writer});
  Operation stat = make_stat(0);
  stat.attributes->has_lost_writer = true;
  EXPECT_THAT(find_violation_with(stat), StartsWith("sync"));
  history.operations.back().end.is_sole_survivor = true;
  EXPECT_EQ(find_violation_with(stat), "");
}

TEST_F(FileChecksTest, RefusedTruncateIsUnclosedOnlyOnItsNodeAndUntilItReturns) {
  add_operation({.kind = kClose, .opener = writer});
  Operation stat = make_stat(0);
  stat.attributes->has_unclosed_writes = true;
  Operation& create = start_operation(
      {.kind = kCreate, .node = stat.node, .error = ENOSPC, .entry = kA, .truncates = true});
  history.space_shortages.push_back({time - 1s});
  add_operation(stat);
  end_operation(create);
  EXPECT_EQ(find_violation(), "");
  EXPECT_THAT(find_violation_with(stat), StartsWith("sync"));
  add_operation(make_stat(0));
  create.node = writer->node;
  EXPECT_THAT(find_violation(), StartsWith("sync"));
}

TEST_F(FileChecksTest, SizeIsVisibleAfterTheWritersEviction) {
  Operation open = make_stat(0, kOpen);
  open.is_writable = true;
  add_operation(open);
  add_operation(make_write(0, "abcd"));
  evict_writer();
  EXPECT_THAT(find_violation_with(make_stat(0)), StartsWith("size"));
}

TEST_F(FileChecksTest, AppendsNeitherOverlapNorLeaveHoles) {
  Operation& first = start_operation(make_append(2, "ab"));
  Operation& second = start_operation(make_append(0, "cd"));
  end_operation(first);
  end_operation(second);
  EXPECT_EQ(find_violation_with(make_read("cdab")), "");
  second.offset = 1;
  EXPECT_THAT(find_violation(), StartsWith("append"));
  second.offset = 4;
  EXPECT_THAT(find_violation(), StartsWith("size"));
}

TEST_F(FileChecksTest, FailedAppendLeavesNoHoleAndItsBytesAtMostOnce) {
  history.allow_data_loss();
  add_operation(make_append(0, "0123456789", EIO));
  add_operation(make_append(0, "abcdefghij", EIO));
  add_operation(make_append(20, "end"));
  EXPECT_EQ(find_violation_with(make_read("abcdefghij0123456789end")), "");
  EXPECT_THAT(find_violation_with(make_read(std::string(10, '\0') + "0123456789end")),
              StartsWith("hole"));
  EXPECT_THAT(find_violation_with(make_read("01234567890123456789end")), StartsWith("contents"));
  EXPECT_THAT(find_violation_with(make_read("0123456789jihgfedcbaend")), StartsWith("contents"));
}

TEST_F(FileChecksTest, EvictedAppendFailsOnlyIfAnotherFollowsAfterTheGracePeriod) {
  Operation open = make_success(kCreate, kA);
  open.node = {1};
  Operation other_append = make_append(2, "cd");
  other_append.opener = add_operation(open);
  const auto is_error_justified = [&](bool is_evicted, Duration delay, bool has_other_append) {
    Operation& append = start_operation(make_append(0, "ab", EIO));
    if (is_evicted) evict_writer();
    time += delay;
    if (has_other_append) add_operation(other_append);
    end_operation(append);
    return is_io_error_justified(history, append);
  };
  history.io_timeout = 10 * kGracePeriod;
  history.chunk_size = other_append.offset + 1;
  EXPECT_FALSE(is_error_justified(true, kGracePeriod, true));
  history.chunk_size = other_append.offset;
  EXPECT_TRUE(is_error_justified(true, kGracePeriod, true));
  EXPECT_FALSE(is_error_justified(false, kGracePeriod, true));
  EXPECT_FALSE(is_error_justified(true, kGracePeriod / 2, true));
  EXPECT_FALSE(is_error_justified(true, kGracePeriod, false));
}

/// Node 0 holds an exclusive lock, and node 1 has the file open.
class LockCheckTest : public FileChecksTest {
 protected:
  static Operation make_lock(const Operation* opener, int error = 0) {
    return {
        .kind = kLock, .error = error, .opener = opener, .lock = {.range = {LockType::kExclusive}}};
  }

  static Operation put_under_lock(Operation operation, const Operation* lock) {
    operation.opener = lock->opener;
    operation.held_lock = lock;
    return operation;
  }

  const Operation* contender = add_operation(make_stat(0, kOpen));
  const Operation* first_lock = add_operation(make_lock(writer));
};

TEST_F(LockCheckTest, LockExcludesUntilTheGracePeriodOfItsHolderHasEnded) {
  EXPECT_THAT(find_violation_with(make_lock(contender)), StartsWith("lock"));
  EXPECT_EQ(find_violation_with(make_lock(contender, EAGAIN)), "");
  evict_writer();
  EXPECT_THAT(find_violation_with(make_lock(contender)), StartsWith("lock"));
  time += kGracePeriod;
  EXPECT_NE(find_violation_with(put_under_lock(make_write(0, "a", EIO), first_lock)), "");
  add_operation(make_lock(contender));
  EXPECT_EQ(find_violation_with(put_under_lock(make_write(0, "a", EIO), first_lock)), "");
  EXPECT_THAT(find_violation_with(put_under_lock(make_write(0, "a"), first_lock)),
              StartsWith("lock"));
}

TEST_F(LockCheckTest, SoleSurvivorIgnoresALockOnlyAfterItsHoldersExit) {
  add_operation(make_lock(contender));
  Instant& grant = history.operations.back().end;
  grant.is_sole_survivor = true;
  EXPECT_THAT(find_violation(), StartsWith("lock"));
  grant.exited_peers = {writer->node};
  EXPECT_EQ(find_violation(), "");
}

TEST_F(LockCheckTest, LockOfADeadHolderRefusesNothing) {
  evict_writer();
  history.daemon_ends.emplace(writer->node, epoch);
  EXPECT_THAT(find_violation_with(make_lock(contender, EAGAIN)), StartsWith("lock"));
  EXPECT_EQ(find_violation_with(make_lock(contender)), "");
}

TEST_F(LockCheckTest, LockOfASilentHolderRefusesNothingAfterTheGracePeriodUnlessItHasRejoined) {
  evict_writer();
  EXPECT_EQ(find_violation_with(make_lock(contender, EAGAIN)), "");
  time += 2 * kGracePeriod;
  EXPECT_THAT(find_violation_with(make_lock(contender, EAGAIN)), StartsWith("lock"));
  history.lease_starts.emplace(writer->node, epoch = {epoch.value + 1});
  EXPECT_EQ(find_violation_with(make_lock(contender, EAGAIN)), "");
}

TEST_F(LockCheckTest, UnlinkDuringAnEvictionEndsNoLock) {
  Operation& lock = history.operations.back();
  lock.session = 1;
  const Operation mkdir{.kind = kMakeDirectory, .session = 1, .error = EIO, .entry = kB};
  evict_writer();
  lock.lock = {{LockKind::kFlock}, {LockType::kShared}};
  EXPECT_THAT(find_violation_with(mkdir), StartsWith("error without a cause"));
  add_operation({.kind = kUnlink, .entry = kA});
  EXPECT_THAT(find_violation_with(mkdir), StartsWith("error without a cause"));
  lock.lock.range.type = LockType::kExclusive;
  EXPECT_THAT(find_violation_with(mkdir), StartsWith("error without a cause"));
}

TEST_F(LockCheckTest, RequestWithinTheGracePeriodRevokesNothing) {
  evict_writer();
  start_operation(make_lock(contender));
  const Operation write = put_under_lock(make_write(0, "a", EIO), first_lock);
  EXPECT_NE(find_violation_with(write), "");
  time += kGracePeriod;
  EXPECT_EQ(find_violation_with(write), "");
}

TEST_F(LockCheckTest, RevocationFailsExactlyTheSessionOfTheHolder) {
  history.operations.back().session = 1;
  evict_writer();
  time += kGracePeriod;
  add_operation(make_lock(contender));
  const auto make_mkdir = [](int session, int error) {
    Operation mkdir = make_success(kMakeDirectory, kB, {200}, FileType::kDirectory);
    mkdir.session = session;
    mkdir.error = error;
    return mkdir;
  };
  EXPECT_THAT(find_violation_with(make_mkdir(1, 0)), StartsWith("lock"));
  EXPECT_EQ(find_violation_with(make_mkdir(1, EIO)), "");
  EXPECT_THAT(find_violation_with(make_mkdir(2, EIO)), StartsWith("error without a cause"));
}

TEST_F(LockCheckTest, RejectsAnUpdateThatTheNextHolderMissed) {
  add_operation(make_write(0, "0"));
  Operation& update = start_operation(put_under_lock(make_write(0, "1"), first_lock));
  evict_writer();
  time += kGracePeriod;
  add_operation(put_under_lock(make_read("0"), add_operation(make_lock(contender))));
  end_operation(update);
  EXPECT_THAT(find_violation(), StartsWith("contents"));
  update.error = EIO;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(FileChecksTest, RejectsAReplacedMode) {
  add_operation(make_stat(0, kChmod, 0600));
  EXPECT_EQ(find_violation_with(make_stat(0, kStat, 0600)), "");
  EXPECT_THAT(find_violation_with(make_stat(0)), StartsWith("mode"));
}

TEST_F(FileChecksTest, ReadFailsOnlyForABlockThatTheLastCopysDiskFailedToReturn) {
  const std::string damaged_data = "the data of the first block";
  const auto damage_block = [&] {
    history.record_damage(std::as_bytes(std::span(damaged_data)), false);
  };
  const auto find_read_violation = [&](uint64_t offset) {
    return find_violation_with(
        {.kind = kRead, .error = EIO, .opener = writer, .offset = offset, .length = 1});
  };
  add_operation(make_write(0, damaged_data));
  damage_block();
  add_operation(make_write(kBlockSize, "another block, which stays intact"));
  EXPECT_THAT(find_read_violation(0), StartsWith("error without a cause"));
  history.block_loss_tick = history.next_tick;
  EXPECT_THAT(find_read_violation(0), StartsWith("error without a cause"));
  damage_block();
  EXPECT_EQ(find_read_violation(0), "");
  EXPECT_THAT(find_read_violation(kBlockSize), StartsWith("error without a cause"));
}

/// A read of the first two blocks fails while a damaged disk may hold the only copy.
class ShortExtentTest : public FileChecksTest {
 protected:
  void damage_sector(std::string_view contents) {
    history.record_damage(std::as_bytes(std::span(contents)), /*is_permanent=*/false);
  }

  void add_write_and_block_loss(uint64_t offset, std::string data) {
    add_operation(make_write(offset, std::move(data)));
    history.block_loss_tick = history.next_tick;
  }

  std::string find_read_violation() {
    return find_violation_with(
        {.kind = kRead, .error = EIO, .opener = writer, .length = 2 * kBlockSize});
  }
};

TEST_F(ShortExtentTest, AcceptsAReadErrorForTheDamagedTailOfALongWrite) {
  add_write_and_block_loss(0, std::string(kBlockSize, 'a') + "XYZ");
  damage_sector("a packed page with XY and YZ only");
  EXPECT_THAT(find_read_violation(), StartsWith("error without a cause"));
  damage_sector("a packed page with XYZ in a slot");
  EXPECT_EQ(find_read_violation(), "");
}

TEST_F(ShortExtentTest, RejectsAReadErrorIfOnlyOtherDataIsDamaged) {
  add_write_and_block_loss(0, "XYZ");
  damage_sector("the data of another file");
  EXPECT_THAT(find_read_violation(), StartsWith("error without a cause"));
}

TEST_F(ShortExtentTest, RejectsAReadErrorForTransientDamageBeforeTheBlockLoss) {
  add_operation(make_write(0, "XYZ"));
  damage_sector("a packed page with XYZ in a slot");
  add_write_and_block_loss(2 * kBlockSize, "a block outside the range of the read");
  EXPECT_THAT(find_read_violation(), StartsWith("error without a cause"));
  damage_sector("a packed page with XYZ in a slot");
  EXPECT_EQ(find_read_violation(), "");
}

TEST_F(ShortExtentTest, ExtentMaySpanTwoDamagedSectors) {
  add_write_and_block_loss(0, "XYZ");
  damage_sector("this sector ends with XY");
  EXPECT_THAT(find_read_violation(), StartsWith("error without a cause"));
  damage_sector("Z starts the next sector");
  EXPECT_EQ(find_read_violation(), "");
}

TEST_F(FileChecksTest, TimeoutNeedsAFaultThatLastsAsLong) {
  Operation& write = start_operation(make_write(0, "a", EIO));
  time += history.io_timeout;
  end_operation(write);
  EXPECT_THAT(find_violation(), StartsWith("error without a cause"));
  history.recovery_deadline = time;
  EXPECT_EQ(find_violation(), "");
  EXPECT_THAT(find_violation_with(make_write(0, "a", EIO)), StartsWith("error without a cause"));
}

TEST_F(FileChecksTest, RefusalsNeedAShortage) {
  for (const int error : {ENOSPC, EROFS}) {
    EXPECT_THAT(find_violation_with(make_write(0, "a", error)),
                StartsWith("error without a cause"));
  }
  history.space_shortages.push_back({time, time});
  history.sole_survivals.push_back({.begin = time});
  add_operation(make_write(0, "a", ENOSPC));
  add_operation(make_write(0, "a", EROFS));
  EXPECT_EQ(find_violation(), "");
  EXPECT_THAT(find_violation_with({.kind = kUnlink, .error = ENOSPC, .entry = kA}),
              StartsWith("error without a cause"));
  time += 1s;
  EXPECT_THAT(find_violation_with(make_write(0, "a", ENOSPC)), StartsWith("error without a cause"));
}

TEST_F(FileChecksTest, LastNodeGivesUpOnlyMutationsInFlightAndReleases) {
  history.sole_survivals.push_back({.begin = time, .read_only_time = time + kReadOnlyDelay});
  Operation& write = start_operation(make_write(0, "a", EIO));
  time += kReadOnlyDelay + 1s;
  end_operation(write);
  EXPECT_EQ(find_violation_with({.kind = kClose, .error = EIO, .opener = writer}), "");
  EXPECT_THAT(find_violation_with(make_write(0, "a", EIO)), StartsWith("error without a cause"));
}

TEST_F(FileChecksTest, EvictionAndShortageDoNotJustifyFreeingAnOpenFile) {
  evict_writer();
  add_operation({.kind = kUnlink, .entry = kA});
  history.space_shortages.push_back({time});
  time += 2 * kGracePeriod;
  add_operation({.kind = kRead, .error = EIO, .opener = writer});
  EXPECT_THAT(find_violation(), StartsWith("error without a cause"));
}

}  // namespace
}  // namespace mayfly::checker
