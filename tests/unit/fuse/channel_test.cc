#include "frontend/fuse/mount/channel.h"

#include <sys/socket.h>

#include <array>
#include <semaphore>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/units.h"
#include "frontend/fuse/mount/message.h"
#include "support/simulation.h"

namespace mayfly {
namespace {

std::vector<std::byte> make_large_write(uint8_t value) {
  std::vector<std::byte> message(80 * kKiB, std::byte{value});
  const fuse_in_header header = {.opcode = FUSE_WRITE};
  std::memcpy(message.data(), &header, sizeof(header));
  return message;
}

class FuseChannelTest : public testing::Test {
 protected:
  /// The channel's memory holds this many large writes.
  static constexpr size_t kBufferCount = 2;

  void SetUp() override {
    std::array<int, 2> ends = {};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), 0);
    kernel_.reset(ends[0]);
    device_.reset(ends[1]);
    channel_.emplace(*executor_, device_.get(), 3 * kMiB,
                     [this](std::span<std::byte> message) { handle_message(message); });
    ASSERT_TRUE(channel_->start_reading());
  }

  void TearDown() override { executor_->stop(); }

  void send_message(std::span<const std::byte> message) const {
    EXPECT_EQ(::write(kernel_.get(), message.data(), message.size()), std::ssize(message));
  }

  /// Sends writes whose payloads are never released.
  void send_writes(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      send_message(make_large_write(index));
      ASSERT_TRUE(handled_.try_acquire_for(30s));
    }
  }

  void handle_message(std::span<std::byte> message) {
    const auto get_header = [&] { return parse_message<fuse_read_in>(message).header; };
    if (get_header().opcode == FUSE_WRITE) {
      payloads_.push_back(channel_->retain_payload(message));
    } else {
      std::this_thread::sleep_for(100ms);  // Another thread may read the next request meanwhile.
      const std::lock_guard lock(mutex_);
      read_ids_.push_back(get_header().unique);
    }
    handled_.release();
  }

  FileDescriptor kernel_;
  FileDescriptor device_;
  const std::unique_ptr<ThreadedExecutor> executor_ = *ThreadedExecutor::create({2});
  std::counting_semaphore<> handled_{0};
  std::optional<FuseChannel> channel_;
  std::vector<FuseChannel::Payload> payloads_;
  std::mutex mutex_;
  std::vector<uint64_t> read_ids_;
};

TEST_F(FuseChannelTest, ReadsRequestsWhileStalledWritesHoldAllBuffers) {
  constexpr size_t kWriteCount = 6;
  ASSERT_NO_FATAL_FAILURE(send_writes(kWriteCount));
  for (size_t index = 0; index < kWriteCount; ++index) {
    EXPECT_EQ(payloads_[index].is_in_file, index >= kBufferCount);
    EXPECT_TRUE(std::ranges::equal(payloads_[index].bytes, make_large_write(index)));
  }
}

// See journal/bugs/core-memory-outside-the-limit.md.
TEST_F(FuseChannelTest, ExpectedFailureStalledWritesStayWithinTheChannelsMemory) {
  ASSERT_NO_FATAL_FAILURE(send_writes(kBufferCount + 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(payloads_.back().is_in_file), "is_in_file");
}

TEST_F(FuseChannelTest, StalledPayloadInAFileDoesNotBlockTheNext) {
  ASSERT_NO_FATAL_FAILURE(send_writes(kBufferCount + 2));
  Simulation simulation;
  CreditPool pool(1);
  SimulatedExecutor executor(simulation);
  for (size_t index = kBufferCount; index < payloads_.size(); ++index) {
    executor.run_task(FuseChannel::admit_payload(payloads_[index], pool, /*may_yield=*/true), 1s);
  }
  EXPECT_GT(simulation.get_time(), TimePoint());
  EXPECT_TRUE(std::ranges::equal(payloads_[kBufferCount].bytes, make_large_write(kBufferCount)));
  payloads_.clear();
}

TEST_F(FuseChannelTest, NextRequestDoesNotOverwriteALargeReadDuringAStall) {
  ASSERT_NO_FATAL_FAILURE(send_writes(kBufferCount));
  for (const uint64_t id : {1, 2}) {
    const FuseMessage<fuse_read_in> read = {{.opcode = FUSE_READ, .unique = id}, {.size = kMiB}};
    send_message(std::as_bytes(std::span(&read, 1)));
  }
  ASSERT_TRUE(handled_.try_acquire_for(30s) && handled_.try_acquire_for(30s));
  EXPECT_THAT(read_ids_, testing::UnorderedElementsAre(1, 2));
}

}  // namespace
}  // namespace mayfly
